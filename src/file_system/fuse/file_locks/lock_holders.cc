#include "fuse/file_locks/lock_holders.h"

#include <algorithm>
#include <set>

#include "fuse/pages/mapped_stores.h"
#include "fuse_linux/procfs/process_status.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

constexpr Duration kRefreshInterval = 1s;
// A refresh can wait for a request that waits for the refresh. The holders then stay listed.
constexpr Duration kRefreshTimeout = 2s;
// Keeps frequent unlocks from splitting the commits of unrelated files.
constexpr Duration kMinCommitInterval = 1s;
constexpr size_t kMaxRecentNameCount = 16384;
constexpr size_t kMaxRelockerCount = 64;

// Returns the threads of the remover's process. If that has not created the name, it can be a
// command such as rm(1), so this adds those of its parent.
std::set<ThreadId> ListHolderThreads(ThreadId creator_id, ThreadId remover_id) {
  const std::vector<ThreadId> own_ids = ListProcessThreads(remover_id);
  std::set<ThreadId> thread_ids(own_ids.begin(), own_ids.end());
  if (thread_ids.contains(creator_id)) return thread_ids;
  if (const std::vector<ThreadId> ancestors = ListAncestors(remover_id); ancestors.size() > 1) {
    for (const ThreadId id : ListProcessThreads(ancestors[1])) thread_ids.insert(id);
  }
  return thread_ids;
}

bool IsOnlyFlock(const LockHolderRecord& record) {
  return (record.is_inheritable & LockHolderRecord::kOnlyFlockBit) != 0;
}

}  // namespace

void LockHolders::StartTracking(std::unique_ptr<LockHolderFile> file, WorkerPool& workers,
                                uint64_t device) {
  file_ = std::move(file);
  workers_ = &workers;
  device_ = device;
  for (const auto& [slot, record] : file_->ListRecords()) {
    // Neither /proc nor a RELEASE would ever show that such a holder has closed its file.
    std::erase(AddLostLock(slot, std::nullopt).holders.process_ids, ThreadId::kInvisible);
  }
  EraseLostLocks([device](const LostLock& lock) { return lock.holders.file.device == device; });
}

void LockHolders::StopTracking() {
  file_.reset();
  held_slots_.clear();
  grant_times_.clear();
  unlocker_ids_.clear();
  recent_names_.clear();
  older_names_.clear();
  lost_locks_.clear();
}

Result<> LockHolders::ReserveRecords(size_t count) {
  const Result<> result = file_ ? file_->ReserveSlots(count) : Result<>();
  if (result) return {};
  Log(LogLevel::kError, "lock refused: {}", result.error().message);
  return MakePosixError(ENOLCK);
}

void LockHolders::RecordGrant(const file_lock::FileLock& lock) {
  if (!file_ || !lock.range.IsExclusiveAcrossNodes()) return;
  const HandleTable::OpenFile& file = handles_.GetFile(lock.handle);
  const auto [held, is_new] = held_slots_.try_emplace({file.inode, lock.handle, lock.owner});
  if (is_new) {
    held->second = file_->AllocateSlot();
    grant_times_[held->second] = context_.loop.GetTime();
    unlocker_ids_.erase(held->second);
  }
  // A flock and an OFD lock through one handle have the same owner.
  const bool is_only_flock =
      lock.range.is_flock && (is_new || IsOnlyFlock(file_->GetRecord(held->second)));
  const uint64_t flags = (lock.range.is_flock ? LockHolderRecord::kInheritableBit : 0) |
                         (is_only_flock ? LockHolderRecord::kOnlyFlockBit : 0);
  file_->StoreRecord(held->second, {.inode = file.inode,
                                    .file = {device_, file.serial_number},
                                    .locker_id = context_.processes.GetThreadId(lock.pid),
                                    .opener_id = file.opener_id,
                                    .is_inheritable = flags});
  if (!lock.range.is_flock) return;
  // Only for a lock of an earlier mount does no RELEASE show whether a mapping has kept it.
  for (auto& [number, lost] : lost_locks_) {
    if (lost.inode != file.inode || lost.holders.handle) continue;
    // A peer's byte-range lock does not conflict with this grant.
    if (!IsOnlyFlock(file_->GetRecord(lost.slot))) continue;
    std::vector<ThreadId>& relocker_ids = lost.holders.relocker_ids;
    const ThreadId thread_id = context_.processes.GetThreadId(lock.pid);
    std::erase(relocker_ids, thread_id);
    if (relocker_ids.size() == kMaxRelockerCount) relocker_ids.erase(relocker_ids.begin());
    relocker_ids.push_back(thread_id);
  }
}

void LockHolders::RecordUnlocker(const file_lock::FileLock& lock, fs::InodeNumber inode,
                                 ThreadId thread_id) {
  const auto held = held_slots_.find({inode, lock.handle, lock.owner});
  if (held != held_slots_.end()) unlocker_ids_[held->second] = thread_id;
}

// No peer uses a database while this node has its shared memory.
GuardedWrites::Lock LockHolders::CombineHeldLocks(fs::InodeNumber inode) const {
  GuardedWrites::Lock lock{.grant_time = TimePoint::max(), .inode = inode};
  if (IsSharedMemoryInUse(context_, inode)) return lock;
  const auto end = held_slots_.lower_bound({inode + 1, 0, 0});
  for (auto held = held_slots_.lower_bound({inode, 0, 0}); held != end; ++held) {
    const LockHolderRecord& record = file_->GetRecord(held->second);
    lock.grant_time = std::min(lock.grant_time, grant_times_.at(held->second));
    lock.holder_ids.insert(lock.holder_ids.end(), {record.locker_id, record.opener_id});
    if (const auto unlocker = unlocker_ids_.find(held->second); unlocker != unlocker_ids_.end()) {
      lock.holder_ids.push_back(unlocker->second);
    }
  }
  return lock;
}

Task<> LockHolders::PrepareClose(fs::InodeNumber inode, fs::HandleId handle, ThreadId closer_id) {
  const auto is_held = [&](const auto& held) {
    return context_.file_system.HasExclusiveFileLock(inode, handle, std::get<2>(held.first));
  };
  if (std::none_of(held_slots_.lower_bound({inode, handle, 0}),
                   held_slots_.lower_bound({inode, handle + 1, 0}), is_held)) {
    co_return;
  }
  GuardedWrites::Lock lock = CombineHeldLocks(inode);
  if (lock.holder_ids.empty()) co_return;
  // Their write-back duplicates a mapper's descriptor, which would delay the end of its own flock.
  // So it must not happen whenever a child closes an inherited descriptor.
  const ThreadId process_id = context_.processes.FindProcessId(closer_id);
  lock.omits_mapped_stores = std::ranges::none_of(lock.holder_ids, [&](ThreadId holder_id) {
    return context_.processes.FindProcessId(holder_id) == process_id;
  });
  // The lock is still held, so PrepareUnlock handles the commits that have stalled.
  std::ignore = co_await guarded_writes_.CommitWrites(std::move(lock), *workers_, device_);
}

Task<> LockHolders::PrepareUnlock(fs::InodeNumber inode) {
  GuardedWrites::Lock lock = CombineHeldLocks(inode);
  if (lock.holder_ids.empty()) co_return;
  GuardedWrites::PendingCommits commits =
      co_await guarded_writes_.CommitWrites(std::move(lock), *workers_, device_);
  // An unlock needs no peer if this node is the lock's master.
  co_await guarded_writes_.WaitForLeaseRenewal(commits);
  if (!commits.empty()) unlock_commits_.emplace(inode, std::move(commits));
}

void LockHolders::RecordUnlock(fs::InodeNumber inode) {
  while (const auto commits = unlock_commits_.extract(inode)) RecordRelease(commits.mapped());
  RemoveReleasedLocks(inode);
}

void LockHolders::RemoveReleasedLocks(fs::InodeNumber inode) {
  const auto end = held_slots_.lower_bound({inode + 1, 0, 0});
  for (auto next = held_slots_.lower_bound({inode, 0, 0}); next != end;) {
    const auto held = next++;
    const auto& [key, slot] = *held;
    if (context_.file_system.HasExclusiveFileLock(inode, std::get<1>(key), std::get<2>(key))) {
      continue;
    }
    const LockHolderRecord& record = file_->GetRecord(slot);
    recent_holders_[record.locker_id] = recent_holders_[record.opener_id] = commit_count_;
    file_->FreeSlot(slot);
    held_slots_.erase(held);
  }
  if (!recent_holders_.empty() && commits_.IsEmpty()) commits_.Spawn(CommitWritesOfRecentHolders());
}

// For the commits that an unlock has not waited for, if a fence precedes its RecordUnlock.
Task<> LockHolders::CommitWritesOfRecentHolders() {
  co_await Sleep(0ns);  // The caller can be the start of a fence.
  while (!recent_holders_.empty()) {
    const uint64_t count = ++commit_count_;
    co_await context_.file_system.CommitAllFiles();
    std::erase_if(recent_holders_, [count](const auto& holder) { return holder.second < count; });
    co_await Sleep(kMinCommitInterval);
  }
}

void LockHolders::RecordExclusiveName(const Request& request, fs::InodeNumber directory,
                                      const std::string& name) {
  if (!file_) return;
  if (recent_names_.size() == kMaxRecentNameCount) older_names_ = std::exchange(recent_names_, {});
  recent_names_[{directory, name}] = {request.call->thread_id, request.start_time};
}

Task<GuardedWrites::PendingCommits> LockHolders::CommitGuardedWrites(const Request& request,
                                                                     fs::InodeNumber directory,
                                                                     std::vector<std::string> names,
                                                                     fs::InodeNumber inode) {
  std::optional<NameCreation> earliest;
  for (std::string& name : names) {
    const NameCreations::key_type key{directory, std::move(name)};
    const NameCreations& creations = recent_names_.contains(key) ? recent_names_ : older_names_;
    const auto found = creations.find(key);
    if (found != creations.end() && (!earliest || found->second.time < earliest->time)) {
      earliest = found->second;
    }
  }
  if (!file_ || !earliest) co_return {};
  GuardedWrites::PendingCommits commits = co_await guarded_writes_.CommitWrites(
      {earliest->time, inode, {earliest->thread_id}, request.call->thread_id}, *workers_, device_);
  if (!commits.empty()) co_await CommitWritesOfRemover(request, *earliest, inode);
  co_return commits;
}

Task<> LockHolders::CommitWritesOfRemover(const Request& request, NameCreation creation,
                                          fs::InodeNumber inode) {
  std::vector<HandleTable::Writer> writers = handles_.ListWritersSince(creation.time);
  std::erase_if(writers, [inode](const auto& writer) { return writer.inode == inode; });
  if (writers.empty()) co_return;
  const std::set<ThreadId> holder_ids = co_await workers_->RunFunction(
      WorkerPool::WorkKind::kProcesses, std::set<ThreadId>(),
      std::bind_front(ListHolderThreads, creation.thread_id, request.call->thread_id));
  std::set<fs::InodeNumber> inodes;
  std::vector<Task<>> commits;
  for (const HandleTable::Writer& writer : writers) {
    if (holder_ids.contains(writer.thread_id) && inodes.insert(writer.inode).second) {
      commits.push_back(context_.file_system.CommitFile(writer.inode));
    }
  }
  if (!commits.empty()) co_await WhenAll(std::move(commits));
}

void LockHolders::RecordRenamedName(const Request& request, fs::InodeNumber directory,
                                    const std::string& name) {
  const NameCreations::key_type key{directory, name};
  if (!file_ || recent_names_.contains(key)) return;
  const auto earlier = older_names_.extract(key);
  RecordExclusiveName(request, directory, name);
  if (earlier) recent_names_[key] = earlier.mapped();
}

void LockHolders::RecordRemovedName(fs::InodeNumber directory, const std::string& name) {
  for (NameCreations* names : {&recent_names_, &older_names_}) names->erase({directory, name});
}

void LockHolders::RecordLostLocks(fs::InodeNumber inode) {
  const auto end = held_slots_.lower_bound({inode + 1, 0, 0});
  // A holder can exit before SelectFormerHolderFiles, which ends its lost lock.
  for (auto held = held_slots_.lower_bound({inode, 0, 0}); held != end; ++held) {
    recent_holders_[file_->GetRecord(held->second).locker_id] = commit_count_;
  }
  RemoveReleasedLocks(inode);
  for (auto held = held_slots_.lower_bound({inode, 0, 0}); held != end;
       held = held_slots_.erase(held)) {
    LostLock& lock = AddLostLock(held->second, std::get<1>(held->first));
    lock.owner = std::get<2>(held->first);
    lock.holders.may_be_inherited = true;  // Otherwise its holder's FLUSH removes it.
    needs_file_selection_ = true;
  }
}

void LockHolders::RemoveLostLocks(fs::HandleId closed_handle) {
  EraseLostLocks([=](const LostLock& lock) { return lock.holders.handle == closed_handle; });
}

void LockHolders::RemoveLostProcessLocks(fs::InodeNumber inode, uint64_t owner) {
  EraseLostLocks([=](const LostLock& lock) { return lock.inode == inode && lock.owner == owner; });
}

// Requests do not distinguish an OFD lock from a process lock, but only it outlasts this close.
void LockHolders::RecordSurvivingLocks(fs::InodeNumber inode, ThreadId thread_id) {
  const auto end = held_slots_.lower_bound({inode + 1, 0, 0});
  for (auto held = held_slots_.lower_bound({inode, 0, 0}); held != end; ++held) {
    LockHolderRecord record = file_->GetRecord(held->second);
    if (record.locker_id != thread_id) continue;
    record.is_inheritable |= LockHolderRecord::kInheritableBit;
    file_->StoreRecord(held->second, record);
  }
}

bool LockHolders::HasLostLockOn(fs::InodeNumber inode) const {
  return std::ranges::any_of(lost_locks_,
                             [inode](const auto& item) { return item.second.inode == inode; });
}

Task<bool> LockHolders::IsFormerHolder(ThreadId thread_id) {
  const std::vector<ThreadId> ancestors = co_await ReadAncestors(thread_id);
  const auto needs_refresh = [&] {
    return context_.loop.GetTime() >= next_refresh_time_ || FindLostLock(ancestors) != nullptr ||
           !std::ranges::all_of(ancestors,
                                [this](ThreadId id) { return checked_process_ids_.contains(id); });
  };
  if (needs_refresh()) {
    const Semaphore::Permit permit = co_await refresh_mutex_.Acquire();
    if (needs_refresh()) co_await RefreshHolders(ancestors);
  }
  LostLock* const lock = FindLostLock(ancestors);
  if (lock != nullptr && !std::exchange(lock->is_reported, true)) {
    Log(LogLevel::kError,
        "change refused: process {} has lost its exclusive lock on path={:?}, because this node "
        "was {}. Changes by that process and its descendants fail with EIO until it closes the "
        "file",
        std::to_underlying(*std::ranges::find_first_of(ancestors, lock->holders.process_ids)),
        context_.file_system.DescribePath(lock->inode),
        lock->holders.handle ? "fenced" : "restarted or unmounted");
  }
  co_return lock != nullptr;
}

Task<std::vector<fs::InodeNumber>> LockHolders::SelectFormerHolderFiles(
    std::vector<fs::InodeNumber> inodes) {
  const std::vector<fs::InodeNumber> released_inodes = guarded_writes_.ListReleasedFiles();
  for (const fs::InodeNumber inode : released_inodes) context_.checksums.RecordLostFileLock(inode);
  if (!needs_file_selection_ && recent_holders_.empty()) co_return released_inodes;
  const Semaphore::Permit permit = co_await refresh_mutex_.Acquire();
  const std::vector<HandleTable::Writer> writers = co_await FindWriters();
  std::map<ThreadId, std::vector<ThreadId>> ancestors_by_thread;
  std::set<ThreadId> candidate_ids;
  for (const HandleTable::Writer& writer : writers) {
    const auto [ancestors, is_new] = ancestors_by_thread.try_emplace(writer.thread_id);
    if (!is_new) continue;
    ancestors->second = co_await ReadAncestors(writer.thread_id);
    candidate_ids.insert(ancestors->second.begin(), ancestors->second.end());
  }
  co_await RefreshHolders({candidate_ids.begin(), candidate_ids.end()});
  // A writer that has exited may have been a holder, and so may that of a file without a handle.
  std::set<fs::InodeNumber> unrelated_inodes;
  std::set<fs::InodeNumber> holder_inodes;
  std::set<fs::InodeNumber> recent_holder_inodes;
  const auto is_recent_holder = [this](ThreadId id) { return recent_holders_.contains(id); };
  for (const HandleTable::Writer& writer : writers) {
    const std::vector<ThreadId>& ancestors = ancestors_by_thread.at(writer.thread_id);
    // This includes a holder that has exited since its write.
    if (is_recent_holder(writer.thread_id)) recent_holder_inodes.insert(writer.inode);
    if (ancestors.empty()) continue;
    const bool is_holder = FindLostLock(ancestors) != nullptr;
    (is_holder ? holder_inodes : unrelated_inodes).insert(writer.inode);
    if (std::ranges::any_of(ancestors, is_recent_holder)) recent_holder_inodes.insert(writer.inode);
  }
  std::erase_if(inodes, [&](fs::InodeNumber inode) {
    return !needs_file_selection_ ||
           (unrelated_inodes.contains(inode) && !holder_inodes.contains(inode));
  });
  for (const fs::InodeNumber inode : inodes) context_.checksums.RecordLostFileLock(inode);
  needs_file_selection_ = false;
  inodes.insert(inodes.end(), recent_holder_inodes.begin(), recent_holder_inodes.end());
  inodes.insert(inodes.end(), released_inodes.begin(), released_inodes.end());
  co_return inodes;
}

LockHolders::LostLock& LockHolders::AddLostLock(size_t slot, std::optional<fs::HandleId> handle) {
  const LockHolderRecord& record = file_->GetRecord(slot);
  next_refresh_time_ = TimePoint::min();
  return lost_locks_[++loss_count_] = {.slot = slot,
                                       .inode = record.inode,
                                       .holders = {record.file,
                                                   {record.locker_id, record.opener_id},
                                                   record.is_inheritable != 0,
                                                   handle}};
}

void LockHolders::EraseLostLocks(const std::function<bool(const LostLock&)>& is_erased) {
  std::erase_if(lost_locks_, [&](const auto& item) {
    if (!is_erased(item.second)) return false;
    file_->FreeSlot(item.second.slot);
    return true;
  });
}

LockHolders::LostLock* LockHolders::FindLostLock(const std::vector<ThreadId>& process_ids) {
  for (auto& [number, lock] : lost_locks_) {
    if (std::ranges::find_first_of(process_ids, lock.holders.process_ids) != process_ids.end()) {
      return &lock;
    }
  }
  return nullptr;
}

Task<> LockHolders::RefreshHolders(std::vector<ThreadId> candidate_ids) {
  if (context_.loop.GetTime() >= next_refresh_time_) {
    checked_process_ids_.clear();
    next_refresh_time_ = context_.loop.ComputeDeadline(kRefreshInterval);
  }
  std::map<uint64_t, FileUsers> holders;
  for (const auto& [number, lock] : lost_locks_) holders[number] = lock.holders;
  auto select_users = [scan = DescriptorScan(), holders, candidate_ids]() mutable {
    for (auto& [number, users] : holders)
      users.process_ids = scan.SelectUsers(users, candidate_ids);
    return holders;
  };
  Task<std::map<uint64_t, FileUsers>> update =
      workers_->RunFunction(WorkerPool::WorkKind::kDescriptors, holders, std::move(select_users));
  if (const auto updated = co_await RunWithTimeout(std::move(update), kRefreshTimeout)) {
    for (const auto& [number, users] : *updated) {
      if (lost_locks_.contains(number)) {
        lost_locks_.at(number).holders.process_ids = users.process_ids;
      }
    }
    checked_process_ids_.insert(candidate_ids.begin(), candidate_ids.end());
  }
  // Until its RELEASE, some process has the handle.
  EraseLostLocks([](const LostLock& lock) {
    return !lock.holders.handle && lock.holders.process_ids.empty();
  });
}

Task<std::vector<HandleTable::Writer>> LockHolders::FindWriters() {
  std::vector<HandleTable::Writer> writers = handles_.ListWriters();
  std::map<ThreadId, bool> is_alive;
  std::set<fs::InodeNumber> attributed_inodes;
  for (const HandleTable::Writer& writer : writers) {
    const auto [thread, is_new] = is_alive.try_emplace(writer.thread_id);
    if (is_new) thread->second = !(co_await ReadAncestors(writer.thread_id)).empty();
    if (thread->second) attributed_inodes.insert(writer.inode);
  }
  std::set<FileIdentity> files;
  std::map<FileIdentity, fs::InodeNumber> inodes;
  for (const HandleTable::Writer& writer : writers) {
    const InodePointer record = context_.policy.inodes.FindRecord(FuseNodeId{writer.inode});
    // No request names the process that stores through a mapping.
    const bool needs_scan =
        !attributed_inodes.contains(writer.inode) || context_.checksums.IsMappable(writer.inode);
    if (!record || !needs_scan || HasLostLockOn(writer.inode)) continue;
    const FileIdentity file{device_, record->GetAttributes().serial_number};
    files.insert(file);
    inodes[file] = writer.inode;
  }
  if (files.empty()) co_return writers;
  using Processes = std::multimap<FileIdentity, ThreadId>;
  Task<Processes> scan = workers_->RunFunction(WorkerPool::WorkKind::kDescriptors, Processes(),
                                               std::bind_front(DescriptorScan::FindWriters, files));
  if (const auto processes = co_await RunWithTimeout(std::move(scan), kRefreshTimeout)) {
    for (const auto& [file, process_id] : *processes)
      writers.push_back({inodes.at(file), process_id});
  }
  co_return writers;
}

Task<std::vector<ThreadId>> LockHolders::ReadAncestors(ThreadId thread_id) {
  return workers_->RunFunction(WorkerPool::WorkKind::kProcesses, std::vector<ThreadId>(),
                               std::bind_front(ListAncestors, thread_id));
}

}  // namespace wutong::fuse
