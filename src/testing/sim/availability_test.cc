// What the other nodes, and a node that is isolated, experience during a fault.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "cluster/edits/write_sets.h"
#include "cluster/protocol.h"
#include "sim/fault_test_fixture.h"
#include "sim/random_workload.h"

namespace wutong::sim {
namespace {

using testing::IsEmpty;

TEST(IsolatedNodeTest, ServesNothingFromCacheWithoutMajority) {
  constexpr size_t kReader = 3;
  FaultTestFarm farm;
  farm.Call(0, &PathClient::WriteFile, "/changed", "old");
  EXPECT_EQ(farm.Call(kReader, &PathClient::ReadFile, "/changed"), "old");
  EXPECT_EQ(GetErrno(farm.TryCall(kReader, &PathClient::ReadFile, "/created")), ENOENT);

  farm.SetIsolated(kReader, true);
  farm.Call(0, &PathClient::WriteFile, "/changed", "new");
  farm.Call(0, &PathClient::WriteFile, "/created", "new");
  EXPECT_LE(farm.GetFileSystem(kReader).GetLeaseDeadline(), farm.GetMachine(kReader).GetTime());
  const std::array reads{farm.StartCall(kReader, &PathClient::ReadFile, "/changed"),
                         farm.StartCall(kReader, &PathClient::ReadFile, "/created")};
  farm.RunFor(60s);
  for (const auto& read : reads) EXPECT_FALSE(read->has_value());
  farm.SetIsolated(kReader, false);
  for (const auto& read : reads) EXPECT_EQ(farm.WaitForCall(read).value_or("an error"), "new");
}

// The parameter is whether the replicas are down; otherwise only the reader cannot reach them.
class UnreachableReplicasTest : public testing::TestWithParam<bool> {};

TEST_P(UnreachableReplicasTest, ReadStallsUntilReplicaReturns) {
  const ScopedRuleRemoval removal("calls_are_relayed");
  FaultTestFarm farm({.node_count = 8, .diskless_node_count = 1});
  constexpr size_t kReader = 7;
  // Two failed controllers would stop the whole cluster, so the first replica is not one.
  constexpr size_t kWriter = 3;
  farm.Call(kWriter, &PathClient::MakeDirectory, "/directory");
  farm.Call(kWriter, &PathClient::WriteFile, "/directory/file", "contents");
  const std::vector<size_t> replicas = farm.ListReplicaIndexes(
      GetGroupId(farm.Call(kWriter, &PathClient::GetAttributes, "/directory").inode));
  ASSERT_THAT(replicas, testing::Contains(kWriter));
  for (const size_t index : replicas) {
    GetParam() ? farm.KillNode(index)
               : farm.GetSimulator().Partition(farm.GetMachine(kReader), farm.GetMachine(index));
  }

  const auto read = farm.StartCall(kReader, &PathClient::ReadFile, "/directory/file");
  farm.RunFor(90s);
  EXPECT_FALSE(read->has_value());
  farm.GetSimulator().GetNetwork().Heal();
  for (const size_t index : replicas) {
    if (GetParam()) farm.StartNode(index);
  }
  EXPECT_EQ(farm.WaitForCall(read).value_or("an error"), "contents");
}

INSTANTIATE_TEST_SUITE_P(Faults, UnreachableReplicasTest, testing::Bool());

// The requests that controllers have received, by method.
std::vector<int64_t> CountControllerRequests(bool runs_load) {
  FaultTestFarm farm({.node_count = 5});
  farm.RunFor(5s);
  const auto count_requests = [&] {
    std::vector<int64_t> counts;
    for (rpc::MethodId method = cluster::JoinRequest::kMethod;
         method <= cluster::OperatorChangeRequest::kMethod; ++method) {
      counts.push_back(farm.SumMetric(fmt::format("rpc_method_{}_requests_total", method)));
    }
    return counts;
  };
  const Duration end_time = farm.GetSimulator().GetTime() + 10s;
  std::vector<int64_t> counts = count_requests();
  std::optional<RandomWorkload> workload;
  if (runs_load) {
    workload.emplace(farm).RunBursts(9s);
    EXPECT_GT(workload->GetHistory().operations.size(), 1000);
  }
  farm.RunFor(end_time - farm.GetSimulator().GetTime());
  std::ranges::transform(count_requests(), counts, counts.begin(), std::minus());
  return counts;
}

TEST(ControllerTrafficTest, FileOperationsSendNothingToController) {
  const std::vector<int64_t> idle_counts = CountControllerRequests(false);
  EXPECT_GT(idle_counts[cluster::HeartbeatRequest::kMethod - cluster::JoinRequest::kMethod], 0);
  EXPECT_EQ(CountControllerRequests(true), idle_counts);
}

// The failed node's 16 groups get 16 new masters, and its other 16 replicas get substitutes.
TEST(FailoverTrafficTest, NodesWithoutLocksOpenNoConnectionToNewMasters) {
  constexpr int64_t kNodeCount = 60;
  constexpr size_t kFailedNode = 5;
  FaultTestFarm farm({.node_count = kNodeCount});
  farm.Call(kFailedNode, &PathClient::MakeDirectory, "/directory");
  farm.Call(kFailedNode, &PathClient::WriteFile, "/directory/file", "contents");
  farm.RunFor(5s);
  farm.GetMachine(kFailedNode).Pause();
  const int64_t attempt_count = farm.SumMetric("rpc_connection_attempts_total");
  EXPECT_EQ(farm.Call(0, &PathClient::ReadFile, "/directory/file"), "contents");
  farm.RunFor(5s);
  const int64_t new_count = farm.SumMetric("rpc_connection_attempts_total") - attempt_count;
  fmt::print("connection_attempt_count={}\n", new_count);
  EXPECT_LT(new_count, 3 * kNodeCount);
}

// The writer has open, locked files whose inodes are in groups with one dead and one paused
// replica.
class UnavailableInodeTest : public testing::Test {
 protected:
  static constexpr size_t kWriter = 6;
  static constexpr size_t kCreator = 3;

  void SetUp() override {
    std::vector<size_t> replicas;
    for (size_t index = 0; files_.size() < 200; ++index) {
      const std::string path = fmt::format("/{}", index);
      farm_.Call(kCreator, &PathClient::WriteFile, path, "");
      const fs::InodeNumber inode = farm_.Call(kCreator, &PathClient::GetAttributes, path).inode;
      if (replicas.empty()) replicas = farm_.ListReplicaIndexes(GetGroupId(inode));
      const bool is_affected = farm_.ListReplicaIndexes(GetGroupId(inode)) == replicas;
      const fs::HandleId handle = farm_.Call(kWriter, &PathClient::Open, path, O_WRONLY);
      ASSERT_TRUE(WriteAndSync(handle));
      (is_affected ? files_[inode] : available_handle_) = handle;
    }
    farm_.KillAndRecover(replicas.front(), kWriter);
    farm_.RunFor(5s);
    farm_.GetMachine(replicas.back()).Pause();
  }

  bool WriteAndSync(fs::HandleId handle) {
    const auto call =
        farm_.StartTask(kWriter, [](PathClient client, fs::HandleId handle) -> Task<Result<>> {
          CO_TRY(co_await client.Write(handle, 0, "frame"));
          co_return co_await client.GetFileSystem().SyncFile(handle);
        }(PathClient(farm_.GetFileSystem(kWriter)), handle));
    return farm_.GetSimulator().RunUntil([&] { return call->has_value(); }, 6s) && **call;
  }

  FaultTestFarm farm_{
      {.node_count = 7, .diskless_node_count = 1, .node = {.memory_budget_bytes = 64 * kMiB}}};
  std::map<fs::InodeNumber, fs::HandleId> files_;
  fs::HandleId available_handle_ = 0;
};

TEST_F(UnavailableInodeTest, SyncNeedsOnlyTheLog) {
  EXPECT_TRUE(WriteAndSync(files_.begin()->second));
}

TEST_F(UnavailableInodeTest, ChangesLeaveLogMemoryForOtherGroups) {
  farm_.RunFor(6s);
  for (const auto& [inode, handle] : files_) {
    farm_.StartTask(kWriter, farm_.GetFileSystem(kWriter).SetExtendedAttribute(
                                 inode, "user.data", std::string(60'000, 'x'), 0));
    farm_.RunFor(20ms);
  }
  EXPECT_TRUE(WriteAndSync(available_handle_));
}

TEST(DurabilityTest, FilesClosedWhileNodeIsDownSurviveLossOfTheirWriter) {
  constexpr size_t kDownNode = 3;
  constexpr size_t kWriter = 4;
  FaultTestFarm farm({.node_count = 5});
  farm.Call(kDownNode, &PathClient::MakeDirectory, "/frames");
  farm.KillAndRecover(kDownNode, 0);
  Tree expected{{"/frames/", ""}};
  for (size_t i = 0; i < 100; ++i) {
    const std::string path = fmt::format("/frames/{}", i);
    expected[path] = GenerateBytes(i, i % 20 == 0 ? 3 * kMiB : i * 300);
    farm.Call(kWriter, &PathClient::WriteFile, path, expected[path]);
  }
  farm.KillNode(kWriter, /*is_power_loss=*/true);
  farm.RestoreDisk(kWriter, {});
  farm.StartNode(kDownNode);
  EXPECT_TRUE(farm.ReadTree(0) == expected);
  // The merge of a group that holds none of the files still waits for the writer.
  farm.RunFor(cluster::kMergeDelay + 1s);
  farm.ExpectClean();
}

TEST(InterruptedWritesTest, ListsOnlyFilesWithUnflushedWrites) {
  constexpr size_t kWriter = 3;
  FaultTestFarm farm;
  farm.Call(0, &PathClient::MakeDirectory, "/frames");
  farm.Call(0, &PathClient::WriteFile, "/frames/truncated", "old");
  farm.Call(kWriter, &PathClient::WriteFile, "/frames/closed", "complete");
  farm.Call(kWriter, &PathClient::Open, "/frames/closed", O_RDONLY);
  farm.Call(kWriter, &PathClient::Open, "/frames/truncated", O_WRONLY | O_TRUNC);
  const fs::HandleId handle =
      farm.Call(kWriter, &PathClient::Open, "/frames/partial", O_WRONLY | O_CREAT);
  farm.Call(kWriter, &PathClient::Write, handle, 0, "first half");
  farm.RunFor(200ms);
  farm.KillAndRecover(kWriter, 0);

  const auto list_records = [&](size_t index, bool removes_them) {
    return farm
        .RunTask(index,
                 farm.GetFileSystem(index).ListInterruptedWrites({.removes_records = removes_them}))
        .value()
        .records;
  };
  for (const bool removes_them : {false, true}) {
    const std::vector<fs::InterruptedWrites> records = list_records(1, removes_them);
    ASSERT_EQ(records.size(), 1);
    EXPECT_EQ(records[0].node_name, farm.GetMachine(kWriter).GetName());
    EXPECT_THAT(records[0].paths,
                testing::UnorderedElementsAre(testing::Pair(testing::_, "/frames/partial"),
                                              testing::Pair(testing::_, "/frames/truncated")));
  }
  EXPECT_THAT(list_records(2, false).at(0).paths,
              testing::ElementsAre(testing::Pair(testing::_, "/frames/partial")));
  farm.Call(0, &PathClient::Unlink, "/frames/partial");
  EXPECT_THAT(list_records(2, false), IsEmpty());
}

TEST(InterruptedWritesTest, OmitsAFileThatAPeerRewritesAtOnce) {
  constexpr size_t kWriter = 3;
  for (const bool is_crash : {false, true}) {
    for (size_t peer = 0; peer < kWriter; ++peer) {
      SCOPED_TRACE(fmt::format("is_crash={} peer={}", is_crash, peer));
      FaultTestFarm farm;
      farm.Call(0, &PathClient::WriteFile, "/frame", "old");
      const fs::HandleId handle =
          farm.Call(kWriter, &PathClient::Open, "/frame", O_WRONLY | O_TRUNC);
      // These writes advance the writer's version clock.
      const fs::HandleId log = farm.Call(kWriter, &PathClient::Open, "/log", O_WRONLY | O_CREAT);
      farm.RunFor(100ms);
      for (size_t offset = 0; offset < 1000; ++offset) {
        farm.Call(kWriter, &PathClient::Write, log, offset, "x");
      }
      if (is_crash) {
        farm.GetMachine(kWriter).Pause();
      } else {
        farm.RunTask(kWriter,
                     farm.GetFileSystem(kWriter).Close(handle, fs::CloseKind::kInterrupted));
      }
      farm.Call(peer, &PathClient::WriteFile, "/frame", "complete");
      farm.Call(peer, &PathClient::Unlink, "/log");
      farm.RunFor(20s);
      const auto page = farm.RunTask(0, farm.GetFileSystem(0).ListInterruptedWrites({}));
      EXPECT_THAT(page.value().records, IsEmpty());
    }
  }
}

// The writer reaches the directory by its inode number, as a process does its working directory.
TEST(InterruptedWritesTest, ListsFullPathIfWriterHadNotCachedTheAncestors) {
  constexpr size_t kWriter = 3;
  FaultTestFarm farm;
  for (const char* path : {"/show", "/show/shot", "/show/shot/frames"}) {
    farm.Call(0, &PathClient::MakeDirectory, path);
  }
  const fs::InodeNumber directory =
      farm.Call(0, &PathClient::GetAttributes, "/show/shot/frames").inode;
  ASSERT_TRUE(
      farm.RunTask(kWriter, farm.GetFileSystem(kWriter).Create(directory, "partial", {S_IFREG})));
  farm.RunFor(200ms);
  farm.KillAndRecover(kWriter, 0);

  const std::vector<fs::InterruptedWrites> records =
      farm.RunTask(1, farm.GetFileSystem(1).ListInterruptedWrites({})).value().records;
  ASSERT_EQ(records.size(), 1);
  EXPECT_THAT(records[0].paths,
              testing::ElementsAre(testing::Pair(testing::_, "/show/shot/frames/partial")));
}

}  // namespace
}  // namespace wutong::sim
