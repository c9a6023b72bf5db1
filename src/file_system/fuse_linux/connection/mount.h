#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "fs/file_system.h"
#include "fuse/request_statistics.h"

namespace wutong::real_runtime {
class RealEventLoop;
}

namespace wutong::fuse {

struct MountOptions {
  std::string mount_point;        // An existing directory.
  std::string source = "wutong";  // The device name in the mount table.
  // Lets other users access the mount, subject to file permissions. Takes effect for root, or if
  // /etc/fuse.conf sets user_allow_other.
  bool allows_other_users = true;
  std::shared_ptr<RequestStatistics> statistics = std::make_shared<RequestStatistics>();
  // A file that lists the holders of exclusive file locks for the node's next mount.
  std::string lock_holder_path;
  // A file that lists lost nested mounts for it. See fuse_linux/mounts/pending_mounts.h.
  std::string pending_mount_path;
  // The file of the NestedMountRecord. See fuse_linux/mounts/view_isolation.h.
  std::string nested_mount_path;
};

// A mounted file system of type "fuse.wutong". Use it on the loop's thread. Destruction
// disconnects and cancels the FileSystem calls in progress; destroy it before the FileSystem, and
// cancel the tasks that wait in a KernelCache call before the loop runs again.
class Mount {
 public:
  virtual ~Mount() = default;

  // Fails every request with ENOTCONN, even if files are open or the cluster is unavailable, and
  // leaves a dead mount (see fuse_linux/mounts/mount_point.h). The FileSystem calls in progress run
  // on. Idempotent.
  virtual void Disconnect() = 0;
  // After Disconnect, closes the descriptors of the worker pools that have no blocked thread.
  // Also frees the records of the kernel's caches. Idempotent.
  virtual void CloseIdleWorkers() = 0;
  // Returns when the file system has the earlier stores of all shared mappings.
  virtual Task<> WriteBackMappings() = 0;
  // False after Disconnect or an external unmount.
  virtual bool IsMounted() const = 0;
  // Whether some mount namespace may still see the dead mount; see
  // fuse_linux/mounts/view_restoration.h.
  virtual bool IsRestoringViews() const = 0;
};

// Mounts `file_system`, which is served on `loop`, and registers itself as its KernelCache.
// Replaces a dead mount, and runs this executable's kWatchdogCommand. Call it on the loop's thread,
// and never access the mount from that thread: that deadlocks.
Result<std::unique_ptr<Mount>> MountFileSystem(real_runtime::RealEventLoop& loop,
                                               fs::FileSystem& file_system,
                                               const MountOptions& options);

}  // namespace wutong::fuse
