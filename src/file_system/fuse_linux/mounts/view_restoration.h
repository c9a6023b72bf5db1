// Carries each namespace's view (see fuse_linux/mounts/mount_views.h) from a node's mount to its
// next one. In between, the view stays in its namespace as a dead mount, so no record is needed.
// See journal/607-restart-lost-nested-mounts.md.
#pragma once

#include <filesystem>
#include <functional>
#include <future>

#include "fuse_linux/mounts/pending_mounts.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

enum class MountChange : uint8_t {
  kUnmount,
  kUncover,  // Detaches the dead mounts on top of another Wutong mount, however many there are.
  kMountOnTop,
};

// Runs `change`, which propagates from `mount_point`, so that no view loses a restriction. It
// covers each restricted view with a private copy, which the kernel keeps on top.
Result<> PreserveViews(const std::filesystem::path& mount_point, MountChange kind,
                       const std::function<Result<>()>& change);

// Detaches the dead mount that is on top of `new_mount`, in every namespace that it propagates to.
// Unlike kUncover, this also spares a view that is created and restricted meanwhile.
Result<> UncoverNewMount(const std::filesystem::path& mount_point, int new_mount);

struct ViewRestoration {
  std::filesystem::path mount_point;
  // The new mount, if the dead one is still at `mount_point` because it has nested mounts.
  int detached_mount = -1;
  // Replaces that dead mount.
  std::function<Result<>(int mount)> attach_mount;
  // Returns a detached mount on which every call fails. No path leads through a dead mount, so this
  // replaces each nested mount but a self-bind.
  std::function<Result<real_runtime::OwnedDescriptor>(bool is_directory)> create_placeholder;
  std::shared_ptr<PendingMounts> pending_mounts;
};

// Starts a thread that gives each namespace its view of the new mount in one step, and logs any
// failure. Nested mounts need lookups, so a view with any stays dead until the node has joined.
// The result does not wait for the placeholders of `pending_mounts`.
std::future<void> StartRestoringViews(ViewRestoration restoration);

}  // namespace wutong::fuse
