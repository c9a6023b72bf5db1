#include "fs/pending_work.h"

#include "cluster/barrier.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

constexpr Duration kCheckpointTimeout = 30s;
// A recovery that takes longer lacks a group.
constexpr Duration kRecoveryTimeout = 10s;
constexpr Duration kTimeoutCheckInterval = 250ms;

Task<Result<PendingWork>> ReportPendingWork(wal::WriteAheadLog& log) {
  PendingWork work{{log.GetOrphans().begin(), log.GetOrphans().end()}, log.GetUnclaimedRanges()};
  co_await log.Checkpoint();
  co_return work;
}

Task<> WaitForTimeout(cluster::Membership& membership, const cluster::BarrierState& barrier) {
  const EventLoop& loop = membership.GetLoop();
  const TimePoint answer_deadline = loop.ComputeDeadline(kCheckpointTimeout);
  std::map<Incarnation, TimePoint> recovery_deadlines;
  for (;; co_await Sleep(kTimeoutCheckInterval)) {
    for (const Incarnation incarnation : barrier.GetPending()) {
      const TimePoint deadline =
          membership.GetMap().IsLive(incarnation)
              ? answer_deadline
              : recovery_deadlines.try_emplace(incarnation, loop.ComputeDeadline(kRecoveryTimeout))
                    .first->second;
      if (loop.GetTime() >= deadline) co_return;
    }
  }
}

// Adds the answers of the ephemeral or of the permanent nodes to `total`. Returns whether each has
// answered.
Task<Result<bool>> AppendPendingWork(cluster::Membership& membership, bool is_ephemeral,
                                     PendingWork& total) {
  cluster::BarrierState barrier(
      membership.GetMap(), cluster::EndState::kRecovered,
      [=](const cluster::NodeRecord& node) { return node.is_ephemeral == is_ephemeral; });
  const auto append_answer = [&total](Incarnation, const PendingWork& work) {
    total.orphans.insert(total.orphans.end(), work.orphans.begin(), work.orphans.end());
    total.unclaimed_ranges.insert(total.unclaimed_ranges.end(), work.unclaimed_ranges.begin(),
                                  work.unclaimed_ranges.end());
  };
  if (!co_await RunUntil(cluster::RunBarrier(membership, barrier, PendingWorkRequest{},
                                             rpc::Channel::kBackground, append_answer),
                         WaitForTimeout(membership, barrier))) {
    co_return MakeError(ErrorCode::kUnavailable, "{}",
                        barrier.DescribePending(membership.GetMap()));
  }
  co_return !barrier.HasMissingAnswer();
}

}  // namespace

void ServePendingWork(cluster::Membership& membership, wal::WriteAheadLog& log) {
  membership.Serve<PendingWorkRequest>(
      [&log](rpc::CallHeader, PendingWorkRequest) { return ReportPendingWork(log); });
}

// A recovery moves pending work to a permanent node, which must answer afterwards.
Task<Result<PendingWork>> CollectPendingWork(cluster::Membership& membership) {
  constexpr int kMaxAttemptCount = 10;
  PendingWork ephemeral_work;
  std::ignore =
      CO_TRY(co_await AppendPendingWork(membership, /*is_ephemeral=*/true, ephemeral_work));
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    PendingWork total = ephemeral_work;
    if (CO_TRY(co_await AppendPendingWork(membership, /*is_ephemeral=*/false, total)))
      co_return total;
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      "a node has failed during each of {} attempts to write the logs home",
                      kMaxAttemptCount);
}

}  // namespace wutong::fs
