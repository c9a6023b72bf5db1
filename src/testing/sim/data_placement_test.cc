// In which groups files are stored.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "fs/caching/metadata_reader.h"
#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kWriter = 3;

class PlacementFarm : public FaultTestFarm {
 public:
  PlacementFarm() : FaultTestFarm({.node_count = 5, .disk_size = kGiB}) {}

  GroupId GetInodeGroup(const std::string& path) {
    return GetGroupId(Call(kWriter, &PathClient::GetAttributes, path).inode);
  }

  std::set<GroupId> ListDataGroups(const std::string& path) {
    const auto inode = ReadBlock<fs::Inode>(Call(kWriter, &PathClient::GetAttributes, path).inode);
    std::set<GroupId> groups;
    for (uint32_t index = 0; index * fs::kPageSpan < inode.status.size; ++index) {
      const fs::MapPage page =
          index == 0 ? inode.first_page : ReadBlock<fs::MapPage>(inode.GetPageNumber(index));
      for (const fs::Extent& extent : page.extents) groups.insert(GetGroupId(extent.block));
    }
    return groups;
  }

  void AppendToFile(const std::string& path, size_t write_count, size_t write_size) {
    const fs::HandleId handle = Call(kWriter, &PathClient::Open, path, O_WRONLY | O_CREAT);
    for (size_t i = 0; i < write_count; ++i) {
      Call(kWriter, &PathClient::Write, handle, std::nullopt, std::string(write_size, 'x'));
    }
    Call(kWriter, &PathClient::Close, handle);
  }

 private:
  template <typename T>
  T ReadBlock(BlockNumber number) {
    const Block block = RunTask(kWriter, GetFileSystem(kWriter).ReadMetadataBlock(number)).value();
    return fs::DecodeBlock<T>(block).value();
  }
};

TEST(DataPlacementTest, FileUsesOneGroupUpTo256MiB) {
  PlacementFarm farm;
  farm.AppendToFile("/frame", 1, 64 * kKiB);
  for (int i = 0; i < 40; ++i) {  // The log moves on.
    farm.AppendToFile(fmt::format("/{}", i), 1, 256 * kKiB);
    farm.RunFor(100ms);
  }
  farm.ReadTree(0);  // The writer loses its cached inode.
  farm.AppendToFile("/frame", 15, 64 * kKiB);
  farm.AppendToFile("/frame", 255, kMiB);
  EXPECT_EQ(farm.ListDataGroups("/frame").size(), 1);
  farm.AppendToFile("/frame", 1, kMiB);
  EXPECT_EQ(farm.ListDataGroups("/frame").size(), 2);
}

TEST(DataPlacementTest, FileLeavesAGroupThatLosesAReplica) {
  PlacementFarm farm;
  farm.AppendToFile("/frame", 2, kMiB);
  farm.KillAndRecover(farm.ListReplicaIndexes(*farm.ListDataGroups("/frame").begin()).back(),
                      kWriter);
  farm.AppendToFile("/frame", 8, kMiB);
  EXPECT_EQ(farm.ListDataGroups("/frame").size(), 2);
}

TEST(DataPlacementTest, FewLargeFilesDependOnAnyOneGroup) {
  PlacementFarm farm;
  std::map<GroupId, int> file_counts;
  for (int i = 0; i < 12; ++i) {
    const std::string path = fmt::format("/{}", i);
    farm.AppendToFile(path, 16, kMiB);
    std::set<GroupId> groups = farm.ListDataGroups(path);
    groups.insert(farm.GetInodeGroup(path));
    for (const GroupId group : groups) EXPECT_LE(++file_counts[group], 2);
  }
}

TEST(DataPlacementTest, SmallFilesSpreadEvenlyAndNeedNoSecondFlush) {
  constexpr int kFileCount = 1536;
  PlacementFarm farm;
  std::map<GroupId, int> data_counts;
  std::map<GroupId, int> inode_counts;
  for (int i = 0; i < kFileCount; ++i) {
    const std::string path = fmt::format("/{}", i);
    farm.AppendToFile(path, 1, 64 * kKiB);
    ++data_counts[*farm.ListDataGroups(path).begin()];
    ++inode_counts[farm.GetInodeGroup(path)];
    farm.RunFor(40ms);
  }
  for (const std::map<GroupId, int>& counts : {data_counts, inode_counts}) {
    EXPECT_EQ(counts.size(), 16);
    for (const auto [group, count] : counts) EXPECT_NEAR(count, kFileCount / 16.0, 32);
  }
  EXPECT_EQ(farm.SumMetric("wal_attachment_bytes_total"), kFileCount * 64 * kKiB);
  EXPECT_EQ(farm.SumMetric("wal_separate_attachments_total"), 0);
  EXPECT_EQ(farm.SumMetric("wal_moves_total"), 0);
  farm.ExpectClean();
}

constexpr size_t kLargeNodeCount = 32;

// Each node creates a file while it knows `get_utilization` as that of each disk. Returns the
// groups of their inodes, by node index.
std::vector<GroupId> CreateFileOnEachNode(
    FaultTestFarm& farm, const std::function<double(cluster::DiskId)>& get_utilization) {
  std::vector<GroupId> groups;
  for (size_t index = 0; index < kLargeNodeCount; ++index) {
    for (const auto& [disk, record] : farm.GetLatestMap().disks) {
      farm.GetMembership(index).RecordDiskUtilization(
          disk, static_cast<uint8_t>(get_utilization(disk) * cluster::kMaxEncodedUtilization));
    }
    const std::string path = fmt::format("/{}", index);
    farm.Call(index, &PathClient::WriteFile, path, "frame");
    groups.push_back(GetGroupId(farm.Call(index, &PathClient::GetAttributes, path).inode));
  }
  return groups;
}

TEST(DataPlacementTest, TwoEmptierDisksDoNotGetFilesOfAllNodes) {
  ExpectRuleIsNeeded("spill_is_spread", [] {
    FaultTestFarm farm({.node_count = kLargeNodeCount});
    const cluster::GroupRecord emptier = farm.GetLatestMap().groups.back();
    const std::vector<GroupId> groups = CreateFileOnEachNode(farm, [&](cluster::DiskId disk) {
      return emptier.FindReplica(disk) != nullptr ? 0.1 : 0.5;
    });
    return std::set(groups.begin(), groups.end()).size() == kLargeNodeCount;
  });
}

TEST(DataPlacementTest, NodeOfLargeClusterAvoidsItsFullerDisk) {
  FaultTestFarm farm({.node_count = kLargeNodeCount});
  const cluster::ClusterMap map = farm.GetLatestMap();
  const NodeId fuller_node = farm.GetMembership(kWriter).GetNodeId();
  const auto get_utilization = [&](cluster::DiskId disk) {
    return map.disks.at(disk).node == fuller_node ? 0.5 : 0.1;
  };
  for (const GroupId group : CreateFileOnEachNode(farm, get_utilization)) {
    EXPECT_EQ(std::ranges::count(map.groups[group].write_set, fuller_node, &cluster::Replica::node),
              0);
  }
}

}  // namespace
}  // namespace wutong::sim
