#include "wal/log_format.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace wutong::wal {
namespace {

using testing::ElementsAre;

constexpr LogLocation kLocation{5, 3};

LogCheckpoint MakeCheckpoint(size_t path_size) {
  return {
      .incarnation = 5, .sequence = 9, .state = {.open_files = {{1, std::string(path_size, 'p')}}}};
}

TEST(LogFormatTest, SlotsStayInsideTheLogOfTheirIncarnation) {
  for (const Incarnation incarnation : {1ULL, (1ULL << 24) - 1, 1ULL << 40}) {
    const LogLocation location{incarnation, 3};
    EXPECT_GE(location.GetRange().first, MakeBlockNumber(3, kFirstLogIndex));
    EXPECT_EQ(GetGroupId(location.GetRange().GetEnd()), 3);
    EXPECT_FALSE(
        (LogLocation{incarnation + 1, 3}.GetRange().Contains(location.GetRange().GetEnd())));
    for (const Sequence sequence : {1ULL, 7ULL, 8ULL, 1ULL << 50}) {
      const BlockRange slot = location.GetRecordSlot(sequence);
      EXPECT_GE(slot.first, location.GetCheckpointSlot(kCheckpointSlotCount - 1).GetEnd());
      EXPECT_LE(slot.GetEnd(), location.GetRange().GetEnd());
    }
  }
}

TEST(LogFormatTest, SlotRangeIsSplitWhereTheRingWraps) {
  EXPECT_THAT(kLocation.GetRecordSlots(6, 5),
              ElementsAre(BlockRange{kLocation.GetRecordSlot(6).first, 2 * kRecordSlotBlockCount},
                          BlockRange{kLocation.GetRecordSlot(8).first, 3 * kRecordSlotBlockCount}));
}

TEST(LogFormatTest, SlotOfSeveralBlocksIsReadOnlyIfComplete) {
  const BlockRange slot = kLocation.GetCheckpointSlot(1);
  const LogCheckpoint checkpoint = MakeCheckpoint(2 * kMiB);
  std::vector<Block> blocks = SplitIntoBlocks(slot, 7, EncodeSlot(checkpoint));
  ASSERT_EQ(blocks.size(), 3);
  EXPECT_TRUE(FindSlotBlocks(kLocation.GetCheckpointSlot(0), blocks).empty());
  const auto decoded = DecodeTagged<LogCheckpoint>(JoinSlotBlocks(FindSlotBlocks(slot, blocks)));
  EXPECT_EQ(decoded.value().state.open_files, checkpoint.state.open_files);

  EXPECT_TRUE(FindSlotBlocks(slot, std::span(blocks).first(2)).empty());
  blocks[1].version = 8;
  EXPECT_EQ(FindSlotBlocks(slot, blocks).size(), 3);
  EXPECT_TRUE(FindCheckpointBlocks(slot, blocks).empty());
  blocks[0] = SplitIntoBlocks(slot, 9, EncodeSlot(MakeCheckpoint(1))).front();
  EXPECT_EQ(FindCheckpointBlocks(slot, blocks).size(), 1);
}

TEST(LogFormatTest, ClaimsSplitReservedRanges) {
  LogState state;
  state.Apply({.reserved = {{10, 10}}, .claimed = {10, 14, 19, 14, 25, 3}});
  EXPECT_THAT(state.GetUnclaimedRanges(), ElementsAre(BlockRange{11, 3}, BlockRange{15, 4}));
}

TEST(LogFormatTest, IdentifiesLogBlocksOfIncarnationsInTheMap) {
  const cluster::ClusterMap map{.incarnations = {{5, {}}}};
  EXPECT_TRUE(IsBlockOfCurrentLog(map, kLocation.GetRecordSlot(1).first));
  EXPECT_FALSE(IsBlockOfCurrentLog(map, LogLocation{6, 3}.GetRecordSlot(1).first));
  EXPECT_FALSE(IsBlockOfCurrentLog(map, MakeBlockNumber(3, 5)));
}

}  // namespace
}  // namespace wutong::wal
