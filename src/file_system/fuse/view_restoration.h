// Carries each namespace's view (see fuse/mount_views.h) from a node's mount to its next one. In
// between, the view stays in its namespace as a dead mount, so no record is needed.
// See journal/607-restart-lost-nested-mounts.md.
#pragma once

#include <filesystem>
#include <functional>
#include <future>

#include "real_runtime/posix.h"

namespace wutong::fuse {

// Covers each restricted view with a private copy. The kernel keeps that on top when a mount or an
// unmount propagates. Call it before the mount at `mount_point` is removed or replaced.
void PreserveViews(const std::filesystem::path& mount_point);

struct ViewRestoration {
  std::filesystem::path mount_point;
  // The new mount, if the dead one is still at `mount_point` because it has nested mounts.
  int detached_mount = -1;
  // Replaces that dead mount.
  std::function<Result<>(int mount)> attach_mount;
  // Returns a detached mount on which every call fails. No path leads through a dead mount, so this
  // replaces each nested mount but a self-bind.
  std::function<Result<real_runtime::OwnedDescriptor>(bool is_directory)> create_placeholder;
};

// Starts a thread that gives each namespace its view of the new mount in one step, and logs any
// failure. Nested mounts need lookups, so a view with any stays dead until the node has joined.
std::future<void> StartRestoringViews(ViewRestoration restoration);

}  // namespace wutong::fuse
