// The changes that make a file system consistent again after a loss of blocks.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/block.h"
#include "cluster/cluster_map.h"
#include "fs/file_system.h"

namespace wutong::fs {

struct Inode;
struct Session;

// Each repair of an inode is skipped unless the inode's block still has `version`, which is 0 for
// an absent inode.

// Removes the entry if it refers to `inode`, and leaves the link count as it is.
struct RemoveEntry {
  InodeNumber inode = 0;
  Version version = 0;
  InodeNumber directory = 0;
  std::string name;
};
// Also has the inode freed if `link_count` is 0, and its stale pages in any case.
struct SetLinkCount {
  InodeNumber inode = 0;
  Version version = 0;
  uint32_t link_count = 0;
  // If not empty, the directory and name of every entry of a file. The inode forgets all others.
  std::vector<std::pair<InodeNumber, std::string>> entries;
};
// Gives an inode that has no entry the one entry `name` in /lost+found.
struct ReattachInode {
  InodeNumber inode = 0;
  Version version = 0;
  std::string name;
};
// For a block that nothing refers to.
struct DiscardBlock {
  BlockNumber number = 0;
};
// Turns the SalvagedMapPage `number` into a map page, and marks its `inode` as salvaged.
struct RestoreMapPage {
  InodeNumber inode = 0;
  BlockNumber number = 0;
};

using Repair = std::variant<RemoveEntry, SetLinkCount, ReattachInode, DiscardBlock, RestoreMapPage>;

// For a block that may be out of date. Returns an inode or map page in a form that is unreadable
// until a repair has moved its file, or nothing for a block that must be discarded.
Buffer SalvageBlock(const Block& block);

inline constexpr const char* kLostAndFoundName = "lost+found";
// The repairs use the first of these names that is absent from the root, or is a directory.
std::string GetLostAndFoundName(int index);

// Whether `inode` is a file whose block or map predates the accepted loss of its group, and that no
// repair has moved since. It comes from an incomplete replica or a log, so it may lack writes.
// That also holds for a salvaged file.
bool IsLossSurvivor(const cluster::ClusterMap& map, InodeNumber number, const Inode& inode);
// Fails with kCorrupt for such a file, unless its loss was accepted below feature level 2.
Result<> CheckContentsAreCurrent(Session& session, InodeNumber number, const Inode& inode);

// Applies `repairs` in order, under the usual locks. Does not wait until they are durable.
Task<Result<>> ApplyRepairs(Session& session, std::vector<Repair> repairs);

}  // namespace wutong::fs
