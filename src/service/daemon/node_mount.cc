#include "daemon/node_mount.h"

#include <fmt/format.h>
#include <fstab.h>

#include "daemon/mount_lookup.h"
#include "fuse/mount_point.h"
#include "fuse/mount_table.h"

namespace wutong::daemon {
namespace {

std::string GetMountSource(const config::NodeConfig& config) {
  return std::string(kMountSourcePrefix) + config.runtime_directory.string();
}

// Returns an empty path if no entry mounts `config_path` at boot.
host::Path FindFstabMountPoint(const host::Path& config_path) {
  const fstab* entry = getfsspec(config_path.c_str());
  const bool is_automatic =
      entry != nullptr && !std::string_view(entry->fs_mntops).contains("noauto");
  host::Path mount_point = is_automatic ? entry->fs_file : "";
  endfsent();
  return mount_point;
}

}  // namespace

Result<> ReserveMountPoint(const config::NodeConfig& config, const host::Path& config_path) {
  const host::Path mount_point =
      config.mount_point.empty() ? FindFstabMountPoint(config_path) : config.mount_point;
  if (mount_point.empty() || fuse::FindMountDevice(fuse::ResolveMountPoint(mount_point))) return {};
  TRY(host::CreateDirectories(mount_point));
  // Closing the connection's only descriptor ends the connection.
  std::ignore = TRY(fuse::AttachMount(fuse::ResolveMountPoint(mount_point), GetMountSource(config),
                                      config.allows_other_users));
  return {};
}

Result<> NodeMount::MountAtStart() {
  if (!config_.mount_point.empty()) return MountAt(config_.mount_point);
  for (const auto& [mount_point, mount] : TRY(ListMounts())) {
    if (mount.runtime_directory == config_.runtime_directory) return MountAt(mount_point);
  }
  return {};
}

Result<> NodeMount::MountAt(const host::Path& mount_point) {
  if (!mounts_.empty() && mounts_.back()->IsMounted()) {
    if (mount_point == mount_point_) return {};
    return MakeError(ErrorCode::kConflict, "node {:?} is already mounted at {:?}", config_.name,
                     mount_point_.string());
  }
  Disconnect();
  const host::Path path = fuse::ResolveMountPoint(mount_point);
  if (!fuse::FindMountDevice(path)) TRY(host::CreateDirectories(mount_point));
  // This process holds the pid file, so such a mount belongs to a dead node. Its connection can
  // still be open if the watchdog was killed too. MountFileSystem reports a failure to abort it.
  if (const MountTable mounts = TRY(ListMounts());
      mounts.contains(path) && mounts.at(path).runtime_directory == config_.runtime_directory) {
    std::ignore = fuse::AbortConnection(path);
  }
  const host::Path holder_path = config_.runtime_directory / "lock-holders";
  mounts_.push_back(TRY(fuse::MountFileSystem(loop_, file_system_,
                                              {.mount_point = mount_point,
                                               .source = GetMountSource(config_),
                                               .allows_other_users = config_.allows_other_users,
                                               .statistics = statistics_,
                                               .lock_holder_path = holder_path})));
  exit_reporter_.RecordMount();  // The loop has not run, so no request has been answered.
  mount_point_ = mount_point;
  Log(LogLevel::kInfo, "mounted at {:?}", mount_point.string());
  return {};
}

void NodeMount::Disconnect() {
  if (mounts_.empty()) return;
  // A connection that was aborted takes no invalidation.
  const bool was_mounted = mounts_.back()->IsMounted();
  mounts_.back()->Disconnect();
  if (was_mounted) exit_reporter_.RecordInvalidation();
}

Result<> NodeMount::Unmount() {
  Disconnect();
  return mounts_.empty() ? Result<>() : fuse::RemoveDeadMount(mount_point_);
}

}  // namespace wutong::daemon
