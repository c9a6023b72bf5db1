#include "wal/block_state_map.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace wutong::wal {
namespace {

constexpr BlockNumber kBlockCount = 40;

Block MakeImage(BlockNumber number, Version version) {
  return MakeBlock(number, version, Buffer::CopyFrom("image"));
}

TEST(BlockStateMapTest, MatchesAnArrayUnderRandomChanges) {
  std::mt19937_64 random(1);
  const auto generate_range = [&] {
    const BlockNumber first = random() % kBlockCount;
    return BlockRange{first, 1 + random() % std::min<uint64_t>(12, kBlockCount - first)};
  };
  BlockStateMap map;
  std::vector<std::pair<Version, bool>> expected(kBlockCount);
  for (Version version = 1; version < 5000; ++version) {
    const Block block = random() % 3 == 0 ? MakeTombstone(generate_range(), version)
                                          : MakeImage(random() % kBlockCount, version);
    map.Insert(block);
    std::fill_n(&expected[block.range.first], block.range.count,
                std::pair(version, block.IsPresent()));
    if (random() % 8 == 0) {
      const Version max_version = version - random() % std::min<Version>(version, 20);
      map.Remove({0, kBlockCount}, max_version);
      std::ranges::replace_if(
          expected, [&](const auto& state) { return state.first <= max_version; },
          std::pair<Version, bool>());
    }

    const BlockRange range = generate_range();
    std::vector<Block> blocks;
    map.CopyRange(range, blocks);
    ASSERT_EQ(map.Intersects(range), !blocks.empty());
    std::vector<std::pair<Version, bool>> actual(range.count);
    for (const Block& found : blocks) {
      for (BlockNumber number = found.range.first; number < found.range.GetEnd(); ++number) {
        actual.at(number - range.first) = {found.version, found.IsPresent()};
      }
    }
    ASSERT_TRUE(std::equal(actual.begin(), actual.end(), &expected[range.first])) << version;
  }
  map.Remove({0, kBlockCount}, ~Version{0});
  EXPECT_EQ(map.GetMemoryBytes(), 0);
}

TEST(BlockStateMapTest, JoinsAdjacentTombstonesButNoImage) {
  BlockStateMap map;
  map.InsertJoinedTombstone(MakeTombstone({10, 4}, 1));
  map.Insert(MakeImage(11, 2));
  map.InsertJoinedTombstone(MakeTombstone({15, 1}, 3));
  map.InsertJoinedTombstone(MakeTombstone({14, 1}, 4));

  const std::vector<Block> blocks = map.CopyBlocks();
  ASSERT_EQ(blocks.size(), 3);
  EXPECT_EQ(blocks[0].version, 1);
  EXPECT_TRUE(blocks[1].IsPresent());
  EXPECT_EQ(blocks[2].range, (BlockRange{12, 4}));
  EXPECT_EQ(blocks[2].version, 4);
}

TEST(BlockStateMapTest, DoesNotJoinTombstonesOfDifferentGroups) {
  BlockStateMap map;
  map.InsertJoinedTombstone(MakeTombstone({MakeBlockNumber(1, 0) - 1}, 1));
  map.InsertJoinedTombstone(MakeTombstone({MakeBlockNumber(1, 0)}, 2));
  EXPECT_EQ(map.CopyBlocks().size(), 2);
}

}  // namespace
}  // namespace wutong::wal
