#include "fs/pending_work.h"

#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

constexpr Duration kCheckpointTimeout = 30s;

Task<Result<PendingWork>> ReportPendingWork(wal::WriteAheadLog& log) {
  PendingWork work{{log.GetOrphans().begin(), log.GetOrphans().end()}, log.GetUnclaimedRanges()};
  co_await log.Checkpoint();
  co_return work;
}

}  // namespace

void ServePendingWork(cluster::Membership& membership, wal::WriteAheadLog& log) {
  membership.Serve<PendingWorkRequest>(
      [&log](rpc::CallHeader, PendingWorkRequest) { return ReportPendingWork(log); });
}

Task<Result<PendingWork>> CollectPendingWork(cluster::Membership& membership) {
  std::vector<NodeId> nodes;
  for (const auto& [incarnation, record] : membership.GetMap().incarnations) {
    if (record.state != cluster::IncarnationState::kLive) {
      co_return MakeError(ErrorCode::kUnavailable, "the log of node {} is not recovered yet",
                          record.node);
    }
    nodes.push_back(record.node);
  }
  std::vector<Task<Result<PendingWork>>> calls;
  calls.reserve(nodes.size());
  for (const NodeId node : nodes) {
    calls.push_back(membership.Call(node, PendingWorkRequest{},
                                    {rpc::Channel::kBackground, kCheckpointTimeout}));
  }
  PendingWork total;
  for (const PendingWork& work : CO_TRY(co_await WhenAllSucceed(std::move(calls)))) {
    total.orphans.insert(total.orphans.end(), work.orphans.begin(), work.orphans.end());
    total.unclaimed_ranges.insert(total.unclaimed_ranges.end(), work.unclaimed_ranges.begin(),
                                  work.unclaimed_ranges.end());
  }
  co_return total;
}

}  // namespace wutong::fs
