// Checks the paths that `wutong rm` is given, and groups them by directory.
#pragma once

#include <sys/types.h>

#include <istream>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace wutong::cli {

struct DirectoryEntries {
  std::vector<std::pair<ino_t, std::string>> files;
  std::vector<std::string> subdirectories;
};

struct RemovalTargets {
  std::vector<std::pair<std::string, DirectoryEntries>> directories;  // By path; "" is ".".
  std::vector<Error> errors;
};

// Gives an error for ".", "..", an absent path, a mount point, and a directory unless
// `is_recursive`. `mount_point_names` has the last component of each mount point.
RemovalTargets FindRemovalTargets(const std::vector<std::string>& paths, bool is_recursive,
                                  const std::set<std::string>& mount_point_names);

// Reads paths that end with a null byte or with a line break. Lines may be as an editor on Windows
// saves them, and empty ones are ignored.
class PathListReader {
 public:
  PathListReader(std::istream& input, bool uses_null_separator)
      : input_(input), separator_(uses_null_separator ? '\0' : '\n') {}

  // Returns none at the end of the input.
  Result<std::vector<std::string>> ReadPaths(size_t max_count);

 private:
  void TrimLine(std::string& line);

  std::istream& input_;
  const char separator_;
  std::optional<bool> uses_carriage_returns_;  // Set by the first line.
};

}  // namespace wutong::cli
