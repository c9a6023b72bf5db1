#pragma once

#include <memory>

#include "cluster/join.h"
#include "host/files.h"

namespace wutong {

// Keeps each name as a file in `directory`, which must exist.
std::unique_ptr<MapStorage> CreateFileMapStorage(Path directory);

}  // namespace wutong
