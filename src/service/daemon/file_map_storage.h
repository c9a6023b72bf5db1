#pragma once

#include <memory>

#include "cluster/member/join.h"
#include "host/files.h"

namespace wutong::daemon {

inline host::Path GetMapDirectory(const host::Path& data_directory) {
  return data_directory / "map";
}

// Keeps each name as a file in `directory`, which must exist.
std::unique_ptr<cluster::MapStorage> CreateFileMapStorage(host::Path directory);

}  // namespace wutong::daemon
