#pragma once

#include "fuse/file_locks/file_writers.h"
#include "fuse/handler_context.h"

namespace wutong::fuse {

// What is known about the processes that have one exclusive file lock.
struct LockProcesses {
  FileUsers users;
  std::multiset<ThreadId> closer_ids;  // These no longer have the descriptor that they are closing.
};

// Returns those of `inodes` whose uncommitted changes belong to a process that has one of `locks`,
// or to its descendants. Omits a file that also has writes of another process, or only of unknown
// ones. `device` is the st_dev of the mount.
Task<std::set<fs::InodeNumber>> SelectHolderFiles(HandlerContext& context, FileWriters& writers,
                                                  uint64_t device,
                                                  std::vector<std::shared_ptr<LockProcesses>> locks,
                                                  std::vector<fs::InodeNumber> inodes);

}  // namespace wutong::fuse
