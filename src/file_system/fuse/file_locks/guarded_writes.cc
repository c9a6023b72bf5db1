#include "fuse/file_locks/guarded_writes.h"

#include "fuse/pages/mapped_stores.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

constexpr Duration kCommitTimeout = 1s;

}  // namespace

std::set<fs::InodeNumber> GuardedWrites::ListChangedFiles(TimePoint time) const {
  const std::vector<fs::InodeNumber> written_inodes = context_.file_system.ListChangedFiles(time);
  std::set<fs::InodeNumber> inodes(written_inodes.begin(), written_inodes.end());
  if (!context_.checksums.HasMappablePages()) return inodes;
  for (const fs::InodeNumber inode : writers_.GetMappableFiles()) {
    if (NeedsWriteBack(inode)) inodes.insert(inode);
  }
  return inodes;
}

Task<> GuardedWrites::TryCommitFiles(std::set<fs::InodeNumber> inodes) {
  const uint64_t number = StartCommits(inodes, Completion::kDurable);
  for (const fs::InodeNumber inode : inodes) {
    while (IsPending(inode, number) && context_.loop.GetTime() < commits_.at(inode).deadline) {
      co_await commit_ended_.WaitUntil(commits_.at(inode).deadline);
    }
  }
}

Task<> GuardedWrites::CommitFiles(std::set<fs::InodeNumber> inodes, Completion completion) {
  const uint64_t number = StartCommits(inodes, completion);
  for (const fs::InodeNumber inode : inodes) {
    while (IsPending(inode, number)) co_await commit_ended_.Wait();
  }
}

std::shared_ptr<void> GuardedWrites::RecordKernelLock(fs::InodeNumber inode) {
  const auto entry = kernel_locked_inodes_.insert(inode);
  if (const auto commit = commits_.find(inode); commit != commits_.end()) {
    commit->second.inode_locked.NotifyAll();
  }
  return {nullptr, [this, entry](void*) { kernel_locked_inodes_.erase(entry); }};
}

bool GuardedWrites::NeedsWriteBack(fs::InodeNumber inode) const {
  const InodePointer record = context_.policy.inodes.FindRecord(FuseNodeId{inode});
  return record && MayHaveMappedStores(context_, *record) && !IsSharedMemoryInUse(context_, inode);
}

uint64_t GuardedWrites::StartCommits(const std::set<fs::InodeNumber>& inodes,
                                     Completion completion) {
  const uint64_t number = ++request_count_;
  for (const fs::InodeNumber inode : inodes) {
    const auto [commit, is_new] = commits_.try_emplace(inode);
    commit->second.requested_number = number;
    if (completion == Completion::kDurable) commit->second.durable_request_number = number;
    if (!is_new) continue;
    commit->second.completed_number = number - 1;
    tasks_.Spawn(RunCommits(inode));
  }
  return number;
}

Task<> GuardedWrites::RunCommits(fs::InodeNumber inode) {
  Commit& commit = commits_.at(inode);  // Only this task erases it.
  while (commit.completed_number < commit.requested_number) {
    const uint64_t number = commit.requested_number;
    commit.deadline = context_.loop.ComputeDeadline(kCommitTimeout);
    if (NeedsWriteBack(inode)) co_await WriteBackPages(inode);
    if (commit.durable_request_number > commit.completed_number) {
      co_await context_.file_system.CommitFile(inode);
    } else {
      co_await context_.file_system.AppendFileToLog(inode);
    }
    commit.completed_number = number;
    commit_ended_.NotifyAll();
  }
  commits_.erase(inode);
}

// Unlike a drop, this keeps the pages, and with them the bytes of a direct read that has pinned
// one.
Task<> GuardedWrites::WriteBackPages(fs::InodeNumber inode) {
  const FuseNodeId node{inode};
  std::optional<bool> is_written;
  while (!is_written) {
    if (!kernel_locked_inodes_.contains(inode)) {
      is_written = co_await RunUntil(context_.kernel.WriteBackPages(node, /*locks_inode=*/true),
                                     WaitForKernelLock(inode));
      continue;
    }
    const bool has_started = co_await context_.kernel.WriteBackPages(node, /*locks_inode=*/false);
    // The lock's next holder can be an fsync(2), which holds write-backs in the kernel.
    if (!kernel_locked_inodes_.contains(inode)) continue;
    co_await context_.WaitForWritebacks(inode);
    is_written = has_started;
  }
  const InodePointer record = context_.policy.inodes.FindRecord(node);
  if (!*is_written && record) co_await WriteBackMappedStores(context_, record);
}

Task<> GuardedWrites::WaitForKernelLock(fs::InodeNumber inode) {
  while (!kernel_locked_inodes_.contains(inode)) co_await commits_.at(inode).inode_locked.Wait();
}

bool GuardedWrites::IsPending(fs::InodeNumber inode, uint64_t number) const {
  const auto commit = commits_.find(inode);
  return commit != commits_.end() && commit->second.completed_number < number;
}

}  // namespace wutong::fuse
