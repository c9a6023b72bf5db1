#include "cli/command.h"
#include "daemon/mount_lookup.h"
#include "daemon/node_mount.h"
#include "fuse/mount_point.h"
#include "fuse/watchdog.h"

namespace wutong::cli {
namespace {

Result<> Unmount(const host::Path& path) {
  const daemon::MountEntry mount = TRY(daemon::FindMount(path));
  if (!mount.relative_path.empty() && mount.relative_path.lexically_normal() != ".") {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a mount point; it is inside {:?}",
                     path.string(), mount.mount_point.string());
  }
  if (host::GetPidFileOwner(mount.runtime_directory / daemon::kPidFile) == 0) {
    return fuse::RemoveDeadMount(mount.mount_point);
  }
  const Result<monitor::Json> result =
      daemon::CallNode(mount.runtime_directory, "umount", monitor::Json::object(), 5s);
  if (result) return {};
  if (result.error().code != ErrorCode::kTimeout) return std::unexpected(result.error());
  // The node is paused or hung. It saves the data that it has buffered if it runs again.
  return fuse::ForceUnmount(mount.mount_point);
}

}  // namespace

void AddMountCommands(CLI::App& app) {
  CLI::App& mount = *app.add_subcommand("mount", "Mount the file system of this machine's node");
  auto& arguments = CreateArguments<NodeSelector>(mount);
  mount.add_option("DIRECTORY", arguments.mount_point, "The mount point")->required();
  AddConfigOption(mount, arguments.config_path);
  mount.footer(
      "The mount lasts until it is unmounted. To keep it across reboots, set mount_point in the "
      "configuration file.\n\nExample:\n  sudo wutong mount /farm");
  SetAction(mount, [&arguments]() -> Result<> {
    TRY(daemon::CallNode(
        TRY(config::LoadConfig(arguments.config_path)).runtime_directory, "mount",
        {{"mount_point", std::filesystem::absolute(arguments.mount_point).string()}}));
    return {};
  });

  CLI::App& umount = *app.add_subcommand("umount", "Unmount; the node keeps serving its disk");
  auto& mount_point = CreateArguments<std::string>(umount);
  umount.add_option("MOUNT_POINT", mount_point)->required();
  umount.footer("Example:\n  sudo wutong umount /farm");
  SetAction(umount, [&mount_point] { return Unmount(mount_point); });

  CLI::App& reserve = *app.add_subcommand(
      "reserve-mount-point", "Make calls on the mount point fail until the node mounts");
  auto& selector = CreateArguments<NodeSelector>(reserve);
  AddConfigOption(reserve, selector.config_path);
  reserve.footer(
      "wutong-mount-point.service runs this early in the boot.\n\nExample:\n  sudo wutong "
      "reserve-mount-point");
  SetAction(reserve, [&selector]() -> Result<> {
    return daemon::ReserveMountPoint(TRY(config::LoadConfig(selector.config_path)),
                                     selector.config_path);
  });

  // The empty group hides this command, which only a node runs.
  SetAction(*app.add_subcommand(fuse::kWatchdogCommand)->group(""), fuse::RunWatchdog);
}

}  // namespace wutong::cli
