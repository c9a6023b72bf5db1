#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "lock/cached_lock.h"
#include "lock/master_router.h"

namespace wutong::lock {

// The lock client's background tasks that return rights to the masters: revoked or evicted rights
// after LockOwner::PrepareRelease, kOpen after its deadline, and IX after an idle quiet period.
class LockReleaser {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // The state of `lock` has changed. May erase it, unless one of its tasks is running.
    virtual void AdvanceLock(CachedLock& lock) = 0;
    // The release of `dropped` of `lock`, which has an `activity`, has been sent.
    virtual void ResumeAfterRelease(CachedLock& lock, LockRights dropped) = 0;
  };

  LockReleaser(cluster::Membership& membership, LockOwner& owner, MasterRouter& router,
               Listener& listener)
      : membership_(membership), owner_(owner), router_(router), listener_(listener) {}

  // Marks `rights` and their dependent rights for a voluntary release. Returns false, having done
  // nothing, if one of them is pinned.
  bool MarkForRelease(CachedLock& lock, LockRights rights);

  // See LockClient::AttachToRelease.
  void AttachToRelease(BlockNumber name, Block block) { attachments_[name] = std::move(block); }

  // See LockClient::SetMinRefreshSize.
  void SetMinRefreshSize(BlockNumber name, uint64_t size) { min_refresh_sizes_[name] = size; }

  // Starts the tasks that the state of `lock` requires. None calls the owner before it suspends.
  void StartDueReleases(CachedLock& lock) {
    TaskScope& scope = membership_.GetScope();
    if (lock.revoking != 0 && !lock.has_release_task && lock.GetReleasableRights() != 0) {
      lock.has_release_task = true;
      scope.Spawn(RunReleases(lock));
    }
    if (lock.deferral == Deferral::kActive && lock.GetDeferredRights() != 0) {
      lock.deferral = Deferral::kEndRequested;
      scope.Spawn(ReportDeferredRelease(lock.name));
    }
    if (!lock.has_open_task && ShouldReleaseOpen(lock)) {
      lock.has_open_task = true;
      scope.Spawn(ReleaseOpenAtDeadline(lock));
    }
    if (!lock.has_idle_task && HasOnlyIntentWrite(lock)) {
      lock.has_idle_task = true;
      scope.Spawn(ReleaseIdleIntentWrite(lock));
    }
  }

 private:
  struct OpenWaitCleanup;

  static bool ShouldReleaseOpen(const CachedLock& lock) {
    return (lock.is_open_revoked || lock.is_open_unused) && !(lock.pinned & kOpen);
  }
  static bool HasOnlyIntentWrite(const CachedLock& lock) {
    return (lock.held & ~lock.revoking & (kIntentWrite | kWrite)) == kIntentWrite;
  }

  TimePoint GetTime() const { return membership_.GetLoop().GetTime(); }
  Urgency GetLowestUrgency() const {
    return router_.ExpectsSharedCalls() ? Urgency::kPiggybacked : Urgency::kDeferred;
  }
  Task<> RunReleases(CachedLock& lock);
  Task<> ReportDeferredRelease(BlockNumber name);
  LockRights DropUnusedOpenRight(CachedLock& lock);
  Task<> ReleaseOpenAtDeadline(CachedLock& lock);
  Task<> ReleaseIdleIntentWrite(CachedLock& lock);

  cluster::Membership& membership_;
  LockOwner& owner_;
  MasterRouter& router_;
  Listener& listener_;
  // By lock: notifies the task that waits for its open deadline.
  boost::unordered_flat_map<BlockNumber, Condition*> open_waits_;
  boost::unordered_flat_map<BlockNumber, Block> attachments_;  // By lock, during PrepareRelease.
  boost::unordered_flat_map<BlockNumber, uint64_t> min_refresh_sizes_;  // Likewise.
};

}  // namespace wutong::lock
