#include "lock/lock_releaser.h"

#include <algorithm>

namespace wutong::lock {
namespace {

// LockOwner::GetOpenDeadline is called again after at most this time.
constexpr Duration kOpenDeadlineCheckInterval = 5s;

}  // namespace

struct LockReleaser::OpenWaitCleanup {
  ~OpenWaitCleanup() { releaser.open_waits_.erase(name); }
  LockReleaser& releaser;
  BlockNumber name;
};

bool LockReleaser::MarkForRelease(CachedLock& lock, LockRights rights) {
  rights = AddDependentRights(rights) & lock.held;
  if (rights & lock.pinned) return false;
  lock.revoking |= rights & ~kOpen;
  if (rights & kOpen) {
    lock.is_open_unused = true;
    if (const auto wait = open_waits_.find(lock.name); wait != open_waits_.end()) {
      wait->second->NotifyAll();
    }
  }
  return true;
}

Task<> LockReleaser::RunReleases(CachedLock& lock) {
  co_await Sleep(0ns);
  while (const LockRights dropped = lock.GetReleasableRights()) {
    CHECK(lock.releasing == 0 && HasAllRights(lock.held, dropped) && (dropped & lock.pinned) == 0);
    const LockRelease release{lock.name,      lock.tag,          lock.held,     dropped,
                              lock.requested, lock.has_fallback, lock.is_polled};
    lock.held &= ~dropped;
    lock.revoking &= ~dropped;
    lock.releasing = dropped;
    std::optional<Block> block = co_await owner_.PrepareRelease(release);

    const GroupId group = GetGroupId(lock.name);
    Urgency urgency = lock.requested != 0 ? Urgency::kImmediate : Urgency::kDeferred;
    // Peers rarely ask for a block that has been removed, such as the bucket of a temporary name,
    // or change a file that this node has only read and now evicts. A hint serves the readers of a
    // final name.
    const bool is_rarely_awaited =
        block ? !block->IsPresent() || lock.has_hint : (dropped & ~kModeS) == 0;
    if (lock.requested == 0 && !lock.is_revoked && is_rarely_awaited) urgency = GetLowestUrgency();
    if (block) router_.Send(group, StageMessage{*std::move(block)}, urgency);
    ReleaseMessage message{lock.name, static_cast<LockRights>(dropped | DropUnusedOpenRight(lock))};
    if (const auto attachment = attachments_.find(lock.name); attachment != attachments_.end()) {
      message.attachment = std::move(attachment->second);
      attachments_.erase(attachment);
    }
    if (const auto size = min_refresh_sizes_.find(lock.name); size != min_refresh_sizes_.end()) {
      message.min_refresh_size = size->second;
      min_refresh_sizes_.erase(size);
    }
    router_.Send(group, std::move(message), urgency);
    lock.releasing = 0;
    lock.has_hint = false;
    if (lock.revoking == 0) {
      lock.requested = 0;
      lock.has_fallback = lock.is_polled = lock.is_revoked = false;
    }
    if (lock.activity) listener_.ResumeAfterRelease(lock, dropped);
  }
  lock.has_release_task = false;
  listener_.AdvanceLock(lock);
}

Task<> LockReleaser::ReportDeferredRelease(BlockNumber name) {
  co_await Sleep(0ns);
  owner_.OnReleaseDeferred(name);
}

// Without a mode, an unused kOpen saves this node no request, and costs a peer that frees the
// inode a revoke. Returns the right if it was dropped.
LockRights LockReleaser::DropUnusedOpenRight(CachedLock& lock) {
  if ((lock.held & (kIntentRead | kOpen)) != kOpen || lock.pinned != 0 || lock.activity ||
      lock.has_open_task || GetTime() < owner_.GetOpenDeadline(lock.name)) {
    return 0;
  }
  lock.held &= ~kOpen;
  return kOpen;
}

Task<> LockReleaser::ReleaseOpenAtDeadline(CachedLock& lock) {
  co_await Sleep(0ns);
  Condition changed;
  while (ShouldReleaseOpen(lock)) {
    const TimePoint deadline = owner_.GetOpenDeadline(lock.name);
    if (const TimePoint now = GetTime(); now < deadline) {
      open_waits_[lock.name] = &changed;
      const OpenWaitCleanup cleanup{*this, lock.name};
      co_await changed.WaitUntil(std::min(deadline, now + kOpenDeadlineCheckInterval));
      continue;
    }
    CHECK((lock.pinned & kOpen) == 0);
    router_.Send(GetGroupId(lock.name), ReleaseMessage{lock.name, kOpen},
                 lock.is_open_revoked ? Urgency::kImmediate : GetLowestUrgency());
    lock.held &= ~kOpen;
    lock.is_open_revoked = lock.is_open_unused = false;
  }
  lock.has_open_task = false;
  listener_.AdvanceLock(lock);
}

// A busy node is likely to return to the directory, and an earlier release would have to stage the
// blocks whose home writes it has piggybacked.
Task<> LockReleaser::ReleaseIdleIntentWrite(CachedLock& lock) {
  TimePoint min_release_time;
  while (HasOnlyIntentWrite(lock)) {
    lock.was_intent_write_pinned = (lock.pinned & kIntentWrite) != 0;
    co_await Sleep(std::chrono::seconds(lock.quiet_period_seconds));
    if (lock.was_intent_write_pinned && router_.ExpectsSharedCalls() &&
        IsRuleEnabled("busy_node_keeps_intent_lock")) {
      min_release_time = GetTime() + block::kMaxPiggybackDelay;
    }
    if (HasOnlyIntentWrite(lock) && !lock.was_intent_write_pinned &&
        GetTime() >= min_release_time && MarkForRelease(lock, kIntentWrite)) {
      listener_.AdvanceLock(lock);
    }
  }
  lock.has_idle_task = false;
  listener_.AdvanceLock(lock);
}

}  // namespace wutong::lock
