#include "lock/lock_table.h"

#include <algorithm>

#include "lock/rights_families.h"

namespace wutong::lock {
namespace {

bool NeedsBlock(const LockState::Grant& grant) { return (grant.message.rights & kIntentRead) != 0; }

// A fenced incarnation has no lease, so it uses no cache. Its replay writes only blocks that it has
// changed under one of these rights.
bool KeepsRights(const cluster::ClusterMap& map, Incarnation holder, LockRights rights) {
  return map.IsLive(holder) || ((rights & kChangeRights) != 0 && map.MayHoldLocks(holder) &&
                                IsRuleEnabled("locks_held_until_recovery"));
}

}  // namespace

LockTable::LockTable(std::shared_ptr<Mastership> mastership)
    : mastership_(std::move(mastership)),
      grant_count_(mastership_->membership.GetLoop().GetMetrics().GetValue("lock_grants_total")),
      revoke_count_(mastership_->membership.GetLoop().GetMetrics().GetValue("lock_revokes_total")) {
}

void LockTable::Activate() {
  is_active_ = true;
  for (auto next = locks_.begin(); next != locks_.end();) AdvanceLock(next++);
}

void LockTable::Acquire(Incarnation client, const AcquireMessage& request) {
  const auto lock = locks_.try_emplace(request.name).first;
  lock->second.state.AddRequest(
      {client, request.id, request.minimum, request.preferred, request.fallback});
  AdvanceLock(lock);
}

void LockTable::Cancel(Incarnation client, const CancelMessage& cancel) {
  const auto lock = locks_.find(cancel.name);
  if (lock == locks_.end() || !lock->second.state.RemoveRequests(client, cancel.id)) return;
  mastership_->Send(client, GrantMessage{cancel.id, cancel.name});
  AdvanceLock(lock);
}

void LockTable::Release(Incarnation client, const ReleaseMessage& release) {
  const auto lock = locks_.find(release.name);
  if (lock == locks_.end()) return;
  RemoveRights(lock->second.state, client, release.rights);
  if ((release.rights & kRead) != 0) {
    lock->second.state.SetMinRefreshSize(client, release.min_refresh_size);
  }
  lock->second.hint = 0;
  if (release.attachment) lock->second.state.AttachToNextGrant(*release.attachment);
  AdvanceLock(lock);
}

void LockTable::RemoveRights(LockState& state, Incarnation client, LockRights rights) {
  const LockRights awaited = state.GetHolder(client).revoked & ~kOpen;
  if (awaited != 0 && HasAllRights(rights, awaited)) mastership_->EndWait(client);
  state.RemoveRights(client, rights, mastership_->GetTime());
}

void LockTable::AddHolder(const LockHolder& holder) {
  if (!KeepsRights(mastership_->membership.GetMap(), holder.client, holder.lock.rights)) return;
  locks_[holder.lock.name].state.AddRights(holder.client, holder.lock.rights);
}

void LockTable::ApplyReport(Incarnation client, const std::vector<HeldLock>& locks,
                            const std::vector<BlockNumber>& inherited_names) {
  std::map<BlockNumber, LockRights> reported_rights;
  for (const HeldLock& lock : locks) {
    AddHolder({client, lock});
    if (!inherited_names.empty()) reported_rights[lock.name] |= lock.rights;
  }
  for (const BlockNumber name : inherited_names) {
    const auto lock = locks_.find(name);
    if (lock == locks_.end()) continue;
    LockState& state = lock->second.state;
    // The client has dropped any revoke that arrived before it knew this master.
    if ((state.GetHolder(client).revoked & ~kOpen) != 0) mastership_->EndWait(client);
    state.CancelRevokes(client);
    RemoveRights(state, client, ~reported_rights[name]);
    AdvanceLock(lock);
  }
}

void LockTable::BlockRanges(Incarnation fenced, const std::vector<BlockRange>& ranges) {
  CHECK(!is_active_);
  for (const BlockRange range : ranges) blocked_ranges_.emplace_back(fenced, range);
}

Incarnation LockTable::FindBlocker(BlockRange range) const {
  for (const auto& [fenced, blocked] : blocked_ranges_) {
    if (blocked.Contains(range.first) || range.Contains(blocked.first)) return fenced;
  }
  return 0;
}

// Grants and revokes what it can, and may erase `lock`.
void LockTable::AdvanceLock(Iterator lock) {
  auto& [name, entry] = *lock;
  if (entry.is_reading || mastership_->has_ended) return;
  if (is_active_ && entry.state.HasRequests() && FindBlocker({name}) == 0) {
    const TimePoint now = mastership_->GetTime();
    LockState::Grants grants = entry.state.TakeGrants(name, now);
    if (std::ranges::any_of(grants, NeedsBlock) ||
        (!grants.empty() && !mastership_->membership.HasLease())) {
      entry.is_reading = true;
      mastership_->membership.GetScope().Spawn(
          GrantWithBlock(shared_from_this(), lock, std::move(grants)));
      return;
    }
    SendGrants(grants);
    SendRevokes(entry.state.TakeRevokes(name, now));
  }
  if (entry.state.Compact()) locks_.erase(lock);
}

// All grants of one decision share one read, which starts after their requests arrived.
Task<> LockTable::GrantWithBlock(std::shared_ptr<LockTable> /*self*/, Iterator lock,
                                 LockState::Grants grants) {
  auto& [name, entry] = *lock;
  const Result<Block> block = co_await mastership_->ReadBlock(name);
  if (mastership_->has_ended) co_return;
  CHECK(entry.is_reading);
  if (block) mastership_->ObserveVersion(*block);
  for (LockState::Grant& grant : grants) {
    if (!block && (NeedsBlock(grant) || (grant.message.rights & kModeX))) {
      RemoveRights(entry.state, grant.client, std::exchange(grant.message.rights, 0));
      grant.message.error = block.error();
    } else if (NeedsBlock(grant)) {
      grant.message.block = *block;
    }
  }
  SendGrants(grants);
  // Before the next grants, so that a stream of them cannot postpone a revoke.
  SendRevokes(entry.state.TakeRevokes(name, mastership_->GetTime()));
  entry.is_reading = false;
  AdvanceLock(lock);
}

bool LockTable::TryAcquireAbsent(Incarnation client, const ReadMessage& read) {
  if (FindBlocker({read.name}) != 0) return false;
  const auto lock = locks_.try_emplace(read.name).first;
  Entry& entry = lock->second;
  if (entry.is_reading || entry.state.HasRequests() ||
      std::ranges::any_of(entry.state.GetHolders(), [&](const LockState::Holder& holder) {
        return holder.client != client || (holder.rights & kModeX);
      })) {
    return false;
  }
  entry.is_reading = true;
  mastership_->membership.GetScope().Spawn(GrantIfAbsent(shared_from_this(), lock, client, read));
  return true;
}

bool LockTable::TrySendHint(Incarnation client, const ReadMessage& read) {
  const auto lock = locks_.find(read.name);
  if (lock == locks_.end() || lock->second.hint == 0 || ListWriters({read.name}, client).empty()) {
    return false;
  }
  mastership_->Send(client, ReadResultMessage{.id = read.id, .hint = lock->second.hint});
  return true;
}

Task<> LockTable::GrantIfAbsent(std::shared_ptr<LockTable> /*self*/, Iterator lock,
                                Incarnation client, ReadMessage read) {
  auto& [name, entry] = *lock;
  Result<Block> block = co_await mastership_->ReadBlock(name);
  ReadResultMessage result{read.id};
  if (block) {
    result.grants_lock = !block->IsPresent() && !entry.state.HasRequests() &&
                         mastership_->membership.GetMap().IsLive(client);
    mastership_->ObserveVersion(*block);
    result.page.blocks.push_back(*std::move(block));
  } else {
    result.error = block.error();
  }
  if (result.grants_lock) {
    entry.state.AddRights(client, kModeX);
    entry.hint = read.hint;
    ++grant_count_;
  }
  mastership_->Send(client, std::move(result));
  entry.is_reading = false;
  AdvanceLock(lock);
}

void LockTable::SendGrants(LockState::Grants& grants) {
  for (LockState::Grant& grant : grants) {
    CHECK(is_active_ && NeedsBlock(grant) == grant.message.block.has_value());
    grant_count_ += grant.message.rights != 0;
    intent_write_grant_count_ += (grant.message.rights & (kIntentWrite | kWrite)) == kIntentWrite;
    mastership_->Send(grant.client, std::move(grant.message));
  }
}

void LockTable::SendRevokes(const std::vector<LockState::Revoke>& revokes) {
  for (const LockState::Revoke& revoke : revokes) {
    ++revoke_count_;
    if (revoke.starts_wait) mastership_->BeginWait(revoke.client);
    mastership_->Send(revoke.client, revoke.message, Urgency::kExpectsReply);
  }
}

void LockTable::RemoveDepartedClients() {
  const cluster::ClusterMap& map = mastership_->membership.GetMap();
  const auto is_replayed = [&map](const auto& entry) { return !map.MayHoldLocks(entry.first); };
  const bool has_unblocked = std::erase_if(blocked_ranges_, is_replayed) > 0;
  for (auto next = locks_.begin(); next != locks_.end();) {
    const Iterator lock = next++;
    LockState& state = lock->second.state;
    bool has_changed = has_unblocked;
    for (const LockState::Request& request : state.ListRequests()) {
      if (!map.IsLive(request.client)) has_changed |= state.RemoveRequests(request.client, 0);
    }
    for (const LockState::Holder& holder : LockState::Holders(state.GetHolders())) {
      if (KeepsRights(map, holder.client, holder.rights)) continue;
      RemoveRights(state, holder.client, holder.rights);
      has_changed = true;
    }
    if (has_changed) AdvanceLock(lock);
  }
}

// A lock that is already revoked counts too. Otherwise, open files in excess of the limit, which
// cannot be evicted, would have every other lock revoked in each call.
void LockTable::EvictLocks(size_t count) {
  if (!is_active_) return;
  auto lock = locks_.upper_bound(eviction_cursor_);
  for (size_t i = 0; i < std::min(count, locks_.size()); ++i, ++lock) {
    if (lock == locks_.end()) lock = locks_.begin();
    eviction_cursor_ = lock->first;
    if (lock->second.is_reading || lock->second.state.HasRequests()) continue;
    SendRevokes(lock->second.state.TakeEvictionRevokes(lock->first));
  }
}

std::vector<Incarnation> LockTable::ListWriters(BlockRange range, Incarnation excluded) const {
  std::vector<Incarnation> writers;
  for (auto lock = locks_.lower_bound(range.first);
       lock != locks_.end() && range.Contains(lock->first); ++lock) {
    for (const LockState::Holder& holder : lock->second.state.GetHolders()) {
      if ((holder.rights & kWrite) && holder.client != excluded) writers.push_back(holder.client);
    }
  }
  std::ranges::sort(writers);
  writers.erase(std::unique(writers.begin(), writers.end()), writers.end());
  return writers;
}

std::vector<HeldLock> LockTable::ListHeldLocks(Incarnation client) const {
  std::vector<HeldLock> held_locks;
  for (const auto& [name, entry] : locks_) {
    if (const LockRights rights = entry.state.GetHolder(client).rights) {
      held_locks.push_back({name, rights});
    }
  }
  return held_locks;
}

std::vector<LockHolder> LockTable::ListHolders() const {
  std::vector<LockHolder> holders;
  for (const auto& [name, entry] : locks_) {
    for (const LockState::Holder& holder : entry.state.GetHolders()) {
      holders.push_back({holder.client, {name, holder.rights}});
    }
  }
  return holders;
}

LockStatus LockTable::GetStatus(BlockNumber name, std::optional<uint64_t> refresh_size) const {
  LockStatus status{.master = mastership_->membership.GetNodeId(),
                    .intent_write_grant_count = intent_write_grant_count_};
  const auto lock = locks_.find(name);
  if (lock == locks_.end()) return status;
  const auto& incarnations = mastership_->membership.GetMap().incarnations;
  const auto append = [&](auto& participants, Incarnation client, LockRights rights) {
    if (const auto record = incarnations.find(client); record != incarnations.end()) {
      participants.push_back({record->second.node, client, rights});
    }
  };
  for (const LockState::Holder& holder : lock->second.state.GetHolders()) {
    if (refresh_size && *refresh_size < holder.min_refresh_size) {
      status.omits_other_holders |= (holder.rights & kWrite) == 0;
    } else {
      append(status.holders, holder.client, holder.rights);
    }
  }
  if (refresh_size) return status;
  for (const LockState::Request& request : lock->second.state.ListRequests()) {
    append(status.waiters, request.client, request.minimum);
  }
  return status;
}

}  // namespace wutong::lock
