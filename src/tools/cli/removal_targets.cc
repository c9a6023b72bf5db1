#include "cli/removal_targets.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <map>

#include "cli/directory_stream.h"

namespace wutong::cli {
namespace {

// Listing this many entries costs about as much as one lookup.
constexpr size_t kEntriesPerLookup = 32;
// For fewer names, opening the directory costs more than it saves.
constexpr size_t kMinListedNameCount = 4;

using PathsByName = std::map<std::string, std::string_view, std::less<>>;

// Moves the regular files that a bounded listing finds from `paths` to `entries`.
void TakeListedFiles(const real_runtime::OwnedDescriptor& parent, PathsByName& paths,
                     const std::set<std::string>& mount_point_names, DirectoryEntries& entries) {
  if (paths.size() < kMinListedNameCount) return;
  const DirectoryStream stream = OpenStream(OpenSubdirectory(parent, "."));
  for (size_t count = kEntriesPerLookup * paths.size(); stream && count > 0 && !paths.empty();
       --count) {
    const dirent* entry = readdir(stream.get());
    if (entry == nullptr) return;
    if (entry->d_type != DT_REG || mount_point_names.contains(entry->d_name)) continue;
    const auto path = paths.find(entry->d_name);
    if (path == paths.end() || path->second.ends_with('/')) continue;
    paths.erase(path);
    entries.files.emplace_back(entry->d_ino, entry->d_name);
  }
}

Error MakeRemovalError(std::string_view path, int error_number) {
  return real_runtime::MakeErrnoError(ErrorCode::kIo, fmt::format("cannot remove {:?}", path),
                                      error_number)
      .error();
}

Result<> LookUpTarget(const real_runtime::OwnedDescriptor& parent, const std::string& name,
                      std::string_view path, bool is_recursive, DirectoryEntries& entries,
                      std::set<FileIdentity>& named_directories) {
  struct statx status{};
  if (statx(parent.Get(), name.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE | STATX_INO, &status) !=
      0) {
    return std::unexpected(MakeRemovalError(path, errno));
  }
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "refusing to remove the mount point {:?}", path);
  }
  if (S_ISLNK(status.stx_mode) && path.ends_with('/')) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "refusing to remove {:?}: it is a symbolic link; name its target, or omit the "
                     "slash to remove the link",
                     path);
  }
  if (!S_ISDIR(status.stx_mode)) {
    if (path.ends_with('/')) return std::unexpected(MakeRemovalError(path, ENOTDIR));
    entries.files.emplace_back(status.stx_ino, name);
  } else if (is_recursive) {
    entries.subdirectories.push_back(name);
    named_directories.insert({makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino});
  } else {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is a directory; add -r", path);
  }
  return {};
}

}  // namespace

RemovalTargets FindRemovalTargets(const std::vector<std::string>& paths, bool is_recursive,
                                  const std::set<std::string>& mount_point_names) {
  RemovalTargets targets;
  std::map<std::string, PathsByName> paths_by_parent;
  for (const std::string& path : paths) {
    const std::filesystem::path trimmed = path.substr(0, path.find_last_not_of('/') + 1);
    std::string name = trimmed.filename();
    if (name.empty() || name == "." || name == "..") {
      targets.errors.push_back(
          MakeError(ErrorCode::kInvalidArgument, "refusing to remove {:?}", path).error());
    } else {
      std::string_view& spelling = paths_by_parent[trimmed.parent_path()][std::move(name)];
      // Of two spellings, the one with a final slash has the stricter check.
      if (!spelling.ends_with('/')) spelling = path;
    }
  }
  for (auto& [parent_path, paths_by_name] : paths_by_parent) {
    const Result<TrustedDirectory> parent = OpenTrustedDirectory(parent_path);
    if (!parent) {
      for (const auto& [name, path] : paths_by_name) {
        targets.errors.push_back(
            MakeError(ErrorCode::kIo, "cannot remove {:?}: {}", path, parent.error().message)
                .error());
      }
      continue;
    }
    DirectoryEntries entries;
    TakeListedFiles(parent->descriptor, paths_by_name, mount_point_names, entries);
    for (const auto& [name, path] : paths_by_name) {
      const Result<> result = LookUpTarget(parent->descriptor, name, path, is_recursive, entries,
                                           targets.named_directories);
      if (!result) targets.errors.push_back(result.error());
    }
    targets.parents.push_back({parent_path, parent->identity, std::move(entries)});
  }
  return targets;
}

}  // namespace wutong::cli
