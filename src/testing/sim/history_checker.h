#pragma once

#include <set>
#include <string>
#include <vector>

#include "sim/history.h"

namespace wutong::sim {

// Returns the ways in which `history` breaks the file system's promises. `final_inodes` are those
// that the root leads to at its end, and every handle must have been flushed or lost in a crash.
//
// Each name, each slot of a file and each inode's mode is a register that must be linearizable,
// with these exceptions. A change is *interrupted* if its node's incarnation ended before it was
// confirmed as durable: by its reply, or for a create, a write and O_TRUNC by the next flush of
// its handle. An interrupted change may take effect at any time up to that confirmation, or up to
// the failure of the flush or the crash, and in the last two cases not at all. Only its own node
// may have seen a create, a write or O_TRUNC before its rollback, and no node any other change.
std::vector<std::string> CheckHistory(const History& history,
                                      const std::set<fs::InodeNumber>& final_inodes);

}  // namespace wutong::sim
