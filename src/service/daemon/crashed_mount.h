// Reaches the watchdog that keeps the mount of a crashed node. See docs/restarts.md#crashes.
#pragma once

#include "fuse_linux/connection/crash_state_file.h"
#include "host/files.h"

namespace wutong::daemon {

// Returns the listening socket for the watchdog of a new or continued mount.
Result<real_runtime::OwnedDescriptor> CreateKeeperSocket(const host::Path& runtime_directory);

// Makes the watchdog wait for TakeCrashedMount while the result is open. That is invalid if no
// watchdog is left. The node must not be running in another process.
real_runtime::OwnedDescriptor ConnectToKeeper(const host::Path& runtime_directory);
// The caller must close the descriptors of the result, and the mount then ends.
Result<fuse::CrashedMount> TakeCrashedMount(real_runtime::OwnedDescriptor keeper);
// Returns once the mount is dead. Does nothing if the node is running, or no watchdog is left.
void EndCrashedMount(const host::Path& runtime_directory);

}  // namespace wutong::daemon
