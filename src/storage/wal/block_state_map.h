#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/block.h"

namespace wutong::wal {

// The latest states of blocks, as disjoint images and tombstones in ascending order.
class BlockStateMap {
 public:
  struct Entry {
    Block block;
    bool is_being_written = false;
  };

  // Replaces the states in `block.range`, whatever their versions.
  void Insert(Block block);
  // Like Insert, but adjacent tombstones are joined to `tombstone` and take its version. That is
  // valid only while no other node can have written their blocks: before their record is sealed.
  void InsertJoinedTombstone(Block tombstone);
  // Removes the entries that intersect `range` and whose version is at most `version`.
  void Remove(BlockRange range, Version version);

  bool Intersects(BlockRange range) const;
  // Appends the states in `range` to `blocks`, with tombstones clipped to it.
  void CopyRange(BlockRange range, std::vector<Block>& blocks) const;
  // `visitor` must not change the range or the data of an entry.
  void ForEachEntry(const std::function<void(Entry&)>& visitor);
  std::vector<Block> CopyBlocks(Version max_version = ~Version{0}) const;
  bool HasVersionUpTo(Version max_version) const;

  size_t GetMemoryBytes() const { return memory_bytes_; }

 private:
  using Entries = std::map<BlockNumber, Entry>;

  // Returns the first entry that ends after `number`.
  Entries::const_iterator FindFirst(BlockNumber number) const;
  Entries::const_iterator EraseEntry(Entries::const_iterator entry);
  Entries::const_iterator AddEntry(Entries::const_iterator next, Entry entry);

  Entries entries_;
  size_t memory_bytes_ = 0;
};

}  // namespace wutong::wal
