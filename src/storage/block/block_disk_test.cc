#include "block/block_disk.h"

#include <gtest/gtest.h>

#include "block_testing/block_scenario.h"
#include "store/reserved_group.h"

namespace wutong::block {
namespace {

TEST(BlockDiskTest, LoadsLastSavedMapOfAnySize) {
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.GetSimulator().RunFor(5s);
  const std::shared_ptr<store::BlockStore> store(std::shared_ptr<void>(), &cluster.GetStore(0));
  const std::vector<GroupId> groups = store->ListGroups();
  char letter = 'a';
  for (const size_t size : {(2 * kMaxBlockSize) + 1, kMaxBlockSize, size_t{100}}) {
    BlockDisk writer(store);
    ASSERT_TRUE(cluster.RunTask(0, writer.LoadMap()));
    const std::string contents(size, letter++);
    ASSERT_TRUE(cluster.RunTask(0, writer.SaveMap(Buffer::CopyFrom(contents))));
    BlockDisk reader(store);
    EXPECT_TRUE(cluster.RunTask(0, reader.LoadMap()).value().GetView() == contents) << size;
  }
  EXPECT_EQ(store->ListGroups(), groups);
}

TEST(BlockDiskTest, SavedMapEndsDeltasOfEarlierProcess) {
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.GetSimulator().RunFor(5s);
  const std::shared_ptr<store::BlockStore> store(std::shared_ptr<void>(), &cluster.GetStore(0));
  for (const std::string contents : {"first", "second"}) {
    BlockDisk writer(store);
    ASSERT_TRUE(cluster.RunTask(0, writer.LoadMap()));
    ASSERT_TRUE(cluster.RunTask(0, writer.SaveMap(Buffer::CopyFrom("map"))));
    BlockDisk reader(store);
    EXPECT_TRUE(cluster.RunTask(0, reader.LoadMapDeltas()).value().empty());
    for (const std::string& deltas : {std::string("earlier"), contents}) {
      ASSERT_TRUE(cluster.RunTask(0, writer.SaveMapDeltas(Buffer::CopyFrom(deltas))));
    }
    EXPECT_EQ(cluster.RunTask(0, reader.LoadMapDeltas()).value().GetView(), contents);
  }
}

// No replica can repair the map's range, so the next save must replace it.
TEST(BlockDiskTest, SaveReplacesAMapInALostRange) {
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.GetSimulator().RunFor(5s);
  const std::shared_ptr<store::BlockStore> store(std::shared_ptr<void>(), &cluster.GetStore(0));
  ASSERT_TRUE(cluster.RunTask(0, store->MarkDamaged({GetGroupRange(store::kReservedGroup), 1000})));
  for (const size_t size : {size_t{100}, kMaxBlockSize + 1}) {
    BlockDisk writer(store);
    EXPECT_EQ(IsCorrupt(cluster.RunTask(0, writer.LoadMap())), size == 100);
    const std::string contents(size, 'a');
    ASSERT_TRUE(cluster.RunTask(0, writer.SaveMap(Buffer::CopyFrom(contents))));
    BlockDisk reader(store);
    EXPECT_TRUE(cluster.RunTask(0, reader.LoadMap()).value().GetView() == contents) << size;
    EXPECT_TRUE(reader.GetStatus().damaged_groups.empty());
  }
}

}  // namespace
}  // namespace wutong::block
