#pragma once

#include <map>
#include <set>

#include "fuse/handlers/handle_table.h"
#include "fuse_linux/connection/worker_pool.h"

namespace wutong::fuse {

// Commits the writes that a lock may have guarded, before that lock is released. A fence would
// otherwise redo them after the next holder has read their files. No request shows which files a
// lock guards, or which processes write for its holder, so every write since the grant counts.
class GuardedWrites {
 public:
  struct Lock {
    TimePoint grant_time;
    fs::InodeNumber inode = 0;  // The release itself flushes or removes this file.
    // Stores through a mapping count only for the processes of these threads and their descendants,
    // because the node writes them back through a descriptor of such a process.
    std::vector<ThreadId> holder_ids;
    std::optional<ThreadId> remover_id;  // Of a lock that is a name. See SelectMappedFiles.
    bool omits_mapped_stores = false;
  };
  // By inode, the number of a commit that a release has not waited for.
  using PendingCommits = std::map<fs::InodeNumber, uint64_t>;

  GuardedWrites(HandlerContext& context, const HandleTable& handles)
      : context_(context), handles_(handles) {}

  // Does not wait for a commit that has stalled, because its file may be unrelated and in an
  // unavailable group. `device` is the st_dev of the mount.
  Task<PendingCommits> CommitWrites(Lock lock, WorkerPool& workers, uint64_t device);
  // Returns when `commits` have ended, or a renewal of the lease has shown that they have not
  // stalled because this node is cut off. A release would then make the fence drop unrelated files.
  // Each commit is waited for until it has run for 10 s.
  Task<> WaitForLeaseRenewal(const PendingCommits& commits);
  // Call with the result of CommitWrites once the lock has been released.
  void RecordRelease(const PendingCommits& commits);
  // The files whose uncommitted writes may precede a release, so that a fence must drop them.
  std::vector<fs::InodeNumber> ListReleasedFiles() const;

 private:
  // The numbers are values of `request_count_`.
  struct Commit {
    uint64_t requested_number = 0;
    uint64_t completed_number = 0;
    uint64_t released_number = 0;
    std::set<ThreadId> mapper_ids;  // The holders whose mapped stores must be written back.
    TimePoint deadline;             // Of the waits for the present attempt.
  };

  Task<std::set<fs::InodeNumber>> FindMappedFiles(const Lock& lock, WorkerPool& workers,
                                                  uint64_t device);
  // Runs until `inode` has no further request, and erases its entry of `commits_`.
  Task<> RunCommits(fs::InodeNumber inode, WorkerPool& workers, uint64_t device);
  bool IsPending(fs::InodeNumber inode, uint64_t number) const;

  HandlerContext& context_;
  const HandleTable& handles_;
  std::map<fs::InodeNumber, Commit> commits_;
  uint64_t request_count_ = 0;
  Condition commit_ended_;
  TaskScope tasks_{context_.loop};
};

}  // namespace wutong::fuse
