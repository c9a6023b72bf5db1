#include "daemon/node_mount.h"

#include <fmt/format.h>

#include "daemon/mount_lookup.h"
#include "fuse/mount_point.h"
#include "fuse/mount_table.h"

namespace wutong::daemon {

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
  mounts_.push_back(TRY(fuse::MountFileSystem(
      loop_, file_system_,
      {.mount_point = mount_point,
       .source = std::string(kMountSourcePrefix) + config_.runtime_directory.string(),
       .allows_other_users = config_.allows_other_users,
       .statistics = statistics_})));
  mount_point_ = mount_point;
  Log(LogLevel::kInfo, "mounted at {:?}", mount_point.string());
  return {};
}

void NodeMount::Disconnect() {
  if (!mounts_.empty()) mounts_.back()->Disconnect();
}

Result<> NodeMount::Unmount() {
  Disconnect();
  return mounts_.empty() ? Result<>() : fuse::RemoveDeadMount(mount_point_);
}

}  // namespace wutong::daemon
