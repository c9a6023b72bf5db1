#include "fuse/file_locks/lock_holders.h"

#include <algorithm>

#include "fuse/handover/saved_state.h"
#include "fuse/pages/mapped_stores.h"

namespace wutong::fuse {
namespace {

uint64_t GetInheritableFlags(const HandleTable::OpenFile& file) {
  return LockHolderRecord::kInheritableBit |
         (file.mode.is_readable ? LockHolderRecord::kReadableBit : 0) |
         (file.mode.is_writable ? LockHolderRecord::kWritableBit : 0);
}

}  // namespace

void LockHolders::StartTracking(std::unique_ptr<LockHolderStore> store, uint64_t device) {
  store_ = std::move(store);
  device_ = device;
  former_holders_.LoadLostLocks(*store_, device, {});
}

void LockHolders::StopTracking() {
  former_holders_.ForgetLostLocks();
  held_locks_.clear();
  store_.reset();
}

Result<> LockHolders::ReserveRecords(size_t count) {
  const Result<> result = store_ ? store_->ReserveSlots(count) : Result<>();
  if (result) return {};
  Log(LogLevel::kError, "lock refused: {}", result.error().message);
  return MakePosixError(ENOLCK);
}

void LockHolders::RecordGrant(const file_lock::FileLock& lock) {
  if (!store_ || !lock.range.IsExclusiveAcrossNodes()) return;
  const HandleTable::OpenFile& file = handles_.GetFile(lock.handle);
  std::shared_ptr<HeldLock>& held = held_locks_[{file.inode, lock.handle, lock.owner}];
  LockHolderRecord record{.inode = file.inode,
                          .file = {device_, file.serial_number},
                          .locker_id = context_.processes.GetThreadId(lock.pid),
                          .opener_id = handles_.FindOpenerProcess(lock.handle)};
  if (lock.range.is_flock) {
    // A flock and an OFD lock through one handle have the same owner.
    const uint64_t earlier_flags = held ? store_->GetRecord(held->slot).flags : UINT64_MAX;
    record.flags = GetInheritableFlags(file) | (earlier_flags & LockHolderRecord::kOnlyFlockBit);
    former_holders_.RecordFlock(file.inode, record.locker_id);
  }
  if (held ? held->users.is_gateway : context_.processes.IsGateway(record.locker_id)) {
    record.flags |= LockHolderRecord::kGatewayBit;
  } else {
    context_.processes.TagLockHolder(record.locker_id);
    if (record.opener_id != record.locker_id) context_.processes.TagLockHolder(record.opener_id);
  }
  if (!held) {
    held = std::make_shared<HeldLock>();
    held->slot = store_->AllocateSlot();
    held->grant_time = context_.loop.GetTime();
  }
  held->users = record.GetUsers(lock.handle);
  store_->StoreRecord(held->slot, record);
  MirrorHolder(held->slot, lock.handle, lock.owner);
}

void LockHolders::MirrorHolder(size_t slot, fs::HandleId handle, uint64_t owner) {
  CrashState& crash_state = context_.state.crash_state;
  crash_state.holders.StoreRecord({slot + 1, handle, owner});
  if (HandleRecord* const record = crash_state.handles.FindRecord(handle)) {
    record->has_gateway_lock = store_->GetRecord(slot).IsOfGateway();
  }
}

Task<> LockHolders::CommitOtherWriters(fs::InodeNumber inode) {
  co_await context_.file_system.CommitFile(inode);
  handles_.GetWriters().RecordCommit(inode);
}

Task<> LockHolders::PrepareClose(fs::HandleId handle) {
  const HandleTable::OpenFile& file = handles_.GetFile(handle);
  const auto is_held = [&](const auto& held) {
    return held.first.handle == handle &&
           context_.file_system.HasExclusiveFileLock(file.inode, handle, held.first.owner);
  };
  if (std::ranges::none_of(FindLocks(held_locks_, file.inode), is_held) ||
      IsSharedMemoryInUse(context_, file.inode)) {
    co_return;
  }
  std::set<fs::InodeNumber> inodes = ListGuardedFiles(file.inode);
  if (file.needs_flush) inodes.erase(file.inode);
  // The lock is still held, so PrepareUnlock handles the commits that have stalled.
  co_await guarded_writes_.TryCommitFiles(std::move(inodes));
}

Task<> LockHolders::PrepareUnlock(fs::InodeNumber inode) {
  const auto locks = ListLockProcesses(FindLocks(held_locks_, inode));
  // No peer uses a database while this node has its shared memory, which only a close ends.
  const bool is_close =
      std::ranges::any_of(locks, [](const auto& lock) { return !lock->closer_ids.empty(); });
  if (locks.empty() || (!is_close && IsSharedMemoryInUse(context_, inode))) co_return;
  std::set<fs::InodeNumber> inodes = ListGuardedFiles(inode);
  inodes.erase(inode);  // The unlock itself flushes it.
  co_await guarded_writes_.CommitFiles(std::move(inodes), GuardedWrites::Completion::kDurable);
}

void LockHolders::RecordUnlock(fs::InodeNumber inode) {
  for (auto [next, end] = FindLocks(held_locks_, inode); next != end;) {
    const auto held = next++;
    const LockKey& key = held->first;
    if (context_.file_system.HasExclusiveFileLock(inode, key.handle, key.owner)) continue;
    store_->FreeSlot(held->second->slot);
    held_locks_.erase(held);
  }
}

Task<Result<>> LockHolders::TrackFlush(const Request& request, Task<Result<>> handler) {
  const auto arguments = auto(request.arguments).ReadStruct<fuse_flush_in>();
  former_holders_.RemoveLostProcessLocks(request.inode, arguments.lock_owner);
  std::optional<ThreadId> process_id;
  std::vector<std::shared_ptr<HeldLock>> closed_locks;
  for (Locks* locks : {&held_locks_, &fenced_locks_}) {
    for (const auto& [key, lock] : FindLocks(*locks, request.inode)) {
      if (!process_id) process_id = context_.processes.FindProcessId(request.call->thread_id);
      if (key.handle != arguments.fh && key.owner != arguments.lock_owner) continue;
      lock->closer_ids.insert(*process_id);
      lock->last_closer_id = process_id;
      closed_locks.push_back(lock);
    }
  }
  const Result<> result = co_await handler;
  RecordUnlock(request.inode);
  if (!process_id) co_return result;
  for (const std::shared_ptr<HeldLock>& lock : closed_locks) {
    if (!lock->is_fenced) lock->closer_ids.erase(lock->closer_ids.find(*process_id));
  }
  RecordSurvivingLocks(request.inode, *process_id);
  co_return result;
}

// Requests do not distinguish an OFD lock from a process lock, but only it outlasts this close.
void LockHolders::RecordSurvivingLocks(fs::InodeNumber inode, ThreadId process_id) {
  for (const auto& [key, lock] : FindLocks(held_locks_, inode)) {
    LockHolderRecord record = store_->GetRecord(lock->slot);
    if (record.locker_id != process_id || !handles_.IsOpen(key.handle)) continue;
    record.flags |= GetInheritableFlags(handles_.GetFile(key.handle));
    store_->StoreRecord(lock->slot, record);
  }
}

void LockHolders::RecordLostLocks(fs::InodeNumber inode) {
  RecordUnlock(inode);
  for (auto [next, end] = FindLocks(held_locks_, inode); next != end;) {
    const auto held = next++;
    held->second->is_fenced = true;
    former_holders_.AddLostLock(held->second->slot, held->first.handle, held->first.owner);
    fenced_locks_.insert(held_locks_.extract(held));
  }
}

Task<std::vector<fs::InodeNumber>> LockHolders::SelectFormerHolderFiles(
    std::vector<fs::InodeNumber> inodes) {
  std::set<fs::InodeNumber> selected;
  if (!fenced_locks_.empty()) {
    HolderFiles files = co_await SelectHolderFiles(
        context_, handles_.GetWriters(), device_,
        ListLockProcesses({fenced_locks_.begin(), fenced_locks_.end()}), std::move(inodes));
    fenced_locks_.clear();
    selected.merge(files.unshared_inodes);
    for (const fs::InodeNumber inode : files.shared_mappable_inodes) {
      if (const InodePointer record = context_.policy.inodes.FindRecord(FuseNodeId{inode})) {
        context_.checksums.RecordFormerHolder(inode, record->GetAttributes().data_version);
      }
    }
  }
  for (const fs::InodeNumber inode : selected) context_.checksums.RecordLostFileLock(inode);
  co_return std::vector(selected.begin(), selected.end());
}

std::ranges::subrange<LockHolders::Locks::iterator> LockHolders::FindLocks(Locks& locks,
                                                                           fs::InodeNumber inode) {
  return {locks.lower_bound({inode}), locks.lower_bound({inode + 1})};
}

std::vector<std::shared_ptr<LockProcesses>> LockHolders::ListLockProcesses(
    std::ranges::subrange<Locks::iterator> locks) const {
  std::vector<std::shared_ptr<LockProcesses>> processes;
  for (const auto& [key, lock] : locks) {
    if (lock->last_closer_id && !handles_.IsOpen(key.handle)) {
      lock->closer_ids.insert(*lock->last_closer_id);
    }
    processes.push_back(lock);
  }
  return processes;
}

std::set<fs::InodeNumber> LockHolders::ListGuardedFiles(fs::InodeNumber inode) {
  TimePoint grant_time = TimePoint::max();
  for (const auto& [key, lock] : FindLocks(held_locks_, inode)) {
    grant_time = std::min(grant_time, lock->grant_time);
  }
  return guarded_writes_.ListChangedFiles(grant_time);
}

}  // namespace wutong::fuse
