#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "fs/file_system.h"

namespace wutong {

class RealEventLoop;

struct MountOptions {
  std::string mount_point;  // An existing directory.
  // Lets other users access the mount, subject to file permissions. Takes effect for root, or if
  // /etc/fuse.conf sets user_allow_other.
  bool allows_other_users = true;
};

// A mounted file system of type "fuse.wutong". Destruction cancels the requests in progress and
// unmounts; it returns even if files are open or the cluster is unavailable. Destroy it on the
// loop's thread, before the FileSystem, and not while a KernelCache call is suspended unless that
// call's task is cancelled before the loop runs again.
class Mount {
 public:
  virtual ~Mount() = default;

  // False after an external unmount.
  virtual bool IsMounted() const = 0;
};

// Mounts `file_system`, which is served on `loop`, and registers itself as its KernelCache. Removes
// a dead mount at the mount point first. Without root privileges it uses fusermount3. Never access
// the mount from the loop's thread: that deadlocks.
Result<std::unique_ptr<Mount>> MountFileSystem(RealEventLoop& loop, FileSystem& file_system,
                                               const MountOptions& options);

// Detaches the FUSE mount at `mount_point` if its process has exited. Succeeds if there is none.
Result<> RemoveDeadMount(const std::string& mount_point);

}  // namespace wutong
