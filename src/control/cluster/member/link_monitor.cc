#include "cluster/member/link_monitor.h"

#include <ranges>
#include <set>

#include "cluster/link_state.h"
#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

// Below the burst of connections that suspends the reports about a node.
constexpr size_t kSampleSize = 12;
// A sample of at least this size may have one failure, because its peers can be faulty too.
constexpr size_t kMinTolerantSampleSize = 4;
// A node with a quarter of its links broken passes that many with a chance of 0.4%.
constexpr int kRequiredSampleCount = 3;
constexpr Duration kSampleInterval = 3s;
constexpr Duration kCallBackTimeout = 4s;

}  // namespace

Task<bool> ProbeBothDirections(rpc::RpcEndpoint& rpc, NodeId own_node, Address peer) {
  if (!co_await rpc.ProbeDirectPath(peer)) co_return false;
  co_return (co_await rpc.Call(peer, {}, CallBackProbeRequest{own_node},
                               {rpc::Channel::kForeground, kCallBackTimeout}))
      .value_or(false);
}

LinkMonitor::LinkMonitor(EventLoop& loop, rpc::RpcEndpoint& rpc, const ClusterMap& map,
                         NodeId own_node)
    : rpc_(rpc),
      map_(map),
      own_node_(own_node),
      scope_(loop),
      registration_(rpc.Serve<CallBackProbeRequest>(
          scope_, [this](rpc::CallHeader /*header*/, CallBackProbeRequest request) {
            return CallBack(request.node);
          })) {}

rpc::ResponseTask<CallBackProbeRequest> LinkMonitor::CallBack(NodeId node) {
  const auto record = map_.nodes.find(node);
  if (record == map_.nodes.end()) co_return false;
  co_return co_await rpc_.ProbeDirectPath(record->second.address);
}

bool LinkMonitor::IsOwnNodeImpaired() const {
  const auto record = map_.nodes.find(own_node_);
  return record != map_.nodes.end() && IsImpaired(record->second);
}

void LinkMonitor::FillHeartbeat(HeartbeatRequest& request) {
  if (!IsOwnNodeImpaired()) {
    passed_sample_count_ = 0;
  } else if (!std::exchange(is_sampling_, true)) {
    scope_.Spawn(SampleLinksWhileImpaired());
  }
  request.has_verified_links = passed_sample_count_ >= kRequiredSampleCount;

  std::set<Address> relayed_peers;
  for (rpc::Route& route : rpc_.ListRoutes()) relayed_peers.insert(std::move(route.peer));
  if (relayed_peers.empty()) return;
  for (const auto& [id, node] : map_.nodes) {
    if (node.incarnation != 0 && relayed_peers.contains(node.address)) {
      request.relayed_peers.push_back(id);
    }
  }
}

Task<> LinkMonitor::SampleLinksWhileImpaired() {
  for (; IsOwnNodeImpaired(); co_await Sleep(kSampleInterval)) {
    std::vector<Task<bool>> probes;
    for (Address& peer : SelectSample()) {
      probes.push_back(ProbeBothDirections(rpc_, own_node_, std::move(peer)));
    }
    const std::vector<bool> results = co_await WhenAll(std::move(probes));
    const bool has_passed =
        std::ranges::count(results, false) <= (results.size() >= kMinTolerantSampleSize ? 1 : 0);
    passed_sample_count_ =
        has_passed ? std::min(passed_sample_count_ + 1, kRequiredSampleCount) : 0;
  }
  is_sampling_ = false;
}

std::vector<Address> LinkMonitor::SelectSample() {
  std::set<NodeId> nodes;
  for (const DiskRecord& disk : map_.disks | std::views::values) {
    if (disk.state == DiskState::kOnline && !IsImpaired(map_.nodes.at(disk.node))) {
      nodes.insert(disk.node);
    }
  }
  std::vector<NodeId> candidates(nodes.begin(), nodes.end());
  std::vector<Address> sample;
  for (; !candidates.empty() && sample.size() < kSampleSize; candidates.pop_back()) {
    std::swap(candidates[scope_.GetLoop().GenerateRandom() % candidates.size()], candidates.back());
    sample.push_back(map_.nodes.at(candidates.back()).address);
  }
  return sample;
}

}  // namespace wutong::cluster
