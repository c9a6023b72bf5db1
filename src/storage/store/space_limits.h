#pragma once

#include <algorithm>

#include "store/index_node.h"
#include "store/space_map.h"

namespace wutong::store {

// How many data pages may be in use after each kind of write. The pages beyond the last limit let a
// transaction write its new pages before it frees their old copies.
struct SpaceLimits {
  explicit SpaceLimits(uint64_t page_count)
      : max_new_node_count(std::clamp<uint64_t>(page_count / 512, 16, 2048)),
        for_tombstones(page_count - SpaceMap::CountMaxPages(page_count) -
                       kPageCopyCount * (max_new_node_count * 9 / 8 + kExcessNodeCount)),
        for_index_rows(for_tombstones - max_new_node_count),
        for_metadata(for_index_rows - max_new_node_count),
        for_file_data(for_metadata -
                      std::clamp(page_count / 32, kMiB / kPageSize, 8 * kGiB / kPageSize)) {}

  // For the last path that a transaction edits, and for the growth of the manifest.
  static constexpr uint64_t kExcessNodeCount = 14;

  uint64_t max_new_node_count;  // Of one transaction.
  uint64_t for_tombstones;
  uint64_t for_index_rows;
  uint64_t for_metadata;
  uint64_t for_file_data;
};

// Rows that are still to enter the index, or to grow in it.
struct PendingRows {
  uint64_t count = 0;
  uint64_t byte_count = 0;
  uint64_t range_count = 0;  // Of range tombstones, which enter the manifest.

  friend PendingRows operator+(PendingRows left, PendingRows right) {
    return {left.count + right.count, left.byte_count + right.byte_count,
            left.range_count + right.range_count};
  }

  uint64_t EstimatePageCount() const { return kPageCopyCount * byte_count / IndexNode::kCapacity; }

  // Assumes that each row splits a full node of an index of `node_count` nodes and `group_count`
  // trees.
  uint64_t ComputeMaxPageCount(uint64_t node_count, uint64_t group_count) const {
    const uint64_t leaf_count =
        std::min(count, node_count + group_count + 2 * byte_count / IndexNode::kCapacity);
    const uint64_t inner_count =
        std::min(2 * leaf_count, (node_count + leaf_count) / 8 + group_count);
    // A range can split another in each of two lists, and a commit briefly has two manifests.
    constexpr uint64_t kMaxRangeBytes = 28;
    const uint64_t manifest_page_count = 8 * kMaxRangeBytes * range_count / kPageSize;
    return kPageCopyCount * (leaf_count + inner_count + manifest_page_count);
  }
};

}  // namespace wutong::store
