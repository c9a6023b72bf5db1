#pragma once

#include <map>
#include <span>

#include "block/block_client.h"

namespace wutong::block {

// Remembers the blocks that were staged on this node, until the horizon shows that they have been
// written normally.
class StagedBlocks {
 public:
  StagedBlocks(cluster::Membership& membership, store::BlockStore& store)
      : membership_(membership), store_(store), client_(CreateBlockClient(membership)) {}

  void AddBlocks(const std::vector<Block>& blocks);
  // Writes the staged blocks of `group`, or later versions of them, to its whole write set.
  Task<Result<>> PersistGroup(GroupId group);
  // See BlockServer::ListStaged.
  Task<Result<std::vector<Block>>> ListGroup(GroupId group, size_t max_bytes);

 private:
  struct State {
    Version version = 0;
    bool is_present = false;
  };

  using Entry = std::pair<BlockRange, State>;

  void RemoveWrittenBlocks();
  std::vector<Entry> ListEntries(GroupId group);
  Task<Result<Block>> ReadBlock(Entry entry);
  Task<Result<>> PersistBatch(std::span<const Entry> batch);

  cluster::Membership& membership_;
  store::BlockStore& store_;
  std::unique_ptr<BlockClient> client_;
  std::map<BlockRange, State> states_;
  size_t trim_size_ = 0;
};

}  // namespace wutong::block
