#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <variant>
#include <vector>

#include "base/safety_rules.h"
#include "lock/lock_client.h"
#include "lock/lock_messages.h"
#include "lock/rights_families.h"

namespace wutong::lock {

// A suspended call of LockClient::Acquire.
struct AcquireWaiter : IntrusiveListHook {
  LockRequest request;
  RequestId request_id = 0;  // The outstanding request that it relies on, if any.
  std::optional<Result<LockPin>> result;
  Condition completed;
};

// Stays until the master answers, even after it has been cancelled.
struct OutstandingRequest {
  RequestId id = 0;
  LockRights minimum = 0;
  LockRights fallback = 0;
  bool is_cancelled = false;
};

// The state that a lock needs only while messages or calls are pending.
struct LockActivity {
  bool IsEmpty() const {
    return waiters.empty() && requests.empty() && postponed_messages.empty() &&
           !released.HasWaiters();
  }

  IntrusiveList<AcquireWaiter> waiters;
  boost::container::small_vector<OutstandingRequest, 2> requests;
  // The grants that arrived during PrepareRelease, and the revokes that followed them.
  std::vector<std::variant<GrantMessage, RevokeMessage>> postponed_messages;
  Condition released;
};

// See LockClient::DeferRelease.
enum class Deferral : uint8_t {
  kNone,
  kActive,
  kEndRequested,  // The owner has been told that a release is due.
};

// One entry of the client's table. It is in the eviction list while it is idle.
struct CachedLock : boost::intrusive::list_base_hook<> {
  using GroupHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  LockRights GetDeferredRights() const {
    return deferral == Deferral::kNone ? 0 : revoking & deferred_mode;
  }

  LockRights GetUsableRights() const {
    LockRights rights = (held & ~revoking) | GetDeferredRights();
    // A grant that crosses a release can leave modes without kIntentRead, and so without the block.
    if (!(rights & kIntentRead)) rights &= ~kModeX;
    // It can also leave kWrite without kRead, whose release is what ends the owner's caches.
    if (!HasAllRights(rights, kModeX) && (rights & kWrite) &&
        IsRuleEnabled("write_needs_all_modes")) {
      rights &= ~kWrite;
    }
    return rights;
  }

  // The rights whose PrepareRelease may start. A pin delays only the rights of its own family.
  LockRights GetReleasableRights() const {
    LockRights rights = 0;
    for (const LockRights family : kRightsFamilies) {
      if ((revoking & family & pinned) == 0) rights |= revoking & family;
    }
    return rights & ~GetDeferredRights();
  }

  void AddPins(LockRights rights) {
    pinned |= rights;
    ForEachRight(rights, [this](int index) { ++pin_counts[index]; });
  }
  void RemovePins(LockRights rights) {
    ForEachRight(rights, [this](int index) {
      if (--pin_counts[index] == 0) pinned &= ~(1 << index);
    });
  }

  LockActivity& GetActivity() {
    if (!activity) activity = std::make_unique<LockActivity>();
    return *activity;
  }

  GroupHook group_hook;
  BlockNumber name = 0;
  uint64_t tag = 0;
  std::unique_ptr<LockActivity> activity;
  TimePoint next_upgrade_time;
  std::array<uint32_t, kRightCount> pin_counts{};

  LockRights held = 0;
  LockRights pinned = 0;
  LockRights revoking = 0;   // Of `held`, never kOpen: waits for pins, and admits no new ones.
  LockRights releasing = 0;  // No longer in `held`: PrepareRelease is running.
  LockRights requested = 0;  // By the peers that wait for `revoking` or `releasing`.
  uint8_t quiet_period_seconds = 1;
  Deferral deferral = Deferral::kNone;
  LockRights deferred_mode = kModeX;

  bool has_fallback : 1 = false;  // One of those peers has.
  bool is_polled : 1 = false;     // From the latest revoke.
  bool is_revoked : 1 = false;    // The master waits for some of `revoking` or `releasing`.
  bool has_hint : 1 = false;      // See ReferenceRead.
  bool is_open_revoked : 1 = false;
  bool is_open_unused : 1 = false;  // kOpen is to be released unless it is pinned again.
  bool was_intent_write_pinned : 1 = false;
  // The entry is not erased while one of its tasks runs.
  bool has_release_task : 1 = false;
  bool has_open_task : 1 = false;
  bool has_idle_task : 1 = false;
};

// The entries of one placement group. An entry leaves it when it is destroyed.
using GroupLockList = boost::intrusive::list<
    CachedLock,
    boost::intrusive::member_hook<CachedLock, CachedLock::GroupHook, &CachedLock::group_hook>,
    boost::intrusive::constant_time_size<false>>;

}  // namespace wutong::lock
