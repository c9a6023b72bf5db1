#include <gmock/gmock.h>

#include "sim/farm_test_fixture.h"
#include "store/damaged_ranges.h"

namespace wutong::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class LastCopyCheckerTest : public testing::Test {
 protected:
  static constexpr GroupId kGroup = 5;
  static constexpr BlockNumber kNumber = MakeBlockNumber(kGroup, uint64_t{1} << 47);

  void SetUp() override { block_ = WriteBlock(GenerateBytes(1, Buffer::kPageSize)); }

  Block WriteBlock(const std::string& data) {
    const Version version = farm_.GetMembership(0).GetVersionClock().IssueVersion();
    const Block block = data.empty() ? MakeTombstone({kNumber, 1}, version)
                                     : MakeBlock(kNumber, version, Buffer::CopyFrom(data));
    CHECK(farm_.RunTask(0, farm_.GetNode(0)->GetIncarnation()->block_client->Write({block})));
    return block;
  }

  void CallStore(size_t replica_index, auto call) {
    const size_t node = farm_.ListReplicaIndexes(kGroup).at(replica_index);
    ASSERT_TRUE(farm_.RunTask(node, call(farm_.GetStore(node))));
  }

  void ExpectViolationOnSecondReplica(const std::string& text, auto call) {
    CallStore(0, call);
    EXPECT_THAT(farm_.GetLastCopyViolations(), IsEmpty());
    CallStore(1, call);
    EXPECT_THAT(farm_.GetLastCopyViolations(), ElementsAre(HasSubstr(text)));
  }

  static Task<Result<>> DropGroup(store::BlockStore& store) { return store.DropGroup(kGroup); }

  TestFarm farm_;
  Block block_;
};

TEST_F(LastCopyCheckerTest, DetectsDrop) { ExpectViolationOnSecondReplica("DropGroup", DropGroup); }

TEST_F(LastCopyCheckerTest, DetectsPrune) {
  ExpectViolationOnSecondReplica(
      "Prune", [this](auto& store) { return store.Prune({{block_.range, block_.version}}); });
}

TEST_F(LastCopyCheckerTest, DetectsRevert) {
  ExpectViolationOnSecondReplica("RevertBlock", [this](auto& store) {
    return store.RevertBlock(MakeBlock(kNumber, block_.version - 1, block_.data), block_.version);
  });
}

TEST_F(LastCopyCheckerTest, DetectsPlaceholder) {
  ExpectViolationOnSecondReplica("placeholder", [this](auto& store) {
    return store.Write({store::MakeCorruptBlock({block_.range, block_.version + 1})}, {});
  });
}

TEST_F(LastCopyCheckerTest, CorruptCopyDoesNotCount) {
  // In the journal, parity would repair the block.
  CallStore(0, [](store::BlockStore& store) { return store.RefreshDigests(); });
  sim_runtime::SimulatedDisk& disk =
      farm_.GetMachine(farm_.ListReplicaIndexes(kGroup)[0]).GetDisk();
  for (const auto& [page_index, page] : disk.CopyImage()) {
    const size_t offset =
        std::string_view(page->data(), page->size()).find(block_.data.GetView().substr(0, 16));
    if (offset != std::string_view::npos) disk.FlipBit((page_index * page->size()) + offset);
  }
  CallStore(1, DropGroup);
  EXPECT_THAT(farm_.GetLastCopyViolations(), ElementsAre(HasSubstr("DropGroup")));
}

TEST_F(LastCopyCheckerTest, AcceptsDiscardByClient) {
  WriteBlock("");
  EXPECT_THAT(farm_.GetLastCopyViolations(), IsEmpty());
}

}  // namespace
}  // namespace wutong::sim
