#include "daemon/mount_lookup.h"

#include <absl/strings/escaping.h>

#include <deque>
#include <sstream>

namespace wutong::daemon {
namespace {

constexpr int kMaxSymbolicLinkCount = 40;

// The mount table escapes white space and backslashes in octal.
std::string UnescapeMountField(const std::string& field) {
  std::string text;
  absl::CUnescape(field, &text);
  return text;
}

}  // namespace

Result<MountTable> ListMounts() {
  std::istringstream table(TRY(host::ReadWholeFile("/proc/self/mounts")));
  MountTable mounts;
  for (std::string source, mount_point, type, rest;
       table >> source >> mount_point >> type && std::getline(table, rest);) {
    if (type != "fuse.wutong" || !source.starts_with(kMountSourcePrefix)) continue;
    const host::Path path = UnescapeMountField(mount_point);
    mounts[path] = {path, UnescapeMountField(source.substr(kMountSourcePrefix.size())),
                    rest.contains(",allow_other")};
  }
  return mounts;
}

Result<MountEntry> FindMount(const host::Path& path) {
  const MountTable mounts = TRY(ListMounts());
  std::error_code error;
  const host::Path absolute_path = std::filesystem::absolute(path, error);
  std::deque<host::Path> components(absolute_path.begin(), absolute_path.end());
  // Like realpath, but it consults the mount table before it touches each component.
  host::Path resolved;
  for (int link_count = 0; !components.empty() && link_count < kMaxSymbolicLinkCount;) {
    const host::Path component = std::move(components.front());
    components.pop_front();
    if (component.empty() || component == ".") continue;
    const host::Path next = component == ".." ? resolved.parent_path() : resolved / component;
    if (const auto mount = mounts.find(next); mount != mounts.end()) {
      MountEntry entry = mount->second;
      for (const host::Path& remaining : components) entry.relative_path /= remaining;
      return entry;
    }
    if (const host::Path target = std::filesystem::read_symlink(next, error); !error) {
      components.insert(components.begin(), target.begin(), target.end());
      ++link_count;
    } else {
      resolved = next;
    }
  }
  return MakeError(ErrorCode::kNotFound, "{:?} is not on a Wutong mount", path.string());
}

}  // namespace wutong::daemon
