#include "block/listing_difference.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace wutong::block {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Version kFloor = 100;

store::BlockSummary SummarizeBlock(BlockNumber number, Version version) {
  return {{number, 1}, version, 1};
}

ListingDifference ComputeDifference(const std::vector<store::BlockSummary>& target,
                                    const std::vector<store::BlockSummary>& source,
                                    bool is_source_authoritative = true) {
  ListingDifference difference;
  CompareListings(target, source, {kFloor, is_source_authoritative}, difference);
  return difference;
}

TEST(ListingDifferenceTest, FetchesOnlyAbsentAndOlderBlocks) {
  const ListingDifference difference = ComputeDifference(
      {SummarizeBlock(1, 5), SummarizeBlock(2, 5), SummarizeBlock(3, 200)},
      {SummarizeBlock(1, 5), SummarizeBlock(2, 6), SummarizeBlock(3, 150), SummarizeBlock(4, 7)});
  EXPECT_THAT(difference.missing_blocks, ElementsAre(SummarizeBlock(2, 6), SummarizeBlock(4, 7)));
  EXPECT_THAT(difference.deleted_blocks, IsEmpty());
}

TEST(ListingDifferenceTest, PrunesUnlistedBlocksOnlyBelowFloor) {
  const ListingDifference difference = ComputeDifference(
      {SummarizeBlock(1, kFloor - 1), SummarizeBlock(2, kFloor), {{3, 1}, kFloor - 1}}, {});
  EXPECT_THAT(difference.deleted_blocks, ElementsAre(SummarizeBlock(1, kFloor - 1)));
}

TEST(ListingDifferenceTest, ReplacesAbandonedWriteBelowFloor) {
  const ListingDifference difference =
      ComputeDifference({SummarizeBlock(1, 9)}, {SummarizeBlock(1, 5)});
  EXPECT_THAT(difference.deleted_blocks, ElementsAre(SummarizeBlock(1, 9)));
  EXPECT_THAT(difference.missing_blocks, ElementsAre(SummarizeBlock(1, 5)));
}

TEST(ListingDifferenceTest, CopiesEachMissingTombstoneFromFloorOnOnce) {
  const store::BlockSummary missing{{20, 10}, kFloor};
  const ListingDifference difference =
      ComputeDifference({{{1, 1}, 200}}, {{{1, 1}, 200}, {{2, 1}, kFloor - 1}, missing, missing});
  ASSERT_EQ(difference.missing_tombstones.size(), 1);
  EXPECT_EQ(difference.missing_tombstones.front().range, missing.range);
}

TEST(ListingDifferenceTest, AuthoritativeTargetIgnoresVersionsBelowFloor) {
  const ListingDifference difference =
      ComputeDifference({SummarizeBlock(1, 5)}, {SummarizeBlock(2, 5), SummarizeBlock(3, kFloor)},
                        /*is_source_authoritative=*/false);
  EXPECT_THAT(difference.deleted_blocks, IsEmpty());
  EXPECT_THAT(difference.missing_blocks, ElementsAre(SummarizeBlock(3, kFloor)));
}

TEST(ListingDifferenceTest, CopiesNoTombstoneThatALaterRangeCovers) {
  const ListingDifference difference =
      ComputeDifference({{{1, 10}, 200}}, {{{2, 1}, 150}, {{3, 1}, 201}, {{9, 3}, 150}});
  ASSERT_EQ(difference.missing_tombstones.size(), 2);
  EXPECT_EQ(difference.missing_tombstones.front().range.first, 3);
}

}  // namespace
}  // namespace wutong::block
