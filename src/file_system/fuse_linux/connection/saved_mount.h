// What a mount passes to the node's next process. See docs/restarts.md#the-saved-state.
#pragma once

#include "base/buffer.h"
#include "fs/restart/history_position.h"
#include "fuse/handover/saved_state.h"

namespace wutong::fuse {

// The result of FUSE_INIT.
struct SavedProtocol {
  uint32_t minor_version = 0;  // The kernel's.
  uint64_t offered_flags = 0;
  uint64_t accepted_flags = 0;
};

// A request that has been read, but not dispatched.
struct SavedRequest {
  std::string bytes;  // The header and the arguments.
  Buffer write_data;
};

struct SavedWatchdog {
  int pid = 0;
  int exit_state_fd = -1;
  int aborter_pipe_fd = -1;  // -1 without an aborter.
};

struct SavedSentinel {
  std::string directory_name;
  uint64_t size = 0;
  bool was_looked_up = false;
};

// No object owns its descriptors, which stay open across execve(2).
struct SavedMount {
  static constexpr size_t kBaseFieldCount = 8;

  std::string mount_point;    // Canonical.
  std::string device_number;  // "MAJOR:MINOR".
  int device_fd = -1;
  SavedProtocol protocol;
  SavedWatchdog watchdog;
  SavedSentinel sentinel;
  SavedHandlers handlers;
  std::vector<SavedRequest> requests;
  bool stores_lock_names = false;  // For a crash: the program uses a LockNameMemory.
  fs::HistoryPosition position;    // The latest result of MountOptions::get_position.
  std::optional<uint32_t> handle_generation = 0;  // Unset until the connection's first entry.

  std::vector<int> ListDescriptors() const {
    return {device_fd, watchdog.exit_state_fd, watchdog.aborter_pipe_fd};
  }
};

}  // namespace wutong::fuse
