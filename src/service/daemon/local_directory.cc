#include "daemon/local_directory.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include "daemon/crashed_mount.h"
#include "daemon/mount_lookup.h"
#include "fuse_linux/mounts/mount_point.h"
#include "fuse_linux/mounts/mount_table.h"

namespace wutong::daemon {

Result<> SetLocalDirectoryImmutable(const host::Path& mount_point, bool is_immutable) {
  // A clone of the parent's mount has none of the mounts on it.
  const real_runtime::OwnedDescriptor parent(
      open_tree(AT_FDCWD, mount_point.parent_path().c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  if (!parent) return host::MakeSystemError("clone the mount of", mount_point.parent_path());
  const real_runtime::OwnedDescriptor directory(
      openat(parent.Get(), mount_point.filename().c_str(),
             O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (int flags = 0; directory && ioctl(directory.Get(), FS_IOC_GETFLAGS, &flags) == 0) {
    if (((flags & FS_IMMUTABLE_FL) != 0) == is_immutable) return {};
    flags ^= FS_IMMUTABLE_FL;
    if (ioctl(directory.Get(), FS_IOC_SETFLAGS, &flags) == 0) return {};
  }
  return host::MakeSystemError("change the immutable attribute of", mount_point);
}

Result<> ReleaseMountPoint(const host::Path& mount_point) {
  if (const auto mount = FindMount(mount_point)) EndCrashedMount(mount->runtime_directory);
  TRY(fuse::RemoveDeadMount(mount_point));
  // This fails where setting the attribute has failed too.
  std::ignore = SetLocalDirectoryImmutable(fuse::ResolveMountPoint(mount_point), false);
  return {};
}

}  // namespace wutong::daemon
