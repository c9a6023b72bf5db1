#include "lock/lock_state.h"

#include <algorithm>
#include <array>

#include "base/log.h"
#include "lock/rights_families.h"

namespace wutong::lock {
namespace {

// The union of the rights of many clients, from which any one client's can be excluded.
class RightsUnion {
 public:
  void Add(Incarnation client, LockRights rights) {
    ForEachRight(rights & ~of_several_, [&](int index) {
      if (first_clients_[index] == 0) first_clients_[index] = client;
      if (first_clients_[index] != client) of_several_ |= 1 << index;
    });
    of_any_ |= rights;
  }

  LockRights GetRightsOfOthers(Incarnation client) const {
    LockRights rights = of_several_;
    ForEachRight(of_any_ & ~of_several_, [&](int index) {
      if (first_clients_[index] != client) rights |= 1 << index;
    });
    return rights;
  }

 private:
  std::array<Incarnation, kRightCount> first_clients_{};
  LockRights of_any_ = 0;
  LockRights of_several_ = 0;
};

RightsUnion SumHeldRights(const LockState::Holders& holders, bool includes_revoked) {
  RightsUnion sum;
  for (const LockState::Holder& holder : holders) {
    sum.Add(holder.client, includes_revoked ? holder.rights : holder.rights & ~holder.revoked);
  }
  return sum;
}

bool IsReadRequest(const LockState::Request& request) {
  return (request.minimum & kIntentRead) &&
         !((request.minimum | request.preferred) & kChangeRights);
}

// A request that stays one for X revokes every mode of all readers at once, so it takes no longer
// if there are more of them, or if they hold S instead of IS.
LockRights GetRightsAgainstReaders(const LockState::Request& request) {
  const bool is_exclusive = (request.minimum & kWrite) && request.fallback == 0;
  return is_exclusive ? request.minimum & ~kModeX : request.minimum;
}

// A request for kDelete may wait for hours, so its other rights deny no preferred mode.
RightsUnion SumAwaitedRights(const std::vector<LockState::Request>& requests,
                             bool is_for_reader = false) {
  RightsUnion sum;
  for (const LockState::Request& request : requests) {
    const LockRights rights = is_for_reader ? GetRightsAgainstReaders(request) : request.minimum;
    sum.Add(request.client, rights & kDelete ? kDelete : rights);
  }
  return sum;
}

bool WaitsForClose(const LockState::Request& request, LockRights held_by_others) {
  return (request.minimum & kDelete) && (held_by_others & kOpen);
}

bool HasPreferredMode(const LockState::Request& request) {
  return (request.preferred & ~request.minimum & kModeX) != 0;
}

}  // namespace

LockState::Holders::iterator LockState::FindHolder(Incarnation client) {
  return std::ranges::lower_bound(holders_, client, {}, &Holder::client);
}

LockState::Holder LockState::GetHolder(Incarnation client) const {
  const auto holder = std::ranges::lower_bound(holders_, client, {}, &Holder::client);
  return holder != holders_.end() && holder->client == client ? *holder : Holder{client};
}

std::vector<LockState::Request> LockState::ListRequests() const {
  return queue_ ? queue_->requests : std::vector<Request>{};
}

bool LockState::Compact() {
  if (HasRequests()) return false;
  if (queue_ && !queue_->policy.HasHistory()) queue_.reset();
  if (queue_) {
    queue_->requests.shrink_to_fit();
    queue_->attachment.reset();
  }
  return holders_.empty();
}

void LockState::AddRights(Incarnation client, LockRights rights) {
  if (rights == 0) return;
  auto holder = FindHolder(client);
  if (holder == holders_.end() || holder->client != client) {
    holder = holders_.insert(holder, Holder{client});
  }
  holder->rights |= rights;
}

void LockState::RemoveRights(Incarnation client, LockRights rights, TimePoint now) {
  const auto holder = FindHolder(client);
  if (holder == holders_.end() || holder->client != client) return;
  rights &= holder->rights;
  holder->rights &= ~rights;
  holder->revoked &= ~rights;
  CHECK((holder->revoked & ~holder->rights) == 0);
  if (holder->rights == 0) holders_.erase(holder);
  if (!queue_) return;
  if (rights & kWrite) {
    for (Request& request : queue_->requests) {
      if (request.fallback == 0 || request.client == client) continue;
      request.preferred |= request.minimum;
      request.minimum = std::exchange(request.fallback, 0);
      request.uses_fallback = true;
    }
  } else if (rights & kIntentWrite) {
    queue_->policy.RecordIntentWriteRelease(now);
  }
}

void LockState::SetMinRefreshSize(Incarnation client, uint64_t size) {
  const auto holder = FindHolder(client);
  if (holder != holders_.end() && holder->client == client) holder->min_refresh_size = size;
}

void LockState::CancelRevokes(Incarnation client) {
  const auto holder = FindHolder(client);
  if (holder != holders_.end() && holder->client == client) holder->revoked = 0;
}

void LockState::AddRequest(Request request) {
  if (!queue_) queue_ = std::make_unique<Queue>();
  queue_->requests.push_back(request);
}

void LockState::AttachToNextGrant(Block block) {
  if (HasRequests()) queue_->attachment = std::make_unique<Block>(std::move(block));
}

bool LockState::RemoveRequests(Incarnation client, RequestId id) {
  return queue_ && std::erase_if(queue_->requests, [&](const Request& request) {
                     return request.client == client && (id == 0 || request.id == id);
                   }) != 0;
}

LockState::Grants LockState::TakeGrants(BlockNumber name, TimePoint now) {
  Grants grants;
  if (!HasRequests()) return grants;
  SharingPolicy& policy = queue_->policy;
  RightsUnion held = SumHeldRights(holders_, /*includes_revoked=*/true);
  const RightsUnion awaited = SumAwaitedRights(queue_->requests);
  const RightsUnion awaited_against_readers =
      SumAwaitedRights(queue_->requests, /*is_for_reader=*/true);
  RightsUnion blocking;
  RightsUnion blocking_readers;
  // All waiting readers share the turn of the first. A later one waits behind the writers.
  bool has_reader_turn = false;
  size_t remaining_count = 0;
  for (const Request& request : queue_->requests) {
    const LockRights held_by_others = held.GetRightsOfOthers(request.client);
    const bool is_reader = IsReadRequest(request);
    const RightsUnion& earlier = is_reader && has_reader_turn ? blocking_readers : blocking;
    if (GetConflictingRights(request.minimum) &
        (held_by_others | earlier.GetRightsOfOthers(request.client))) {
      if (!WaitsForClose(request, held_by_others)) {
        blocking.Add(request.client, request.minimum);
        blocking_readers.Add(request.client, GetRightsAgainstReaders(request));
      }
      queue_->requests[remaining_count++] = request;
      continue;
    }

    has_reader_turn |= is_reader;
    const LockRights others =
        held_by_others |
        (is_reader ? awaited_against_readers : awaited).GetRightsOfOthers(request.client);
    LockRights rights = request.minimum;
    for (const LockRights family : kRightsFamilies) {
      const LockRights preferred = request.preferred & family;
      if ((preferred & kWrite) && policy.IsShared(now)) continue;
      if (!(GetConflictingRights(preferred) & others)) rights |= preferred;
    }
    if ((rights & (kIntentWrite | kWrite)) == kIntentWrite) {
      policy.RecordIntentWriteGrant(now, (others & kIntentWrite) != 0);
    }
    rights &= ~GetHolder(request.client).rights;
    CHECK((GetConflictingRights(rights) & held_by_others) == 0);
    AddRights(request.client, rights);
    held.Add(request.client, rights);
    grants.push_back({request.client, {request.id, name, rights, request.uses_fallback}});
  }
  const uint8_t quiet_period_seconds = policy.GetQuietPeriodSeconds(std::ranges::count_if(
      holders_, [](const Holder& holder) { return (holder.rights & kIntentWrite) != 0; }));
  std::unique_ptr<Block> attachment = std::move(queue_->attachment);
  for (Grant& grant : grants) {
    grant.message.quiet_period_seconds = quiet_period_seconds;
    if (attachment && (grant.message.rights & kModeX) == kModeS) {
      grant.message.attachment = std::move(*std::exchange(attachment, nullptr));
    }
  }
  queue_->requests.resize(remaining_count);
  return grants;
}

// Returns the rights whose conflicts are revoked for `request`. That is its preferred mode if the
// lock is not shared and the mode is obtainable with no further revoke message.
LockRights LockState::ChooseRevocationTarget(const Request& request, LockRights held_by_others,
                                             LockRights awaited_by_others, TimePoint now) {
  const LockRights minimum_conflicts = GetConflictingRights(request.minimum) & kModeX;
  if (!(minimum_conflicts & held_by_others)) return request.minimum;
  if (HasPreferredMode(request) || request.fallback != 0) {
    queue_->policy.RecordRevocation(now, (request.minimum & held_by_others & kIntentWrite) != 0);
  }
  if (request.fallback != 0 && (held_by_others & kWrite)) return request.fallback | kIntentRead;

  const LockRights preferred = request.preferred & kModeX;
  const LockRights preferred_conflicts = GetConflictingRights(preferred);
  const bool is_preferred_obtainable =
      !queue_->policy.IsShared(now) && !(preferred_conflicts & awaited_by_others) &&
      std::ranges::none_of(holders_, [&](const Holder& holder) {
        return holder.client != request.client && (holder.rights & preferred_conflicts) &&
               !(holder.rights & minimum_conflicts);
      });
  return is_preferred_obtainable ? request.minimum | preferred : request.minimum;
}

std::vector<LockState::Revoke> LockState::TakeRevokes(BlockNumber name, TimePoint now) {
  std::vector<Revoke> revokes;
  if (!HasRequests()) return revokes;
  const RightsUnion held = SumHeldRights(holders_, /*includes_revoked=*/true);
  const RightsUnion awaited = SumAwaitedRights(queue_->requests);
  RightsUnion unrevoked = SumHeldRights(holders_, /*includes_revoked=*/false);
  RightsUnion blocking;
  for (const Request& request : queue_->requests) {
    const LockRights held_by_others = held.GetRightsOfOthers(request.client);
    const LockRights unrevoked_of_others = unrevoked.GetRightsOfOthers(request.client);
    LockRights conflicts = kOpen;
    if (!WaitsForClose(request, held_by_others)) {
      const LockRights earlier_rights = blocking.GetRightsOfOthers(request.client);
      blocking.Add(request.client, request.minimum);
      if (GetConflictingRights(request.minimum) & earlier_rights) continue;
      // The minimum changes once kWrite is released.
      const bool falls_back = request.fallback != 0 && (held_by_others & kWrite);
      conflicts = GetConflictingRights(falls_back ? request.fallback : request.minimum);
      if (falls_back) conflicts |= kWrite;
      if (conflicts & unrevoked_of_others & kModeX) {
        conflicts = GetConflictingRights(ChooseRevocationTarget(
            request, held_by_others, awaited.GetRightsOfOthers(request.client), now));
      }
    }
    if (!(conflicts & unrevoked_of_others)) continue;
    const size_t earlier_count = revokes.size();
    for (Holder& holder : holders_) {
      if (holder.client == request.client) continue;
      AddRevoke(holder,
                {name, conflicts, request.minimum, request.fallback != 0,
                 queue_->policy.GetQuietPeriodSeconds(), queue_->policy.IsPolled(now)},
                revokes);
    }
    if (request.fallback != 0) {
      queue_->policy.RecordExclusiveRevocation(now, revokes.size() - earlier_count);
    }
    unrevoked = SumHeldRights(holders_, /*includes_revoked=*/false);
  }
  return revokes;
}

std::vector<LockState::Revoke> LockState::TakeEvictionRevokes(BlockNumber name) {
  std::vector<Revoke> revokes;
  for (Holder& holder : holders_) AddRevoke(holder, {name, holder.rights}, revokes);
  return revokes;
}

void LockState::AddRevoke(Holder& holder, RevokeMessage message, std::vector<Revoke>& revokes) {
  message.rights &= holder.rights & ~holder.revoked;
  if (message.rights == 0) return;
  const bool starts_wait = !(holder.revoked & ~kOpen) && (message.rights & ~kOpen);
  holder.revoked |= message.rights;
  revokes.push_back({holder.client, message, starts_wait});
}

}  // namespace wutong::lock
