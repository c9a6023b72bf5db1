#include "cluster/member/peer_monitor.h"

#include "cluster/protocol.h"
#include "runtime/sync.h"

namespace wutong::cluster {
namespace {

constexpr Duration kProbeRetryInterval = 100ms;
constexpr Duration kReportDuration = kEvictionReportAge + 2 * kHeartbeatInterval;
// Exceeds a jumbo frame.
constexpr size_t kLargeProbeSize = 10 * kKiB;
// A report of a reference peer has then lasted long enough to count before the first eviction.
constexpr Duration kMinSuspiciousConnectDelay = 400ms;
// Exceeds the time after which TCP repeats a lost SYN.
constexpr Duration kMaxConnectDelay = 1200ms;
constexpr size_t kReferencePeerCount = 3;
// A path that answers a small probe in this time has no queue that could delay a large one by
// more than the second.
constexpr Duration kMaxIdleRoundTrip = 20ms;
constexpr Duration kIdlePathReportDelay = 400ms;

Task<Result<Buffer>> AnswerProbe(rpc::CallHeader /*header*/, ReachabilityProbeRequest request) {
  co_return std::move(request.padding);
}

Task<bool> SendProbe(rpc::RpcEndpoint& rpc, Address address, rpc::Channel channel,
                     size_t size = 0) {
  ReachabilityProbeRequest request{Buffer::CopyFrom(std::string(size, '\0'))};
  co_return (co_await rpc.Call(address, {}, std::move(request), {channel, kLeaseDuration}))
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
      registration_(rpc.Serve<ReachabilityProbeRequest>(scope_, AnswerProbe)) {}

void PeerMonitor::UpdatePeer(NodeId node, bool has_response, bool has_unanswered_call) {
  if (probes_.empty() && !has_unanswered_call) return;
  const NodeRecord& record = map_.nodes.at(node);
  if (has_unanswered_call && rpc_.GetConnectDelay(record.address) >= kMinSuspiciousConnectDelay) {
    connecting_nodes_.insert(node);
  }
  if (const auto probe = probes_.find(record.incarnation); probe != probes_.end()) {
    probe->second.is_peer_silent = !has_response;
    if (!probe->second.is_answered) return;
    probes_.erase(probe);
    if (has_unanswered_call && !has_response) CheckPath(node);
  } else if (has_unanswered_call && !has_response) {
    probes_.emplace(record.incarnation, Probe());
    scope_.Spawn(ProbeUntilAnswered(record.incarnation, record.address));
  }
}

Task<> PeerMonitor::ProbeUntilAnswered(Incarnation peer, Address address) {
  while (map_.IsLive(peer) && !co_await SendProbe(rpc_, address, rpc::Channel::kControl)) {
    co_await Sleep(kProbeRetryInterval);
  }
  if (map_.IsLive(peer)) probes_.at(peer).is_answered = true;
}

void PeerMonitor::CheckPath(NodeId node) {
  const NodeRecord& record = map_.nodes.at(node);
  if (path_report_times_.emplace(record.incarnation, TimePoint::max()).second) {
    scope_.Spawn(ProbePathUntilAnswered(record.incarnation, record.address));
  }
}

Task<> PeerMonitor::ProbePathUntilAnswered(Incarnation peer, Address address) {
  for (; map_.IsLive(peer); co_await Sleep(kHeartbeatInterval)) {
    // A peer that answers nothing is left to UpdatePeer, and gets no large probes.
    const TimePoint start_time = scope_.GetLoop().GetTime();
    if (!co_await SendProbe(rpc_, address, rpc::Channel::kPathProbe)) continue;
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
