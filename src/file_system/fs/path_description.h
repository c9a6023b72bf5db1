// The "<inode N>" with which Session::DescribePath starts a path whose ancestors are not cached.
#pragma once

#include "fs/file_system.h"

namespace wutong::fs {

struct PartialPath {
  InodeNumber ancestor = 0;
  std::string suffix;  // Empty, or starts with "/".
};

// Returns nullopt unless `path` starts with "<inode N>".
std::optional<PartialPath> ParsePartialPath(std::string_view path);

// Replaces that N, an internal inode number, with the st_ino that users see.
std::string ConvertToDisplayPath(std::string path);

}  // namespace wutong::fs
