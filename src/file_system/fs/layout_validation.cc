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
    if (!inode.HasMapPages() || first <= previous_end || first >= end || end > kMaxPageCount) {
      return false;
    }
    previous_end = end;
  }
  return true;
}

}  // namespace

bool IsWellFormed(const GroupHeader& header) {
  return header.next_range_index >= kFirstMetadataIndex &&
         header.next_range_index <= kFirstDataIndex &&
         header.next_inode_index >= kFirstInodeIndex &&
         header.next_inode_index <= kFirstDataIndex && header.next_data_index >= kFirstDataIndex &&
         header.next_data_index <= kGroupBlockCount;
}

bool IsWellFormed(const SerialChunk& chunk) {
  const uint64_t index = GetBlockIndex(chunk.first_inode);
  return index >= kFirstInodeIndex && index + kFormat1ChunkSize <= kFirstDataIndex;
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
  return inode.GetMappedEnd() <= kMaxFileSize && IsWellFormed(inode.first_page) &&
         HasValidStalePages(inode) && inode.bucket_bit_count <= kMaxBucketBitCount &&
         (inode.stripes.empty() || std::has_single_bit(inode.stripes.size())) &&
         std::ranges::all_of(inode.GetRanges(), IsMetadataRange);
}

}  // namespace wutong::fs
