#include "cluster/peer_monitor.h"

#include "cluster/protocol.h"
#include "runtime/sync.h"

namespace wutong {
namespace {

constexpr Duration kProbeRetryInterval = 100ms;
constexpr Duration kReportDuration = kEvictionReportAge + 2 * kHeartbeatInterval;

Task<Result<EmptyResponse>> AnswerProbe(CallHeader /*header*/,
                                        ReachabilityProbeRequest /*request*/) {
  co_return EmptyResponse{};
}

}  // namespace

Task<bool> ProbePeer(RpcEndpoint& rpc, Address address) {
  co_return (co_await rpc.Call(address, {}, ReachabilityProbeRequest{},
                               {Channel::kControl, kLeaseDuration}))
      .has_value();
}

PeerMonitor::PeerMonitor(EventLoop& loop, RpcEndpoint& rpc, const ClusterMap& map)
    : rpc_(rpc),
      map_(map),
      scope_(loop),
      registration_(rpc.Serve<ReachabilityProbeRequest>(scope_, AnswerProbe)) {}

void PeerMonitor::UpdatePeer(NodeId node, bool has_response, bool has_unanswered_call) {
  if (probes_.empty() && (has_response || !has_unanswered_call)) return;
  const NodeRecord& record = map_.nodes.at(node);
  if (const auto probe = probes_.find(record.incarnation); probe != probes_.end()) {
    probe->second.is_peer_silent = !has_response;
    if (probe->second.is_answered) probes_.erase(probe);
  } else if (has_unanswered_call && !has_response) {
    probes_.emplace(record.incarnation, Probe());
    scope_.Spawn(ProbeUntilAnswered(record.incarnation, record.address));
  }
}

Task<> PeerMonitor::ProbeUntilAnswered(Incarnation peer, Address address) {
  while (map_.IsLive(peer) && !co_await ProbePeer(rpc_, address)) {
    co_await Sleep(kProbeRetryInterval);
  }
  if (map_.IsLive(peer)) probes_.at(peer).is_answered = true;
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
  return peers;
}

}  // namespace wutong
