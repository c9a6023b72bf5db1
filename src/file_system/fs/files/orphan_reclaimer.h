#pragma once

#include <unordered_map>

#include "fs/change.h"

namespace wutong::fs {

// For an inode that `change` leaves without links. Frees a small file that no node has open or has
// just looked up; puts any other inode on the orphan list.
void FreeOrOrphanInode(Session& session, Change& change, CachedInode& cached);

// Processes the log's orphan list in the background: frees the pages that truncations left, and
// frees each inode without links once no node has it open.
class OrphanReclaimer {
 public:
  explicit OrphanReclaimer(Session& session) : session_(session) {}

  // Never returns.
  Task<> Run();
  // Leaves out the files that are open on some node.
  PendingFrees CountPendingFrees() const;

 private:
  Task<> Reclaim(InodeNumber inode);
  // Returns whether the inode has left the orphan list.
  Task<Result<bool>> RunStep(InodeNumber inode);

  Session& session_;
  std::unordered_map<InodeNumber, TimePoint> step_start_times_;  // Of each running Reclaim.
};

}  // namespace wutong::fs
