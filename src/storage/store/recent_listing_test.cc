#include "store/store_test_fixture.h"

namespace wutong::store {
namespace {

TEST_F(StoreTest, ListingOfRecentVersionsSkipsOlderIndexNodes) {
  constexpr BlockNumber kBlockCount = 20'000;
  for (BlockNumber first = 0; first < kBlockCount; first += 500) {
    std::vector<Block> blocks;
    for (BlockNumber number = first; number < first + 500; ++number) {
      blocks.push_back(MakeFilledBlock(number, 1, 8));
    }
    ASSERT_TRUE(Run(store_->Write(std::move(blocks), {})));
  }
  ASSERT_TRUE(Write(MakeFilledBlock(7'000, 5, 8)));
  ASSERT_TRUE(Write(MakeTombstone({12'000, 1}, 5)));
  ASSERT_TRUE(Write(MakeTombstone({15'000, 10}, 6)));
  Checkpoint();
  ASSERT_TRUE(Write(MakeFilledBlock(19'000, 7, 8)));

  SummaryPage page = Run(store_->ListSummariesSince(kGroup, 1000, 5)).value();
  EXPECT_EQ(page.remainder.count, 0);
  std::vector<BlockNumber> numbers;
  for (const BlockSummary& summary : page.summaries) {
    if (summary.version >= 5) numbers.push_back(summary.range.first);
  }
  EXPECT_THAT(numbers, testing::ElementsAre(7'000, 12'000, 15'000, 19'000));
}

}  // namespace
}  // namespace wutong::store
