// A disk that has acknowledged a write has saved the epoch of that write.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/safety_rules.h"
#include "block_testing/block_scenario.h"
#include "store/reserved_group.h"

namespace wutong::block {
namespace {

class MapSaveScenario : public BlockScenario {
 public:
  explicit MapSaveScenario(uint64_t disk_size = kGiB) {
    disk_bytes = disk_size;
    StartHealthy();
    GetSimulator().RunFor(5s);
  }

  void StartEpoch() {
    cluster::Membership& writer = GetMembership(GetClientIndex());
    CHECK(RunTask(GetClientIndex(), writer.ChangeMap(cluster::SetLogGroups{GetGroup()})));
    epoch_ = writer.GetMap().epoch;
  }

  // Returns whether a disk that has acknowledged the write has the epoch of StartEpoch afterwards.
  bool WriteAndFindEpoch() {
    WriteText(1, "acknowledged");
    return std::ranges::any_of(std::array{size_t{0}, GetSecondIndex()}, [this](size_t index) {
      return RunTask(index, GetNode(index).disks->LoadLatestMap()).epoch >= epoch_;
    });
  }

 private:
  Epoch epoch_ = 0;
};

// A small write overtakes the save of a large map in the same way.
bool HasEpochAfterSlowSave() {
  MapSaveScenario cluster;
  for (const size_t index : {size_t{0}, cluster.GetSecondIndex()}) {
    cluster.GetHooks(index).before_write = [](BlockNumber number) -> Task<> {
      if (GetGroupId(number) == store::kReservedGroup) co_await Sleep(600ms);
    };
  }
  cluster.StartEpoch();
  return cluster.WriteAndFindEpoch();
}

TEST(MapSaveTest, WriteWaitsForSlowSave) {
  EXPECT_TRUE(HasEpochAfterSlowSave());
  const ScopedRuleRemoval removal("write_waits_for_map_save");
  EXPECT_FALSE(HasEpochAfterSlowSave());
}

TEST(MapSaveTest, StalledDiskSavesEpochWhenItResumes) {
  MapSaveScenario cluster;
  const std::array indexes{size_t{0}, cluster.GetSecondIndex()};
  for (const size_t index : indexes) cluster.GetMachine(index).GetDisk().SetHung(true);
  cluster.StartEpoch();
  ASSERT_TRUE(cluster.WaitUntil([&] {
    return std::ranges::none_of(
        indexes, [&](size_t index) { return cluster.GetStore(index).IsMakingProgress(); });
  }));
  cluster.StartEpoch();
  cluster.GetSimulator().RunFor(150ms);
  for (const size_t index : indexes) cluster.GetMachine(index).GetDisk().SetHung(false);
  EXPECT_TRUE(cluster.WriteAndFindEpoch());
}

// An expected failure: the failed save is repeated only with the next epoch.
TEST(MapSaveTest, FullDiskSavesEpochWhenSpaceIsFreed) {
  MapSaveScenario cluster(/*disk_size=*/32 * kMiB);
  constexpr uint64_t kFirstIndex = 100;
  const std::array indexes{size_t{0}, cluster.GetSecondIndex()};
  for (const size_t index : indexes) {
    uint64_t block_index = kFirstIndex;
    for (const size_t size : {64 * kKiB, 4 * kKiB, size_t{100}}) {
      const std::string text(size, 'x');
      while (cluster.RunTask(
          index, cluster.GetStore(index).Write({cluster.MakeTextBlock(block_index, text)}, {}))) {
        ++block_index;
      }
    }
  }
  cluster.StartEpoch();
  cluster.GetSimulator().RunFor(1s);
  cluster.DiscardBlocks(kFirstIndex, 100);
  const bool has_epoch = cluster.WriteAndFindEpoch();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_epoch), "has_epoch");
}

}  // namespace
}  // namespace wutong::block
