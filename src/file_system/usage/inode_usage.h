// What `wutong du` and quotas both count.
#pragma once

#include "fs/layout.h"

namespace wutong::usage {

// Returns nullopt unless `block` is an inode that has a link.
Result<std::optional<fs::Inode>> DecodeLinkedInode(const Block& block);

// As du(1) counts them.
uint64_t ComputeAllocatedBytes(const fs::Inode& inode);

}  // namespace wutong::usage
