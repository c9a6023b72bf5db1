#include "fs/names/name_locks.h"

#include <sys/stat.h>

#include "base/safety_rules.h"
#include "fs/names/directory.h"
#include "fs/snapshots/block_history.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// This many of the longest names take about a quarter of a block. A directory has at least 2^20
// buckets, so only chosen names reach the limit.
constexpr size_t kMaxBucketEntryCount = 1024;
// Earlier releases pin a file while they wait for its bucket, so each would cause a timeout.
constexpr uint32_t kFilesAfterBucketsFeatureLevel = 4;
// Of the first wait for a file while its bucket is pinned. It doubles with each attempt, so that
// one outlasts the queue of a busy file.
constexpr Duration kFirstFileLockTimeout = 250ms;
constexpr Duration kLongBucketWaitTime = 50ms;
constexpr Duration kRevocationPollInterval = 10ms;

lock::LockRights GetChildRights(const StoredEntry& entry) {
  return S_ISDIR(entry.type) && IsRuleEnabled("name_lock") ? lock::kModeX | lock::kModeNameX
                                                           : lock::kModeX;
}

// Whether a change of an entry must write the inode, and so needs X.
bool NeedsInodeWrite(const Inode& directory) {
  return !directory.IsStriped() || directory.has_explicit_time;
}

// The pin of IS ends with the bucket's grant, so it delays no request for the directory for longer.
// Acquire reports any error.
Task<> PrefetchBucketLock(Session& session, LockedInode directory, std::string name) {
  const BlockNumber number = GetBucketNumber(directory.GetInode(), name);
  co_await WatchBucket(session, directory, name, LockBucket(session, *directory.cached, number));
}

// Lets the request for a name's bucket share the round trip of the node's first request for IX.
void RequestBucketWithIntentLock(Session& session, const NameRequest& request) {
  // Under S, no peer is changing the directory, so this node will probably get X.
  if ((session.locks.GetRights(request.parent) & lock::kModeX) != lock::kModeIS) return;
  std::optional<LockedInode> directory = TryLockInode(session, {request.parent, lock::kModeIS});
  if (!directory || NeedsInodeWrite(directory->GetInode())) return;
  session.membership.GetScope().Spawn(
      PrefetchBucketLock(session, *std::move(directory), std::string(request.name)));
}

// Runs during the wait for an earlier bucket, and never returns. A request for `number` after that
// wait would delay every node in the earlier bucket's queue. The pin is against the lock order, so
// it ends with a revoke.
Task<> PinLaterBucket(Session& session, CachedInode& directory, BlockNumber number) {
  co_await Sleep(kLongBucketWaitTime);
  if (const Result<lock::LockPin> pin = co_await LockBucket(session, directory, number)) {
    while ((session.locks.GetRights(number) & lock::kWrite) != 0) {
      co_await Sleep(kRevocationPollInterval);
    }
  }
  co_await Event().Wait();
}

}  // namespace

NameLocks::NameLocks(Session& session, std::initializer_list<NameRequest> requests,
                     InodeNumber extra_inode)
    : session_(session), extra_inode_(extra_inode) {
  for (const NameRequest& request : requests) slots_.push_back({request});
}

Task<Result<>> NameLocks::Acquire() {
  for (const Slot& slot : slots_) {
    if (slot.request.name.size() > kMaxNameLength) co_return MakePosixError(ENAMETOOLONG);
  }
  for (;;) {
    const std::optional<Result<>> result = co_await session_.stalls.Watch(LockAll(), stall_count_);
    if (result && !*result) co_return *result;
    if (!result || HasUnavailableBucket()) {
      co_await WaitAfterStall();
      continue;
    }
    const std::optional<BlockNumber> full_block = FindBlockWithoutSpace();
    if (!full_block) co_return {};
    Unlock();
    CO_TRY(co_await session_.space.WaitForMetadataSpace(*full_block));
  }
}

Task<> NameLocks::WaitAfterStall() {
  std::vector<Task<>> waits;
  for (const Slot& slot : slots_) {
    if (slot.bucket_number == 0) continue;
    waits.push_back(
        WaitForStalledBucket(session_, GetLocked(slot.request.parent).cached, slot.bucket_number));
  }
  UnlockAfterStall();
  co_await WhenAll(std::move(waits));
  // The next attempt reports any error.
  if (awaited_inode_) std::ignore = co_await LockInodeBlock(session_, *awaited_inode_);
}

void NameLocks::UnlockAfterStall() {
  ++stall_count_;
  Unlock();
  if (unpin_) unpin_();
}

bool NameLocks::HasUnavailableBucket() const {
  return std::ranges::any_of(slots_, [this](const Slot& slot) {
    return slot.bucket && (slot.request.may_insert || slot.request.locks_child) &&
           !session_.stalls.HasPrimary(slot.bucket_number) && IsRuleEnabled("stall_holds_no_pin");
  });
}

Task<std::optional<Result<bool>>> NameLocks::IsChildEmpty(CachedInode& directory) {
  const auto is_empty =
      co_await session_.stalls.Watch(IsDirectoryEmpty(session_, directory), stall_count_);
  if (!is_empty) {
    std::vector<BlockRange> ranges = directory.inode.GetRanges();
    UnlockAfterStall();
    co_await session_.metadata.WaitForRanges(std::move(ranges));
  }
  co_return is_empty;
}

Task<Result<LockedInode>> NameLocks::LockAwaitedInode(lock::LockRequest request) {
  awaited_inode_ = request;
  return LockInodeBlock(session_, request);
}

Task<Result<>> NameLocks::LockAll() {
  InodeMap<lock::LockRights> children;
  bool locks_files_last = false;
  for (Duration file_timeout = kFirstFileLockTimeout;;) {
    Unlock();
    if (extra_inode_ != 0 && !locks_files_last) children[extra_inode_] |= lock::kModeX;
    CO_TRY(co_await LockInodes(children));
    locks_files_last = locks_files_last || ShouldLockFilesLast();
    if (locks_files_last) UnlockFiles();
    CO_TRY(co_await LockBuckets());
    if (const lock::LockPin& pin = slots_.front().bucket_pin;
        pin && (pin.GetRights() & lock::kWrite) == 0) {
      if (GetEntry(0) != nullptr) co_return MakePosixError(EEXIST);
      expects_competitors_ = false;
      continue;
    }

    children.clear();
    const bool has_timed_out = locks_files_last && !CO_TRY(co_await LockFiles(file_timeout));
    for (size_t i = 0; i < slots_.size(); ++i) {
      const Inode& parent = GetLocked(slots_[i].request.parent).GetInode();
      if (parent.status.link_count == 0) co_return MakePosixError(ENOENT);
      const StoredEntry* entry = GetEntry(i);
      if (entry == nullptr || !slots_[i].request.locks_child) continue;
      const lock::LockRights rights = GetChildRights(*entry);
      if (!locks_files_last || S_ISDIR(entry->type)) children[entry->inode] = rights;
      if (!inodes_.contains(entry->inode)) {
        std::optional<LockedInode> child = TryLockInode(session_, {entry->inode, rights});
        if (!child) continue;
        inodes_.emplace(entry->inode, std::move(*child));
      }
      const LockedInode& child = GetLocked(entry->inode);
      if (!child.cached->exists) {
        co_return MakeError(ErrorCode::kCorrupt, "entry {:?} refers to the absent inode {}",
                            entry->name, entry->inode);
      }
      if (child.HasRights(rights)) slots_[i].locked_child = entry->inode;
    }
    if (has_timed_out) {
      // A file that stayed pinned into the next attempt would time out each call ahead of this one.
      Unlock();
      CO_TRY(co_await LockInodeBlock(session_, awaited_inode_.value()));
      file_timeout *= 2;
    }
    if (has_timed_out || !HasRequiredLocks()) continue;
    if (HasBucketConflict()) co_return MakePosixError(ENOSPC);
    co_return CheckSpaceForPreImages();
  }
}

bool NameLocks::ShouldLockFilesLast() const {
  return session_.membership.GetMap().feature_level >= kFilesAfterBucketsFeatureLevel &&
         std::ranges::any_of(slots_, [this](const Slot& slot) {
           return (slot.request.locks_child || extra_inode_ != 0) &&
                  !GetLocked(slot.request.parent).HasRights(lock::kWrite);
         });
}

void NameLocks::UnlockFiles() {
  for (auto entry = inodes_.begin(); entry != inodes_.end();) {
    entry = entry->second.GetInode().IsDirectory() ? std::next(entry) : inodes_.erase(entry);
  }
}

Task<Result<bool>> NameLocks::LockFiles(Duration timeout) {
  boost::container::small_vector<InodeNumber, 2> files;
  if (extra_inode_ != 0) files.push_back(extra_inode_);
  for (size_t i = 0; i < slots_.size(); ++i) {
    const StoredEntry* entry = slots_[i].request.locks_child ? GetEntry(i) : nullptr;
    if (entry != nullptr && !S_ISDIR(entry->type)) files.push_back(entry->inode);
  }
  std::ranges::sort(files);
  for (const InodeNumber file : files) {
    if (inodes_.contains(file)) continue;
    std::optional<LockedInode> locked = TryLockInode(session_, {file, lock::kModeX});
    if (!locked) {
      auto result = co_await RunWithTimeout(
          LockAwaitedInode({file, lock::kModeX, preferred_rights_}), timeout);
      if (!result) co_return false;
      locked = CO_TRY(*std::move(result));
    }
    inodes_.emplace(file, *std::move(locked));
  }
  co_return true;
}

void NameLocks::Unlock() {
  for (Slot& slot : slots_) slot = {slot.request};
  inodes_.clear();
}

Result<> NameLocks::CheckSpaceForPreImages() const {
  for (const Slot& slot : slots_) {
    if (slot.locked_child == 0) continue;
    const BlockHistory& parent = GetLocked(slot.request.parent).GetInode().GetHistory();
    TRY(CheckPreImageSpace(session_, GetLocked(slot.locked_child).GetInode().GetHistory()));
    if (parent.excludes_entries) continue;
    TRY(CheckPreImageSpace(session_, slot.bucket ? slot.bucket->history : parent));
  }
  return {};
}

std::optional<BlockNumber> NameLocks::FindBlockWithoutSpace() const {
  for (size_t i = 0; i < slots_.size(); ++i) {
    const Slot& slot = slots_[i];
    if (!slot.request.may_insert || slot.request.may_use_reserve || GetEntry(i) != nullptr)
      continue;
    const BlockNumber number = GetEntryBlock(i);
    if (!session_.groups.HasMetadataSpace(number)) return number;
  }
  return std::nullopt;
}

Task<Result<>> NameLocks::LockInodes(InodeMap<lock::LockRights> exclusive_rights) {
  for (const Slot& slot : slots_) {
    exclusive_rights.try_emplace(slot.request.parent, 0);
    if (session_.options.uses_name_locks && slots_.size() == 1 && slot.request.may_insert &&
        !expects_competitors_) {
      RequestBucketWithIntentLock(session_, slot.request);
    }
  }
  for (const auto& [inode, rights] : exclusive_rights) {
    LockedInode locked =
        CO_TRY(rights == 0 ? co_await LockParent(inode)
                           : co_await LockAwaitedInode({inode, rights, preferred_rights_}));
    inodes_.emplace(inode, std::move(locked));
  }
  for (const Slot& slot : slots_) {
    CachedInode& parent = *GetLocked(slot.request.parent).cached;
    if (!parent.exists) co_return MakePosixError(ENOENT);
    if (!parent.inode.IsDirectory()) co_return MakePosixError(ENOTDIR);
    if (slot.request.may_insert &&
        parent.inode.inline_bucket.entries.size() >= kMaxInlineEntryCount) {
      CO_TRY(co_await StripeDirectory(session_, parent, /*is_shared=*/false));
    }
  }
  co_return {};
}

Task<Result<LockedInode>> NameLocks::LockParent(InodeNumber parent) {
  // An inline directory needs X. Of many nodes that arrive together, the first to get X stripes the
  // directory when it is revoked, and the others then fall back to IX instead of taking turns.
  const lock::LockRequest inline_request{.name = parent,
                                         .minimum = lock::kModeX,
                                         .preferred = lock::kModeX,
                                         .fallback = lock::kModeIX};
  lock::LockRequest request{parent, session_.options.uses_name_locks ? lock::kModeIX : lock::kModeX,
                            lock::kModeX};
  if (const auto known = session_.inodes.Find(parent);
      known && (session_.locks.GetRights(parent) & lock::kIntentRead) != 0 &&
      known->inode.IsDirectory() && NeedsInodeWrite(known->inode) &&
      session_.options.uses_name_locks) {
    request = inline_request;
  }
  for (;;) {
    LockedInode locked = CO_TRY(co_await LockAwaitedInode(request));
    CachedInode& cached = *locked.cached;
    if (!cached.exists) co_return MakePosixError(ENOENT);
    if (!cached.inode.IsDirectory()) co_return MakePosixError(ENOTDIR);
    cached.last_write_lock_time = session_.loop.GetTime();
    // This node may be striping the directory in order to give up X.
    if (!locked.HasRights(lock::kWrite) && !cached.content_mutex.IsIdle()) {
      co_await cached.content_mutex.Acquire();
    }
    if (locked.HasRights(lock::kWrite) || !NeedsInodeWrite(cached.inode)) co_return locked;
    request = inline_request;
  }
}

Task<Result<>> NameLocks::LockBuckets() {
  boost::container::small_vector<Slot*, 2> striped_slots;
  for (Slot& slot : slots_) {
    const Inode& parent = GetLocked(slot.request.parent).GetInode();
    if (!parent.IsStriped()) continue;
    slot.bucket_number = GetBucketNumber(parent, slot.request.name);
    striped_slots.push_back(&slot);
  }
  std::ranges::sort(striped_slots, {}, &Slot::bucket_number);
  const Slot* previous = nullptr;
  for (Slot* slot : striped_slots) {
    const LockedInode& parent = GetLocked(slot->request.parent);
    const bool is_pinned = previous != nullptr && previous->bucket_number == slot->bucket_number;
    if (!parent.HasRights(lock::kWrite) && !is_pinned) {
      Task<Result<lock::LockPin>> request = LockBucket(
          session_, *parent.cached, slot->bucket_number, expects_competitors_ ? lock::kModeS : 0);
      const Slot& last = *striped_slots.back();
      const LockedInode& last_parent = GetLocked(last.request.parent);
      if (last.bucket_number == slot->bucket_number || last_parent.HasRights(lock::kWrite) ||
          (session_.locks.GetRights(slot->bucket_number) & lock::kWrite) != 0) {
        slot->bucket_pin = CO_TRY(co_await request);
      } else {
        slot->bucket_pin = CO_TRY(*co_await RunUntil(
            std::move(request), PinLaterBucket(session_, *last_parent.cached, last.bucket_number)));
      }
    }
    slot->bucket = CO_TRY(co_await LoadBucket(session_, *parent.cached, slot->bucket_number));
    previous = slot;
  }
  co_return {};
}

// A position is a readdir offset, so a listing could not resume between two names that shared one.
bool NameLocks::HasBucketConflict() const {
  return std::ranges::any_of(slots_, [this](const Slot& slot) {
    const Bucket& bucket = GetBucket(slot);
    if (!slot.request.may_insert || bucket.FindEntry(slot.request.name) != nullptr) return false;
    const Inode& parent = GetLocked(slot.request.parent).GetInode();
    const uint64_t position = GetNamePosition(parent, slot.request.name);
    return bucket.entries.size() >= kMaxBucketEntryCount ||
           std::ranges::any_of(bucket.entries, [&](const StoredEntry& entry) {
             return GetNamePosition(parent, entry.name) == position;
           });
  });
}

bool NameLocks::HasRequiredLocks() const {
  if (extra_inode_ != 0 && !inodes_.contains(extra_inode_)) return false;
  for (size_t i = 0; i < slots_.size(); ++i) {
    const Slot& slot = slots_[i];
    const Inode& parent = GetLocked(slot.request.parent).GetInode();
    if (parent.status.link_count == 0 || (parent.IsStriped() && !slot.bucket)) return false;
    if (parent.has_explicit_time && !GetLocked(slot.request.parent).HasRights(lock::kWrite)) {
      return false;
    }
    if (!slot.request.locks_child) continue;
    const StoredEntry* entry = GetEntry(i);
    if ((entry == nullptr ? 0 : entry->inode) != slot.locked_child) return false;
  }
  return true;
}

Bucket& NameLocks::GetBucket(const Slot& slot) const {
  return slot.bucket ? *slot.bucket : GetLocked(slot.request.parent).GetInode().inline_bucket;
}

const StoredEntry* NameLocks::GetEntry(size_t index) const {
  return GetBucket(slots_[index]).FindEntry(slots_[index].request.name);
}

BlockNumber NameLocks::GetEntryBlock(size_t index) const {
  const Slot& slot = slots_[index];
  return slot.bucket ? slot.bucket_number : slot.request.parent;
}

void NameLocks::PutUnchangedEntry(Change& change, size_t index) const {
  const Slot& slot = slots_[index];
  if (!slot.bucket) return change.PutInode(*GetLocked(slot.request.parent).cached);
  change.PutBlock(slot.bucket_number, EncodeTagged(*slot.bucket));
}

void NameLocks::SetEntry(Change& change, size_t index, InodeNumber inode, uint32_t type) {
  const Slot& slot = slots_[index];
  Bucket& bucket = GetBucket(slot);
  if (slot.bucket) change.PreserveBucket(*GetLocked(slot.request.parent).cached, bucket);
  std::erase_if(bucket.entries,
                [&](const StoredEntry& entry) { return entry.name == slot.request.name; });
  if (inode != 0) bucket.entries.push_back({std::string(slot.request.name), inode, type});
  const LockedInode& parent = GetLocked(slot.request.parent);
  InodeStatus& status = parent.GetInode().status;
  status.modify_time = status.change_time = change.GetTime();
  parent.GetInode().has_explicit_time = false;
  if (!slot.bucket) return change.PutInode(*parent.cached);
  change.PutBucket(*parent.cached, slot.bucket_number, bucket, parent.HasRights(lock::kWrite));
  if (!parent.HasRights(lock::kWrite)) return;
  for (BucketRequest& request : parent.cached->bucket_requests) {
    request.is_outdated |= request.number == slot.bucket_number;
  }
}

}  // namespace wutong::fs
