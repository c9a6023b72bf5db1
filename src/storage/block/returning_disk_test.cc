// A disk that was removed, or displaced by an old copy, still counts for a merge when it returns.
#include <gtest/gtest.h>

#include "block_testing/block_scenario.h"

namespace wutong::block {
namespace {

class ReturningDiskTest : public testing::Test {
 protected:
  ReturningDiskTest() {
    cluster_.StartHealthy();
    cluster_.WriteText(1, "old");
    old_disk_ = cluster_.CopyDisk(0);
    cluster_.WriteText(1, "new");
    cluster_.GetSimulator().RunFor(10s);
  }

  void StopNode(size_t index) {
    cluster_.KillAndFence(index);
    cluster_.GetSimulator().RunFor(10s);
  }
  // Returns whether the group is available afterwards.
  bool StartWithDisk(DiskSnapshot disk) {
    cluster_.RestoreDisk(0, std::move(disk));
    cluster_.Start(0);
    cluster_.GetSimulator().RunFor(2min);
    return cluster_.GetLatestMap().IsWritable(cluster_.GetGroup());
  }
  // Removes node 0, and loses the other replica before the repair ends.
  void RemoveNodeAndLosePartner() {
    StopNode(0);
    cluster_.GetHooks(cluster_.GetSecondIndex()).before_listing = [](BlockRange) -> Task<> {
      co_await Sleep(1h);
    };
    ASSERT_TRUE(cluster_.RequestChange(cluster::RemoveNode{cluster_.GetMachine(0).GetName()}));
    cluster_.WriteText(2, "later");
    StopNode(cluster_.GetSecondIndex());
  }

  BlockScenario cluster_;
  DiskSnapshot old_disk_;
};

TEST_F(ReturningDiskTest, CurrentDiskCountsAfterAnOldCopy) {
  StopNode(cluster_.GetSecondIndex());
  StopNode(0);
  const DiskSnapshot current_disk = cluster_.CopyDisk(0);
  EXPECT_FALSE(StartWithDisk(old_disk_));
  StopNode(0);
  // The old copy now has a higher write counter than the current disk.
  EXPECT_FALSE(StartWithDisk(cluster_.CopyDisk(0)));
  StopNode(0);
  ASSERT_TRUE(StartWithDisk(current_disk));
  EXPECT_EQ(cluster_.ReadText(1), "new");
}

TEST_F(ReturningDiskTest, CurrentDiskDoesNotCountForWritesToTheOldCopy) {
  StopNode(0);
  const DiskSnapshot current_disk = cluster_.CopyDisk(0);
  cluster_.GetHooks(0).before_listing = [](BlockRange) -> Task<> { co_await Sleep(1h); };
  ASSERT_TRUE(StartWithDisk(old_disk_));
  cluster_.WriteText(1, "newest");
  cluster_.Kill(cluster_.GetSecondIndex());
  StopNode(0);
  cluster_.GetHooks(0) = {};
  cluster_.RestoreDisk(cluster_.GetSecondIndex(), {});
  cluster_.Start(cluster_.GetSecondIndex());
  EXPECT_FALSE(StartWithDisk(current_disk));
}

TEST_F(ReturningDiskTest, DiskOfRemovedNodeCounts) {
  RemoveNodeAndLosePartner();
  ASSERT_TRUE(StartWithDisk(cluster_.CopyDisk(0)));
  EXPECT_EQ(cluster_.ReadText(1), "new");
  EXPECT_EQ(cluster_.ReadText(2), "later");
}

TEST_F(ReturningDiskTest, OldCopyOfRemovedNodeDoesNotCount) {
  RemoveNodeAndLosePartner();
  EXPECT_FALSE(StartWithDisk(old_disk_));
  StopNode(0);
  EXPECT_FALSE(StartWithDisk(cluster_.CopyDisk(0)));
}

}  // namespace
}  // namespace wutong::block
