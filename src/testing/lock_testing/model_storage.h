// A block layer in memory: one home copy for the cluster, and staged blocks at each primary.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "block/block_client.h"
#include "block/block_server.h"

namespace wutong::lock {

// Keeps the highest version of each block.
class BlockMap {
 public:
  void Apply(const Block& block);
  void ApplyAll(const BlockMap& other, BlockRange range);
  void EraseGroup(GroupId group);
  // An unknown block is a tombstone of version 0.
  Block Get(BlockNumber number) const;
  // Includes tombstones.
  std::vector<Block> List(BlockRange range) const;

 private:
  std::map<BlockNumber, Block> blocks_;
};

inline constexpr BlockRange kAllBlocks{0, ~uint64_t{0}};

struct ModelStorage {
  BlockMap home;
  std::set<BlockNumber> corrupt_blocks;
};

// Half of its calls suspend for up to 500 us.
std::unique_ptr<block::BlockServer> CreateModelBlockServer(cluster::Membership& membership,
                                                           ModelStorage& storage);
// Supports only Write.
std::unique_ptr<block::BlockClient> CreateModelBlockClient(ModelStorage& storage);

}  // namespace wutong::lock
