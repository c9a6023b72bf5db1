// How the indexes of a group are divided. See docs/block-numbers.md.
#pragma once

#include <optional>

#include "base/ids.h"
#include "block/block_regions.h"

namespace wutong::fs {

// Index 0 of each group is its GroupHeader. Logs follow the file data.
inline constexpr uint64_t kFirstMetadataIndex = uint64_t{1} << 28;
inline constexpr uint64_t kFirstDataIndex = block::kFirstFileDataIndex;
inline constexpr uint64_t kInodeIndexCount = uint64_t{1} << 36;
inline constexpr uint64_t kFirstInodeIndex = kFirstDataIndex - kInodeIndexCount;

// A serial number divided by this is its inode's group. The lower half of a group's serial numbers
// is for the first inodes of format 1, and the upper half for Region::kInodes.
inline constexpr uint64_t kGroupSerialCount = 2 * kInodeIndexCount;
static_assert(kMaxGroupCount * kGroupSerialCount <= uint64_t{1} << 53);

// Format 1 reserved inode numbers in aligned chunks of this size, among the ranges. The serial
// table has one block number for each.
inline constexpr uint64_t kFormat1ChunkSize = uint64_t{1} << 14;
inline constexpr uint64_t kFirstSerialTableIndex =
    kFirstInodeIndex - (kFirstDataIndex / kFormat1ChunkSize);

// Each has a counter in the GroupHeader.
enum class Region : uint8_t { kRanges, kInodes, kData };

// Returns nullopt for an index that no counter hands out.
std::optional<Region> FindRegion(uint64_t index);

struct IndexRange {
  uint64_t first = 0;
  uint64_t end = 0;

  uint64_t GetCount() const { return end - first; }
};

// The indexes that a group may hand out after `loss_count` losses of its contents. Each loss takes
// the header with it, so allocation continues in the untouched half of what remains.
IndexRange GetAllocatableIndexes(Region region, uint32_t loss_count);

// Where `group` starts in `allocatable`. The kernel's hash of an inode number ignores the top bits,
// so groups that all started at one index would share hash chains under one global spinlock.
uint64_t ComputeFirstIndex(GroupId group, IndexRange allocatable);

// Returns log2 of the buckets in each stripe of a new directory. `used_share` is the part of
// Region::kRanges that the groups have handed out.
uint8_t ChooseBucketBitCount(size_t stripe_count, size_t group_count, double used_share);

}  // namespace wutong::fs
