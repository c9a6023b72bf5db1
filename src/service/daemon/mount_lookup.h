// Finds the node process behind a mount, from the host's mount table.
#pragma once

#include <map>
#include <string_view>

#include "host/files.h"

namespace wutong::daemon {

// The source of a mount, in the mount table, is this prefix and its node's runtime directory.
inline constexpr std::string_view kMountSourcePrefix = "wutong:";

struct MountEntry {
  host::Path mount_point;
  host::Path runtime_directory;
  bool allows_other_users = false;
  host::Path root;  // The directory that the mount shows; a bind mount can have another than "/".
  bool is_read_only = false;
  host::Path relative_path;  // From FindMount: the rest of its argument, unresolved.
};

using MountTable = std::map<host::Path, MountEntry>;

// Returns the Wutong mounts that no other mount covers, by mount point.
Result<MountTable> ListMounts();

// Records which mount is the node's own, because the mount table does not distinguish that from a
// bind mount of its root.
Result<> RecordNodeMountPoint(const host::Path& runtime_directory, const host::Path& mount_point);
// Returns the mount point of the node's own mount, dead or not. Fails with kNotFound.
Result<host::Path> FindNodeMountPoint(const host::Path& runtime_directory);

// Finds the Wutong mount that contains `path`, without accessing that mount, which may be stalled.
// Fails with kNotFound, or with kInvalidArgument if `path` leads through a Wutong mount to another
// file system.
Result<MountEntry> FindMount(const host::Path& path);
// Finds a mount of the node that serves `path`. If several nodes have mounts, a symbolic link can
// lead from one to another, so a path below a mount point accesses that mount.
Result<MountEntry> FindServingMount(const host::Path& path);
// Returns the runtime directory of that node.
Result<host::Path> FindServingNode(const host::Path& path);

}  // namespace wutong::daemon
