// A read-only mount with one directory for each ready snapshot. Its contents never change, so it
// shares no state with a node's own mount, and runs in a process of its own.
#pragma once

#include <filesystem>

#include "fs/snapshots/snapshot_client.h"
#include "real_runtime/posix.h"
#include "real_runtime/real_event_loop.h"

namespace wutong::fuse {

// How long a request waits for a node that has exited, as on its own mount after a crash.
inline constexpr Duration kSnapshotRetryTimeout = 5s;

// Returns the descriptor of the new connection.
Result<real_runtime::OwnedDescriptor> MountSnapshots(const std::filesystem::path& mount_point,
                                                     bool allows_other_users);

// Returns when the mount has been unmounted.
Task<> ServeSnapshotMount(real_runtime::RealEventLoop& loop, int device, fs::SnapshotClient client);

}  // namespace wutong::fuse
