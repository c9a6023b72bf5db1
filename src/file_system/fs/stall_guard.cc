#include "fs/stall_guard.h"

#include "base/safety_rules.h"
#include "cluster/protocol.h"

namespace wutong::fs {
namespace {

// A peer that needs a pinned lock waits for up to 1.5 times this long.
constexpr Duration kStallTimeout = 250ms;
constexpr Duration kForcedStallTimeout = 100us;
constexpr int kMaxDoublingCount = 24;
// A log whose groups are available has usually been replayed by then.
constexpr Duration kReplayTimeout = 2s;
// Added to the timeout while no block is blocked. A lock's holder may be waiting for disk space,
// which only a removal that needs the pinned directory can free.
constexpr Duration kUnblockedTimeout = 1min;

}  // namespace

StallGuard::StallGuard(cluster::Membership& membership)
    : membership_(membership),
      is_forced_(!IsRuleEnabled("stall_needs_blocked_block")),
      timeout_(is_forced_ ? kForcedStallTimeout : kStallTimeout) {
  UpdateFromMap();
  membership.AddMapObserver([this](const std::vector<GroupId>&) { UpdateFromMap(); });
  membership.GetScope().Spawn(InterruptStalledWaits());
}

bool StallGuard::HasPrimary(BlockNumber number) const {
  const std::vector<cluster::GroupRecord>& groups = membership_.GetMap().groups;
  // The read of a number without a group reports the damage.
  return GetGroupId(number) >= groups.size() || groups[GetGroupId(number)].GetPrimary();
}

bool StallGuard::HasNoMaster(BlockNumber number) const {
  if (primary_loss_times_.empty() || HasPrimary(number)) return false;
  const GroupId group = GetGroupId(number);
  const auto loss =
      primary_loss_times_.find({membership_.GetMap().groups[group].primary_epoch, group});
  return loss != primary_loss_times_.end() &&
         membership_.GetLoop().GetTime() >= loss->second + cluster::kFenceDelay;
}

Task<> StallGuard::WaitUntilNoBlockIsBlocked() {
  while (blocked_time_ <= membership_.GetLoop().GetTime()) {
    co_await membership_.GetChangeCondition().Wait();
  }
}

void StallGuard::UpdateFromMap() {
  const cluster::ClusterMap& map = membership_.GetMap();
  const TimePoint now = membership_.GetLoop().GetTime();
  std::erase_if(primary_loss_times_, [&](const auto& entry) {
    return map.groups[entry.first.second].primary_epoch != entry.first.first;
  });
  for (size_t group = 0; group < map.groups.size(); ++group) {
    const cluster::GroupRecord& record = map.groups[group];
    if (!record.GetPrimary()) primary_loss_times_.try_emplace({record.primary_epoch, group}, now);
  }
  blocked_time_ = primary_loss_times_.empty() ? TimePoint::max() : now;
  std::erase_if(fence_times_, [&](const auto& entry) { return !map.MayHoldLocks(entry.first); });
  for (const auto& [incarnation, record] : map.incarnations) {
    if (record.state != cluster::IncarnationState::kFenced || record.IsReplayed()) continue;
    const TimePoint fence_time = fence_times_.try_emplace(incarnation, now).first->second;
    blocked_time_ = std::min(blocked_time_, fence_time + kReplayTimeout);
  }
  if (MayHaveBlockedBlocks() && !waits_.empty()) changed_.NotifyAll();
}

TimePoint StallGuard::ComputeDeadline(int stall_count) const {
  return membership_.GetLoop().GetTime() +
         timeout_ * (int64_t{1} << std::min(stall_count, kMaxDoublingCount));
}

Task<> StallGuard::InterruptStalledWaits() {
  EventLoop& loop = membership_.GetLoop();
  int64_t& stall_count = loop.GetMetrics().GetValue("fs_stalled_waits_total");
  for (Duration interval = timeout_ / 2;;) {
    if (waits_.empty() || !MayHaveBlockedBlocks()) {
      co_await changed_.WaitUntil(loop.GetTime() + kUnblockedTimeout);
      interval = timeout_ / 2;
    }
    co_await Sleep(interval);
    interval = std::min(2 * interval, kStallTimeout / 2);  // Only a forced one grows.
    const TimePoint now = loop.GetTime();
    if (!IsRuleEnabled("stall_holds_no_pin")) continue;
    const TimePoint cutoff = now >= blocked_time_ || is_forced_ ? now : now - kUnblockedTimeout;
    // An interruption also destroys the waits that are nested in that one.
    IntrusiveList<Interruptible> stalled_waits;
    for (auto next = waits_.begin(); next != waits_.end();) {
      const auto wait = next++;
      if (wait->deadline <= cutoff) stalled_waits.splice(stalled_waits.end(), waits_, wait);
    }
    for (; !stalled_waits.empty(); ++stall_count) stalled_waits.front().Interrupt();
  }
}

}  // namespace wutong::fs
