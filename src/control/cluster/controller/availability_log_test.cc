#include "cluster/controller/availability_log.h"

#include <gtest/gtest.h>

namespace wutong::cluster {
namespace {

TEST(AvailabilityLogTest, NamesGroupsAndAbsentNodesOncePerChange) {
  ClusterMap map{.epoch = 7};
  GroupRecord healthy_group;
  for (const NodeId node : {0, 1}) {
    const auto disk = static_cast<DiskId>(node);
    map.nodes[node].name = fmt::format("node{}", node);
    map.disks[disk].node = node;
    map.disks[disk].state = DiskState::kOnline;
    healthy_group.assigned_disks.push_back(disk);
    healthy_group.write_set.push_back({node, disk, 1, /*is_complete=*/true});
  }
  map.groups.assign(3, healthy_group);
  AvailabilityLog log;
  EXPECT_EQ(log.DescribeChange(map), std::nullopt);

  map.disks[DiskId{1}].state = DiskState::kOffline;
  for (const GroupId group : {0, 2}) map.groups[group].write_set.pop_back();
  EXPECT_EQ(log.DescribeChange(map),
            "2 groups are unavailable in epoch 7: groups=0,2 absent_nodes=node1");
  EXPECT_EQ(log.DescribeChange(map), std::nullopt);
  map.groups.assign(3, healthy_group);
  EXPECT_EQ(log.DescribeChange(map), "every group is available in epoch 7");
}

}  // namespace
}  // namespace wutong::cluster
