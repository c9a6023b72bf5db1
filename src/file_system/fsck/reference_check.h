#pragma once

#include "fsck/inventory.h"

namespace wutong::fsck {

// Returns the findings of `inventory`, and the disagreements between its listed targets and their
// references. A finding about a file has its path and repairs only if the file's inode is listed.
std::set<Finding> CheckReferences(Inventory inventory);

// Returns a finding with the paths of each listed inode that is not unlinked. That of a survivor is
// kLossSurvivor, and moves it to /lost+found. The others are kUnverifiedInode.
std::set<Finding> DescribeListedInodes(Inventory inventory);

}  // namespace wutong::fsck
