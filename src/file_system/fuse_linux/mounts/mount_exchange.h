#pragma once

#include <filesystem>

#include "base/result.h"

namespace wutong::fuse {

// Atomically exchanges two directories of one parent, together with the mounts on them. Needs
// write permission on the parent, and a user namespace, but no privilege.
Result<> ExchangeMountPoints(const std::filesystem::path& first,
                             const std::filesystem::path& second);

}  // namespace wutong::fuse
