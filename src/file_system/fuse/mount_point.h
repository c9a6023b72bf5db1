// Attaches and detaches Wutong mounts. A mount whose connection has ended is *dead*: calls on it
// fail with ENOTCONN. A node leaves its dead mount in place, so that no program writes into the
// local directory underneath. See journal/102-dead-mounts.md.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

// Mounts a new FUSE connection at the canonical path `mount_point`, and returns its descriptor.
// `source` is the device name in the mount table. Replaces a dead mount atomically.
// Without root privileges it uses fusermount3.
Result<real_runtime::OwnedDescriptor> AttachMount(const std::filesystem::path& mount_point,
                                                  const std::string& source,
                                                  bool allows_other_users);

// Detaches the dead Wutong mounts at `mount_point`. Succeeds if there is none.
Result<> RemoveDeadMount(const std::string& mount_point);
// Detaches the Wutong mounts at `mount_point`, dead or not. For root, it also aborts the
// connection.
Result<> ForceUnmount(const std::string& mount_point);
// Lets a killed node exit if one of its threads is blocked in a kernel notification. The mount
// stays, dead.
Result<> AbortConnection(const std::string& mount_point);

}  // namespace wutong::fuse
