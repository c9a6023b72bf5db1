#include "cluster/member/peer_monitor.h"

#include "cluster/protocol.h"
#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

constexpr Duration kProbeRetryInterval = 100ms;
constexpr Duration kForegroundProbeTime = 450ms;
constexpr Duration kReportDuration = kEvictionReportAge + 2 * kHeartbeatInterval;
// Exceeds a jumbo frame.
constexpr size_t kLargeProbeSize = 10 * kKiB;
// A report of a reference peer has then lasted long enough to count before the first eviction.
constexpr Duration kMinSuspiciousConnectDelay = 400ms;
// Exceeds the time after which TCP repeats a lost SYN.
constexpr Duration kMaxConnectDelay = 1200ms;
constexpr size_t kReferencePeerCount = 3;
constexpr size_t kPathReferenceCount = 2;
// A probe of this size tells its receiver that the sender suspects their path.
constexpr size_t kSuspectProbeSize = 1;
// A path that answers a small probe in this time has no queue that could delay a large one by
// more than the second.
constexpr Duration kMaxIdleRoundTrip = 20ms;
constexpr Duration kIdlePathReportDelay = 400ms;

Task<Result<Buffer>> AnswerProbe(ReachabilityProbeRequest request) {
  co_return std::move(request.padding);
}

Task<bool> SendProbe(rpc::RpcEndpoint& rpc, Address address, rpc::Channel channel, size_t size = 0,
                     rpc::CallHeader header = {}) {
  ReachabilityProbeRequest request{Buffer::CopyFrom(std::string(size, '\0'))};
  co_return (co_await rpc.Call(address, header, std::move(request), {channel, kLeaseDuration}))
      .has_value();
}

Task<> OpenProbeConnection(rpc::RpcEndpoint& rpc, Address address) {
  co_await SendProbe(rpc, std::move(address), rpc::Channel::kPathProbe);
}

}  // namespace

// On its own connection, because a packet that is dropped blocks the heartbeats behind it.
Task<bool> ProbePath(rpc::RpcEndpoint& rpc, Address address) {
  return SendProbe(rpc, std::move(address), rpc::Channel::kPathProbe, kLargeProbeSize);
}

PeerMonitor::PeerMonitor(EventLoop& loop, rpc::RpcEndpoint& rpc, const ClusterMap& map,
                         NodeId own_node)
    : rpc_(rpc),
      map_(map),
      own_node_(own_node),
      scope_(loop),
      registration_(rpc.Serve<ReachabilityProbeRequest>(
          scope_, [this](rpc::CallHeader header, ReachabilityProbeRequest request) {
            if (request.padding.size() == kSuspectProbeSize)
              CheckReferencePaths(header.sender_node);
            return AnswerProbe(std::move(request));
          })) {}

void PeerMonitor::UpdatePeer(NodeId node, bool has_response, bool has_failure,
                             bool has_pending_call) {
  if (node >= had_pending_call_.size()) had_pending_call_.resize(node + 1);
  const bool is_stalled =
      !has_response && (has_failure || (has_pending_call && had_pending_call_[node]));
  had_pending_call_[node] = has_pending_call;
  const bool has_unanswered_call = has_failure || has_pending_call;
  if (probes_.empty() && !has_unanswered_call) return;
  const NodeRecord& record = map_.nodes.at(node);
  if (has_unanswered_call && rpc_.GetConnectDelay(record.address) >= kMinSuspiciousConnectDelay) {
    connecting_nodes_.insert(node);
  }
  if (const auto probe = probes_.find(record.incarnation); probe != probes_.end()) {
    probe->second.is_peer_silent = !has_response;
    if (!probe->second.is_answered) return;
    probes_.erase(probe);
  } else if (is_stalled) {
    probes_.emplace(record.incarnation, Probe());
    scope_.Spawn(ProbeUntilAnswered(node, record.incarnation, record.address));
  }
}

Task<bool> PeerMonitor::RepeatProbe(Incarnation peer, Address address, rpc::Channel channel) {
  while (map_.IsLive(peer) && !co_await SendProbe(rpc_, address, channel)) {
    co_await Sleep(kProbeRetryInterval);
  }
  co_return map_.IsLive(peer);
}

// A busy peer answers on the foreground connection, and is spared the handshakes of all its
// callers. If only another connection works, that one may be blocked by a large packet.
Task<> PeerMonitor::ProbeUntilAnswered(NodeId node, Incarnation peer, Address address) {
  const auto probe_other_connection = [&]() -> Task<> {
    co_await Sleep(kForegroundProbeTime);
    co_await RepeatProbe(peer, address, rpc::Channel::kControl);
  };
  const std::optional<bool> is_foreground_answered = co_await RunUntil(
      RepeatProbe(peer, address, rpc::Channel::kForeground), probe_other_connection());
  if (!map_.IsLive(peer)) co_return;
  probes_.at(peer).is_answered = true;
  if (!is_foreground_answered) CheckPath(node);
}

void PeerMonitor::CheckPath(NodeId node) {
  StartPathProbes(map_.nodes.at(node), /*is_suspect=*/true);
  CheckReferencePaths(node);
}

void PeerMonitor::CheckReferencePaths(NodeId other_end) {
  for (const NodeRecord* peer : ListPathReferences(other_end))
    StartPathProbes(*peer, /*is_suspect=*/false);
}

void PeerMonitor::StartPathProbes(const NodeRecord& peer, bool is_suspect) {
  if (path_report_times_.emplace(peer.incarnation, TimePoint::max()).second) {
    scope_.Spawn(ProbePathUntilAnswered(peer.incarnation, peer.address, is_suspect));
  }
}

std::vector<const NodeRecord*> PeerMonitor::ListPathReferences(NodeId excluded) const {
  std::vector<const NodeRecord*> peers;
  const auto own = map_.nodes.find(own_node_);
  if (own == map_.nodes.end()) return peers;
  for (auto entry = own; peers.size() < kPathReferenceCount;) {
    if (++entry == map_.nodes.end()) entry = map_.nodes.begin();
    if (entry == own) break;
    const NodeRecord& node = entry->second;
    if (node.incarnation != 0 &&
        (own->second.is_controller ? node.is_controller : entry->first != excluded)) {
      peers.push_back(&node);
    }
  }
  return peers;
}

bool PeerMonitor::DropsLargePackets() const {
  const auto is_reported = [this](const NodeRecord* peer) {
    const auto entry = path_report_times_.find(peer->incarnation);
    return entry != path_report_times_.end() && entry->second <= scope_.GetLoop().GetTime();
  };
  return path_report_times_.size() >= kPathReferenceCount &&
         std::ranges::count_if(ListPathReferences(own_node_), is_reported) == kPathReferenceCount;
}

Task<> PeerMonitor::ProbePathUntilAnswered(Incarnation peer, Address address, bool is_suspect) {
  for (; map_.IsLive(peer); co_await Sleep(kHeartbeatInterval)) {
    // A peer that answers nothing is left to UpdatePeer, and gets no large probes.
    const TimePoint start_time = scope_.GetLoop().GetTime();
    const size_t size = is_suspect ? kSuspectProbeSize : 0;
    if (!co_await SendProbe(rpc_, address, rpc::Channel::kPathProbe, size, {own_node_})) continue;
    const TimePoint now = scope_.GetLoop().GetTime();
    TimePoint& report_time = path_report_times_.at(peer);
    report_time = std::min(
        report_time,
        now + (now - start_time <= kMaxIdleRoundTrip ? kIdlePathReportDelay : kLeaseDuration));
    if (co_await ProbePath(rpc_, address)) break;
  }
  path_report_times_.erase(peer);
}

// Each node selects its successors, so that no node accepts many connections at once.
void PeerMonitor::ConnectToReferencePeers() {
  auto entry = map_.nodes.upper_bound(own_node_);
  for (size_t i = 0, count = 0; i < map_.nodes.size() && count < kReferencePeerCount;
       ++i, ++entry) {
    if (entry == map_.nodes.end()) entry = map_.nodes.begin();
    const auto& [node, record] = *entry;
    if (node == own_node_ || record.incarnation == 0) continue;
    ++count;
    connecting_nodes_.insert(node);
    scope_.Spawn(OpenProbeConnection(rpc_, record.address));
  }
}

void PeerMonitor::AddReport(NodeId node) {
  report_deadlines_[map_.nodes.at(node).incarnation] = scope_.GetLoop().GetTime() + kReportDuration;
}

std::vector<Incarnation> PeerMonitor::ListSilentPeers() {
  const TimePoint now = scope_.GetLoop().GetTime();
  std::erase_if(report_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  std::erase_if(probes_, [this](const auto& entry) { return !map_.IsLive(entry.first); });
  std::vector<Incarnation> peers;
  for (const auto& [peer, probe] : probes_) {
    if (probe.is_peer_silent) peers.push_back(peer);
  }
  for (const auto& [peer, deadline] : report_deadlines_) peers.push_back(peer);
  for (const auto& [peer, report_time] : path_report_times_) {
    if (now >= report_time) peers.push_back(peer);
  }
  if (!connecting_nodes_.empty()) ConnectToReferencePeers();
  for (const NodeId node : std::exchange(connecting_nodes_, {})) {
    const NodeRecord& record = map_.nodes.at(node);
    if (rpc_.GetConnectDelay(record.address) >= kMaxConnectDelay) {
      peers.push_back(record.incarnation);
    }
  }
  return peers;
}

}  // namespace wutong::cluster
