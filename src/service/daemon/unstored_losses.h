#pragma once

#include <optional>
#include <set>

#include "fs/node_file_system.h"
#include "host/files.h"

namespace wutong::daemon {

// Passes the lost writes that an exit could not store, as without a quorum, to the node's next
// process. The file has to outlast only the jobs, and so not the machine.
struct UnstoredLosses {
  // Saves `unmarked_inodes` and the pending losses of `file_system`, if there are any. A
  // truncation cancels a loss if it follows the lease of `last_tick`, or else the node's fence.
  void SaveFile(std::set<fs::InodeNumber> unmarked_inodes, std::optional<uint64_t> last_tick) const;
  // Makes them pending losses. Call it before any other FileSystem::RestoreFiles.
  void LoadFile() const;
  Task<> RemoveFileOnceStored() const;

  fs::NodeFileSystem& file_system;
  host::Path runtime_directory;
  uint64_t cluster_id = 0;
};

}  // namespace wutong::daemon
