#pragma once

#include <memory>
#include <vector>

#include "config/node_config.h"
#include "daemon/exit_reporter.h"
#include "fs/node_file_system.h"
#include "fuse_linux/connection/mount.h"
#include "fuse_linux/connection/saved_mount.h"
#include "node/node.h"

namespace wutong::daemon {

// Returns the mount point of `config`, or that of the entry in /etc/fstab that mounts `config_path`
// at boot, or an empty path.
host::Path FindPermanentMountPoint(const config::NodeConfig& config, const host::Path& config_path);

// Creates the local directory of `mount_point` and makes it immutable, unless it contains the
// node's own files. Logs a failure.
void ProtectMountPoint(const config::NodeConfig& config, const host::Path& mount_point);

// Unless Wutong is mounted there, puts a dead mount on the node's permanent mount point. No program
// can then write to the local directory, even if the node fails to start. Fails with kUnavailable
// while a file system that /etc/fstab mounts above it is absent.
Result<> ReserveMountPoint(const config::NodeConfig& config, const host::Path& config_path = {});

// The node's one mount, which an operator can add and remove while the node runs. Destruction
// disconnects and cancels the requests in progress; the loop must not run again before the file
// system's incarnation has ended.
class NodeMount {
 public:
  NodeMount(real_runtime::RealEventLoop& loop, node::Node& node, const config::NodeConfig& config,
            const ExitReporter& exit_reporter, uint64_t cluster_id)
      : loop_(loop),
        node_(node),
        config_(config),
        exit_reporter_(exit_reporter),
        cluster_id_(cluster_id) {}
  NodeMount(const NodeMount&) = delete;
  ~NodeMount() { Disconnect(); }

  // Mounts at the configured mount point. Without one, replaces the dead mount that this node
  // has left, if there is one. Continues the mount of a crashed process instead if `keeper`, from
  // ConnectToKeeper, has one that fits.
  Result<> MountAtStart(real_runtime::OwnedDescriptor keeper);
  // Replaces that if the node's previous program has handed its mount over.
  Result<> ContinueMount(const fuse::SavedMount& saved);
  // Whether either has continued the mount of a previous process.
  bool IsInherited() const { return is_inherited_; }
  // Returns null if there is none.
  fuse::Mount* FindConnectedMount();
  // Calls Mount::HandOver of that. No mount can be added or removed afterwards.
  std::optional<fuse::SavedMount> HandOver();
  // Creates `mount_point` if necessary. Fails with kConflict if the node is mounted elsewhere.
  // Fails if the host does not meet fuse_linux/host_requirements.h.
  // If its mount was detached or covered, the remaining users of that mount are disconnected.
  Result<> MountAt(const host::Path& mount_point);
  // Call it before a disconnection, which discards the kernel's dirty pages. Fails with kTimeout.
  Task<Result<>> WriteBackMappings(Duration timeout);
  // Leaves a dead mount, which keeps programs out of the local directory until the next start.
  void Disconnect();
  // The same after Mount::WaitForReleases, `timeout` or a cancellation. A restart prevents it.
  Task<> DisconnectAfterReleases(Duration timeout);
  Result<> Unmount();
  bool IsRestoringViews() const { return !mounts_.empty() && mounts_.back()->IsRestoringViews(); }
  bool IsUpdatingCaches() const { return !mounts_.empty() && mounts_.back()->IsUpdatingCaches(); }
  // Calls Mount::ListUnmarkedFiles of each mount of this process.
  std::set<fs::InodeNumber> ListUnmarkedFiles() const;
  // Accumulated over all mounts of this process.
  const std::shared_ptr<fuse::RequestStatistics>& GetStatistics() const { return statistics_; }

 private:
  fuse::MountOptions MakeOptions(const host::Path& mount_point) const;
  // After a failure, the crashed mount is dead.
  Result<fuse::CrashedMount> TakeFittingMount(real_runtime::OwnedDescriptor keeper,
                                              const host::Path& mount_point) const;
  Result<> CheckNotRestarting() const;

  real_runtime::RealEventLoop& loop_;
  node::Node& node_;
  fs::NodeFileSystem& file_system_ = node_.GetFileSystem();
  const config::NodeConfig& config_;
  const ExitReporter& exit_reporter_;
  const uint64_t cluster_id_;
  std::shared_ptr<fuse::RequestStatistics> statistics_ =
      std::make_shared<fuse::RequestStatistics>();
  host::Path mount_point_;
  bool is_inherited_ = false;
  bool is_restarting_ = false;
  // Only the last can be mounted. The others are kept, because their requests may be in progress.
  std::vector<std::unique_ptr<fuse::Mount>> mounts_;
};

}  // namespace wutong::daemon
