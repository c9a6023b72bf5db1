#pragma once

#include <optional>
#include <vector>

#include "cluster/cluster_map.h"
#include "fs/files/byte_ranges.h"

namespace wutong::fs {

// Data blocks of one file that the same write set has acknowledged.
struct WrittenBlocks {
  bool Contains(BlockNumber block) const { return first_block <= block && block <= last_block; }
  // Whether fewer than two live replicas are known to have them.
  bool LacksRedundancy(const cluster::ClusterMap& map) const;

  BlockNumber first_block = 0;
  BlockNumber last_block = 0;
  Epoch epoch{};      // Of the map under which they were written.
  ByteRange offsets;  // Whole windows; includes all that the blocks belong to.
  uint64_t byte_count = 0;

  friend bool operator==(const WrittenBlocks&, const WrittenBlocks&) = default;
};

// The data blocks that a file has received since its last flush, which must leave each on two
// machines. Its size depends on the number of groups, and not on that of blocks.
class UnflushedBlocks {
 public:
  void Add(const cluster::ClusterMap& map, const WrittenBlocks& added);
  void Erase(const WrittenBlocks& blocks) { std::erase(entries_, blocks); }
  void Clear() { entries_.clear(); }

  bool IsEmpty() const { return entries_.empty(); }
  std::vector<WrittenBlocks> ListWithoutRedundancy(const cluster::ClusterMap& map) const;

 private:
  std::vector<WrittenBlocks> entries_;
};

}  // namespace wutong::fs
