#include "fs/space/regions.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/bit_mixing.h"
#include "wal/write_ahead_log.h"

namespace wutong::fs {
namespace {

// Ranges are halved as in format 1, in which they extended to the data.
IndexRange GetHalvedIndexes(Region region) {
  switch (region) {
    case Region::kRanges:
      return {kFirstMetadataIndex, kFirstDataIndex};
    case Region::kInodes:
      return {kFirstInodeIndex, kFirstDataIndex};
    case Region::kData:
      return {kFirstDataIndex, wal::kFirstLogIndex};
  }
  std::unreachable();
}

}  // namespace

std::optional<Region> FindRegion(uint64_t index) {
  if (index < kFirstMetadataIndex || index >= wal::kFirstLogIndex) return std::nullopt;
  if (index < kFirstSerialTableIndex) return Region::kRanges;
  if (index < kFirstInodeIndex) return std::nullopt;
  return index < kFirstDataIndex ? Region::kInodes : Region::kData;
}

IndexRange GetAllocatableIndexes(Region region, uint32_t loss_count) {
  const IndexRange whole = GetHalvedIndexes(region);
  const uint64_t count = whole.GetCount() >> std::min<uint32_t>(loss_count, kBlockIndexBitCount);
  const uint64_t limit = region == Region::kRanges ? kFirstSerialTableIndex : whole.end;
  return {std::min(limit, whole.end - count), std::min(limit, whole.end - (count / 2))};
}

uint64_t ComputeFirstIndex(GroupId group, IndexRange allocatable) {
  constexpr uint64_t kMaxOffsetDivisor = 256;
  return allocatable.first + (MixBits(group) % (allocatable.GetCount() / kMaxOffsetDivisor + 1));
}

uint8_t ChooseBucketBitCount(size_t stripe_count, size_t group_count, double used_share) {
  // Two nodes wait for each other if their names share a bucket. Most clusters never use up the
  // initial share, in which that is negligible at any create rate.
  constexpr double kInitialShare = 1.0 / 8;
  constexpr uint64_t kMaxStripeSize = uint64_t{1} << 22;
  // The rest must last for this many directories: 400,000 a night for 58 years.
  constexpr uint64_t kDirectoryCount = uint64_t{1} << 33;
  constexpr uint64_t kMinBucketCount = uint64_t{1} << 20;

  uint64_t stripe_size = kMaxStripeSize;
  if (used_share >= kInitialShare) {
    const uint64_t group_index_count =
        GetAllocatableIndexes(Region::kRanges, 0).GetCount() * (1 - kInitialShare);
    const uint64_t bucket_count = group_index_count * group_count / kDirectoryCount;
    stripe_size = std::min(stripe_size, std::max(bucket_count, kMinBucketCount) / stripe_count);
  }
  return std::bit_width(stripe_size) - 1;
}

}  // namespace wutong::fs
