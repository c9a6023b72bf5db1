// The parts of CheckHistory that concern docs/write-back.md#lost-writes.
#pragma once

#include <set>

#include "sim/history.h"

namespace wutong::sim {

// Describes each rename or link that has succeeded although a read proves that its file lacks an
// earlier accepted write.
std::vector<std::string> CheckLostWrites(const History& history);

// The inodes that `rename` may have been asked to move, and all that may have been below them at
// that time.
std::set<fs::InodeNumber> ListPossiblyMovedInodes(const History& history, const Operation& rename);

}  // namespace wutong::sim
