#include "daemon/node_mount.h"

#include <fmt/format.h>

#include "daemon/mount_lookup.h"
#include "fuse/mount_point.h"
#include "fuse/mount_table.h"

namespace wutong {

Result<> NodeMount::MountAtStart() {
  if (!config_.mount_point.empty()) return MountAt(config_.mount_point);
  for (const auto& [mount_point, mount] : TRY(ListMounts())) {
    if (mount.runtime_directory == config_.runtime_directory) return MountAt(mount_point);
  }
  return {};
}

Result<> NodeMount::MountAt(const Path& mount_point) {
  if (!mounts_.empty() && mounts_.back()->IsMounted()) {
    if (mount_point == mount_point_) return {};
    return MakeError(ErrorCode::kConflict, "node {:?} is already mounted at {:?}", config_.name,
                     mount_point_.string());
  }
  Disconnect();
  if (!FindMountDevice(ResolveMountPoint(mount_point))) TRY(CreateDirectories(mount_point));
  mounts_.push_back(TRY(MountFileSystem(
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
  return mounts_.empty() ? Result<>() : RemoveDeadMount(mount_point_);
}

}  // namespace wutong
