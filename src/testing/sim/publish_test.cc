#include <fcntl.h>

#include "cluster/protocol.h"
#include "sim/farm_test_fixture.h"

namespace wutong::sim {
namespace {

std::string GetFrameName(size_t node, size_t frame) { return fmt::format("{}.{}", node, frame); }

std::string GetFrameData(size_t node, size_t frame) {
  return GenerateBytes((node << 32) + frame, frame % 5 == 0 ? 40 * kKiB : 1 + (frame * 97 % 4096));
}

Task<> PublishFrames(PathClient client, size_t node, size_t frame_count, size_t& finished_count) {
  for (size_t frame = 0; frame < frame_count; ++frame) {
    const std::string path = "/shot/" + GetFrameName(node, frame);
    const bool uses_rename = frame % 2 == 1;
    EXPECT_TRUE(
        co_await client.WriteFile(uses_rename ? path + ".tmp" : path, GetFrameData(node, frame)));
    if (uses_rename) EXPECT_TRUE(co_await client.Rename(path + ".tmp", path));
  }
  ++finished_count;
}

// Every node publishes into /shot at once. Returns the simulated time that it took.
Duration PublishFromAllNodes(TestFarm& farm, size_t frame_count) {
  farm.Call(0, &PathClient::MakeDirectory, "/shot");
  const Duration start = farm.GetSimulator().GetTime();
  size_t finished_count = 0;
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) {
    farm.GetMachine(i).GetScope().Spawn(
        PublishFrames(PathClient(farm.GetFileSystem(i)), i, frame_count, finished_count));
  }
  CHECK(farm.GetSimulator().RunUntil([&] { return finished_count == farm.GetNodeCount(); }, 600s));
  return farm.GetSimulator().GetTime() - start;
}

void VerifyFrames(TestFarm& farm, size_t frame_count) {
  std::vector<std::string> expected_names;
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) {
    for (size_t frame = 0; frame < frame_count; ++frame) {
      expected_names.push_back(GetFrameName(i, frame));
      EXPECT_TRUE(farm.Call((i + 1) % farm.GetNodeCount(), &PathClient::ReadFile,
                            "/shot/" + expected_names.back()) == GetFrameData(i, frame));
    }
  }
  std::ranges::sort(expected_names);
  EXPECT_EQ(farm.Call(1, &PathClient::ListDirectory, "/shot"), expected_names);
  farm.ExpectClean();
}

TEST(PublishTest, EveryNodeReadsTheFramesOfAnother) {
  for (const bool uses_name_locks : {true, false}) {
    TestFarm farm({.node_count = 8, .node = {.file_system = {.uses_name_locks = uses_name_locks}}});
    PublishFromAllNodes(farm, 40);
    VerifyFrames(farm, 40);
  }
}

TEST(PublishTest, FramesSurviveAPowerLossOfAllNodes) {
  TestFarm farm({.node_count = 5});
  PublishFromAllNodes(farm, 30);
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) farm.KillNode(i, /*is_power_loss=*/true);
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) farm.StartNode(i);
  ASSERT_TRUE(farm.WaitUntilHealthy());
  VerifyFrames(farm, 30);
}

TEST(PublishTest, RestartedNodeReportsSeveralMergedGroupsPerRequest) {
  TestFarm farm({.node_count = 5});
  PublishFromAllNodes(farm, 2);
  const std::string metric =
      fmt::format("rpc_method_{}_requests_total", cluster::ChangeMapRequest::kMethod);
  const int64_t initial_count = farm.SumMetric(metric);
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) farm.KillNode(i, /*is_power_loss=*/true);
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) farm.StartNode(i);
  ASSERT_TRUE(farm.WaitUntilHealthy());
  EXPECT_GT(farm.SumMetric(metric), initial_count);
  EXPECT_LT(farm.SumMetric(metric) - initial_count, farm.GetLatestMap().groups.size());
}

TEST(PublishTest, InodeNumbersOfDifferentGroupsDifferInTheBitsThatTheKernelHashes) {
  constexpr uint64_t kHashedBitMask = (uint64_t{1} << 36) - 1;
  TestFarm farm({.node_count = 8});
  PublishFromAllNodes(farm, 1);
  std::set<uint64_t> hashed_values;
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) {
    const std::string path = "/shot/" + GetFrameName(i, 0);
    hashed_values.insert(farm.Call(0, &PathClient::GetAttributes, path).inode & kHashedBitMask);
  }
  EXPECT_EQ(hashed_values.size(), farm.GetNodeCount());
}

TEST(PublishTest, LargeClusterSpreadsDirectoriesAndSurvivesAPowerLossBeforeTheHomeWrites) {
  TestFarm farm({.node_count = 64, .disk_size = 64 * kMiB});
  std::set<NodeId> masters;
  for (int i = 0; i < 20; ++i) {
    const std::string path = fmt::format("/{}", i);
    farm.Call(5, &PathClient::MakeDirectory, path);
    const fs::InodeNumber inode = farm.Call(5, &PathClient::GetAttributes, path).inode;
    masters.insert(*farm.GetLatestMap().groups[GetGroupId(inode)].GetPrimary());
  }
  EXPECT_GE(masters.size(), 10);
  PublishFromAllNodes(farm, 6);
  farm.KillNode(5, /*is_power_loss=*/true);
  farm.StartNode(5);
  ASSERT_TRUE(farm.WaitUntilHealthy());
  EXPECT_EQ(farm.Call(1, &PathClient::ListDirectory, "/").size(), 21);
  VerifyFrames(farm, 6);
}

TEST(PublishTest, ConnectionsOpenedInAdvanceOutlastTheIdleTimeout) {
  for (const bool connects_in_advance : {false, true}) {
    TestFarm farm({.node_count = 12,
                   .disk_size = 64 * kMiB,
                   .node = {.connects_in_advance = connects_in_advance}});
    farm.GetSimulator().RunFor(5s);
    // A heartbeat that finds a call pending probes that peer, on a control connection.
    const auto count_attempts = [&] {
      return farm.SumMetric("rpc_connection_attempts_total") -
             farm.SumMetric("rpc_control_connection_attempts_total");
    };
    const int64_t attempt_count = count_attempts();
    const int64_t total_count = farm.SumMetric("rpc_connection_attempts_total");
    farm.GetSimulator().RunFor(21min);
    PublishFromAllNodes(farm, 10);
    EXPECT_EQ(count_attempts() == attempt_count, connects_in_advance);
    EXPECT_EQ(farm.SumMetric("rpc_connection_attempts_total") <= total_count + 3,
              connects_in_advance);
  }
}

Task<> PollAttributes(fs::FileSystem& file_system, fs::InodeNumber inode) {
  for (;; co_await Sleep(20ms)) EXPECT_TRUE(co_await file_system.GetAttributes(inode));
}

int64_t CountScansOfPollingReaders(TestFarm& farm) {
  const fs::InodeNumber directory = farm.Call(0, &PathClient::GetAttributes, "/shot").inode;
  const int64_t scan_count = farm.SumMetric("lock_master_scans_total");
  for (size_t i = 0; i < 8 * farm.GetNodeCount(); ++i) {
    farm.GetMachine(i / 8).GetScope().Spawn(PollAttributes(farm.GetFileSystem(i / 8), directory));
  }
  // Only requests that overlap can share a scan, and a cached scan takes no simulated time. The
  // pauses stand for the CPU time during which requests queue up.
  for (int count = 0; count < 20'000; ++count) {
    for (size_t i = 0; i < farm.GetNodeCount(); ++i) farm.GetMachine(i).Pause();
    farm.GetSimulator().RunFor(250us);
    for (size_t i = 0; i < farm.GetNodeCount(); ++i) farm.GetMachine(i).Resume();
    farm.GetSimulator().RunFor(250us);
  }
  return farm.SumMetric("lock_master_scans_total") - scan_count;
}

TEST(PublishTest, ReadersOfAFormerlySharedDirectoryShareTheScanOfItsTimes) {
  constexpr size_t kNodeCount = 24;
  TestFarm farm({.node_count = kNodeCount, .disk_size = 64 * kMiB});
  PublishFromAllNodes(farm, 4);
  const int64_t scan_count = CountScansOfPollingReaders(farm);
  EXPECT_GT(scan_count, 0);
  EXPECT_LE(scan_count, kNodeCount);
}

TEST(PublishTest, ReadersOfASettledDirectoryShareTheScanOfItsTimes) {
  constexpr size_t kNodeCount = 24;
  TestFarm farm({.node_count = kNodeCount, .disk_size = 64 * kMiB});
  PublishFromAllNodes(farm, 4);
  farm.Call(0, &PathClient::GetAttributes, "/shot");
  farm.GetSimulator().RunFor(1s);
  farm.Call(0, &PathClient::Close, farm.Call(0, &PathClient::Open, "/shot", O_RDONLY));
  farm.GetSimulator().RunFor(10s);
  const int64_t scan_count = CountScansOfPollingReaders(farm);
  EXPECT_GT(scan_count, 0);
  EXPECT_LT(scan_count, kNodeCount - 1);
}

// Needs several GiB and minutes.
TEST(PublishTest, DISABLED_ThousandNodesSurviveFailuresAndAPowerLoss) {
  constexpr size_t kFrameCount = 4;
  TestFarm farm({.node_count = 1000, .disk_size = 64 * kMiB});
  auto record_time = [&farm, previous = Duration()](const char* step) mutable {
    const Duration now = farm.GetSimulator().GetTime();
    fmt::print(stderr, "{}: {} ms of simulated time\n", step,
               (now - std::exchange(previous, now)) / 1ms);
  };
  record_time("start");
  PublishFromAllNodes(farm, kFrameCount);
  record_time("publish");

  const std::set<size_t> failed_indexes = {*farm.FindActiveController(), 100, 300, 500, 700};
  for (const size_t index : failed_indexes) farm.KillNode(index, /*is_power_loss=*/true);
  for (const size_t index : failed_indexes) farm.StartNode(index);
  ASSERT_TRUE(farm.WaitUntilHealthy());
  record_time("restart of five nodes");
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) {
    EXPECT_EQ(farm.GetMetric(i, "node_incarnations_total"), 1 + failed_indexes.count(i))
        << "node " << i;
  }

  for (size_t i = 0; i < farm.GetNodeCount(); ++i) farm.KillNode(i, /*is_power_loss=*/true);
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) farm.StartNode(i);
  ASSERT_TRUE(farm.WaitUntilHealthy());
  record_time("restart of all nodes");
  VerifyFrames(farm, kFrameCount);
}

TEST(PublishTest, FirstReplicaIsOnTheCreatorAndSecondElsewhere) {
  TestFarm farm({.node_count = 5});
  for (size_t creator = 0; creator < farm.GetNodeCount(); ++creator) {
    const std::string path = fmt::format("/{}", creator);
    farm.Call(creator, &PathClient::WriteFile, path, GenerateBytes(creator, 3 * kMiB));
    ASSERT_TRUE(farm.RunTask(creator, farm.GetFileSystem(creator).Synchronize()));
    const fs::InodeNumber inode = farm.Call(creator, &PathClient::GetAttributes, path).inode;
    const auto read_local_block = [&](size_t index, BlockNumber number) {
      return farm.RunTask(index, farm.GetStore(index).Read({number})).value();
    };
    std::vector<BlockNumber> numbers = {inode};
    const fs::Inode stored = DecodeTagged<fs::Inode>(read_local_block(creator, inode).data).value();
    for (const fs::Extent& extent : stored.first_page.extents) numbers.push_back(extent.block);
    ASSERT_EQ(numbers.size(), 4);

    for (const BlockNumber number : numbers) {
      const cluster::GroupRecord& group =
          farm.GetMembership(creator).GetMap().groups[GetGroupId(number)];
      EXPECT_EQ(farm.GetIndex(*group.GetPrimary()), creator);
      EXPECT_TRUE(read_local_block(creator, number).IsPresent());
      size_t copy_count = 0;
      for (size_t i = 0; i < farm.GetNodeCount(); ++i) {
        copy_count += read_local_block(i, number).IsPresent();
      }
      EXPECT_EQ(copy_count, 2);
    }
  }
}

// The kernel leaves this check to the node if it takes the target for absent.
TEST(PublishTest, RenameOfFileOntoItsAncestorGivesEnotempty) {
  TestFarm farm({.node_count = 3});
  for (const char* path : {"/shot", "/shot/take", "/other"})
    farm.Call(0, &PathClient::MakeDirectory, path);
  farm.Call(0, &PathClient::WriteFile, "/shot/take/frame", "data");
  const auto rename_onto = [&](const std::string& target) {
    return GetErrno(
        farm.TryCall(1, &PathClient::Rename, "/shot/take/frame", target, fs::RenameMode::kReplace));
  };
  EXPECT_EQ(rename_onto("/shot/take"), ENOTEMPTY);
  EXPECT_EQ(rename_onto("/shot"), ENOTEMPTY);
  EXPECT_EQ(rename_onto("/other"), EISDIR);
}

TEST(PublishTest, LargeSharedDirectoryListsAndEmpties) {
  constexpr size_t kFrameCount = 1200;
  TestFarm farm({.node_count = 3});
  PublishFromAllNodes(farm, kFrameCount);
  VerifyFrames(farm, kFrameCount);
  EXPECT_EQ(GetErrno(farm.TryCall(2, &PathClient::RemoveDirectory, "/shot")), ENOTEMPTY);
  for (const std::string& name : farm.Call(0, &PathClient::ListDirectory, "/shot")) {
    farm.Call(name.size() % 3, &PathClient::Unlink, "/shot/" + name);
  }
  farm.Call(2, &PathClient::RemoveDirectory, "/shot");
  farm.ExpectOnlyRootAfterFrees();
}

}  // namespace
}  // namespace wutong::sim
