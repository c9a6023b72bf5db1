// Checks the paths that `wutong rm` is given, and groups them by directory.
#pragma once

#include <sys/types.h>

#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "cli/trusted_path.h"

namespace wutong::cli {

struct DirectoryEntries {
  std::vector<std::pair<ino_t, std::string>> files;
  std::vector<std::string> subdirectories;
};

// A directory that holds some of the paths.
struct TargetParent {
  std::string path;  // "" is ".".
  FileIdentity identity;
  DirectoryEntries entries;
};

struct RemovalTargets {
  std::vector<TargetParent> parents;
  std::set<FileIdentity> named_directories;
  std::vector<Error> errors;
};

// Gives an error for ".", "..", an absent path, a mount point, a directory unless `is_recursive`,
// anything else with a final slash, and a parent that OpenTrustedDirectory refuses.
// `mount_point_names` has the last component of each mount point.
RemovalTargets FindRemovalTargets(const std::vector<std::string>& paths, bool is_recursive,
                                  const std::set<std::string>& mount_point_names);

}  // namespace wutong::cli
