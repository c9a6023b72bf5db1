#pragma once

#include <boost/multi_index/ordered_index.hpp>
#include <boost/multi_index/sequenced_index.hpp>
#include <boost/multi_index_container.hpp>

#include "base/block.h"

namespace wutong::block {

// The blocks that were inserted most recently, within a memory budget. An entry may be outdated:
// the caller compares its version with the store's.
class RecentBlocks {
 public:
  explicit RecentBlocks(size_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Removes and returns the entry of `number`, if there is one.
  std::optional<Block> Extract(BlockNumber number) {
    const auto node = blocks_.get<1>().extract(number);
    if (!node) return std::nullopt;
    byte_count_ -= GetMemoryBytes(node.value());
    return std::move(node.value());
  }

  void EraseRange(BlockRange range) {
    const auto& by_number = blocks_.get<1>();
    for (auto block = by_number.lower_bound(range.first);
         block != by_number.end() && range.Contains(block->range.first);) {
      Extract((block++)->range.first);
    }
  }

  void Insert(Block block) {
    const size_t byte_count = GetMemoryBytes(block);
    if (blocks_.push_back(std::move(block)).second) byte_count_ += byte_count;
    while (byte_count_ > budget_bytes_) Extract(blocks_.front().range.first);
  }

 private:
  struct NumberOf {
    using result_type = BlockNumber;
    BlockNumber operator()(const Block& block) const { return block.range.first; }
  };

  static size_t GetMemoryBytes(const Block& block) { return 2 * sizeof(Block) + block.data.size(); }

  size_t budget_bytes_;
  size_t byte_count_ = 0;
  boost::multi_index_container<
      Block, boost::multi_index::indexed_by<boost::multi_index::sequenced<>,
                                            boost::multi_index::ordered_unique<NumberOf>>>
      blocks_;
};

}  // namespace wutong::block
