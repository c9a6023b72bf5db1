#include "fuse/policy/lookup_policy.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/safety_rules.h"
#include "fuse/handover/crash_state.h"
#include "fuse/policy/timeouts.h"

namespace wutong::fuse {
namespace {

using Kind = LookupPolicy::Decision::Kind;
using Placement = NodeIdTable::Placement;

// Ends before the entry's timeout, so that an ordinary revalidation is not taken for a retry.
constexpr Duration kMoveRetryTimeout = kMaxCacheTimeout / 2;
// These end a retry that the kernel has failed without a request.
constexpr Duration kMaxLastNameIdleTime = 200ms;
constexpr Duration kMaxIdleTime = 5s;
constexpr Duration kMaxSweepInterval = 1s;
// These end before the timeout of the moved entry, after which each caller revalidates it.
constexpr int kRecentMoveSweepCount = 6;
// So many of them follow the grace period, at whose end a revalidation can still be queued.
constexpr int kQueuedLookupSweepCount = 3;
constexpr uint32_t kMaxRetryRequestCount = 4096;
// Bounds how long after a crash a call that began before it sends its next request.
constexpr Duration kMaxUnknownLookupAge = 30s;

bool IsPathWalk(SystemCall call) {
  return call >= SystemCall::kPathWalk && call <= SystemCall::kOpen;
}

bool HasOtherSuspectEntry(const InodeRecord& record, const EntryKey& key) {
  const std::shared_ptr<CachedEntry> entry = record.suspect_entry.lock();
  return entry && !entry->has_ended && entry->key != key;
}

// The expiry of a suspect entry waits for a rename in progress. A kernel without that notification
// leaves only the first lookup after the loss of the lock to show it.
bool HasLostOtherEntry(const InodeRecord& record, const EntryKey& key) {
  return HasOtherSuspectEntry(record, key) || (!record.name_lock_time && record.granted_key_hash &&
                                               record.granted_key_hash != key.ComputeHash());
}

}  // namespace

void LookupPolicy::RecordRequest(const CallPointer& call, RequestKind kind, FuseNodeId node,
                                 TimePoint now) {
  const auto [entry, is_new] = threads_.try_emplace(call->thread_id);
  Thread& thread = entry->second;
  thread.may_have_unknown_source = is_new && MayLackLookups(now);
  if (thread.may_have_unknown_source && crashed_retry_ids_.erase(call->thread_id) > 0) {
    SetRetryState(thread, RetryState::kInProgress);
    thread.is_crashed_retry = true;
    MirrorRetry(call->thread_id, true);
  }
  thread.request_time = now;
  thread.idle_probe.reset();
  thread.latest_call = call;
  thread.retry_call = thread.retry == RetryState::kNone ? nullptr : call;
  thread.requests = {kind, thread.requests[0]};
  if (auto& attempt = thread.attempt;
      attempt && std::exchange(attempt->awaits_request, false) && attempt->node == node) {
    attempt->success_time = now;
    nodes_.ConfirmPlacement(node, attempt->key.parent);
  }
  if (kind == RequestKind::kOther) {
    thread.call_times = {time_, thread.call_times[0]};
    thread.found_entries = {};
    thread.lookup_parent = FuseNodeId::kNone;
    thread.attempt.reset();
    // The retry's own last request keeps the record, because a crash can repeat it.
    if (thread.may_have_been_in_retry) MirrorRetry(call->thread_id, thread.may_be_in_retry);
    thread.may_have_been_in_retry = std::exchange(thread.may_be_in_retry, false);
    thread.retried_create.reset();
  }

  if (thread.retry == RetryState::kNone) return;
  if (thread.retry == RetryState::kLastRequest ||
      ++thread.retry_request_count > kMaxRetryRequestCount) {
    SetRetryState(thread, RetryState::kNone);
  } else if (kind == RequestKind::kOther) {
    SetRetryState(thread, RetryState::kLastRequest);
  } else if (kind == RequestKind::kPathWalk && thread.retry == RetryState::kRequested) {
    SetRetryState(thread, RetryState::kInProgress);
  }
}

LookupPolicy::Decision LookupPolicy::DecideLookup(const Lookup& lookup, const fs::Entry& entry,
                                                  TimePoint now) {
  Thread& thread = threads_[lookup.thread_id];
  const fs::InodeNumber inode = entry.attributes.inode;
  const bool is_directory = S_ISDIR(entry.attributes.status.mode);
  const size_t key_hash = lookup.key.ComputeHash();
  // The kernel looks a name up twice if its old entry turns out to be wrong.
  const bool follows_lookup = thread.requests[1] == RequestKind::kLookup;
  const bool is_repeated = follows_lookup && thread.lookups[0].key_hash == key_hash;
  if (thread.retry > RetryState::kAtLastName ||
      (thread.retry == RetryState::kAtLastName && !is_repeated)) {
    SetRetryState(thread, RetryState::kNone);
  }
  if (!is_repeated) thread.previous_parent = thread.lookup_parent;
  const PastLookup previous = thread.lookups[is_repeated ? 1 : 0];
  const bool has_source = is_repeated ? thread.has_source
                                      : follows_lookup && previous.node != FuseNodeId::kNone &&
                                            previous.node != lookup.key.parent;

  const FuseNodeId withheld_node = std::exchange(thread.withheld_node, FuseNodeId::kNone);
  if (const auto move = recent_moves_.find(withheld_node);
      is_repeated && withheld_node != FuseNodeId::kNone) {
    nodes_.ForgetPlacement(thread.lookups[0].node);
    if (move != recent_moves_.end()) move->second.mover_ids.insert(lookup.thread_id);
  }
  const Placement placement = is_directory
                                  ? nodes_.FindPlacement(inode, lookup.key)
                                  : Placement{Placement::Kind::kInPlace, FuseNodeId{inode}};
  Decision decision{Kind::kPresent, placement.node};
  Hazard hazard = Hazard::kNone;
  if (inode != 0) {
    hazard = std::max(FindHazard(lookup, has_source ? &previous : nullptr, placement),
                      is_repeated ? thread.hazard : Hazard::kNone);
  }
  if (thread.may_have_unknown_source && inode != 0 &&
      (!is_directory || placement.kind != Placement::Kind::kInPlace)) {
    hazard = Hazard::kSameNode;
  }
  // A rename of a name to itself looks the name up again as its target.
  FuseNodeId first_node = is_repeated ? thread.lookups[0].node : lookup.cached_node;
  // The kernel forgets an alias that has failed a revalidation.
  if (is_repeated && thread.lookups[0].private_inode != 0) {
    first_node = FuseNodeId{thread.lookups[0].private_inode};
  }
  if ((is_repeated && thread.retry == RetryState::kRequested) ||
      (first_node != FuseNodeId::kNone && nodes_.ResolveNode(first_node) != inode)) {
    hazard = std::max(hazard, Hazard::kInconsistentPair);
  }
  if (hazard != Hazard::kNone) {
    decision.kind = lookup.system_call
                        ? GuardRename(thread.retry, *lookup.system_call, hazard, has_source)
                        : Kind::kNeedsSystemCall;
  }
  if (thread.absent_key == lookup.key && inode != 0) {
    if (!lookup.system_call) decision.kind = Kind::kNeedsSystemCall;
    if (lookup.system_call >= SystemCall::kRename) decision.kind = Kind::kAbsent;
  }
  // After ESTALE for a parent, the kernel repeats only that path walk, and an alias could give the
  // two paths different nodes of one parent. A source that was found after the ESTALE cannot be a
  // directory that has kept this name since.
  const NameVersion name{key_hash, inode, entry.attributes.naming_count};
  if (decision.kind == Kind::kStale) thread.stale_name = name;
  if (decision.kind == Kind::kNewAlias && is_directory && !has_source &&
      thread.stale_name == name) {
    decision.kind = Kind::kPresent;
  }
  const bool is_guarded = decision.kind != Kind::kPresent;
  if (inode == 0 && !is_guarded) decision.kind = Kind::kAbsent;
  if (is_directory && !is_guarded) decision.kind = PlaceDirectory(thread, lookup, placement, now);
  if (decision.kind == Kind::kNeedsSystemCall) return decision;

  bool is_private = lookup.needs_private_alias && decision.kind >= Kind::kPresent;
  // The kernel refuses a rename onto an ancestor of its source only if both are one entry.
  for (const FuseNodeId ancestor : nodes_.ListPathNodes(
           is_private && has_source ? thread.previous_parent : FuseNodeId::kNone)) {
    if (nodes_.ResolveNode(ancestor) == inode && nodes_.FindParent(ancestor) == lookup.key.parent) {
      decision = {Kind::kPresent, ancestor};
      is_private = false;
    }
  }
  if (is_private) decision.kind = Kind::kNewAlias;
  const bool may_complete_move = std::exchange(thread.has_started_move, false) && is_repeated;
  if (decision.kind == Kind::kPresent || decision.kind == Kind::kMoveAttempt) {
    if (MayPrecedeMove(lookup, placement.node)) {
      decision.kind = Kind::kNewAlias;
      if (lookup.thread_id != ThreadId::kInvisible) thread.withheld_node = placement.node;
    } else if (placement.kind != Placement::Kind::kInPlace &&
               nodes_.IsMoveAllowed(placement.node)) {
      thread.has_started_move = true;
      RecentMove& move = recent_moves_[placement.node];
      move = {{lookup.thread_id}, {thread.latest_call.lock()}, move.key_hashes};
      move.key_hashes.insert(key_hash);
    } else if (may_complete_move && recent_moves_.contains(placement.node)) {
      // The first reply has only failed the revalidation of another entry.
      RecentMove& move = recent_moves_[placement.node];
      move.calls.push_back(thread.latest_call.lock());
      move.has_grace_period_ended.reset();
    }
  }

  if (decision.kind == Kind::kMoveAttempt) {
    thread.attempt = {lookup.key, decision.node};
  } else if (decision.kind == Kind::kNewAlias) {
    if (thread.attempt && thread.attempt->node == placement.node) {
      nodes_.ForgetPlacement(placement.node);
      thread.attempt->success_time.reset();
    }
    if (const InodePointer record = inodes_.FindRecord(placement.node)) {
      record->granted_key_hash.reset();
    }
    decision.node = nodes_.CreateAlias(inode);
  } else if (decision.kind != Kind::kPresent) {
    decision.node = FuseNodeId::kNone;
  }
  if (decision.node != FuseNodeId::kNone && (is_directory || decision.kind == Kind::kNewAlias)) {
    nodes_.RecordLookup(decision.node, lookup.key, decision.kind != Kind::kMoveAttempt);
  }
  if (is_private) nodes_.RetireNode(decision.node);
  thread.hazard = is_guarded ? hazard : Hazard::kNone;
  // The kernel can look up the target of an exchange again after a reply that was not guarded.
  const bool is_rename = lookup.system_call >= SystemCall::kRename;
  thread.has_source = has_source && (hazard == Hazard::kNone || is_guarded || is_rename);
  AdvanceRetry(thread, decision.kind);
  AdvanceTime();
  thread.lookups = {{{key_hash, decision.node, entry.is_cacheable ? time_ : lookup.start_time,
                      lookup.may_be_removal_retry, is_private ? inode : 0},
                     previous}};
  thread.lookup_parent = lookup.key.parent;
  if (decision.node != FuseNodeId::kNone) {
    auto& found = thread.found_entries;
    found = {{{lookup.key.parent, decision.node, thread.lookups[0].time}, found[0], found[1]}};
  }
  return decision;
}

LookupPolicy::Hazard LookupPolicy::FindHazard(const Lookup& lookup, const PastLookup* source,
                                              Placement placement) const {
  if (!IsRuleEnabled("rename_guard")) return Hazard::kNone;
  const FuseNodeId node = placement.node;
  const InodePointer record = inodes_.FindRecord(node);
  // Another thread's lookup may have given the target an alias of the source's node.
  const fs::InodeNumber inode = nodes_.ResolveNode(node);
  // The source is the thread's previous lookup, or else a cached entry, which needed no request.
  std::optional<uint64_t> source_time = lookup.suspect_entry_time;
  if (source != nullptr && !IsNameLockedSince(source->node, source->time)) {
    if (nodes_.ResolveNode(source->node) == inode) return Hazard::kSameNode;
    source_time = std::min(source->time, source_time.value_or(source->time));
  }
  if (record && HasLostOtherEntry(*record, lookup.key)) return Hazard::kSameNode;
  for (const FuseNodeId other : nodes_.ListNodes(inode)) {
    const InodePointer other_record = inodes_.FindRecord(other);
    if (other_record && HasOtherSuspectEntry(*other_record, lookup.key)) return Hazard::kSameNode;
  }
  // Any other reply would make the kernel drop a valid entry, and the mounts below it.
  const bool has_new_name = placement.kind != Placement::Kind::kInPlace ||
                            (record && record->naming_time > lookup.start_time);
  return source_time && has_new_name ? Hazard::kInconsistentPair : Hazard::kNone;
}

bool LookupPolicy::MayPrecedeMove(const Lookup& lookup, FuseNodeId node) const {
  const auto move = recent_moves_.find(node);
  return move != recent_moves_.end() && !move->second.mover_ids.contains(lookup.thread_id) &&
         move->second.key_hashes.contains(lookup.key.ComputeHash());
}

bool LookupPolicy::IsNameLockedSince(FuseNodeId node, uint64_t time) const {
  const InodePointer record = inodes_.FindRecord(node);
  return record && record->name_lock_time && *record->name_lock_time <= time;
}

Kind LookupPolicy::GuardRename(RetryState retry, SystemCall call, Hazard hazard, bool has_source) {
  if (IsPathWalk(call) || call == SystemCall::kNameChange) return Kind::kPresent;
  if (call != SystemCall::kUnknown && retry < RetryState::kInProgress) return Kind::kStale;
  if (call == SystemCall::kRename && has_source) return Kind::kAbsent;
  return hazard == Hazard::kSameNode ? Kind::kNewAlias : Kind::kPresent;
}

Kind LookupPolicy::PlaceDirectory(const Thread& thread, const Lookup& lookup, Placement placement,
                                  TimePoint now) const {
  if (placement.kind == Placement::Kind::kImpossible) return Kind::kNewAlias;
  const auto& attempt = thread.attempt;
  const bool is_uncertain = placement.kind == Placement::Kind::kUncertain;
  const bool may_be_retry =
      attempt && attempt->node == placement.node && attempt->key == lookup.key &&
      (is_uncertain || (attempt->success_time && now < *attempt->success_time + kMoveRetryTimeout));
  if (!is_uncertain && !may_be_retry) return Kind::kPresent;
  if (!lookup.system_call) return Kind::kNeedsSystemCall;
  if (!IsPathWalk(*lookup.system_call)) {
    return is_uncertain ? Kind::kNewAlias : Kind::kPresent;
  }
  // The caller of an earlier lookup would move the entry back when it applies its reply.
  const InodePointer record = inodes_.FindRecord(placement.node);
  const bool has_earlier_call = record && !record->ListCalls(KernelInode::Effect::kNone).empty();
  const bool has_used_retry =
      may_be_retry || thread.may_be_in_retry || (attempt && !attempt->success_time);
  return has_earlier_call || has_used_retry ? Kind::kNewAlias : Kind::kMoveAttempt;
}

void LookupPolicy::AdvanceRetry(Thread& thread, Kind kind) {
  if (kind == Kind::kStale) {
    SetRetryState(thread, RetryState::kRequested);
  } else if (thread.retry >= RetryState::kInProgress) {
    const bool is_last_name = thread.has_source || kind == Kind::kAbsent;
    SetRetryState(thread, is_last_name ? RetryState::kAtLastName : RetryState::kInProgress);
  } else if (thread.retry == RetryState::kRequested) {
    SetRetryState(thread, RetryState::kNone);
  }
}

LookupPolicy::PastLookup LookupPolicy::FindPastLookup(ThreadId thread_id,
                                                      const EntryKey& key) const {
  const auto thread = threads_.find(thread_id);
  if (thread == threads_.end()) return {};
  const auto& lookups = thread->second.lookups;
  const auto found = std::ranges::find(lookups, key.ComputeHash(), &PastLookup::key_hash);
  return found == lookups.end() ? PastLookup() : *found;
}

FuseNodeId LookupPolicy::FindLookedUpNode(ThreadId thread_id, const EntryKey& key) const {
  return FindPastLookup(thread_id, key).node;
}

bool LookupPolicy::MayHaveMoved(ThreadId thread_id, const InodeRecord& record,
                                uint32_t naming_count) const {
  const auto thread = threads_.find(thread_id);
  return thread != threads_.end() && naming_count > 0 &&
         (record.naming_count != naming_count ||
          record.naming_time > thread->second.lookups[1].time);
}

bool LookupPolicy::HasUsedAliasOfParent(ThreadId thread_id, FuseNodeId directory) const {
  const auto thread = threads_.find(thread_id);
  const FuseNodeId parent = nodes_.FindParent(directory);
  return thread != threads_.end() && thread->second.lookup_parent != parent &&
         nodes_.ResolveNode(thread->second.lookup_parent) == nodes_.ResolveNode(parent);
}

std::vector<LookupPolicy::FoundEntry> LookupPolicy::ListOutdatedStickyEntries(ThreadId thread_id,
                                                                              uint32_t uid) const {
  std::vector<FoundEntry> entries;
  const auto thread = threads_.find(thread_id);
  if (uid == 0 || thread_id == ThreadId::kInvisible || thread == threads_.end()) return entries;
  for (const FoundEntry& entry : thread->second.found_entries) {
    const InodePointer parent = inodes_.FindRecord(entry.parent);
    if (!parent || parent->permission_time <= entry.time) continue;
    const fs::InodeStatus& status = parent->GetAttributes().status;
    if ((status.mode & S_ISVTX) != 0 && status.uid != uid &&
        !IsNameLockedSince(entry.node, entry.time)) {
      entries.push_back(entry);
    }
  }
  return entries;
}

void LookupPolicy::ForgetFoundEntries(ThreadId thread_id, FuseNodeId parent) {
  for (FoundEntry& entry : threads_[thread_id].found_entries) {
    if (entry.parent == parent) entry = {};
  }
}

bool LookupPolicy::CanRetry(ThreadId thread_id) const {
  const auto thread = threads_.find(thread_id);
  return thread_id != ThreadId::kInvisible && thread != threads_.end() &&
         thread->second.retry == RetryState::kNone && !thread->second.attempt &&
         !thread->second.may_be_in_retry;
}

void LookupPolicy::EndSuccessfulMove(ThreadId thread_id) {
  std::optional<MoveAttempt>& attempt = threads_[thread_id].attempt;
  if (attempt && attempt->success_time) attempt.reset();
}

void LookupPolicy::RecordRetry(ThreadId thread_id, std::optional<EntryKey> absent_key) {
  Thread& thread = threads_[thread_id];
  SetRetryState(thread, RetryState::kInProgress);
  thread.absent_key = std::move(absent_key);
  MirrorRetry(thread_id, true);
}

void LookupPolicy::RecordRetriedCreate(ThreadId thread_id, EntryKey key, fs::NewInode inode) {
  threads_[thread_id].retried_create.emplace(std::move(key), std::move(inode));
}

std::optional<fs::NewInode> LookupPolicy::TakeRetriedCreate(ThreadId thread_id,
                                                            const EntryKey& key) {
  auto& create = threads_[thread_id].retried_create;
  if (!create || create->first != key) return std::nullopt;
  fs::NewInode inode = std::move(create->second);
  create.reset();
  return inode;
}

void LookupPolicy::RecordCrash(TimePoint now) {
  unknown_lookup_deadline_ = now + kMaxUnknownLookupAge;
}

bool LookupPolicy::IsInCrashedRetry(ThreadId thread_id) const {
  const auto thread = threads_.find(thread_id);
  return thread != threads_.end() && thread->second.is_crashed_retry;
}

void LookupPolicy::RecordStaleReply(ThreadId thread_id) {
  const auto thread = threads_.find(thread_id);
  if (thread == threads_.end()) return;
  thread->second.may_be_in_retry = true;
  MirrorRetry(thread_id, true);
}

void LookupPolicy::MirrorRetry(ThreadId thread_id, bool may_be_in_retry) {
  if (mirror_ == nullptr || thread_id == ThreadId::kInvisible) return;
  const auto key = static_cast<uint64_t>(thread_id);
  if (may_be_in_retry) {
    mirror_->StoreRecord({key});
  } else {
    mirror_->EraseRecord(key);
  }
}

std::vector<std::shared_ptr<bool>> LookupPolicy::ExpireRecentMoves() {
  std::vector<std::shared_ptr<bool>> grace_periods;
  for (auto& [node, move] : recent_moves_) {
    if (!move.has_grace_period_ended) {
      move.sweep_count = 0;
      if (!std::ranges::all_of(move.calls, &Call::IsApplied)) continue;
      move.has_grace_period_ended = grace_periods.emplace_back(std::make_shared<bool>(false));
    }
    if (*move.has_grace_period_ended ||
        move.sweep_count < kRecentMoveSweepCount - kQueuedLookupSweepCount) {
      ++move.sweep_count;
    }
  }
  std::erase_if(recent_moves_,
                [](const auto& item) { return item.second.sweep_count >= kRecentMoveSweepCount; });
  return grace_periods;
}

void LookupPolicy::RemoveIdleThreads(CallTable& calls, TimePoint now) {
  // After a pause of this process, a thread's next request can still be in the kernel's queue.
  const bool was_paused = now > std::exchange(sweep_time_, now) + kMaxSweepInterval;
  for (auto item = threads_.begin(); item != threads_.end();) {
    auto& [thread_id, thread] = *item;
    if (was_paused) thread.request_time = now;
    const bool is_idle = UpdateIdleState(thread_id, thread, calls, now);
    if (is_idle) {
      SetRetryState(thread, RetryState::kNone);
      MirrorRetry(thread_id, false);
    }
    item = is_idle ? threads_.erase(item) : std::next(item);
  }
}

// Returns whether the thread's last call has ended. A retry sends no request for as long as it
// waits for a kernel lock that a stalled call holds.
bool LookupPolicy::UpdateIdleState(ThreadId thread_id, Thread& thread, CallTable& calls,
                                   TimePoint now) {
  if (thread.idle_probe) {
    thread.request_time = now;
    return thread.idle_probe->IsApplied() &&
           !std::exchange(thread.idle_probe, nullptr)->is_thread_blocked;
  }
  if (calls.HasCalls(thread_id)) thread.request_time = now;
  if (thread.retry == RetryState::kAtLastName && now > thread.request_time + kMaxLastNameIdleTime) {
    SetRetryState(thread, RetryState::kPastLastName);
  }
  if (now <= thread.request_time + kMaxIdleTime) return false;
  if (!thread.may_be_in_retry && !thread.attempt) return true;
  thread.idle_probe = calls.ObserveThread(thread_id, now);
  return false;
}

void LookupPolicy::SetRetryState(Thread& thread, RetryState state) {
  const auto is_in_progress = [](RetryState value) {
    return value > RetryState::kNone && value < RetryState::kPastLastName ? 1 : 0;
  };
  retry_count_ += is_in_progress(state) - is_in_progress(thread.retry);
  if (state == RetryState::kNone) {
    thread.retry_request_count = 0;
    thread.is_crashed_retry = false;
  }
  if (is_in_progress(state) != 0) {
    thread.may_be_in_retry = true;
  } else {
    thread.absent_key.reset();
    thread.stale_name.reset();
  }
  thread.retry = state;
}

}  // namespace wutong::fuse
