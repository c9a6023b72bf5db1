// The permission check of open(2), for the one case in which the kernel omits it.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "fs/file_system.h"

namespace wutong::fuse {

struct Credentials {
  uint32_t uid = 0;
  std::vector<uint32_t> gids;
};

// Applies the algorithm of acl(5), and permits everything to root. `access_acl` is the value of the
// extended attribute, or empty.
bool IsOpenPermitted(const fs::InodeStatus& status, std::string_view access_acl,
                     const Credentials& credentials, uint32_t open_flags);

}  // namespace wutong::fuse
