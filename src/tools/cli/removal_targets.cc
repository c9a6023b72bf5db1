#include "cli/removal_targets.h"

#include <fcntl.h>
#include <sys/stat.h>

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
    if (paths.erase(entry->d_name) > 0) entries.files.emplace_back(entry->d_ino, entry->d_name);
  }
}

Error MakeRemovalError(std::string_view path, int error_number) {
  return real_runtime::MakeErrnoError(ErrorCode::kIo, fmt::format("cannot remove {:?}", path),
                                      error_number)
      .error();
}

Result<> LookUpTarget(const real_runtime::OwnedDescriptor& parent, const std::string& name,
                      std::string_view path, bool is_recursive, DirectoryEntries& entries) {
  struct statx status{};
  if (statx(parent.Get(), name.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE | STATX_INO, &status) !=
      0) {
    return std::unexpected(MakeRemovalError(path, errno));
  }
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "refusing to remove the mount point {:?}", path);
  }
  if (!S_ISDIR(status.stx_mode)) {
    entries.files.emplace_back(status.stx_ino, name);
  } else if (is_recursive) {
    entries.subdirectories.push_back(name);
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
      paths_by_parent[trimmed.parent_path()].emplace(std::move(name), path);
    }
  }
  for (auto& [parent_path, paths_by_name] : paths_by_parent) {
    const real_runtime::OwnedDescriptor parent = OpenParent(parent_path);
    if (!parent) {
      const int error_number = errno;
      for (const auto& [name, path] : paths_by_name) {
        targets.errors.push_back(MakeRemovalError(path, error_number));
      }
      continue;
    }
    DirectoryEntries entries;
    TakeListedFiles(parent, paths_by_name, mount_point_names, entries);
    for (const auto& [name, path] : paths_by_name) {
      const Result<> result = LookUpTarget(parent, name, path, is_recursive, entries);
      if (!result) targets.errors.push_back(result.error());
    }
    targets.directories.emplace_back(parent_path, std::move(entries));
  }
  return targets;
}

Result<std::vector<std::string>> PathListReader::ReadPaths(size_t max_count) {
  std::vector<std::string> paths;
  for (std::string path; paths.size() < max_count && std::getline(input_, path, separator_);) {
    if (path.contains('\0')) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the list has a null byte; add -0 if it comes from 'find -print0', or save "
                       "it as UTF-8");
    }
    if (separator_ == '\n') TrimLine(path);
    if (!path.empty()) paths.push_back(std::move(path));
  }
  if (input_.bad()) return MakeError(ErrorCode::kIo, "cannot read the list of paths");
  return paths;
}

// A name can start or end with these bytes too, so the first line is left as it is if it exists.
void PathListReader::TrimLine(std::string& line) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (!uses_carriage_returns_) {
    struct stat status{};
    const bool exists = lstat(line.c_str(), &status) == 0;
    uses_carriage_returns_ = !exists && line.ends_with('\r');
    if (!exists && line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
  }
  if (*uses_carriage_returns_ && line.ends_with('\r')) line.pop_back();
}

}  // namespace wutong::cli
