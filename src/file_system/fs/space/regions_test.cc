#include "fs/space/regions.h"

#include <gtest/gtest.h>

#include <set>

#include "fs/space/allocator.h"
#include "fs/space/serial_numbers.h"

namespace wutong::fs {
namespace {

// The design load, with the worst case for each counter.
constexpr uint64_t kNightCount = 50 * 366;
constexpr uint64_t kNodeCount = 1000;  // Each restarts every night.
constexpr uint64_t kNightlyFileCount = 40'000'000;
constexpr uint64_t kNightlyDirectoryCount = 400'000;  // All shared.
constexpr uint64_t kNightlyBytes = 20'000'000'000'000;

uint64_t CountUsableIndexes(Region region) {
  return GetAllocatableIndexes(region, 0).GetCount() / 256 * 255;  // See ComputeFirstIndex.
}

TEST(RegionsTest, RangesLastFiftyYears) {
  const uint64_t usable_count = CountUsableIndexes(Region::kRanges);
  for (size_t storage_node_count = 20; storage_node_count <= 1000; ++storage_node_count) {
    for (const size_t stripe_count : {16, 64}) {
      const size_t group_count = 16 * storage_node_count;
      double used_count = 0;
      for (uint64_t night = 0; night < kNightCount; night += 10) {
        const int bit_count =
            ChooseBucketBitCount(stripe_count, group_count, used_count / usable_count);
        ASSERT_GE(stripe_count << bit_count, 1 << 21);
        used_count += 10.0 *
                      ((kNightlyDirectoryCount * ((stripe_count << bit_count) + kMaxNodeCount)) +
                       (kNightlyBytes * kSmallMapPageCount / double{kPageSpan})) /
                      group_count;
      }
      ASSERT_LT(used_count, usable_count) << storage_node_count << " storage nodes";
    }
  }
}

TEST(RegionsTest, InodeAndDataNumbersLastFiftyYears) {
  constexpr uint64_t kGroupCount = 16 * 20;
  // An incarnation leaves a pool unused in each of its groups, and changes its groups three times.
  constexpr uint64_t kNightlyPoolCount = kNodeCount * 4 * 16;
  EXPECT_LT(kNightCount * (kNightlyFileCount + (kNightlyPoolCount * Allocator::kInodePoolSize)),
            kGroupCount * CountUsableIndexes(Region::kInodes));
  EXPECT_LT(kNightCount * ((kNightlyBytes / 4096) + (kNightlyPoolCount * Allocator::kDataPoolSize)),
            kGroupCount * CountUsableIndexes(Region::kData));
}

TEST(RegionsTest, AllocatableIndexesOfSuccessiveLossesAreDisjoint) {
  for (const auto [region, first, end] :
       {std::tuple(Region::kRanges, kFirstMetadataIndex, kFirstSerialTableIndex),
        std::tuple(Region::kInodes, kFirstInodeIndex, kFirstDataIndex),
        std::tuple(Region::kData, kFirstDataIndex, wal::kFirstLogIndex)}) {
    uint64_t previous_end = first;
    for (uint32_t loss_count = 0; loss_count < 100; ++loss_count) {
      const IndexRange range = GetAllocatableIndexes(region, loss_count);
      EXPECT_EQ(range.first, std::exchange(previous_end, range.end));
    }
    EXPECT_EQ(previous_end, end);
    EXPECT_EQ(FindRegion(first), region);
    EXPECT_EQ(FindRegion(end - 1), region);
  }
}

TEST(SerialNumbersTest, PackedNumbersAreDistinctAtEveryBoundary) {
  std::set<uint64_t> serials{0, *PackSerialNumber(kRootInode)};
  for (const GroupId group : {0, 1, 2, 9599, 65534}) {
    const uint64_t first = ComputeFirstIndex(group, GetAllocatableIndexes(Region::kRanges, 0));
    for (const uint64_t index :
         {first, first + kInodeIndexCount - 3, kFirstInodeIndex, kFirstDataIndex - 1}) {
      EXPECT_TRUE(serials.insert(PackSerialNumber(MakeBlockNumber(group, index)).value()).second);
    }
    EXPECT_FALSE(PackSerialNumber(MakeBlockNumber(group, first + kInodeIndexCount - 2)));
  }
  EXPECT_LT(*serials.rbegin(), uint64_t{1} << 53);
}

}  // namespace
}  // namespace wutong::fs
