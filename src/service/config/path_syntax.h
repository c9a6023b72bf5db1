#pragma once

#include <string_view>

#include "host/files.h"

namespace wutong::config {

// Refuses `text` if it starts or ends with white space, or starts with '~'. Such a path is valid,
// but differs from the intended one, so jobs would write to local disk beside the mount.
Result<host::Path> ParsePath(std::string_view text);

}  // namespace wutong::config
