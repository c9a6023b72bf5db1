#pragma once

#include <set>

#include "fuse/handler_context.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

// Returns the inodes of `working_nodes` and of their ancestors in the kernel.
std::set<fs::InodeNumber> ListPathInodes(const NodeIdTable& nodes,
                                         const std::set<FuseNodeId>& working_nodes);
// Calls NodeIdTable::AllowMove for each node of `directory` in or below which a process works.
Task<> AllowMovesOfWorkingDirectory(HandlerContext& context, fs::InodeNumber directory);

// The kernel answers getcwd(2) and ".." from its own entries, and moves one only when a lookup
// finds the directory elsewhere. This makes that lookup for each directory that a peer may have
// moved while a process works in it or below it.
class WorkingDirectories {
 public:
  explicit WorkingDirectories(HandlerContext& context);

  // A peer may move `inode` from now on, or without it any directory.
  void RecordLostNameLock(std::optional<fs::InodeNumber> inode);
  // Makes that lookup even if no process works there yet. A descriptor may have the dropped entry.
  void RestoreEntry(fs::InodeNumber directory);
  // Makes the kernel walk the current path of `directory`.
  Task<> LookUpDirectory(fs::InodeNumber directory);

 private:
  Task<> RunLookups();

  HandlerContext& context_;
  std::set<std::optional<fs::InodeNumber>> unlocked_inodes_;
  std::set<fs::InodeNumber> dropped_inodes_;
  Condition lock_lost_;
  TaskScope tasks_;
};

}  // namespace wutong::fuse
