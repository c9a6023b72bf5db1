// Finds in /proc the processes that have a file open. These reads can wait for an execve(2) that is
// stalled in a FLUSH, so they must not run on the event loop.
#pragma once

#include <set>
#include <vector>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

struct FileIdentity {
  uint64_t device = 0;         // st_dev. No other mount gets it while the file is open.
  uint64_t serial_number = 0;  // st_ino.
  friend auto operator<=>(const FileIdentity&, const FileIdentity&) = default;
};

struct FileUsers {
  FileIdentity file;
  std::vector<ThreadId> process_ids;
  // If none of `process_ids` has the file open, any process that has it open replaces them.
  bool may_be_inherited = false;
  // One per other open of the file. A process's descriptions do not count as inherited unless it
  // has more than it has opened.
  std::vector<ThreadId> other_opener_ids;
  // Has an open file description that does not count, and is a user only if it has a second one.
  std::optional<ThreadId> reopener_id;
};

// Removes the processes that are known to have no descriptor of their file, and replaces the id of
// a thread with that of its process.
std::vector<FileUsers> UpdateFileUsers(std::vector<FileUsers> all_users);

// Returns the working directories of all processes that are on the FUSE mount with this st_dev.
std::set<FuseNodeId> ListWorkingDirectories(uint64_t device);

}  // namespace wutong::fuse
