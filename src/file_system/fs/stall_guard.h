// Keeps a stall with the calls that need a *blocked* block: one whose group has no primary, or that
// the unreplayed log of a fenced node may have changed.
//
// A task that pins a lock while it waits for another block runs that wait through Watch. If the
// wait stalls, the task drops its pins, waits for the block without them, and starts again. A stall
// is no Error, so no caller can take it for damage, and it never leaves the function that has the
// pins.
#pragma once

#include <map>

#include "cluster/membership.h"
#include "fs/interruptible_task.h"

namespace wutong::fs {

class StallGuard {
 public:
  explicit StallGuard(cluster::Membership& membership);
  StallGuard(const StallGuard&) = delete;

  // `co_await Watch(wait)` yields the value of `wait`. It cancels `wait` and yields nullopt if that
  // exceeds a timeout while the map shows that some block is blocked, so never in a healthy
  // cluster. `wait` must be safe to cancel and to repeat. `stall_count` counts the earlier stalls
  // of the operation. Each doubles the timeout, so a wait that is only slow completes.
  template <typename T>
  InterruptibleTask<T> Watch(Task<T> wait, int stall_count = 0) {
    if (MayHaveBlockedBlocks()) changed_.NotifyAll();
    return {waits_, std::move(wait), ComputeDeadline(stall_count)};
  }

  bool HasPrimary(BlockNumber number) const;
  // Whether the group of `number` has had no primary for longer than a lease. No former master
  // answers then, because each renewal of a lease comes with the map.
  bool HasNoMaster(BlockNumber number) const;
  // For background work that cannot complete while any block is blocked.
  Task<> WaitUntilNoBlockIsBlocked();

 private:
  void UpdateFromMap();
  bool MayHaveBlockedBlocks() const { return blocked_time_ != TimePoint::max() || is_forced_; }
  TimePoint ComputeDeadline(int stall_count) const;
  Task<> InterruptStalledWaits();

  cluster::Membership& membership_;
  const bool is_forced_;  // A test makes waits stall in a healthy cluster.
  const Duration timeout_;
  // By `primary_epoch` and group: when this node saw that it has no primary.
  std::map<std::pair<Epoch, GroupId>, TimePoint> primary_loss_times_;
  std::map<Incarnation, TimePoint> fence_times_;  // Of those whose logs are not replayed.
  TimePoint blocked_time_ = TimePoint::max();     // From when some block counts as blocked.
  IntrusiveList<Interruptible> waits_;
  Condition changed_;
};

}  // namespace wutong::fs
