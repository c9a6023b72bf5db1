#include "fuse_linux/mounts/mount_point.h"

#define FUSE_USE_VERSION 35
#include <fcntl.h>
#include <fuse3/fuse.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <future>
#include <thread>
#include <vector>

#include "base/log.h"
#include "fuse_linux/mounts/mount_operations.h"
#include "fuse_linux/mounts/mount_table.h"
#include "fuse_linux/mounts/mount_views.h"
#include "fuse_linux/mounts/view_isolation.h"
#include "fuse_linux/mounts/view_restoration.h"
#include "host/files.h"

namespace wutong::fuse {
namespace {

constexpr std::chrono::seconds kProbeTimeout{2};
constexpr unsigned kMoveMountBeneath = 0x200;  // Newer than Debian 12's <sys/mount.h>.

Result<real_runtime::OwnedDescriptor> MountWithLibfuse(const std::filesystem::path& mount_point,
                                                       const std::string& source,
                                                       bool allows_other_users) {
  std::string options = "subtype=wutong,default_permissions,noatime,fsname=";
  for (const char character : source) {
    if (character == ',' || character == '\\') options += '\\';
    options += character;
  }
  if (allows_other_users) options += ",allow_other";
  real_runtime::OwnedDescriptor device(fuse_open_channel(mount_point.c_str(), options.c_str()));
  if (!device) {
    return MakeError(ErrorCode::kIo, "cannot mount {:?}; libfuse wrote the cause to standard error",
                     mount_point.native());
  }
  CHECK(fcntl(device.Get(), F_SETFD, FD_CLOEXEC) == 0);
  return device;
}

// Returns a mount of `device` that is not attached anywhere, with the options of MountWithLibfuse.
Result<real_runtime::OwnedDescriptor> CreateDetachedMount(int device, const std::string& source,
                                                          bool allows_other_users,
                                                          const char* subtype = "wutong",
                                                          mode_t root_type = S_IFDIR,
                                                          const char* type = "fuse") {
  const real_runtime::OwnedDescriptor context(fsopen(type, FSOPEN_CLOEXEC));
  if (!context) return real_runtime::MakeErrnoError(ErrorCode::kIo, "fsopen failed");
  std::vector<std::pair<const char*, std::string>> options = {
      {"source", source},
      {"subtype", subtype},
      {"rootmode", fmt::format("{:o}", root_type)},
      {"fd", std::to_string(device)},
      {"user_id", std::to_string(getuid())},
      {"group_id", std::to_string(getgid())},
      {"default_permissions", ""}};
  if (allows_other_users) options.emplace_back("allow_other", "");
  for (const auto& [key, value] : options) {
    if (fsconfig(context.Get(), value.empty() ? FSCONFIG_SET_FLAG : FSCONFIG_SET_STRING, key,
                 value.empty() ? nullptr : value.c_str(), 0) != 0) {
      return host::MakeSystemError("set the mount option", key);
    }
  }
  if (fsconfig(context.Get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot create the FUSE file system");
  }
  real_runtime::OwnedDescriptor mount(fsmount(
      context.Get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOATIME));
  if (!mount) return real_runtime::MakeErrnoError(ErrorCode::kIo, "fsmount failed");
  return mount;
}

Result<> AttachOverDeadMount(const std::filesystem::path& mount_point, int mount) {
  const auto detach_dead_mounts = [&]() -> Result<> {
    while (CountStackedMounts(mount_point) > 1 && IsConnectionAborted(mount_point)) {
      TRY(DetachTopmostMount(mount_point));
    }
    return {};
  };
  const auto attach = [&](unsigned flags) -> Result<> {
    if (move_mount(mount, "", AT_FDCWD, mount_point.c_str(), MOVE_MOUNT_F_EMPTY_PATH | flags) ==
        0) {
      return {};
    }
    return host::MakeSystemError("mount", mount_point);
  };
  IsolateLockedViews(mount_point);
  // Where the new mount goes on top, each start would leave one more. One dead mount must remain.
  if (CountStackedMounts(mount_point) > 1) {
    TRY(PreserveViews(mount_point, MountChange::kUncover, detach_dead_mounts));
  }
  if (FindMountDevice(mount_point) && attach(kMoveMountBeneath)) {
    return UncoverNewMount(mount_point, mount);
  }
  // Before Linux 6.5, the dead mount has to stay under the new one.
  return PreserveViews(mount_point, MountChange::kMountOnTop, std::bind_front(attach, 0));
}

// libfuse cannot do this: it fails to stat a dead mount point.
Result<NewMount> ReplaceDeadMount(const std::filesystem::path& mount_point,
                                  const std::string& source, bool allows_other_users) {
  NewMount result{TRY(OpenFuseDevice())};
  real_runtime::OwnedDescriptor mount =
      TRY(CreateDetachedMount(result.connection.Get(), source, allows_other_users));
  const MountView view = GetMountView(ReadMountStacks(), mount_point);
  mount_attr change{.attr_set = view.attributes};
  struct statx root{};
  if (mount_setattr(mount.Get(), "", AT_EMPTY_PATH, &change, sizeof(change)) != 0 ||
      statx(mount.Get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &root) != 0) {
    return host::MakeSystemError("prepare the mount for", mount_point);
  }
  result.device_number = fmt::format("{}:{}", root.stx_dev_major, root.stx_dev_minor);
  if (view.nested_mounts.empty()) {
    TRY(AttachOverDeadMount(mount_point, mount.Get()));
  } else {
    result.detached_mount = std::move(mount);
  }
  return result;
}

}  // namespace

Result<real_runtime::OwnedDescriptor> OpenFuseDevice() {
  real_runtime::OwnedDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (!device) return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot open /dev/fuse");
  return device;
}

// The mount is dead, because its connection ends with `device`.
Result<real_runtime::OwnedDescriptor> CreatePlaceholder(bool is_directory) {
  const real_runtime::OwnedDescriptor device = TRY(OpenFuseDevice());
  return CreateDetachedMount(device.Get(), "none", /*allows_other_users=*/true, "lost-mount",
                             is_directory ? S_IFDIR : S_IFREG);
}

Result<real_runtime::OwnedDescriptor> CreatePrivateMount(int device) {
  return CreateDetachedMount(device, "none", /*allows_other_users=*/false);
}

Result<real_runtime::OwnedDescriptor> CreateDetachedBlockMount(int device,
                                                               const std::string& source) {
  return CreateDetachedMount(device, source, /*allows_other_users=*/false, "wutong-sync", S_IFDIR,
                             "fuseblk");
}

// The probe has its own thread because it never returns if the mount's process is paused.
bool IsConnectionAborted(const std::filesystem::path& mount_point) {
  std::packaged_task<bool()> probe([mount_point] {
    struct statfs usage{};
    return statfs(mount_point.c_str(), &usage) != 0 && (errno == ENOTCONN || errno == ECONNABORTED);
  });
  std::future<bool> is_aborted = probe.get_future();
  std::thread(std::move(probe)).detach();
  return is_aborted.wait_for(kProbeTimeout) == std::future_status::ready && is_aborted.get();
}

Result<NewMount> AttachMount(const std::filesystem::path& mount_point, const std::string& source,
                             bool allows_other_users) {
  if (FindMountDevice(mount_point)) {
    if (!IsConnectionAborted(mount_point)) {
      return MakeError(ErrorCode::kConflict, "{:?} is already mounted by a running or paused node",
                       mount_point.native());
    }
    return ReplaceDeadMount(mount_point, source, allows_other_users);
  }
  if (std::error_code error; !std::filesystem::is_directory(mount_point, error)) {
    return MakeError(ErrorCode::kInvalidArgument, "mount point {:?} is not a directory",
                     mount_point.native());
  }
  real_runtime::OwnedDescriptor connection =
      TRY(MountWithLibfuse(mount_point, source, allows_other_users));
  return NewMount{std::move(connection), FindMountDevice(mount_point).value_or("")};
}

std::future<void> RestoreMountViews(const std::filesystem::path& mount_point, const NewMount& mount,
                                    std::shared_ptr<PendingMounts> pending_mounts) {
  return StartRestoringViews({mount_point, mount.detached_mount.Get(),
                              std::bind_front(AttachOverDeadMount, mount_point), CreatePlaceholder,
                              std::move(pending_mounts)});
}

Result<> ForceUnmount(const std::string& mount_point) {
  const std::filesystem::path path = ResolveMountPoint(mount_point);
  IsolateLockedViews(path);
  return PreserveViews(path, MountChange::kUnmount, [&path]() -> Result<> {
    while (FindMountDevice(path)) TRY(DetachTopmostMount(path));
    return {};
  });
}

Result<> AbortConnection(const std::string& mount_point) {
  const std::filesystem::path path = ResolveMountPoint(mount_point);
  if (!FindMountDevice(path)) return {};
  // MNT_FORCE aborts the connection, and then fails because this descriptor keeps the mount busy.
  const real_runtime::OwnedDescriptor root(open(path.c_str(), O_PATH | O_CLOEXEC));
  if (root && (umount2(path.c_str(), MNT_FORCE | UMOUNT_NOFOLLOW) == 0 || errno == EBUSY)) {
    return {};
  }
  return host::MakeSystemError("abort the mount", path);
}

Result<> RemoveDeadMount(const std::string& mount_point) {
  const std::filesystem::path path = ResolveMountPoint(mount_point);
  while (FindMountDevice(path) && IsConnectionAborted(path)) {
    IsolateLockedViews(path);
    TRY(PreserveViews(path, MountChange::kUnmount, std::bind_front(DetachTopmostMount, path)));
  }
  return {};
}

}  // namespace wutong::fuse
