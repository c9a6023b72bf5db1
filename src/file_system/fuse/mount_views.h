// A mount namespace's *view* of a mount is the flags of its copy, and the mounts nested in that. A
// new mount propagates without either, so a restarted node rebuilds them before it attaches it.
#pragma once

#include <functional>

#include "fuse/mount_table.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

struct MountReplacement {
  std::filesystem::path mount_point;        // Has the dead mount.
  real_runtime::OwnedDescriptor new_mount;  // Detached.
  // Replaces the dead mount with a detached one, in the namespace of the calling thread.
  std::function<Result<>(int mount)> attach_mount;
  // Returns a detached mount on which every call fails.
  std::function<Result<real_runtime::OwnedDescriptor>(bool is_directory)> create_placeholder;
};

// Gives each namespace its view of the new mount, and calls `attach_mount` in the node's own. No
// path leads through a dead mount, so a placeholder replaces each nested mount of another file
// system. Nested mounts need lookups: a view that has any stays dead until the node answers those,
// which is after this call has returned.
Result<> ReplaceMountViews(MountReplacement replacement);

}  // namespace wutong::fuse
