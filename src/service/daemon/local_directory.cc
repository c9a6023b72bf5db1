#include "daemon/local_directory.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <cstdio>

#include "base/log.h"
#include "daemon/crashed_mount.h"
#include "daemon/mount_lookup.h"
#include "fuse_linux/mounts/mount_point.h"
#include "fuse_linux/mounts/mount_table.h"

namespace wutong::daemon {
namespace {

using real_runtime::OwnedDescriptor;

// A symbolic link takes no attribute, and its target is not part of the directory. So it has this
// prefix while the directory is immutable, and no program's path leads through it.
constexpr std::string_view kDisabledLinkPrefix = ".wutong-disabled-link.";

Result<> SetImmutable(const OwnedDescriptor& file, const host::Path& path, bool is_immutable) {
  if (int flags = 0; ioctl(file.Get(), FS_IOC_GETFLAGS, &flags) == 0) {
    if (((flags & FS_IMMUTABLE_FL) != 0) == is_immutable) return {};
    flags ^= FS_IMMUTABLE_FL;
    if (ioctl(file.Get(), FS_IOC_SETFLAGS, &flags) == 0) return {};
  }
  return host::MakeSystemError("change the immutable attribute of", path);
}

bool IsImmutable(const OwnedDescriptor& file) {
  int flags = 0;
  return ioctl(file.Get(), FS_IOC_GETFLAGS, &flags) == 0 && (flags & FS_IMMUTABLE_FL) != 0;
}

Result<OwnedDescriptor> OpenEntry(const OwnedDescriptor& parent, const host::Path& path,
                                  int flags) {
  const host::Path name = path.filename();
  OwnedDescriptor file(
      openat(parent.Get(), name.c_str(), flags | O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  if (!file) return host::MakeSystemError("open", path);
  return file;
}

Result<> SetTreeImmutable(const OwnedDescriptor& directory, const host::Path& path,
                          bool is_immutable);

Result<> SetEntryImmutable(const OwnedDescriptor& parent, const host::Path& path,
                           std::filesystem::file_type type, bool is_immutable) {
  switch (type) {
    case std::filesystem::file_type::directory:
      return SetTreeImmutable(TRY(OpenEntry(parent, path, O_DIRECTORY)), path, is_immutable);
    case std::filesystem::file_type::regular:
      return SetImmutable(TRY(OpenEntry(parent, path, O_NONBLOCK)), path, is_immutable);
    default:
      return {};
  }
}

// `path` is that of a symbolic link in `directory`, which must be mutable.
Result<> RenameLink(const OwnedDescriptor& directory, const host::Path& path, bool is_disabled) {
  const std::string name = path.filename();
  const std::string new_name = is_disabled ? fmt::format("{}{}", kDisabledLinkPrefix, name)
                                           : name.substr(kDisabledLinkPrefix.size());
  if (renameat2(directory.Get(), name.c_str(), directory.Get(), new_name.c_str(),
                RENAME_NOREPLACE) != 0) {
    return host::MakeSystemError("rename the symbolic link", path);
  }
  Log(LogLevel::kWarning, "renamed the symbolic link {:?} of the local directory to {:?}",
      path.native(), new_name);
  return {};
}

// A directory is immutable while its entries are visited, so none can be added or replaced.
// Continues after the failure of an entry.
Result<> SetTreeImmutable(const OwnedDescriptor& directory, const host::Path& path,
                          bool is_immutable) {
  if (is_immutable) TRY(SetImmutable(directory, path, true));
  Result<> result;
  std::vector<host::Path> link_paths;  // Those that need another name.
  std::error_code error;
  for (std::filesystem::directory_iterator
           entry(fmt::format("/proc/self/fd/{}", directory.Get()), error),
       end;
       !error && entry != end; entry.increment(error)) {
    const std::filesystem::file_type type = entry->symlink_status(error).type();
    if (error) break;
    const host::Path name = entry->path().filename();
    if (type == std::filesystem::file_type::symlink &&
        name.native().starts_with(kDisabledLinkPrefix) != is_immutable) {
      link_paths.push_back(path / name);
    }
    const Result<> outcome = SetEntryImmutable(directory, path / name, type, is_immutable);
    if (result) result = outcome;
  }
  if (error)
    result = MakeError(ErrorCode::kIo, "cannot list {:?}: {}", path.native(), error.message());
  if (!is_immutable || !link_paths.empty()) TRY(SetImmutable(directory, path, false));
  for (const host::Path& link_path : link_paths) {
    const Result<> outcome = RenameLink(directory, link_path, is_immutable);
    if (result) result = outcome;
  }
  if (is_immutable) TRY(SetImmutable(directory, path, true));
  return result;
}

}  // namespace

Result<> SetLocalDirectoryImmutable(const host::Path& mount_point, bool is_immutable) {
  // A clone of the parent's mount has none of the mounts on it.
  const OwnedDescriptor parent(
      open_tree(AT_FDCWD, mount_point.parent_path().c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  if (!parent) return host::MakeSystemError("clone the mount of", mount_point.parent_path());
  const OwnedDescriptor directory = TRY(OpenEntry(parent, mount_point, O_DIRECTORY));
  // In a directory that was not protected, only the administrator has set the attribute.
  if (!is_immutable && !IsImmutable(directory)) return {};
  return SetTreeImmutable(directory, mount_point, is_immutable);
}

Result<> ReleaseMountPoint(const host::Path& mount_point) {
  if (const auto mount = FindMount(mount_point)) EndCrashedMount(mount->runtime_directory);
  TRY(fuse::RemoveDeadMount(mount_point));
  // This fails where setting the attribute has failed too.
  std::ignore = SetLocalDirectoryImmutable(fuse::ResolveMountPoint(mount_point), false);
  return {};
}

}  // namespace wutong::daemon
