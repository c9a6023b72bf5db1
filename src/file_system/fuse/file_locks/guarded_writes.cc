#include "fuse/file_locks/guarded_writes.h"

#include "fuse/pages/mapped_stores.h"
#include "fuse_linux/procfs/process_files.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

constexpr Duration kCommitTimeout = 1s;
// A read of /proc can wait for the request that waits for it.
constexpr Duration kScanTimeout = 1s;
// A node that reaches only the controller keeps its lease until it is evicted.
constexpr Duration kEvictionTimeout = 9s;
constexpr Duration kLeasePollInterval = 20ms;

}  // namespace

Task<GuardedWrites::PendingCommits> GuardedWrites::CommitWrites(Lock lock, WorkerPool& workers,
                                                                uint64_t device) {
  const std::set<fs::InodeNumber> mapped_inodes = co_await FindMappedFiles(lock, workers, device);
  std::set<fs::InodeNumber> inodes = mapped_inodes;
  for (const fs::InodeNumber inode : context_.file_system.ListChangedFiles(lock.grant_time)) {
    if (inode != lock.inode) inodes.insert(inode);
  }
  const uint64_t number = ++request_count_;
  for (const fs::InodeNumber inode : inodes) {
    const auto [commit, is_new] = commits_.try_emplace(inode);
    commit->second.requested_number = number;
    if (mapped_inodes.contains(inode)) {
      commit->second.mapper_ids.insert(lock.holder_ids.begin(), lock.holder_ids.end());
      if (lock.remover_id) commit->second.mapper_ids.insert(*lock.remover_id);
    }
    if (!is_new) continue;
    commit->second.completed_number = number - 1;
    commit->second.deadline = context_.loop.ComputeDeadline(kCommitTimeout);
    tasks_.Spawn(RunCommits(inode, workers, device));
  }
  PendingCommits pending;
  for (const fs::InodeNumber inode : inodes) {
    while (IsPending(inode, number) && context_.loop.GetTime() < commits_.at(inode).deadline) {
      co_await commit_ended_.WaitUntil(commits_.at(inode).deadline);
    }
    if (IsPending(inode, number)) pending[inode] = number;
  }
  co_return pending;
}

Task<> GuardedWrites::WaitForLeaseRenewal(const PendingCommits& commits) {
  const TimePoint lease_deadline = context_.file_system.GetLeaseDeadline();
  for (const auto& [inode, number] : commits) {
    while (IsPending(inode, number) &&
           (context_.file_system.GetLeaseDeadline() <= lease_deadline ||
            context_.loop.GetTime() < commits_.at(inode).deadline + kEvictionTimeout)) {
      co_await commit_ended_.WaitUntil(context_.loop.ComputeDeadline(kLeasePollInterval));
    }
  }
}

void GuardedWrites::RecordRelease(const PendingCommits& commits) {
  for (const auto& [inode, number] : commits) {
    if (!IsPending(inode, number)) continue;
    uint64_t& released_number = commits_.at(inode).released_number;
    released_number = std::max(released_number, number);
  }
}

std::vector<fs::InodeNumber> GuardedWrites::ListReleasedFiles() const {
  std::vector<fs::InodeNumber> inodes;
  for (const auto& [inode, commit] : commits_) {
    if (commit.released_number > commit.completed_number) inodes.push_back(inode);
  }
  return inodes;
}

Task<std::set<fs::InodeNumber>> GuardedWrites::FindMappedFiles(const Lock& lock,
                                                               WorkerPool& workers,
                                                               uint64_t device) {
  std::set<fs::InodeNumber> mapped_inodes;
  if (lock.omits_mapped_stores || !context_.checksums.HasMappablePages()) co_return mapped_inodes;
  std::multimap<FileIdentity, ThreadId> openers;
  std::map<FileIdentity, fs::InodeNumber> inodes;
  for (const HandleTable::OpenFile* file : handles_.ListMappableFiles()) {
    if (file->inode == lock.inode || !MayHaveMappedStores(context_, *file->record) ||
        IsSharedMemoryInUse(context_, file->inode)) {
      continue;
    }
    // Older kernels do not wait for the write-back that munmap(2) starts.
    if (file->record->writeback_count > 0) mapped_inodes.insert(file->inode);
    const FileIdentity identity{device, file->serial_number};
    openers.emplace(identity, file->opener_process_id);
    inodes[identity] = file->inode;
  }
  if (inodes.empty()) co_return mapped_inodes;
  Task<std::set<FileIdentity>> scan = workers.RunFunction(
      WorkerPool::WorkKind::kDescriptors, std::set<FileIdentity>(),
      std::bind_front(SelectMappedFiles, std::move(openers), lock.holder_ids, lock.remover_id));
  const auto selected = co_await RunWithTimeout(std::move(scan), kScanTimeout);
  for (const auto& [identity, inode] : inodes) {
    if (!selected || selected->contains(identity)) mapped_inodes.insert(inode);
  }
  co_return mapped_inodes;
}

Task<> GuardedWrites::RunCommits(fs::InodeNumber inode, WorkerPool& workers, uint64_t device) {
  Commit& commit = commits_.at(inode);  // Only this task erases it.
  while (commit.completed_number < commit.requested_number) {
    const uint64_t number = commit.requested_number;
    commit.deadline = context_.loop.ComputeDeadline(kCommitTimeout);
    if (const std::set<ThreadId> mapper_ids = std::exchange(commit.mapper_ids, {});
        !mapper_ids.empty()) {
      std::vector<ThreadId> user_ids = handles_.ListPossibleMappers(inode);
      user_ids.insert(user_ids.end(), mapper_ids.begin(), mapper_ids.end());
      for (const HandleTable::OpenFile* file : handles_.ListMappableFiles()) {
        if (file->inode == inode && file->opener_process_id != file->opener_id) {
          user_ids.push_back(file->opener_process_id);
        }
      }
      if (const InodePointer record = context_.policy.inodes.FindRecord(FuseNodeId{inode})) {
        const FileIdentity file{device, record->GetAttributes().serial_number};
        co_await workers.RunWork(WorkerPool::WorkKind::kBuffers,
                                 std::bind_front(DescriptorScan::WriteBackPages, file, user_ids));
      }
      co_await context_.WaitForWritebacks(inode);
    }
    co_await context_.file_system.CommitFile(inode);
    commit.completed_number = number;
    commit_ended_.NotifyAll();
  }
  commits_.erase(inode);
}

bool GuardedWrites::IsPending(fs::InodeNumber inode, uint64_t number) const {
  const auto commit = commits_.find(inode);
  return commit != commits_.end() && commit->second.completed_number < number;
}

}  // namespace wutong::fuse
