#include "daemon/node_mount.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <fstab.h>

#include "daemon/crashed_mount.h"
#include "daemon/local_directory.h"
#include "daemon/mount_lookup.h"
#include "fuse_linux/host_requirements.h"
#include "fuse_linux/mounts/mount_point.h"
#include "fuse_linux/mounts/mount_table.h"
#include "fuse_linux/mounts/view_isolation.h"
#include "runtime/combinators.h"

namespace wutong::daemon {
namespace {

constexpr char kNestedMountFile[] = "nested-mounts";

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

// A file system that is mounted later on an ancestor would cover the mount.
Result<> CheckAncestorsAreMounted(const host::Path& mount_point) {
  const fuse::MountStacks stacks = fuse::ReadMountStacks();
  Result<> result;
  setfsent();
  while (const fstab* entry = getfsent()) {
    const host::Path ancestor = (host::Path(entry->fs_file) / "").parent_path();
    if (!ancestor.is_absolute() || !ancestor.has_relative_path() ||
        std::string_view(entry->fs_mntops).contains("noauto") ||
        !host::IsPathWithin((mount_point / "").parent_path().parent_path(), ancestor) ||
        stacks.contains(fuse::ResolveMountPoint(ancestor))) {
      continue;
    }
    result = MakeError(ErrorCode::kUnavailable,
                       "cannot mount {:?} before {:?}, which /etc/fstab lists, is mounted",
                       mount_point.string(), ancestor.string());
  }
  endfsent();
  return result;
}

// Returns the canonical form of `mount_point`.
Result<host::Path> CreateMountPoint(const host::Path& mount_point) {
  if (!fuse::FindMountDevice(fuse::ResolveMountPoint(mount_point))) {
    TRY(host::CreateDirectories(mount_point));
  }
  return fuse::ResolveMountPoint(mount_point);
}

}  // namespace

host::Path FindPermanentMountPoint(const config::NodeConfig& config,
                                   const host::Path& config_path) {
  return config.mount_point.empty() ? FindFstabMountPoint(config_path) : config.mount_point;
}

void ProtectMountPoint(const config::NodeConfig& config, const host::Path& mount_point) {
  const Result<host::Path> path = CreateMountPoint(mount_point);
  // The node refuses such a mount point, and needs its files once that has been corrected.
  for (const host::Path& own_path : config::ListOwnPaths(config)) {
    std::error_code error;
    if (host::IsPathWithin(own_path, mount_point) ||
        (path && host::IsPathWithin(std::filesystem::weakly_canonical(own_path, error), *path))) {
      Log(LogLevel::kWarning, "{:?} stays writable, because it contains the node's own {:?}",
          mount_point.native(), own_path.native());
      return;
    }
  }
  const Result<> result =
      path ? SetLocalDirectoryImmutable(*path, true) : std::unexpected(path.error());
  if (result) return;
  Log(LogLevel::kWarning, "programs can write to the local directory while it has no mount: {}",
      result.error().message);
}

Result<> ReserveMountPoint(const config::NodeConfig& config, const host::Path& config_path) {
  const host::Path mount_point = FindPermanentMountPoint(config, config_path);
  if (mount_point.empty() || fuse::FindMountDevice(fuse::ResolveMountPoint(mount_point))) return {};
  TRY(CheckAncestorsAreMounted(mount_point));
  // A directory that cannot get a dead mount must not be created.
  if (!fuse::MayCreateMounts()) return fuse::CheckHostRequirements();
  const host::Path path = TRY(CreateMountPoint(mount_point));
  if (!FindNodeMountPoint(config.runtime_directory)) {
    TRY(RecordNodeMountPoint(config.runtime_directory, path));
  }
  // An empty record would disable every view of this mount, which has never had nested mounts.
  if (const host::Path record_path = config.runtime_directory / kNestedMountFile;
      host::ReadWholeFile(record_path).value_or("").empty()) {
    TRY(host::RemoveRecursively(record_path));
  }
  // Closing the connection's only descriptor ends the connection.
  std::ignore = TRY(fuse::AttachMount(path, GetMountSource(config), config.allows_other_users));
  return {};
}

Result<> NodeMount::MountAtStart(real_runtime::OwnedDescriptor keeper) {
  const host::Path mount_point = config_.mount_point.empty()
                                     ? FindNodeMountPoint(config_.runtime_directory).value_or("")
                                     : config_.mount_point;
  if (keeper) {
    Result<fuse::CrashedMount> crashed = TakeFittingMount(std::move(keeper), mount_point);
    if (crashed) {
      Log(LogLevel::kInfo, "continuing the mount at {:?} after a crash: open_files={} requests={}",
          mount_point.native(), crashed->files.files.size(), crashed->mount.requests.size());
      is_inherited_ = true;
      node_.ContinueHistory(crashed->mount.position);
      file_system_.RestoreFiles(std::move(crashed->files));
      mounts_.push_back(
          TRY(fuse::RecoverMount(loop_, file_system_, MakeOptions(mount_point), *crashed)));
      exit_reporter_.RecordMount();
      mount_point_ = mount_point;
      return {};
    }
    Log(LogLevel::kWarning, "the mount has ended with the crash: {}", crashed.error().message);
  }
  return mount_point.empty() ? Result<>() : MountAt(mount_point);
}

Result<fuse::CrashedMount> NodeMount::TakeFittingMount(real_runtime::OwnedDescriptor keeper,
                                                       const host::Path& mount_point) const {
  fuse::CrashedMount crashed = TRY(TakeCrashedMount(std::move(keeper)));
  const host::Path path = fuse::ResolveMountPoint(mount_point);
  if (crashed.identity == MakeOptions(path).crash.identity && crashed.mount.mount_point == path &&
      fuse::FindMountDevice(path) == crashed.mount.device_number) {
    return crashed;
  }
  for (const int fd : crashed.mount.ListDescriptors()) close(fd);
  return MakeError(
      ErrorCode::kConflict,
      "{:?} was detached, or the cluster, mount_point or allows_other_users has changed",
      crashed.mount.mount_point);
}

fuse::MountOptions NodeMount::MakeOptions(const host::Path& mount_point) const {
  return {.mount_point = mount_point,
          .source = GetMountSource(config_),
          .allows_other_users = config_.allows_other_users,
          .statistics = statistics_,
          .lock_holder_path = config_.runtime_directory / "lock-holders",
          .lock_name_path = config_.runtime_directory / "lock-names",
          .pending_mount_path = config_.runtime_directory / "pending-mounts",
          .nested_mount_path = config_.runtime_directory / kNestedMountFile,
          .crash = {std::chrono::seconds(config_.crash_timeout_seconds),
                    fmt::format("{} {}", cluster_id_, config_.allows_other_users),
                    std::bind_front(CreateKeeperSocket, config_.runtime_directory)},
          .get_position = std::bind_front(&node::Node::GetHistoryPosition, &node_),
          .get_handle_generation = std::bind_front(&node::Node::GetHandleGeneration, &node_)};
}

Result<> NodeMount::ContinueMount(const fuse::SavedMount& saved) {
  is_inherited_ = true;
  node_.ContinueHistory(saved.position);
  mount_point_ = saved.mount_point;
  mounts_.push_back(
      TRY(fuse::ContinueMount(loop_, file_system_, MakeOptions(mount_point_), saved)));
  exit_reporter_.RecordMount();
  Log(LogLevel::kInfo, "continuing the mount at {:?}", saved.mount_point);
  return {};
}

fuse::Mount* NodeMount::FindConnectedMount() {
  return mounts_.empty() || !mounts_.back()->IsMounted() ? nullptr : mounts_.back().get();
}

std::optional<fuse::SavedMount> NodeMount::HandOver() {
  is_restarting_ = true;
  if (fuse::Mount* const mount = FindConnectedMount()) return mount->HandOver();
  Disconnect();
  return std::nullopt;
}

Result<> NodeMount::CheckNotRestarting() const {
  if (!is_restarting_) return {};
  return MakeError(ErrorCode::kUnavailable, "node {:?} is restarting", config_.name);
}

Result<> NodeMount::MountAt(const host::Path& mount_point) {
  TRY(CheckNotRestarting());
  // The event loop must not look up a path that waits for this node: one inside its own mount, or
  // an automount point, whose mount helper is the caller.
  const Result<MountEntry> enclosing = FindMount(mount_point);
  const bool is_on_own_mount =
      enclosing && enclosing->runtime_directory == config_.runtime_directory;
  if (const Result<host::Path> current = FindNodeMountPoint(config_.runtime_directory);
      current && !mounts_.empty() && mounts_.back()->IsMounted()) {
    if (is_on_own_mount && enclosing->mount_point == *current && enclosing->relative_path.empty()) {
      return {};
    }
    return MakeError(ErrorCode::kConflict, "node {:?} is already mounted at {:?}", config_.name,
                     mount_point_.string());
  }
  if (is_on_own_mount && (enclosing->root != "/" || !enclosing->relative_path.empty())) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is inside the file system of node {:?}",
                     mount_point.string(), config_.name);
  }
  fuse::MountStacks stacks = fuse::ReadMountStacks();
  if (const auto& stack = stacks[mount_point]; !stack.empty() && stack.back().type == "autofs") {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} is an automount point, which is not supported; remove "
                     "x-systemd.automount from its entry in /etc/fstab",
                     mount_point.string());
  }
  TRY(fuse::CheckHostRequirements());
  const host::Path path = TRY(CreateMountPoint(mount_point));
  TRY(RecordNodeMountPoint(config_.runtime_directory, path));
  Disconnect();
  for (const std::unique_ptr<fuse::Mount>& mount : mounts_) mount->CloseIdleWorkers();
  fuse::NestedMountRecord{path, config_.runtime_directory / kNestedMountFile}.WaitForSave();
  // This process holds the pid file, so such a mount belongs to a dead node. Its connection can
  // still be open if the watchdog was killed too. MountFileSystem reports a failure to abort it.
  if (const MountTable mounts = TRY(ListMounts());
      mounts.contains(path) && mounts.at(path).runtime_directory == config_.runtime_directory) {
    std::ignore = fuse::AbortConnection(path);
  }
  mounts_.push_back(TRY(fuse::MountFileSystem(loop_, file_system_, MakeOptions(mount_point))));
  exit_reporter_.RecordMount();  // The loop has not run, so no request has been answered.
  mount_point_ = mount_point;
  Log(LogLevel::kInfo, "mounted at {:?}", mount_point.string());
  return {};
}

Task<Result<>> NodeMount::WriteBackMappings(Duration timeout) {
  if (mounts_.empty() || !mounts_.back()->IsMounted()) co_return {};
  if (co_await RunWithTimeout(mounts_.back()->WriteBackMappings(), timeout)) co_return {};
  co_return MakeError(ErrorCode::kTimeout, "mapped pages are not written back after {} s",
                      timeout / 1s);
}

void NodeMount::Disconnect() {
  if (mounts_.empty()) return;
  // A connection that was aborted takes no invalidation.
  const bool was_mounted = mounts_.back()->IsMounted();
  mounts_.back()->Disconnect();
  if (was_mounted) exit_reporter_.RecordInvalidation();
}

Task<> NodeMount::DisconnectAfterReleases(Duration timeout) {
  if (is_restarting_) co_return;
  const absl::Cleanup disconnect = [this] { Disconnect(); };
  if (fuse::Mount* const mount = FindConnectedMount()) {
    co_await RunWithTimeout(mount->WaitForReleases(), timeout);
  }
}

std::set<fs::InodeNumber> NodeMount::ListUnmarkedFiles() const {
  std::set<fs::InodeNumber> inodes;
  for (const auto& mount : mounts_) inodes.merge(mount->ListUnmarkedFiles());
  return inodes;
}

Result<> NodeMount::Unmount() {
  TRY(CheckNotRestarting());
  Disconnect();
  return mounts_.empty() ? Result<>() : fuse::RemoveDeadMount(mount_point_);
}

}  // namespace wutong::daemon
