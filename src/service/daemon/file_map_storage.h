#pragma once

#include <memory>

#include "cluster/member/join.h"
#include "host/files.h"

namespace wutong::daemon {

// Keeps each name as a file in `directory`, which must exist.
std::unique_ptr<cluster::MapStorage> CreateFileMapStorage(host::Path directory);

}  // namespace wutong::daemon
