#include "cluster/peer_monitor.h"

#include "cluster/protocol.h"
#include "runtime/sync.h"

namespace wutong {
namespace {

// Exceeds the heartbeat gap beyond which the controller ignores reports about a node, so that a
// node whose event loop is merely slow is not evicted.
constexpr Duration kProbeTimeout = 1500ms;
constexpr Duration kProbeRetryInterval = 250ms;
constexpr Duration kReportDuration = 2500ms;

Task<Result<EmptyResponse>> AnswerProbe(CallHeader /*header*/,
                                        ReachabilityProbeRequest /*request*/) {
  co_return EmptyResponse{};
}

}  // namespace

PeerMonitor::PeerMonitor(EventLoop& loop, RpcEndpoint& rpc, const ClusterMap& map)
    : rpc_(rpc),
      map_(map),
      scope_(loop),
      registration_(rpc.Serve<ReachabilityProbeRequest>(scope_, AnswerProbe)) {}

void PeerMonitor::StartProbing(NodeId node) {
  const NodeRecord& record = map_.nodes.at(node);
  const TimePoint report_time = scope_.GetLoop().GetTime() + kProbeTimeout;
  if (probed_peers_.emplace(record.incarnation, report_time).second) {
    scope_.Spawn(ProbeUntilAnswered(record.incarnation, record.address));
  }
}

void PeerMonitor::RecordResponse(NodeId node) {
  const auto probed = probed_peers_.find(map_.nodes.at(node).incarnation);
  if (probed == probed_peers_.end()) return;
  probed->second = scope_.GetLoop().GetTime() + kProbeTimeout;
  unreachable_peers_.erase(probed->first);
}

Task<> PeerMonitor::ProbeUntilAnswered(Incarnation peer, Address address) {
  while (map_.IsLive(peer) && !co_await rpc_.Call(address, {}, ReachabilityProbeRequest{},
                                                  {Channel::kControl, kProbeTimeout})) {
    if (scope_.GetLoop().GetTime() >= probed_peers_.at(peer)) unreachable_peers_.insert(peer);
    co_await Sleep(kProbeRetryInterval);
  }
  unreachable_peers_.erase(peer);
  probed_peers_.erase(peer);
}

void PeerMonitor::AddReport(NodeId node) {
  report_deadlines_[map_.nodes.at(node).incarnation] = scope_.GetLoop().GetTime() + kReportDuration;
}

std::vector<Incarnation> PeerMonitor::ListUnreachablePeers() {
  const TimePoint now = scope_.GetLoop().GetTime();
  std::erase_if(report_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  std::vector<Incarnation> peers(unreachable_peers_.begin(), unreachable_peers_.end());
  for (const auto& [peer, deadline] : report_deadlines_) peers.push_back(peer);
  return peers;
}

}  // namespace wutong
