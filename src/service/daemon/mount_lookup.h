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
  host::Path relative_path;  // From FindMount: the rest of its argument, unresolved.
};

using MountTable = std::map<host::Path, MountEntry>;

// Returns the Wutong mounts by mount point.
Result<MountTable> ListMounts();

// Finds the Wutong mount that contains `path`, without accessing that mount, which may be stalled.
// Fails with kNotFound.
Result<MountEntry> FindMount(const host::Path& path);

}  // namespace wutong::daemon
