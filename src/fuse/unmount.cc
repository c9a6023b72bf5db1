#include <spawn.h>
#include <sys/mount.h>
#include <sys/statfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <future>
#include <thread>

#include "fuse/mount.h"
#include "fuse/mount_table.h"

namespace wutong {
namespace {

constexpr Duration kProbeTimeout = 2s;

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

Result<> RunFusermount(const std::filesystem::path& mount_point) {
  const std::array<const char*, 5> arguments = {"fusermount3", "-uz", "--", mount_point.c_str()};
  pid_t child = 0;
  if (const int error = posix_spawnp(&child, arguments[0], nullptr, nullptr,
                                     const_cast<char**>(arguments.data()), environ)) {
    return MakeError(ErrorCode::kIo, "cannot run fusermount3: {}", std::strerror(error));
  }
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
  if (!FindMountDevice(mount_point)) return {};
  return MakeError(ErrorCode::kIo, "fusermount3 did not unmount {:?}", mount_point.native());
}

}  // namespace

Result<> ForceUnmount(const std::string& mount_point) {
  const std::filesystem::path path = ResolveMountPoint(mount_point);
  if (!FindMountDevice(path)) return {};
  if (geteuid() != 0) return RunFusermount(path);
  if (umount2(path.c_str(), MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) == 0) return {};
  return MakeError(ErrorCode::kIo, "cannot unmount {:?}: {}", path.native(), std::strerror(errno));
}

Result<> RemoveDeadMount(const std::string& mount_point) {
  const std::filesystem::path path = ResolveMountPoint(mount_point);
  while (FindMountDevice(path) && IsConnectionAborted(path)) TRY(ForceUnmount(path));
  return {};
}

}  // namespace wutong
