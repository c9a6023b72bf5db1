#include "lock/lock_client.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "base/shrink_table.h"
#include "cluster/member/footprint_tracker.h"
#include "lock/lock_releaser.h"

namespace wutong::lock {
namespace {

class CachingLockClient final : public LockClient,
                                private MasterRouter::Listener,
                                private LockReleaser::Listener {
 public:
  CachingLockClient(cluster::Membership& membership, LockOwner& owner, LockClientOptions options)
      : membership_(membership),
        owner_(owner),
        options_(options),
        cached_count_(membership.GetLoop().GetMetrics().GetValue("lock_client_locks")),
        request_count_(membership.GetLoop().GetMetrics().GetValue("lock_requests_total")),
        router_(membership, owner, *this),
        releaser_(membership, owner, router_, *this) {
    cached_count_ = 0;
    footprint_.SetPinSource([this] {
      for (const auto& [name, lock] : locks_) AddToFootprint(name, lock->pinned);
    });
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
    AdvanceLock(lock);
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

  LockRights GetGrantedRights(BlockNumber name) const override {
    const CachedLock* lock = FindLock(name);
    return lock != nullptr ? lock->held | lock->releasing : 0;
  }

  bool MayHoldRights(BlockNumber name, LockRights rights) const override {
    const CachedLock* lock = FindLock(name);
    if (lock == nullptr) return false;
    LockRights possible_rights = lock->held | lock->releasing;
    if (const LockActivity* activity = lock->activity.get()) {
      for (const auto& waiter : activity->waiters) possible_rights |= waiter.request.minimum;
      for (const auto& request : activity->requests) possible_rights |= request.minimum;
    }
    return (possible_rights & rights) != 0;
  }

  void Release(BlockNumber name, LockRights rights) override {
    CachedLock* lock = FindLock(name);
    if (lock != nullptr && releaser_.MarkForRelease(*lock, rights)) AdvanceLock(*lock);
  }

  void ReleaseWhenUnpinned(BlockNumber name, LockRights rights) override {
    CHECK(HasAllRights(kModeX, rights));
    CachedLock* lock = FindLock(name);
    if (lock == nullptr) return;
    lock->revoking |= AddDependentRights(rights) & lock->held;
    AdvanceLock(*lock);
  }

  void ReleaseForReaders(BlockNumber name) override {
    CachedLock* lock = FindLock(name);
    if (lock == nullptr || (lock->GetUsableRights() & kWrite) == 0 || lock->has_hint ||
        !router_.TakeReaderCredit()) {
      return;
    }
    lock->requested |= kModeIS;
    ReleaseWhenUnpinned(name, kModeX);
  }

  void AttachToRelease(BlockNumber name, Block block) override {
    releaser_.AttachToRelease(name, std::move(block));
  }
  void SetMinRefreshSize(BlockNumber name, uint64_t size) override {
    releaser_.SetMinRefreshSize(name, size);
  }
  std::optional<Block> TakeGrantAttachment() override {
    return std::exchange(grant_attachment_, std::nullopt);
  }

  Task<> FlushReleases(BlockNumber name) override {
    for (CachedLock* lock = FindLock(name);
         lock != nullptr && (lock->releasing | lock->GetReleasableRights()) != 0;
         lock = FindLock(name)) {
      co_await lock->GetActivity().released.Wait();
    }
    // The master handles messages in order, and an error is an answer too.
    std::ignore = co_await router_.Read({name});
  }

  void RequestUpgrade(BlockNumber name, LockRights mode) override {
    CachedLock* lock = FindLock(name);
    if (lock == nullptr || HasAllRights(lock->held, mode)) return;
    lock->next_upgrade_time = TimePoint();
    TryPin(name, kModeIS, mode);
    router_.Flush(GetGroupId(name));
  }

  void PostponeUpgrade(BlockNumber name, Duration delay) override {
    if (CachedLock* lock = FindLock(name)) {
      lock->next_upgrade_time = std::max(lock->next_upgrade_time, GetTime() + delay);
    }
  }

  void DeferRelease(BlockNumber name) override {
    CachedLock* lock = FindLock(name);
    CHECK(lock != nullptr && (lock->pinned & kModeX) != 0);
    if (lock->deferral == Deferral::kNone) lock->deferral = Deferral::kActive;
    lock->deferred_mode = kModeX;
    AdvanceLock(*lock);
  }

  void LimitDeferralToReading(BlockNumber name) override {
    CachedLock* lock = FindLock(name);
    if (lock == nullptr || lock->deferral == Deferral::kNone) return;
    lock->deferred_mode = kModeS;
    AdvanceLock(*lock);
  }

  void EndDeferral(BlockNumber name) override {
    CachedLock* lock = FindLock(name);
    if (lock == nullptr || lock->deferral == Deferral::kNone) return;
    lock->deferral = Deferral::kNone;
    AdvanceLock(*lock);
  }

  Task<Result<Block>> Read(BlockNumber name) override {
    co_return std::get<Block>(CO_TRY(co_await ReadReferences({name})));
  }

  // The master does not collect from the reader, so this node's own release has to precede the
  // read.
  Task<Result<BlockOrHint>> ReadReferences(ReferenceRead request) override {
    if (CachedLock* lock = FindLock(request.name); lock != nullptr && (lock->releasing & kWrite)) {
      co_await lock->GetActivity().released.Wait();
    }
    if (!router_.ExpectsSharedCalls()) request.hint = 0;
    Result<BlockOrHint> result = co_await router_.Read(request);
    if (CachedLock* lock = FindLock(request.name); lock != nullptr && request.hint != 0) {
      lock->has_hint = true;
    }
    co_return result;
  }

  Task<Result<ScanPage>> Scan(ScanRequest request, bool collects_from_holders) override {
    return router_.Scan({.request = request, .collects_from_holders = collects_from_holders});
  }
  Task<Result<ScanPage>> ScanForLatest(BlockRange range) override {
    return router_.Scan(
        {.request = {.range = range, .includes_data = false}, .keeps_only_latest = true});
  }

 private:
  // Cancels the requests, and frees the state, that only a cancelled or completed waiter needed.
  struct WaiterCleanup {
    ~WaiterCleanup() {
      if (CachedLock* lock = client.FindLock(name)) client.AdvanceLock(*lock);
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
      locks_by_group_[GetGroupId(name)].push_back(*lock);
      ++cached_count_;
    }
    return *lock;
  }

  // A peer may change what a fenced node has only read.
  void AddToFootprint(BlockNumber name, LockRights rights) {
    if (rights & (kWrite | kNameWrite | kDelete)) {
      footprint_.AddRange({name, 1});
    } else if ((rights & kIntentWrite) && IsRuleEnabled("footprint_has_intent_locks")) {
      footprint_.AddIntentLock(name);
    }
  }

  LockPin PinRights(CachedLock& lock, LockRights requested) {
    const LockRights rights = lock.GetUsableRights() & requested;
    AddToFootprint(lock.name, rights);
    lock.AddPins(rights);
    if (rights & kIntentWrite) lock.was_intent_write_pinned = true;
    if (rights & kOpen) lock.is_open_unused = false;
    return {*this, lock.name, rights};
  }

  // Also asks in the background, at most once per quiet period, for a preferred mode that is
  // absent.
  LockPin PinCachedLock(CachedLock& lock, LockRights minimum, LockRights preferred) {
    LockPin pin = PinRights(lock, minimum | preferred);
    if ((preferred & kModeX & ~lock.held) && (pin.GetRights() & kIntentRead) && !lock.activity &&
        !lock.has_release_task && GetTime() >= lock.next_upgrade_time) {
      SendRequest(lock, {.preferred = static_cast<LockRights>(preferred & kModeX)});
    }
    AdvanceLock(lock);
    return pin;
  }

  void Unpin(BlockNumber name, LockRights rights) override {
    if (rights == 0) return;
    CachedLock& lock = *FindLock(name);
    CHECK(HasAllRights(lock.pinned, rights));
    lock.RemovePins(rights);
    AdvanceLock(lock);
    EvictExcessLocks();
  }

  // Does whatever the state of `lock` allows, and may erase it. Never calls the owner, so that the
  // owner may call this class from anywhere.
  void AdvanceLock(CachedLock& lock) override {
    if (lock.activity) AdvanceWaiters(lock);
    releaser_.StartDueReleases(lock);

    const LockRights outgoing_rights = lock.revoking | (lock.has_open_task ? kOpen : 0);
    const bool is_idle = lock.pinned == 0 && !lock.activity && (lock.held & ~outgoing_rights) != 0;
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
        CompleteWaiter(waiter, PinRights(lock, request.minimum | request.preferred));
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
    CHECK(!waiter.result);
    waiter.result.emplace(std::move(result));
    waiter.unlink();
    waiter.completed.NotifyAll();
  }

  RequestId SendRequest(CachedLock& lock, const LockRequest& request) {
    const RequestId id = router_.IssueRequestId();
    ++request_count_;
    // The declaration then shares this request's round trip.
    AddToFootprint(lock.name, request.fallback != 0 ? request.fallback : request.minimum);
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

  void ResumeAfterRelease(CachedLock& lock, LockRights dropped) override {
    // A request that this release has held back would revoke what the peers are about to get.
    for (AcquireWaiter& waiter : lock.activity->waiters) {
      if ((dropped & kWrite) && waiter.request_id == 0 && waiter.request.fallback != 0) {
        ApplyFallback(waiter.request);
      }
    }
    lock.activity->released.NotifyAll();
    for (auto& message : std::exchange(lock.activity->postponed_messages, {})) {
      if (auto* grant = std::get_if<GrantMessage>(&message)) {
        OnGrant(std::move(*grant), std::nullopt);
      } else {
        OnRevoke(std::get<RevokeMessage>(message));
      }
    }
    AdvanceLock(lock);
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
    grant_attachment_ = std::move(grant.attachment);
    if (grant.rights & kIntentRead) owner_.OnBlockGranted(lock.tag, *grant.block);
    grant_attachment_.reset();
    AdvanceLock(lock);
    EvictExcessLocks();
  }

  static void ApplyFallback(LockRequest& request) {
    request.preferred |= request.minimum;
    request.minimum = std::exchange(request.fallback, 0);
  }

  static void CompleteRequest(LockActivity& activity, const GrantMessage& grant) {
    const auto request = std::ranges::find(activity.requests, grant.id, &OutstandingRequest::id);
    if (request != activity.requests.end()) activity.requests.erase(request);
    for (auto next = activity.waiters.begin(); next != activity.waiters.end();) {
      AcquireWaiter& waiter = *next++;
      if (waiter.request_id != grant.id) continue;
      waiter.request_id = 0;
      if (grant.uses_fallback) ApplyFallback(waiter.request);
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
      lock->is_polled = revoke.is_polled;
      lock->is_revoked = true;
    }
    if (lock->activity && !lock->activity->postponed_messages.empty()) {
      lock->activity->postponed_messages.emplace_back(revoke);
      return;
    }
    lock->revoking |= revoke.rights & lock->held & ~kOpen;
    if (revoke.rights & lock->held & kOpen) lock->is_open_revoked = true;
    StartQuietPeriod(*lock, revoke.quiet_period_seconds);
    AdvanceLock(*lock);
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
      AdvanceLock(*lock);
    }
  }

  std::vector<HeldLock> ListHeldLocks(GroupId group) const override {
    std::vector<HeldLock> held_locks;
    const auto locks = locks_by_group_.find(group);
    if (locks == locks_by_group_.end()) return held_locks;
    for (const CachedLock& lock : locks->second) {
      if (const LockRights rights = lock.held | lock.releasing) {
        held_locks.push_back({lock.name, rights});
      }
    }
    return held_locks;
  }

  cluster::Membership& membership_;
  cluster::FootprintTracker& footprint_ = membership_.GetFootprint();
  LockOwner& owner_;
  const LockClientOptions options_;
  int64_t& cached_count_;
  int64_t& request_count_;
  boost::unordered_flat_map<BlockNumber, std::unique_ptr<CachedLock>> locks_;
  // One failure can change the masters of a thousand groups, whose reports start in one turn.
  std::map<GroupId, GroupLockList> locks_by_group_;
  boost::intrusive::list<CachedLock> idle_locks_;  // Least recently used first.
  std::optional<Block> grant_attachment_;          // Set only during OnBlockGranted.
  MasterRouter router_;
  LockReleaser releaser_;
};

}  // namespace

std::unique_ptr<LockClient> CreateLockClient(cluster::Membership& membership, LockOwner& owner,
                                             LockClientOptions options) {
  return std::make_unique<CachingLockClient>(membership, owner, options);
}

}  // namespace wutong::lock
