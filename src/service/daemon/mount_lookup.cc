#include "daemon/mount_lookup.h"

#include <algorithm>
#include <deque>
#include <set>

#include "fuse_linux/mounts/mount_table.h"

namespace wutong::daemon {
namespace {

constexpr int kMaxSymbolicLinkCount = 40;
constexpr std::string_view kMountPointFile = "mount-point";

std::optional<MountEntry> MakeMountEntry(const host::Path& mount_point,
                                         const fuse::HostMount& mount) {
  if (!mount.IsWutong() || !mount.source.starts_with(kMountSourcePrefix)) return std::nullopt;
  return MountEntry{mount_point, mount.source.substr(kMountSourcePrefix.size()),
                    mount.allows_other_users, mount.root, mount.is_read_only};
}

bool IsMountPointOrAncestor(const fuse::MountStacks& stacks, const host::Path& path) {
  const auto stack = stacks.lower_bound(path);
  return stack != stacks.end() && host::IsPathWithin(stack->first, path);
}

// The innermost Wutong mount on the canonical `path`.
Result<MountEntry> FindEnclosingMount(const fuse::MountStacks& stacks, const host::Path& path) {
  std::string nested_type;
  for (host::Path ancestor = path; ancestor.has_relative_path();
       ancestor = ancestor.parent_path()) {
    const auto stack = stacks.find(ancestor);
    if (stack == stacks.end()) continue;
    std::optional<MountEntry> entry = MakeMountEntry(ancestor, stack->second.back());
    if (!entry) {
      if (nested_type.empty()) nested_type = stack->second.back().type;
    } else if (nested_type.empty()) {
      if (path != ancestor) entry->relative_path = path.lexically_relative(ancestor);
      return *std::move(entry);
    } else {
      return MakeError(ErrorCode::kInvalidArgument, "{:?} is on a mount of type {} inside {:?}",
                       path.string(), nested_type, ancestor.string());
    }
  }
  return MakeError(ErrorCode::kNotFound, "{:?} is not on a Wutong mount", path.string());
}

}  // namespace

Result<MountTable> ListMounts() {
  MountTable mounts;
  for (const auto& [path, stack] : fuse::ReadMountStacks()) {
    if (auto entry = MakeMountEntry(path, stack.back())) mounts[path] = *std::move(entry);
  }
  return mounts;
}

Result<> RecordNodeMountPoint(const host::Path& runtime_directory, const host::Path& mount_point) {
  const host::Path path = runtime_directory / kMountPointFile;
  if (host::ReadWholeFile(path).value_or("") == mount_point.native()) return {};
  TRY(host::CreateDirectories(runtime_directory));
  return host::ReplaceFile(path, mount_point.native(), 0644);
}

Result<host::Path> FindNodeMountPoint(const host::Path& runtime_directory) {
  const Result<std::string> record = host::ReadWholeFile(runtime_directory / kMountPointFile);
  std::map<size_t, std::pair<host::Path, std::string>> writable_roots;  // With their devices.
  for (const auto& [path, stack] : fuse::ReadMountStacks()) {
    const std::optional<MountEntry> mount = MakeMountEntry(path, stack.back());
    if (!mount || mount->runtime_directory != runtime_directory || mount->root != "/") continue;
    if (record && path == *record) return path;
    if (!mount->is_read_only) writable_roots[stack.back().row_index] = {path, stack.back().device};
  }
  // Release 0.2.0 leaves no record, and renaming an ancestor outdates it. A mount precedes its bind
  // mounts, so the node's is the first one of its latest connection.
  if (!writable_roots.empty() && (!record || !host::IsPathPresent(*record))) {
    std::set<std::string> devices;
    host::Path mount_point;
    for (const auto& [row_index, root] : writable_roots) {
      if (devices.insert(root.second).second) mount_point = root.first;
    }
    return mount_point;
  }
  return MakeError(ErrorCode::kNotFound, "the node of {:?} has no mount of its own",
                   runtime_directory.string());
}

Result<MountEntry> FindMount(const host::Path& path) {
  const fuse::MountStacks stacks = fuse::ReadMountStacks();
  std::error_code error;
  const host::Path working_directory = std::filesystem::current_path(error);
  const host::Path absolute_path = std::filesystem::absolute(path, error);
  std::deque<host::Path> components(absolute_path.begin(), absolute_path.end());
  // Like realpath, but it consults the mount table before it touches each component.
  host::Path resolved;
  for (int link_count = 0; !components.empty() && link_count < kMaxSymbolicLinkCount;) {
    const host::Path component = std::move(components.front());
    components.pop_front();
    if (component.empty() || component == ".") continue;
    const host::Path next = component == ".." ? resolved.parent_path() : resolved / component;
    if (IsMountPointOrAncestor(stacks, next) || host::IsPathWithin(working_directory, next)) {
      resolved = next;  // Known not to be a symbolic link.
      continue;
    }
    if (Result<MountEntry> entry = FindEnclosingMount(stacks, next);
        entry || entry.error().code != ErrorCode::kNotFound) {
      if (!entry) return entry;
      for (const host::Path& remaining : components) entry->relative_path /= remaining;
      return entry;
    }
    if (const host::Path target = std::filesystem::read_symlink(next, error); !error) {
      components.insert(components.begin(), target.begin(), target.end());
      ++link_count;
    } else {
      resolved = next;
    }
  }
  return FindEnclosingMount(stacks, resolved);
}

Result<MountEntry> FindServingMount(const host::Path& path) {
  MountEntry mount = TRY(FindMount(path));
  const MountTable mounts = TRY(ListMounts());
  if (mount.relative_path.empty() || std::ranges::all_of(mounts, [&](const auto& other) {
        return other.second.runtime_directory == mount.runtime_directory;
      })) {
    return mount;
  }
  std::error_code error;
  const host::Path canonical_path = std::filesystem::weakly_canonical(path, error);
  if (!error) return FindMount(canonical_path);
  return MakeError(ErrorCode::kIo, "cannot resolve {:?}: {}; name a mount point instead",
                   path.string(), error.message());
}

Result<host::Path> FindServingNode(const host::Path& path) {
  return TRY(FindServingMount(path)).runtime_directory;
}

}  // namespace wutong::daemon
