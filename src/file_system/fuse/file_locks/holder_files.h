#pragma once

#include "fuse/file_locks/file_writers.h"
#include "fuse/handler_context.h"

namespace wutong::fuse {

// What is known about the processes that have one exclusive file lock.
struct LockProcesses {
  FileUsers users;
  std::multiset<ThreadId> closer_ids;  // These no longer have the descriptor that they are closing.
};

// The files that a process which has a lock, or its descendant, can change.
struct HolderFiles {
  std::set<fs::InodeNumber> unshared_inodes;  // No other process has writes or stores in these.
  std::set<fs::InodeNumber> shared_mappable_inodes;  // Those of the others that a holder can map.
};

// Classifies `inodes` by the holders of `locks`. Omits a file that has only unknown writers.
// `device` is the st_dev of the mount.
Task<HolderFiles> SelectHolderFiles(HandlerContext& context, FileWriters& writers, uint64_t device,
                                    std::vector<std::shared_ptr<LockProcesses>> locks,
                                    std::vector<fs::InodeNumber> inodes);

}  // namespace wutong::fuse
