// Replaces the node's program within its process. See docs/restarts.md.
#pragma once

#include "config/node_config.h"
#include "fuse_linux/connection/crash_state_file.h"

namespace wutong::daemon {

// The command of this executable that calls ConfirmHandover.
inline constexpr char kHandoverCheckCommand[] = "check-handover";
// The command that runs the node. Its arguments are the configuration's path, and a descriptor for
// LoadSavedNode.
inline constexpr char kContinueCommand[] = "continue-node";

// All that a node passes to its next program. No object owns its descriptors.
struct SavedNode {
  static constexpr uint8_t kFormatTag = fuse::CrashedMount::kFormatTag;

  int pid_file_fd = -1;
  std::optional<fuse::SavedMount> mount;
  fs::SavedFiles files;
};

// Asks `program` whether it can continue this node with the present contents of `config_path`.
Task<Result<>> CheckSuccessor(host::Path program, host::Path config_path,
                              const config::NodeConfig& config, uint64_t cluster_id,
                              uint32_t feature_level);
// The other end of that. `request` is its last argument.
Result<> ConfirmHandover(const host::Path& config_path, const std::string& request);

// Returns only on failure. Call it once the node has released its disks and ports.
Result<> ExecuteSuccessor(const host::Path& program, const host::Path& config_path,
                          const SavedNode& saved);
// Closes `fd`.
Result<SavedNode> LoadSavedNode(int fd);

}  // namespace wutong::daemon
