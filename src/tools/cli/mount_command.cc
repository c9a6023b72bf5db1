#include "cli/command.h"
#include "cli/node_process.h"
#include "config/path_syntax.h"
#include "daemon/local_directory.h"
#include "daemon/mount_lookup.h"
#include "daemon/node_mount.h"
#include "fuse_linux/connection/watchdog.h"
#include "fuse_linux/mounts/mount_point.h"
#include "fuse_linux/mounts/mount_table.h"

namespace wutong::cli {
namespace {

Result<> MountNode(const host::Path& config_path, const host::Path& mount_point) {
  const config::NodeConfig config = TRY(config::LoadConfig(config_path));
  TRY(daemon::RequestMount(config.runtime_directory, mount_point));
  const Result<host::Path> path = daemon::FindNodeMountPoint(config.runtime_directory);
  if (!path || *path != fuse::ResolveMountPoint(mount_point)) {
    return MakeError(ErrorCode::kConflict,
                     "the node's mount is not visible at {:?} in this mount namespace",
                     mount_point.string());
  }
  const auto is_attached = [&] {
    const Result<monitor::Json> state = daemon::CallNode(config.runtime_directory, "ping");
    return (state && !state->value("is_restoring_mounts", false)) ||
           !fuse::IsConnectionAborted(*path);
  };
  if (!WaitUntil(is_attached, 5s)) {
    return MakeError(ErrorCode::kTimeout,
                     "{:?} stays dead until the paths of its nested mounts are available; to "
                     "discard those mounts, run 'wutong umount' and mount again",
                     path->string());
  }
  // Only the machine's own node is run by systemd, which unmounts it at shutdown.
  if (config_path == config::kDefaultConfigPath &&
      *path == fuse::ResolveMountPoint(daemon::FindPermanentMountPoint(config, config_path))) {
    daemon::ProtectMountPoint(config, *path);
  }
  return {};
}

Result<> ReservePermanentMountPoint(const host::Path& config_path) {
  const config::NodeConfig config = TRY(config::LoadValidKeys(config_path));
  const host::Path mount_point = daemon::FindPermanentMountPoint(config, config_path);
  if (mount_point.empty()) return {};
  daemon::ProtectMountPoint(config, mount_point);
  Result<> result = daemon::ReserveMountPoint(config, config_path);
  // Until the parent file system is mounted, the immutable directory is the protection.
  if (!result && result.error().code == ErrorCode::kUnavailable) return {};
  return result;
}

Result<> Unmount(const host::Path& path) {
  const daemon::MountEntry mount = TRY(daemon::FindMount(path));
  if (!mount.relative_path.empty() && mount.relative_path.lexically_normal() != ".") {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a mount point; it is inside {:?}",
                     path.string(), mount.mount_point.string());
  }
  if (host::GetPidFileOwner(mount.runtime_directory / daemon::kPidFile) == 0) {
    return daemon::ReleaseMountPoint(mount.mount_point);
  }
  if (daemon::FindNodeMountPoint(mount.runtime_directory).value_or("") != mount.mount_point) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} is a bind mount, not the node's own; remove it with umount(8)",
                     path.string());
  }
  Result<monitor::Json> result =
      daemon::CallNode(mount.runtime_directory, "umount", monitor::Json::object(), 25s);
  if (!result) {
    if (result.error().code != ErrorCode::kTimeout) return std::unexpected(result.error());
    TRY(fuse::ForceUnmount(mount.mount_point));  // The node is paused or hung.
  } else if (result->contains("flush_error")) {
    result = MakeError(ErrorCode::kIo, "{}", result->value("flush_error", ""));
  }
  TRY(daemon::ReleaseMountPoint(mount.mount_point));
  if (result) return {};
  return MakeError(result.error().code,
                   "{:?} is unmounted, but writes to files that were open may not be durable: {}",
                   path.string(), result.error().message);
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
    return MountNode(arguments.config_path,
                     absolute(TRY(config::ParsePath(arguments.mount_point))));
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
  SetAction(reserve, [&selector] { return ReservePermanentMountPoint(selector.config_path); });

  CLI::App& hook = *app.add_subcommand(
      "sleep-hook", "Keep the kernel from caching attributes while this machine sleeps");
  auto& [hook_selector, phase] = CreateArguments<std::pair<NodeSelector, std::string>>(hook);
  hook.add_option("PHASE", phase, "Before or after the sleep")
      ->check(CLI::IsMember({"pre", "post"}))
      ->required();
  AddConfigOption(hook, hook_selector.config_path);
  hook.footer("wutong-sleep.service runs this.\n\nExample:\n  sudo wutong sleep-hook pre");
  SetAction(hook, [&hook_selector, &phase]() -> Result<> {
    std::ignore = TRY(daemon::CallNode(TRY(hook_selector.FindRuntimeDirectory()), "sleep-hook",
                                       {{"phase", phase}}, 5s));
    return {};
  });

  // The empty group hides this command, which only a node runs.
  SetAction(*app.add_subcommand(fuse::kWatchdogCommand)->group(""), fuse::RunWatchdog);
}

}  // namespace wutong::cli
