// Attaches and detaches Wutong mounts. A mount whose connection has ended is *dead*: calls on it
// fail with ENOTCONN. A node leaves its dead mount in place, so that no program writes into the
// local directory underneath. See journal/102-dead-mounts.md.
#pragma once

#include <filesystem>
#include <future>
#include <string>

#include "base/result.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

class PendingMounts;

struct NewMount {
  real_runtime::OwnedDescriptor connection;
  std::string device_number;  // "MAJOR:MINOR".
  // Valid if the dead mount has nested mounts, and so remains until RestoreMountViews replaces it.
  real_runtime::OwnedDescriptor detached_mount{-1};
};

// Mounts a new FUSE connection at the canonical path `mount_point`.
// `source` is the device name in the mount table. Replaces a dead mount atomically.
Result<NewMount> AttachMount(const std::filesystem::path& mount_point, const std::string& source,
                             bool allows_other_users);
// Gives each mount namespace, in the background, the flags and nested mounts that it had on the
// previous mount.
std::future<void> RestoreMountViews(const std::filesystem::path& mount_point, const NewMount& mount,
                                    std::shared_ptr<PendingMounts> pending_mounts);

Result<real_runtime::OwnedDescriptor> OpenFuseDevice();
// Returns a detached mount on which every call fails with ENOTCONN.
Result<real_runtime::OwnedDescriptor> CreatePlaceholder(bool is_directory);
// Returns a mount of the connection `device` that is not attached anywhere. If the connection
// already has a file system, the mount shares it.
Result<real_runtime::OwnedDescriptor> CreatePrivateMount(int device);
// Returns a mount of type "fuseblk" on the block device `source` that is not attached anywhere.
Result<real_runtime::OwnedDescriptor> CreateDetachedBlockMount(int device,
                                                               const std::string& source);

// Whether the mount at `mount_point` is dead. Takes 2 s if it is stalled.
bool IsConnectionAborted(const std::filesystem::path& mount_point);
// Detaches the dead Wutong mounts at `mount_point`. Succeeds if there is none.
Result<> RemoveDeadMount(const std::string& mount_point);
// Detaches the Wutong mounts at `mount_point`, dead or not. For root, it also aborts the
// connection.
Result<> ForceUnmount(const std::string& mount_point);
// Lets a killed node exit if one of its threads is blocked in a kernel notification. The mount
// stays, dead.
Result<> AbortConnection(const std::string& mount_point);

}  // namespace wutong::fuse
