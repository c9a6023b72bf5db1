#pragma once

#include "fsck/inventory.h"

namespace wutong {

// Returns the inconsistencies between the blocks of `inventory`.
std::set<Finding> CheckTree(Inventory inventory);

}  // namespace wutong
