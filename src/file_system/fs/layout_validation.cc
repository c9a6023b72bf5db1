#include "fs/layout_validation.h"

#include <algorithm>
#include <bit>

namespace wutong::fs {
namespace {

bool IsMetadataRange(BlockRange range) {
  const uint64_t index = GetBlockIndex(range.first);
  return index >= kFirstMetadataIndex && index + range.count <= kFirstDataIndex;
}

bool HasValidStalePages(const Inode& inode) {
  uint32_t previous_end = 0;  // Page 0 is in the inode, and is never stale.
  for (const auto [first, end] : inode.stale_pages) {
    if (inode.map_range == 0 || first <= previous_end || first >= end || end > kRangeSize) {
      return false;
    }
    previous_end = end;
  }
  return true;
}

}  // namespace

bool IsWellFormed(const GroupHeader& header) {
  return header.next_metadata_index >= kFirstMetadataIndex &&
         header.next_metadata_index <= kFirstDataIndex &&
         header.next_data_index >= kFirstDataIndex && header.next_data_index <= kGroupBlockCount;
}

bool IsWellFormed(const MapPage& page) {
  uint64_t previous_end = 0;
  for (const Extent& extent : page.extents) {
    if (extent.offset < previous_end || extent.offset >= kMaxFileSize ||
        GetBlockIndex(extent.block) < kFirstDataIndex || extent.block_size > kMaxBlockSize ||
        uint64_t{extent.block_offset} + extent.size > extent.block_size || extent.size == 0) {
      return false;
    }
    previous_end = extent.GetEnd();
  }
  return true;
}

bool IsWellFormed(const Inode& inode) {
  const auto is_valid_stripe = [](BlockNumber first) {
    return IsMetadataRange({first, kRangeSize});
  };
  return inode.status.size <= kMaxFileSize && IsWellFormed(inode.first_page) &&
         (inode.map_range == 0 || IsMetadataRange({inode.map_range, kRangeSize})) &&
         HasValidStalePages(inode) &&
         (inode.time_range == 0 || IsMetadataRange(inode.GetTimeRange())) &&
         (inode.stripes.empty() || std::has_single_bit(inode.stripes.size())) &&
         std::ranges::all_of(inode.stripes, is_valid_stripe);
}

}  // namespace wutong::fs
