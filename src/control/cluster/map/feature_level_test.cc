#include "cluster/map/feature_level.h"

#include <gtest/gtest.h>

namespace wutong::cluster {
namespace {

constexpr uint64_t kAbsenceTicks = 600;
constexpr uint32_t kOldLevel = 3;  // Of release 0.3.0.

TEST(FeatureLevelTest, RisesOnceEveryNodeSupportsIt) {
  ClusterMap map;
  map.nodes[0].max_feature_level = 1000;
  map.nodes[1].max_feature_level = kOldLevel;
  RaiseFeatureLevel(map, kAbsenceTicks);
  EXPECT_EQ(map.feature_level, kOldLevel);
  map.nodes.erase(1);
  RaiseFeatureLevel(map, kAbsenceTicks);
  EXPECT_EQ(map.feature_level, rpc::SupportedVersions::feature_levels.max);
  EXPECT_TRUE(CheckFeatureLevel(map, {.max = 1000, .min = 0}));
  EXPECT_FALSE(CheckFeatureLevel(map, {.max = 0, .min = 0}));
  EXPECT_FALSE(CheckFeatureLevel(map, {.max = 1000, .min = 1000}));
}

TEST(FeatureLevelTest, StoredMapRisesToMinimumOnceUnsupportedProgramsAreFenced) {
  for (const uint32_t level : {0, 1, 2}) {
    ClusterMap map{.feature_level = level};
    map.nodes[0] = {.incarnation = 1, .is_controller = true, .max_feature_level = level};
    EXPECT_TRUE(CheckFeatureLevel(map, rpc::SupportedVersions::feature_levels));
    EXPECT_FALSE(CheckMinFeatureLevel(level));
    RaiseFeatureLevel(map, kAbsenceTicks);
    EXPECT_EQ(map.feature_level, level);
    map.nodes[0].incarnation = 0;
    RaiseFeatureLevel(map, kAbsenceTicks);
    EXPECT_EQ(map.feature_level, kOldLevel);
  }
}

TEST(FeatureLevelTest, RefusesUnsupportedProgramsAtTheirOwnLevel) {
  for (const uint32_t level : {1, 2}) {
    ClusterMap map{.feature_level = level};
    map.nodes[0].max_feature_level = level;
    EXPECT_FALSE(CheckFeatureLevel(map, {.max = level, .min = 0}));
    EXPECT_TRUE(CheckFeatureLevel(map, {.max = kOldLevel, .min = 0}));
  }
}

// Nodes 0 and 1 run this release and store the only group. Node 2 has an earlier release, and has
// been down for kAbsenceTicks.
class AbsentNodeLevelTest : public testing::Test {
 protected:
  static constexpr DiskId kAbsentDisk{2};

  AbsentNodeLevelTest() {
    for (NodeId node = 0; node < 3; ++node) map_.disks[DiskId(node)].node = node;
    for (NodeId node = 0; node < 2; ++node) {
      map_.nodes[node] = {.incarnation = node + Incarnation{1}, .max_feature_level = 1000};
      GetGroup().write_set.push_back({.node = node, .disk = DiskId(node), .is_complete = true});
    }
    map_.nodes[2] = {.fence_tick = map_.tick - kAbsenceTicks, .max_feature_level = kOldLevel};
    GetGroup().absent_disks = {kAbsentDisk};
  }

  GroupRecord& GetGroup() { return map_.groups.front(); }
  uint32_t RaiseLevel() {
    RaiseFeatureLevel(map_, kAbsenceTicks);
    return map_.feature_level;
  }

  ClusterMap map_{.groups = {GroupRecord()}, .tick = 1000, .feature_level = kOldLevel};
};

TEST_F(AbsentNodeLevelTest, IgnoresAndThenRefusesTheNode) {
  EXPECT_EQ(RaiseLevel(), rpc::SupportedVersions::feature_levels.max);
  EXPECT_FALSE(CheckFeatureLevel(map_, {.max = kOldLevel, .min = 0}));
}

TEST_F(AbsentNodeLevelTest, CountsRecentlyFencedNode) {
  ++map_.nodes[2].fence_tick;
  EXPECT_EQ(RaiseLevel(), kOldLevel);
}

TEST_F(AbsentNodeLevelTest, CountsRunningNode) {
  map_.nodes[2].incarnation = 3;
  EXPECT_EQ(RaiseLevel(), kOldLevel);
}

TEST_F(AbsentNodeLevelTest, CountsController) {
  map_.nodes[2].is_controller = true;
  EXPECT_EQ(RaiseLevel(), kOldLevel);
}

TEST_F(AbsentNodeLevelTest, CountsMemberOfPastWriteSet) {
  GetGroup().past_write_sets = {{.members = {{kAbsentDisk}}}};
  EXPECT_EQ(RaiseLevel(), kOldLevel);
}

TEST_F(AbsentNodeLevelTest, CountsNodeUntilItsGroupIsRepaired) {
  GetGroup().write_set.back().is_complete = false;
  EXPECT_EQ(RaiseLevel(), kOldLevel);
}

}  // namespace
}  // namespace wutong::cluster
