#include "fuse_linux/mounts/view_isolation.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>

#include <thread>

#include "base/log.h"
#include "fuse_linux/mounts/mount_operations.h"
#include "fuse_linux/mounts/mount_point.h"
#include "fuse_linux/mounts/mount_views.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "host/files.h"

namespace wutong::fuse {
namespace {

using host::Path;
using real_runtime::OwnedDescriptor;

constexpr char kOwnViewKey[] = "own";

Path GetOwnViewPath(Path record_path) { return record_path += ".own"; }

// The name that ReadMountStacks expects in a directory.
Path GetMountTablePath(const Path& record_path) { return record_path.parent_path() / "mountinfo"; }

Result<OwnedDescriptor> CreateLockedFile(const Path& path) {
  OwnedDescriptor file(open(path.c_str(), O_CREAT | O_TRUNC | O_WRONLY | O_CLOEXEC, 0600));
  if (file && flock(file.Get(), LOCK_SH) == 0) return file;
  return host::MakeSystemError("create", path);
}

std::string EncodeView(const std::string& key, const MountView& view) {
  std::string record;
  for (const NestedMount& nested : view.nested_mounts) {
    record += key + '\0' + nested.path.native() + '\0';
  }
  return record;
}

// Returns the record of the node's own view after an exit that no call of Save has followed.
std::string ReadOwnViewRecord(const Path& mount_point, const Path& record_path) {
  const MountStacks copy = ReadMountStacks(record_path.parent_path());
  if (copy.empty()) return host::ReadWholeFile(GetOwnViewPath(record_path)).value_or("");
  return EncodeView(kOwnViewKey, GetMountView(copy, mount_point));
}

// Returns the rows of "mountinfo" that may be at or below `mount_point`, which is much cheaper than
// ReadMountStacks.
std::string ReadRowsBelow(const Path& mount_point) {
  const std::string& path = mount_point.native();
  // The table escapes these characters.
  const std::string prefix = ' ' + path.substr(0, path.find_first_of(" \t\n\\#"));
  const std::string table = host::ReadWholeFile(GetOwnProcessPath("mountinfo")).value_or("");
  std::string rows;
  for (const absl::string_view row : absl::StrSplit(table, '\n')) {
    if (absl::StrContains(row, prefix)) rows.append(row.data(), row.size());
  }
  return rows;
}

void StoreRecord(const Path& path, const std::string& record) {
  const Result<> result =
      record.empty() ? host::RemoveRecursively(path) : host::ReplaceFile(path, record);
  if (!result) Log(LogLevel::kError, "cannot record the nested mounts: {}", result.error().message);
}

std::string GetViewKey(const NamespaceView& target) {
  return fmt::format("{}:{}", target.mount_namespace->GetUniqueId(), target.mount_point.native());
}

// No new mount reaches the views of a mount without propagation.
std::vector<NamespaceView> ListReachableViews(const Path& mount_point) {
  const HostMount own_mount = GetTopmostMount(mount_point);
  if (!own_mount.has_propagation) return {};
  return ListViews(mount_point, own_mount);
}

bool HasNestedMount(const MountView& view, const Path& path) {
  return std::ranges::count(view.nested_mounts, path, &NestedMount::path) > 0;
}

// Even root cannot clear a locked flag of a clone.
bool HasLockedAttributes(const NamespaceView& target) {
  const Result<OwnedDescriptor> root =
      target.mount_namespace->OpenMount(target.mount_point, target.stack.back().device);
  return !root || !CloneMount(root->Get(), "", AT_RECURSIVE, {.attr_clr = target.view.attributes});
}

// A new mount would propagate through the mount that contains the mount point, or through one that
// is covered at the mount point. No path leads to the latter, so this is recursive.
Result<> MakeParentPrivate(const NamespaceView& target) {
  TRY(target.mount_namespace->Enter());
  const MountStacks stacks = ReadMountStacks(".");
  for (Path path = target.mount_point; path.has_relative_path();) {
    path = path.parent_path();
    if (const auto stack = stacks.find(path); stack != stacks.end()) {
      return SetPropagation(
          TRY(target.mount_namespace->OpenMount(path, stack->second.back().device)), MS_PRIVATE,
          AT_RECURSIVE);
    }
  }
  return MakeError(ErrorCode::kNotFound, "{:?} has no parent mount", target.mount_point.native());
}

void LogDisabledView(const NamespaceView& target, std::string_view cause) {
  Log(LogLevel::kWarning, "{:?} stays unusable for {} until that sandbox restarts, because {}",
      target.mount_point.native(), target.mount_namespace->GetPath().native(), cause);
}

Result<> CoverWithPlaceholder(const NamespaceView& target, const MountNamespace& own_namespace) {
  TRY(own_namespace.Enter());  // A sandbox can lack /dev/fuse.
  const OwnedDescriptor placeholder = TRY(CreatePlaceholder(/*is_directory=*/true));
  return MountOnTop(placeholder, TRY(target.mount_namespace->OpenMount(
                                     target.mount_point, target.stack.back().device)));
}

}  // namespace

void IsolateLockedViews(const Path& mount_point) {
  const MountStacks stacks = ReadMountStacks();
  const auto stack = stacks.find(mount_point);
  if (stack == stacks.end() || !stack->second.back().has_propagation) return;
  const MountView own_view = GetMountView(stacks, mount_point);
  std::set<std::string> covered_directories;
  for (const HostMount& mount : stack->second) {
    if (mount.IsWutong()) covered_directories.insert(mount.covered_directory);
  }
  covered_directories.erase("");
  std::thread([&] {
    for (const auto& target : ListViews(mount_point, stack->second.back(), covered_directories)) {
      if (!target.mount_namespace->HasOtherOwner() || target.IsIsolated()) continue;
      if (target.is_other_mount ||
          (target.view != own_view &&
           (!target.view.nested_mounts.empty() || HasLockedAttributes(target)))) {
        LogDisabledView(target, "its restrictions cannot be locked again");
        ReportFailure(MakeParentPrivate(target), mount_point, *target.mount_namespace);
      }
    }
  }).join();
}

// The file is empty while the mounts are unknown, and absent if there were none. Otherwise it has
// the key of a view and the path of a nested mount in turn, each followed by a NUL byte.
Result<OwnedDescriptor> NestedMountRecord::MarkUnknown() const {
  return CreateLockedFile(record_path);
}

Result<OwnedDescriptor> NestedMountRecord::CreateMountTableCopy() const {
  return CreateLockedFile(GetMountTablePath(record_path));
}

void NestedMountRecord::WaitForSave() const {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(3);
  for (const Path& path : {record_path, GetMountTablePath(record_path)}) {
    const OwnedDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    while (file && flock(file.Get(), LOCK_EX | LOCK_NB) != 0 &&
           std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  }
}

void NestedMountRecord::Save(const std::atomic<bool>& is_late) const {
  std::string record = EncodeView(kOwnViewKey, GetMountView(ReadMountStacks(), mount_point));
  for (const NamespaceView& target : ListReachableViews(mount_point)) {
    record += EncodeView(GetViewKey(target), target.view);
  }
  if (!is_late) StoreRecord(record_path, record);
}

void NestedMountRecord::TrackOwnView(const std::atomic<bool>& is_stopped) const {
  const OwnedDescriptor table(open(GetOwnProcessPath("mountinfo").c_str(), O_RDONLY | O_CLOEXEC));
  pollfd change{.fd = table.Get(), .events = POLLPRI};
  std::optional<std::string> previous_rows;
  for (std::optional<std::string> stored; !is_stopped; poll(&change, 1, /*timeout=*/-1)) {
    const std::string rows = ReadRowsBelow(mount_point);
    if (std::exchange(previous_rows, rows) == rows) continue;
    const std::string record =
        EncodeView(kOwnViewKey, GetMountView(ReadMountStacks(), mount_point));
    if (is_stopped) return;
    if (std::exchange(stored, record) != record) StoreRecord(GetOwnViewPath(record_path), record);
  }
}

std::vector<Path> NestedMountRecord::DisableIncompleteViews() const {
  if (!host::IsPathPresent(record_path)) return {};
  const std::string record = host::ReadWholeFile(record_path).value_or("");
  const std::vector<std::string> fields =
      absl::StrSplit(record.empty() ? ReadOwnViewRecord(mount_point, record_path) : record, '\0',
                     absl::SkipEmpty());
  std::map<std::string, std::set<Path>> paths;
  for (size_t index = 0; index + 1 < fields.size(); index += 2) {
    paths[fields[index]].insert(fields[index + 1]);
  }
  const std::set<Path>& own_paths = paths[kOwnViewKey];
  std::thread([&] {
    const MountNamespace own_namespace;
    // That of the host, if the node runs in a container.
    const ino_t init_id = MountNamespace(GetThreadPath(ThreadId{1}, "ns/mnt")).GetId();
    for (const NamespaceView& target : ListReachableViews(mount_point)) {
      const MountNamespace& mount_namespace = *target.mount_namespace;
      // The placeholders of the node's own view propagate.
      const auto is_lost = [&](const Path& path) {
        return !own_paths.contains(path) && !HasNestedMount(target.view, path);
      };
      if (record.empty() ? mount_namespace.IsOwn() || mount_namespace.GetId() == init_id
                         : std::ranges::none_of(paths[GetViewKey(target)], is_lost)) {
        continue;
      }
      LogDisabledView(target, record.empty() ? "the node's exit may have detached a nested mount"
                                             : "the node's exit has detached a nested mount");
      // The owner of a user namespace can unmount the placeholder.
      if (mount_namespace.HasOtherOwner()) {
        ReportFailure(MakeParentPrivate(target), mount_point, mount_namespace);
      }
      ReportFailure(CoverWithPlaceholder(target, own_namespace), mount_point, mount_namespace);
    }
  }).join();
  std::vector<Path> lost_paths(own_paths.begin(), own_paths.end());
  std::erase_if(lost_paths,
                std::bind_front(HasNestedMount, GetMountView(ReadMountStacks(), mount_point)));
  return lost_paths;
}

}  // namespace wutong::fuse
