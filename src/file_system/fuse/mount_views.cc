#include "fuse/mount_views.h"

#include <fcntl.h>
#include <linux/nsfs.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "host/files.h"

namespace wutong::fuse {
namespace {

using host::Path;
using real_runtime::OwnedDescriptor;

uint64_t GetMountAttributes(const HostMount& mount) {
  return (mount.is_read_only ? MOUNT_ATTR_RDONLY : 0) |
         (mount.forbids_execution ? MOUNT_ATTR_NOEXEC : 0);
}

ino_t GetInodeNumber(const OwnedDescriptor& descriptor) {
  struct stat status{};
  return fstat(descriptor.Get(), &status) == 0 ? status.st_ino : 0;
}

}  // namespace

MountNamespace::MountNamespace(Path process_directory)
    : process_directory_(std::move(process_directory)),
      descriptor_(open((process_directory_ / "ns/mnt").c_str(), O_RDONLY | O_CLOEXEC)),
      root_directory_(open((process_directory_ / "root").c_str(), O_PATH | O_CLOEXEC)) {}

// The paths of a mount table are relative to its process's root, which setns does not restore.
Result<> MountNamespace::Enter() const {
  if (unshare(CLONE_FS) == 0 && setns(descriptor_.Get(), CLONE_NEWNS) == 0 &&
      fchdir(root_directory_.Get()) == 0 && chroot(".") == 0) {
    return {};
  }
  return host::MakeSystemError("enter the mount namespace of", process_directory_);
}

ino_t MountNamespace::GetId() const { return GetInodeNumber(descriptor_); }

ino_t MountNamespace::GetUserNamespaceId() const {
  return GetInodeNumber(OwnedDescriptor(ioctl(descriptor_.Get(), NS_GET_USERNS)));
}

MountView GetMountView(const MountStacks& stacks, const Path& mount_point) {
  auto stack = stacks.find(mount_point);
  if (stack == stacks.end()) return {};
  const HostMount& root = stack->second.back();
  MountView view{GetMountAttributes(root)};
  const Path* foreign_path = nullptr;
  for (++stack; stack != stacks.end() && host::IsPathWithin(stack->first, mount_point); ++stack) {
    if (foreign_path != nullptr && host::IsPathWithin(stack->first, *foreign_path)) continue;
    const HostMount& mount = stack->second.back();
    NestedMount& nested =
        view.nested_mounts.emplace_back(stack->first.lexically_relative(mount_point));
    if (mount.device == root.device && mount.root.relative_path() == nested.path) {
      nested.is_self_bind = true;
      nested.attributes = GetMountAttributes(mount);
    } else {
      foreign_path = &stack->first;
    }
  }
  return view;
}

std::vector<NamespaceView> ListRestrictedViews(const Path& mount_point) {
  const MountStacks own_stacks = ReadMountStacks();
  if (!own_stacks.contains(mount_point)) return {};
  const HostMount& own_mount = own_stacks.at(mount_point).back();
  if (!own_mount.IsWutong() || own_mount.root != "/") return {};
  const MountView own_view = GetMountView(own_stacks, mount_point);
  const MountNamespace own_namespace("/proc/self");
  std::vector<NamespaceView> views;
  std::set<ino_t> visited_ids = {0, own_namespace.GetId()};
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const MountNamespace other(entry->path());
    if (!visited_ids.insert(other.GetId()).second ||
        other.GetUserNamespaceId() != own_namespace.GetUserNamespaceId()) {
      continue;
    }
    const MountStacks stacks = ReadMountStacks(entry->path());
    for (const auto& [path, stack] : stacks) {
      if (std::ranges::count(stack, own_mount.device, &HostMount::device) == 0 ||
          stack.back().source != own_mount.source || stack.back().root != "/") {
        continue;
      }
      const MountView view = GetMountView(stacks, path);
      const bool is_earlier_mount = stack.back().device != own_mount.device;
      if (is_earlier_mount || (view != MountView() && view != own_view)) {
        views.push_back({MountNamespace(entry->path()), path, stack, view, is_earlier_mount});
      }
    }
  }
  return views;
}

}  // namespace wutong::fuse
