#pragma once

#include <map>
#include <set>

#include "fuse/file_locks/file_writers.h"
#include "fuse/handler_context.h"

namespace wutong::fuse {

// Commits the writes and mapped stores that a lock may have guarded, before that lock is released.
// A fence would otherwise redo them after the next holder has read their files.
class GuardedWrites {
 public:
  enum class Completion : uint8_t {
    kDurable,
    kAppended,  // For a release that is itself a later change in the same log.
  };

  GuardedWrites(HandlerContext& context, const FileWriters& writers)
      : context_(context), writers_(writers) {}

  // The files that any process may have changed since `time`. No request shows which files a lock
  // guards, or which processes write for its holder.
  std::set<fs::InodeNumber> ListChangedFiles(TimePoint time) const;

  // Gives up on a commit that has run for 1 s.
  Task<> TryCommitFiles(std::set<fs::InodeNumber> inodes);
  // Waits without a timeout, even for an unrelated file in an unavailable group.
  Task<> CommitFiles(std::set<fs::InodeNumber> inodes, Completion completion);
  // A request whose caller holds the kernel's lock on `inode` must keep the result while it waits
  // for any commit. No write-back waits for that lock meanwhile.
  std::shared_ptr<void> RecordKernelLock(fs::InodeNumber inode);

 private:
  // The numbers are values of `request_count_`.
  struct Commit {
    uint64_t requested_number = 0;
    uint64_t durable_request_number = 0;  // Of the latest request for Completion::kDurable.
    uint64_t completed_number = 0;
    TimePoint deadline;  // Of TryCommitFiles, for the present attempt.
    Condition inode_locked;
  };

  bool NeedsWriteBack(fs::InodeNumber inode) const;
  // Returns the number of the request.
  uint64_t StartCommits(const std::set<fs::InodeNumber>& inodes, Completion completion);
  // Runs until `inode` has no further request, and erases its entry of `commits_`.
  Task<> RunCommits(fs::InodeNumber inode);
  Task<> WriteBackPages(fs::InodeNumber inode);
  Task<> WaitForKernelLock(fs::InodeNumber inode);
  bool IsPending(fs::InodeNumber inode, uint64_t number) const;

  HandlerContext& context_;
  const FileWriters& writers_;
  std::map<fs::InodeNumber, Commit> commits_;
  std::multiset<fs::InodeNumber> kernel_locked_inodes_;
  uint64_t request_count_ = 0;
  Condition commit_ended_;
  TaskScope tasks_{context_.loop};
};

}  // namespace wutong::fuse
