#include "fuse_linux/mounts/mount_views.h"

#include <sys/mount.h>

#include <algorithm>

#include "base/log.h"
#include "host/files.h"

namespace wutong::fuse {

using host::Path;

uint64_t GetMountAttributes(const HostMount& mount) {
  return (mount.is_read_only ? MOUNT_ATTR_RDONLY : 0) |
         (mount.forbids_execution ? MOUNT_ATTR_NOEXEC : 0);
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

std::vector<NamespaceView> ListViews(const Path& mount_point, const HostMount& own_mount,
                                     const std::set<std::string>& covered_directories) {
  if (!own_mount.IsWutong() || own_mount.root != "/") return {};
  std::vector<NamespaceView> views;
  VisitMountNamespaces([&](const std::shared_ptr<const MountNamespace>& mount_namespace) {
    if (const Result<> result = mount_namespace->Enter(); !result) {
      Log(LogLevel::kWarning, "cannot look for restricted copies of {:?}: {}", mount_point.native(),
          result.error().message);
      return;
    }
    const MountStacks stacks = ReadMountStacks(".");
    for (const auto& [path, stack] : stacks) {
      if (mount_namespace->IsOwn() && path == mount_point) continue;
      const HostMount& topmost = stack.back();
      if (topmost.source != own_mount.source || topmost.root != "/") {
        if (!topmost.has_private_parent &&
            covered_directories.contains(topmost.covered_directory)) {
          views.push_back({mount_namespace, path, stack, {}, false, /*is_other_mount=*/true});
        }
      } else if (std::ranges::count(stack, own_mount.device, &HostMount::device) > 0) {
        views.push_back({mount_namespace, path, stack, GetMountView(stacks, path),
                         topmost.device != own_mount.device});
      }
    }
  });
  return views;
}

}  // namespace wutong::fuse
