// A read-only mount with one directory for each ready snapshot. Its contents never change, so it
// shares no state with a node's own mount, and runs in a process of its own.
#pragma once

#include <filesystem>

#include "fs/snapshots/snapshot_client.h"
#include "real_runtime/posix.h"
#include "real_runtime/real_event_loop.h"

namespace wutong::fuse {

// Returns the descriptor of the new connection.
Result<real_runtime::OwnedDescriptor> MountSnapshots(const std::filesystem::path& mount_point);

// Returns when the mount has been unmounted.
Task<> ServeSnapshotMount(real_runtime::RealEventLoop& loop, int device, fs::SnapshotClient client);

}  // namespace wutong::fuse
