#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "fs/file_system.h"
#include "fs/restart/history_position.h"
#include "fuse/request_statistics.h"
#include "real_runtime/posix.h"

namespace wutong::real_runtime {
class RealEventLoop;
}

namespace wutong::fuse {

struct CrashedMount;
struct SavedMount;

// See docs/restarts.md#crashes.
struct CrashOptions {
  Duration timeout{};    // How long the watchdog waits for the next process. 0 disables this.
  std::string identity;  // The next process continues the mount only if it has the same.
  std::function<Result<real_runtime::OwnedDescriptor>()> create_listener;  // See keeper_protocol.h.
};

struct MountOptions {
  std::string mount_point;        // An existing directory.
  std::string source = "wutong";  // The device name in the mount table.
  // Lets other users access the mount, subject to file permissions. Takes effect for root, or if
  // /etc/fuse.conf sets user_allow_other.
  bool allows_other_users = true;
  std::shared_ptr<RequestStatistics> statistics = std::make_shared<RequestStatistics>();
  // A file that lists the holders of exclusive file locks for the node's next mount.
  std::string lock_holder_path;
  // A file that lists the names which may be locks for it. See fuse/file_locks/lock_names.h.
  std::string lock_name_path;
  // A file that lists lost nested mounts for it. See fuse_linux/mounts/pending_mounts.h.
  std::string pending_mount_path;
  // The file of the NestedMountRecord. See fuse_linux/mounts/view_isolation.h.
  std::string nested_mount_path;
  CrashOptions crash;
  // Tells the next process in which history of the cluster the kernel's inodes are valid.
  std::function<fs::HistoryPosition()> get_position = [] { return fs::HistoryPosition(); };
  // Returns the cluster's current value for HandleGeneration. It is called only after the root
  // directory has been read, which after a restore needs the merge that replaces the value.
  std::function<uint32_t()> get_handle_generation = [] { return 0; };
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
  // Holds each later close(2) until Disconnect, which must follow. Returns when the handles of the
  // successful ones have been released, so that Disconnect does not count them as interrupted.
  virtual Task<> WaitForReleases() = 0;
  // After Disconnect: the new files whose lost writes the file system has not stored yet.
  virtual std::set<fs::InodeNumber> ListUnmarkedFiles() const = 0;
  // False after Disconnect or an external unmount.
  virtual bool IsMounted() const = 0;
  // Whether some mount namespace may still see the dead mount; see
  // fuse_linux/mounts/view_restoration.h.
  virtual bool IsRestoringViews() const = 0;
  // Whether an open file of the node's previous process may still have its old size in the kernel.
  virtual bool IsUpdatingCaches() const = 0;
  // See HandleGeneration. Unset before the connection's first entry.
  virtual std::optional<uint32_t> GetHandleGeneration() const = 0;

  // The rest passes the connection to the node's next process; see docs/restarts.md. Each method
  // that returns a string is polled, and returns what it waits for.
  virtual void SetNameCaching(bool is_enabled) = 0;
  virtual bool HasCachedNames() = 0;
  // Drops the pages of all open files while calls continue, which shortens the drain.
  virtual void StartPageDrops() = 0;
  virtual bool IsDroppingPages() = 0;
  // Defers new requests until ResumeRequests or HandOver, and waits for the others.
  virtual std::optional<std::string> DrainRequests() = 0;
  // Closes the node's own files on the mount. Requires a drain, and that all changes are durable.
  virtual std::optional<std::string> CloseOwnFiles() = 0;
  virtual void ResumeRequests() = 0;
  // Call it directly after both have returned nullopt. This object is then disconnected, but the
  // connection is not, and requests wait in the kernel.
  virtual SavedMount HandOver() = 0;
};

// Mounts `file_system`, which is served on `loop`, and registers itself as its KernelCache.
// Replaces a dead mount, and runs this executable's kWatchdogCommand. Call it on the loop's thread,
// and never access the mount from that thread: that deadlocks.
Result<std::unique_ptr<Mount>> MountFileSystem(real_runtime::RealEventLoop& loop,
                                               fs::FileSystem& file_system,
                                               const MountOptions& options);
// The same for the mount of the node's previous process. The file system must have its files.
Result<std::unique_ptr<Mount>> ContinueMount(real_runtime::RealEventLoop& loop,
                                             fs::FileSystem& file_system,
                                             const MountOptions& options, const SavedMount& saved);
// The same after a crash of that process.
Result<std::unique_ptr<Mount>> RecoverMount(real_runtime::RealEventLoop& loop,
                                            fs::FileSystem& file_system,
                                            const MountOptions& options,
                                            const CrashedMount& crashed);

}  // namespace wutong::fuse
