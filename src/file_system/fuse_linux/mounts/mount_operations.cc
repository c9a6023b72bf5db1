#include "fuse_linux/mounts/mount_operations.h"

#include <fcntl.h>

#include "base/log.h"
#include "host/files.h"

namespace wutong::fuse {

using host::MakeSystemError;
using host::Path;
using real_runtime::OwnedDescriptor;

Result<OwnedDescriptor> CloneMount(int directory, const Path& path, unsigned flags,
                                   mount_attr change) {
  OwnedDescriptor mount(open_tree(directory, path.c_str(),
                                  OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH | flags));
  if (mount &&
      mount_setattr(mount.Get(), "", AT_EMPTY_PATH | flags, &change, sizeof(change)) == 0) {
    return mount;
  }
  return MakeSystemError("clone mount", path);
}

Result<> MoveMount(const OwnedDescriptor& mount, int directory, const Path& path) {
  if (move_mount(mount.Get(), "", directory, path.c_str(),
                 MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH) == 0) {
    return {};
  }
  return MakeSystemError("mount", path);
}

Result<> SetPropagation(const OwnedDescriptor& root, uint64_t propagation, unsigned flags) {
  mount_attr change{.propagation = propagation};
  if (mount_setattr(root.Get(), "", AT_EMPTY_PATH | flags, &change, sizeof(change)) == 0) return {};
  return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot change the propagation");
}

Result<> MountOnTop(const OwnedDescriptor& tree, const OwnedDescriptor& root) {
  TRY(SetPropagation(root, MS_SLAVE));
  return MoveMount(tree, root.Get(), "");
}

Result<> DetachTopmostMount(const Path& mount_point) {
  if (umount2(mount_point.c_str(), MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) == 0) return {};
  return MakeSystemError("unmount", mount_point);
}

HostMount GetTopmostMount(const Path& mount_point) {
  const MountStacks stacks = ReadMountStacks();
  return stacks.contains(mount_point) ? stacks.at(mount_point).back() : HostMount();
}

void ReportFailure(const Result<>& result, const Path& mount_point, const MountNamespace& target) {
  if (result) return;
  Log(LogLevel::kError, "cannot keep the flags and nested mounts of {:?} for {}: {}",
      mount_point.native(), target.GetPath().native(), result.error().message);
}

}  // namespace wutong::fuse
