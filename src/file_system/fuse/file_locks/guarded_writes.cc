#include "fuse/file_locks/guarded_writes.h"

#include "fuse/pages/mapped_stores.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

constexpr Duration kCommitTimeout = 1s;
// A node that reaches only the controller keeps its lease until it is evicted.
constexpr Duration kEvictionTimeout = 9s;
constexpr Duration kLeasePollInterval = 20ms;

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

std::set<fs::InodeNumber> GuardedWrites::ListChangedFiles(TimePoint time,
                                                          ThreadId process_id) const {
  return writers_.ListFiles(process_id, time,
                            std::bind_front(&GuardedWrites::NeedsWriteBack, this));
}

Task<GuardedWrites::PendingCommits> GuardedWrites::CommitFiles(std::set<fs::InodeNumber> inodes,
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
  PendingCommits pending;
  for (const fs::InodeNumber inode : inodes) {
    while (IsPending(inode, number) && context_.loop.GetTime() < commits_.at(inode).deadline) {
      co_await commit_ended_.WaitUntil(commits_.at(inode).deadline);
    }
    if (IsPending(inode, number)) pending[inode] = number;
  }
  co_return pending;
}

Task<> GuardedWrites::WaitForCommits(PendingCommits commits) {
  for (const auto& [inode, number] : commits) {
    while (IsPending(inode, number)) co_await commit_ended_.Wait();
  }
}

Task<GuardedWrites::PendingCommits> GuardedWrites::WaitForLeaseRenewal(PendingCommits commits) {
  const TimePoint lease_deadline = context_.file_system.GetLeaseDeadline();
  for (const auto& [inode, number] : commits) {
    while (IsPending(inode, number)) {
      Commit& commit = commits_.at(inode);
      commit.has_timed_out |= context_.file_system.GetLeaseDeadline() > lease_deadline &&
                              context_.loop.GetTime() >= commit.deadline + kEvictionTimeout;
      if (commit.has_timed_out) break;
      co_await commit_ended_.WaitUntil(context_.loop.ComputeDeadline(kLeasePollInterval));
    }
  }
  std::erase_if(commits, [this](const auto& item) { return !IsPending(item.first, item.second); });
  co_return commits;
}

std::shared_ptr<void> GuardedWrites::RecordKernelLock(fs::InodeNumber inode) {
  const auto entry = kernel_locked_inodes_.insert(inode);
  if (const auto commit = commits_.find(inode); commit != commits_.end()) {
    commit->second.inode_locked.NotifyAll();
  }
  return {nullptr, [this, entry](void*) { kernel_locked_inodes_.erase(entry); }};
}

void GuardedWrites::RecordRelease(const PendingCommits& commits) {
  for (const auto& [inode, number] : commits) {
    if (!IsPending(inode, number)) continue;
    uint64_t& released_number = commits_.at(inode).released_number;
    released_number = std::max(released_number, number);
  }
}

std::set<fs::InodeNumber> GuardedWrites::ListReleasedFiles() const {
  std::set<fs::InodeNumber> inodes;
  for (const auto& [inode, commit] : commits_) {
    if (commit.released_number > commit.completed_number) inodes.insert(inode);
  }
  return inodes;
}

bool GuardedWrites::NeedsWriteBack(fs::InodeNumber inode) const {
  const InodePointer record = context_.policy.inodes.FindRecord(FuseNodeId{inode});
  return record && MayHaveMappedStores(context_, *record) && !IsSharedMemoryInUse(context_, inode);
}

Task<> GuardedWrites::RunCommits(fs::InodeNumber inode) {
  Commit& commit = commits_.at(inode);  // Only this task erases it.
  while (commit.completed_number < commit.requested_number) {
    const uint64_t number = commit.requested_number;
    commit.deadline = context_.loop.ComputeDeadline(kCommitTimeout);
    commit.has_timed_out = false;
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
