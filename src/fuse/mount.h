#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "fs/file_system.h"
#include "fuse/request_statistics.h"

namespace wutong {

class RealEventLoop;

struct MountOptions {
  std::string mount_point;        // An existing directory.
  std::string source = "wutong";  // The device name in the mount table.
  // Lets other users access the mount, subject to file permissions. Takes effect for root, or if
  // /etc/fuse.conf sets user_allow_other.
  bool allows_other_users = true;
  std::shared_ptr<RequestStatistics> statistics = std::make_shared<RequestStatistics>();
};

// A mounted file system of type "fuse.wutong". Use it on the loop's thread. Destruction unmounts
// and cancels the FileSystem calls in progress; destroy it before the FileSystem, and cancel the
// tasks that wait in a KernelCache call before the loop runs again.
class Mount {
 public:
  virtual ~Mount() = default;

  // Detaches the mount and fails every request with ENOTCONN, even if files are open or the cluster
  // is unavailable. The FileSystem calls in progress run on. Idempotent.
  virtual void Unmount() = 0;
  // False after Unmount or an external unmount.
  virtual bool IsMounted() const = 0;
};

// Mounts `file_system`, which is served on `loop`, and registers itself as its KernelCache. Removes
// a dead mount at the mount point first. Without root privileges it uses fusermount3. Call it on
// the loop's thread, and never access the mount from that thread: that deadlocks.
Result<std::unique_ptr<Mount>> MountFileSystem(RealEventLoop& loop, FileSystem& file_system,
                                               const MountOptions& options);

// Detaches the Wutong mount at `mount_point` if its process has exited. Succeeds if there is none.
Result<> RemoveDeadMount(const std::string& mount_point);
// Detaches the Wutong mount at `mount_point`, dead or not. For root, it also aborts the connection,
// which lets a killed process exit if one of its threads is blocked in a kernel notification.
Result<> ForceUnmount(const std::string& mount_point);

}  // namespace wutong
