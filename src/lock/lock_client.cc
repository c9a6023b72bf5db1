#include "lock/lock_client.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/shrink_table.h"
#include "lock/cached_lock.h"
#include "lock/master_router.h"

namespace wutong {
namespace lock_internal {
namespace {

// LockOwner::GetOpenDeadline is called again after at most this time.
constexpr Duration kOpenDeadlineCheckInterval = 5s;

class CachingLockClient final : public LockClient, private MasterRouter::Listener {
 public:
  CachingLockClient(Membership& membership, LockOwner& owner, LockClientOptions options)
      : membership_(membership),
        owner_(owner),
        options_(options),
        cached_count_(membership.GetLoop().GetMetrics().GetValue("lock_client_locks")),
        request_count_(membership.GetLoop().GetMetrics().GetValue("lock_requests_total")),
        router_(membership, owner, *this) {
    cached_count_ = 0;
  }

  Task<Result<LockPin>> Acquire(LockRequest request) override {
    CachedLock& lock = GetOrCreateLock(request.name);
    if (request.tag != 0) lock.tag = request.tag;
    if (HasAllRights(lock.GetUsableRights(), request.minimum)) {
      LockPin pin = PinCachedLock(lock, request.minimum, request.preferred);
      if (!membership_.HasLease()) co_await membership_.WaitForLease();
      co_return pin;
    }
    const WaiterCleanup cleanup{*this, request.name};  // Runs after `waiter` has unlinked itself.
    AcquireWaiter waiter;
    waiter.request = request;
    lock.GetActivity().waiters.push_back(waiter);
    Advance(lock);
    while (!waiter.result) co_await waiter.completed.Wait();
    if (!membership_.HasLease()) co_await membership_.WaitForLease();
    co_return std::move(*waiter.result);
  }

  LockPin TryPin(BlockNumber name, LockRights minimum, LockRights preferred) override {
    CachedLock* lock = FindLock(name);
    if (lock == nullptr || !HasAllRights(lock->GetUsableRights(), minimum) ||
        !membership_.HasLease()) {
      return {};
    }
    return PinCachedLock(*lock, minimum, preferred);
  }

  LockRights GetRights(BlockNumber name) const override {
    const CachedLock* lock = FindLock(name);
    return lock != nullptr ? lock->GetUsableRights() : 0;
  }

  void Release(BlockNumber name, LockRights rights) override {
    CachedLock* lock = FindLock(name);
    if (lock == nullptr) return;
    rights = AddDependentRights(rights) & lock->held;
    if (rights & lock->pinned) return;
    lock->revoking |= rights & ~kOpen;
    if (rights & kOpen) {
      lock->is_open_unused = true;
      if (const auto wait = open_waits_.find(name); wait != open_waits_.end()) {
        wait->second->NotifyAll();
      }
    }
    Advance(*lock);
  }

  Task<Result<Block>> Read(BlockNumber name) override { return ReadBlock(name, std::nullopt); }

  Task<Result<Block>> ReadOrAcquireAbsent(BlockNumber name, uint64_t tag) override {
    return ReadBlock(name, tag);
  }

  Task<Result<ScanPage>> Scan(ScanRequest request, bool collects_from_holders) override {
    return router_.Scan(request, collects_from_holders);
  }

 private:
  // Cancels the requests, and frees the state, that only a departed waiter needed.
  struct WaiterCleanup {
    ~WaiterCleanup() {
      if (CachedLock* lock = client.FindLock(name)) client.Advance(*lock);
    }
    CachingLockClient& client;
    BlockNumber name;
  };

  TimePoint GetTime() const { return membership_.GetLoop().GetTime(); }

  CachedLock* FindLock(BlockNumber name) const {
    const auto entry = locks_.find(name);
    return entry != locks_.end() ? entry->second.get() : nullptr;
  }

  CachedLock& GetOrCreateLock(BlockNumber name) {
    std::unique_ptr<CachedLock>& lock = locks_[name];
    if (!lock) {
      lock = std::make_unique<CachedLock>();
      lock->name = name;
      ++cached_count_;
    }
    return *lock;
  }

  // The master does not collect from the reader, so this node's own release has to precede the
  // read.
  Task<Result<Block>> ReadBlock(BlockNumber name, std::optional<uint64_t> tag) {
    const CachedLock* lock = FindLock(name);
    if (lock == nullptr || !(lock->releasing & kWrite)) return router_.Read(name, tag);
    return ReadBlockAfterRelease(name, tag);
  }

  Task<Result<Block>> ReadBlockAfterRelease(BlockNumber name, std::optional<uint64_t> tag) {
    if (CachedLock* lock = FindLock(name); lock != nullptr && (lock->releasing & kWrite)) {
      co_await lock->GetActivity().released.Wait();
    }
    co_return co_await router_.Read(name, tag);
  }

  LockPin Pin(CachedLock& lock, LockRights requested) {
    const LockRights rights = lock.GetUsableRights() & requested;
    lock.AddPins(rights);
    if (rights & kIntentWrite) lock.was_intent_write_pinned = true;
    if (rights & kOpen) lock.is_open_unused = false;
    return {*this, lock.name, rights};
  }

  // Also asks in the background, at most once per quiet period, for a preferred mode that is
  // absent.
  LockPin PinCachedLock(CachedLock& lock, LockRights minimum, LockRights preferred) {
    LockPin pin = Pin(lock, minimum | preferred);
    if ((preferred & kModeX & ~lock.held) && (pin.GetRights() & kIntentRead) && !lock.activity &&
        !lock.has_release_task && GetTime() >= lock.next_upgrade_time) {
      SendRequest(lock, {.preferred = static_cast<LockRights>(preferred & kModeX)});
    }
    Advance(lock);
    return pin;
  }

  void Unpin(BlockNumber name, LockRights rights) override {
    if (rights == 0) return;
    CachedLock& lock = *FindLock(name);
    lock.RemovePins(rights);
    Advance(lock);
    EvictExcessLocks();
  }

  // Does whatever the state of `lock` allows, and may erase it. Never calls the owner, so that the
  // owner may call this class from anywhere.
  void Advance(CachedLock& lock) {
    if (lock.activity) AdvanceWaiters(lock);
    TaskScope& scope = membership_.GetScope();
    if (lock.revoking != 0 && !lock.has_release_task && lock.GetReleasableRights() != 0) {
      lock.has_release_task = true;
      scope.Spawn(RunReleases(lock));
    }
    if (!lock.has_open_task && ShouldReleaseOpen(lock)) {
      lock.has_open_task = true;
      scope.Spawn(ReleaseOpenAtDeadline(lock));
    }
    if (!lock.has_idle_task && HasOnlyIntentWrite(lock)) {
      lock.has_idle_task = true;
      scope.Spawn(ReleaseIdleIntentWrite(lock));
    }

    const LockRights leaving = lock.revoking | (lock.has_open_task ? kOpen : 0);
    const bool is_idle = lock.pinned == 0 && !lock.activity && (lock.held & ~leaving) != 0;
    if (is_idle && !lock.is_linked()) idle_locks_.push_back(lock);
    if (!is_idle && lock.is_linked()) idle_locks_.erase(idle_locks_.iterator_to(lock));
    if (lock.held == 0 && !lock.activity && !lock.has_release_task && !lock.has_open_task &&
        !lock.has_idle_task) {
      --cached_count_;
      locks_.erase(BlockNumber{lock.name});
      ShrinkIfSparse(locks_);
    }
  }

  void AdvanceWaiters(CachedLock& lock) {
    LockActivity& activity = *lock.activity;
    for (auto next = activity.waiters.begin(); next != activity.waiters.end();) {
      AcquireWaiter& waiter = *next++;
      const LockRequest& request = waiter.request;
      if (HasAllRights(lock.GetUsableRights(), request.minimum)) {
        CompleteWaiter(waiter, Pin(lock, request.minimum | request.preferred));
      } else if (waiter.request_id == 0 && !(request.minimum & (lock.revoking | lock.releasing))) {
        const auto shared = std::ranges::find_if(activity.requests, [&](const auto& outstanding) {
          return outstanding.minimum == request.minimum &&
                 outstanding.fallback == request.fallback && !outstanding.is_cancelled;
        });
        waiter.request_id =
            shared != activity.requests.end() ? shared->id : SendRequest(lock, request);
      }
    }
    for (OutstandingRequest& request : activity.requests) {
      if (request.minimum == 0 || request.is_cancelled ||
          std::ranges::any_of(activity.waiters, [&](const AcquireWaiter& waiter) {
            return waiter.request_id == request.id;
          })) {
        continue;
      }
      request.is_cancelled = true;
      router_.Send(GetGroupId(lock.name), CancelMessage{request.id, lock.name},
                   Urgency::kExpectsReply);
    }
    if (activity.IsEmpty()) lock.activity.reset();
  }

  static void CompleteWaiter(AcquireWaiter& waiter, Result<LockPin> result) {
    waiter.result.emplace(std::move(result));
    waiter.unlink();
    waiter.completed.NotifyAll();
  }

  RequestId SendRequest(CachedLock& lock, const LockRequest& request) {
    const RequestId id = router_.IssueRequestId();
    ++request_count_;
    lock.GetActivity().requests.push_back({id, request.minimum, request.fallback});
    router_.Send(
        GetGroupId(lock.name),
        AcquireMessage{id, lock.name, request.minimum, request.preferred, request.fallback},
        request.minimum == 0 ? Urgency::kDeferred : Urgency::kExpectsReply);
    return id;
  }

  void EvictExcessLocks() {
    while (idle_locks_.size() > options_.max_lock_count) {
      Release(idle_locks_.front().name, idle_locks_.front().held);
    }
  }

  Task<> RunReleases(CachedLock& lock) {
    co_await Sleep(0ns);
    while (const LockRights dropped = lock.GetReleasableRights()) {
      const LockRelease release{lock.name, lock.tag,       lock.held,
                                dropped,   lock.requested, lock.has_fallback};
      lock.held &= ~dropped;
      lock.revoking &= ~dropped;
      lock.releasing = dropped;
      std::optional<Block> block = co_await owner_.PrepareRelease(release);

      const GroupId group = GetGroupId(lock.name);
      const Urgency urgency = lock.requested != 0 ? Urgency::kImmediate : Urgency::kDeferred;
      if (block) router_.Send(group, StageMessage{*std::move(block)}, urgency);
      router_.Send(
          group,
          ReleaseMessage{lock.name, static_cast<LockRights>(dropped | DropUnusedOpenRight(lock))},
          urgency);
      lock.releasing = 0;
      if (lock.revoking == 0) {
        lock.requested = 0;
        lock.has_fallback = false;
      }
      if (lock.activity) ResumeAfterRelease(lock);
    }
    lock.has_release_task = false;
    Advance(lock);
  }

  // Without a mode, an unused kOpen saves this node no request, and costs a peer that frees the
  // inode a revoke. Returns the right if it was dropped.
  LockRights DropUnusedOpenRight(CachedLock& lock) {
    if ((lock.held & (kIntentRead | kOpen)) != kOpen || lock.pinned != 0 || lock.activity ||
        lock.has_open_task || GetTime() < owner_.GetOpenDeadline(lock.name)) {
      return 0;
    }
    lock.held &= ~kOpen;
    return kOpen;
  }

  void ResumeAfterRelease(CachedLock& lock) {
    lock.activity->released.NotifyAll();
    for (auto& message : std::exchange(lock.activity->postponed_messages, {})) {
      if (auto* grant = std::get_if<GrantMessage>(&message)) {
        OnGrant(std::move(*grant), std::nullopt);
      } else {
        OnRevoke(std::get<RevokeMessage>(message));
      }
    }
    Advance(lock);
  }

  static bool ShouldReleaseOpen(const CachedLock& lock) {
    return (lock.is_open_revoked || lock.is_open_unused) && !(lock.pinned & kOpen);
  }

  Task<> ReleaseOpenAtDeadline(CachedLock& lock) {
    co_await Sleep(0ns);
    Condition wake;
    while (ShouldReleaseOpen(lock)) {
      const TimePoint deadline = owner_.GetOpenDeadline(lock.name);
      if (const TimePoint now = GetTime(); now < deadline) {
        open_waits_[lock.name] = &wake;
        const OpenWaitCleanup cleanup{*this, lock.name};
        co_await wake.WaitUntil(std::min(deadline, now + kOpenDeadlineCheckInterval));
        continue;
      }
      router_.Send(GetGroupId(lock.name), ReleaseMessage{lock.name, kOpen},
                   lock.is_open_revoked ? Urgency::kImmediate : Urgency::kDeferred);
      lock.held &= ~kOpen;
      lock.is_open_revoked = lock.is_open_unused = false;
    }
    lock.has_open_task = false;
    Advance(lock);
  }

  struct OpenWaitCleanup {
    ~OpenWaitCleanup() { client.open_waits_.erase(name); }
    CachingLockClient& client;
    BlockNumber name;
  };

  static bool HasOnlyIntentWrite(const CachedLock& lock) {
    return (lock.held & ~lock.revoking & (kIntentWrite | kWrite)) == kIntentWrite;
  }

  Task<> ReleaseIdleIntentWrite(CachedLock& lock) {
    while (HasOnlyIntentWrite(lock)) {
      lock.was_intent_write_pinned = (lock.pinned & kIntentWrite) != 0;
      co_await Sleep(std::chrono::seconds(lock.quiet_period_seconds));
      if (HasOnlyIntentWrite(lock) && !lock.was_intent_write_pinned) {
        Release(lock.name, kIntentWrite);
      }
    }
    lock.has_idle_task = false;
    Advance(lock);
  }

  void StartQuietPeriod(CachedLock& lock, uint8_t seconds) {
    if (seconds == 0) return;
    lock.quiet_period_seconds = seconds;
    lock.next_upgrade_time = GetTime() + std::chrono::seconds(seconds);
  }

  void OnGrant(GrantMessage grant, std::optional<uint64_t> tag) override {
    CachedLock& lock = GetOrCreateLock(grant.name);
    if (tag) lock.tag = *tag;
    if (lock.releasing != 0) {
      lock.GetActivity().postponed_messages.emplace_back(std::move(grant));
      return;
    }
    lock.held |= grant.rights;
    StartQuietPeriod(lock, grant.quiet_period_seconds);
    if (lock.activity && grant.id != 0) CompleteRequest(*lock.activity, grant);
    if (lock.activity) AdvanceWaiters(lock);
    // The owner may call this class, which erases no entry that holds rights.
    if (grant.rights & kIntentRead) owner_.OnBlockGranted(lock.tag, *grant.block);
    Advance(lock);
    EvictExcessLocks();
  }

  static void CompleteRequest(LockActivity& activity, const GrantMessage& grant) {
    const auto request = std::ranges::find(activity.requests, grant.id, &OutstandingRequest::id);
    if (request != activity.requests.end()) activity.requests.erase(request);
    for (auto next = activity.waiters.begin(); next != activity.waiters.end();) {
      AcquireWaiter& waiter = *next++;
      if (waiter.request_id != grant.id) continue;
      waiter.request_id = 0;
      if (grant.uses_fallback) {
        waiter.request.preferred |= waiter.request.minimum;
        waiter.request.minimum = std::exchange(waiter.request.fallback, 0);
      }
      if (grant.error) CompleteWaiter(waiter, std::unexpected(*grant.error));
    }
  }

  void OnRevoke(const RevokeMessage& revoke) override {
    CachedLock* lock = FindLock(revoke.name);
    // The release of a right that is gone may be among the deferred messages.
    if (lock == nullptr || !HasAllRights(lock->held | lock->releasing, revoke.rights)) {
      router_.Flush(GetGroupId(revoke.name));
    }
    if (lock == nullptr) return;
    if (revoke.rights & (lock->held | lock->releasing) & ~kOpen) {
      lock->requested |= revoke.requested;
      lock->has_fallback |= revoke.has_fallback;
    }
    if (lock->activity && !lock->activity->postponed_messages.empty()) {
      lock->activity->postponed_messages.emplace_back(revoke);
      return;
    }
    lock->revoking |= revoke.rights & lock->held & ~kOpen;
    if (revoke.rights & lock->held & kOpen) lock->is_open_revoked = true;
    StartQuietPeriod(*lock, revoke.quiet_period_seconds);
    Advance(*lock);
  }

  void OnMastersChanged(const std::vector<GroupId>& groups) override {
    std::vector<CachedLock*> affected_locks;
    for (const auto& [name, lock] : locks_) {
      if (lock->activity && std::ranges::binary_search(groups, GetGroupId(name))) {
        affected_locks.push_back(lock.get());
      }
    }
    for (CachedLock* lock : affected_locks) {
      lock->activity->requests.clear();
      lock->activity->postponed_messages.clear();
      for (AcquireWaiter& waiter : lock->activity->waiters) waiter.request_id = 0;
      Advance(*lock);
    }
  }

  std::vector<HeldLock> ListHeldLocks(GroupId group) const override {
    std::vector<HeldLock> held_locks;
    for (const auto& [name, lock] : locks_) {
      if (GetGroupId(name) != group) continue;
      if (const LockRights rights = lock->held | lock->releasing) {
        held_locks.push_back({name, rights});
      }
    }
    return held_locks;
  }

  Membership& membership_;
  LockOwner& owner_;
  const LockClientOptions options_;
  int64_t& cached_count_;
  int64_t& request_count_;
  boost::unordered_flat_map<BlockNumber, std::unique_ptr<CachedLock>> locks_;
  boost::intrusive::list<CachedLock> idle_locks_;  // Least recently used first.
  // Wakes the task that waits for a lock's open deadline.
  boost::unordered_flat_map<BlockNumber, Condition*> open_waits_;
  MasterRouter router_;
};

}  // namespace
}  // namespace lock_internal

std::unique_ptr<LockClient> CreateLockClient(Membership& membership, LockOwner& owner,
                                             LockClientOptions options) {
  return std::make_unique<lock_internal::CachingLockClient>(membership, owner, options);
}

}  // namespace wutong
