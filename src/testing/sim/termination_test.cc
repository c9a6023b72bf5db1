// Commands that ask every node, while an ephemeral node is terminated every 2 s.
#include <gmock/gmock.h>

#include "fs/pending_work.h"
#include "sim/restart_steps.h"
#include "sim/snapshot_farm.h"

namespace wutong::sim {
namespace {

using cluster::SnapshotPhase;

constexpr size_t kStorageNodeCount = 5;
constexpr size_t kNodeCount = kStorageNodeCount + 30;
constexpr size_t kWriter = 3;

class TerminationFarm : public SnapshotFarm {
 public:
  TerminationFarm()
      : SnapshotFarm({.node_count = kNodeCount,
                      .diskless_node_count = kNodeCount - kStorageNodeCount,
                      .are_diskless_nodes_ephemeral = true}) {}

  // Terminates the first node at once. Returns how long `has_ended` has taken to hold.
  Duration TerminateNodesUntil(const std::function<bool()>& has_ended, Duration interval = 2s) {
    const Duration start_time = GetSimulator().GetTime();
    while (next_index_ < kNodeCount) {
      KillNode(next_index_++, /*is_power_loss=*/true);
      if (GetSimulator().RunUntil(has_ended, interval)) break;
    }
    return GetSimulator().GetTime() - start_time;
  }

  PendingCall<void> StartSnapshotUntilPhase(SnapshotPhase phase) {
    // The phase cannot end before the first termination.
    GetMachine(next_index_).GetNetwork().SetExtraLatency(50ms);
    const auto creation = StartChange(kWriter, cluster::CreateSnapshot{1, "monday"});
    CHECK(GetSimulator().RunUntil([&] { return GetTable(kWriter).FindInPhase(phase) != nullptr; },
                                  10s));
    return creation;
  }

 private:
  size_t next_index_ = kStorageNodeCount;
};

class SnapshotTerminationTest : public testing::TestWithParam<SnapshotPhase> {};

TEST_P(SnapshotTerminationTest, EachPhaseWaitsForItsOwnParticipants) {
  TerminationFarm farm;
  farm.Call(kWriter, &PathClient::WriteFile, "/frame", "old");
  const auto creation = farm.StartSnapshotUntilPhase(GetParam());
  EXPECT_LT(farm.TerminateNodesUntil([&] { return creation->has_value(); }), 12s);
  ASSERT_TRUE(farm.WaitForCall(creation));
  farm.Call(kWriter, &PathClient::WriteFile, "/frame", "new");
  ASSERT_TRUE(farm.TryRequest(fs::ListSnapshotsRequest{}));  // As each reader does first.
  EXPECT_EQ(farm.Read(1, "/frame"), "old");
}

INSTANTIATE_TEST_SUITE_P(Phases, SnapshotTerminationTest,
                         testing::Values(SnapshotPhase::kPreparing, SnapshotPhase::kStarting,
                                         SnapshotPhase::kSettling));

TEST(TerminationTest, WriteWaitsForOneFenceInSnapshot) {
  TerminationFarm farm;
  farm.Call(kWriter, &PathClient::WriteFile, "/frame", "old");
  farm.StartSnapshotUntilPhase(SnapshotPhase::kStarting);
  const auto write = farm.StartCall(kWriter, &PathClient::WriteFile, "/frame", "new");
  const Duration wait_time = farm.TerminateNodesUntil([&] { return write->has_value(); });
  EXPECT_GT(wait_time, 2s);
  EXPECT_LT(wait_time, 4s);
  EXPECT_TRUE(farm.WaitForCall(write));
}

TEST(TerminationTest, FailureOfDriverAddsNoSecondFenceToStartOfSnapshot) {
  TerminationFarm farm;
  const size_t driver = farm.GetIndex(0);
  if (farm.FindActiveController() == driver) {
    farm.KillAndRecover(driver, kWriter);
    farm.StartNode(driver);
    ASSERT_TRUE(farm.WaitUntilHealthy());
  }
  ASSERT_NE(farm.FindActiveController(), driver);
  ASSERT_NE(driver, kWriter);
  farm.StartSnapshotUntilPhase(SnapshotPhase::kStarting);
  farm.KillNode(driver, /*is_power_loss=*/true);
  const auto has_started = [&] {
    return farm.GetTable(kWriter).FindInPhase(SnapshotPhase::kStarting) == nullptr;
  };
  EXPECT_LT(farm.TerminateNodesUntil(has_started), 4s);
}

TEST(TerminationTest, PendingWorkHasOrphansOfNodesThatNeverAnswer) {
  TerminationFarm farm;
  // The reader keeps each orphan from being freed.
  std::vector<fs::InodeNumber> orphans;
  for (size_t index = kStorageNodeCount; index < kStorageNodeCount + 3; ++index) {
    farm.Call(index, &PathClient::WriteFile, "/scratch", std::string(kMiB, 'x'));
    orphans.push_back(farm.Call(kWriter, &PathClient::GetAttributes, "/scratch").inode);
    farm.Call(kWriter, &PathClient::Open, "/scratch", O_RDONLY);
    farm.Call(index, &PathClient::Unlink, "/scratch");
  }
  const auto work = farm.StartTask(0, fs::CollectPendingWork(farm.GetMembership(0)));
  EXPECT_LT(farm.TerminateNodesUntil([&] { return work->has_value(); }), 5s);
  EXPECT_THAT(farm.WaitForCall(work).value().orphans, testing::IsSupersetOf(orphans));
  farm.ExpectClean();
}

// Each fence advances the tick by which the reservation expires.
TEST(TerminationTest, RestartReservesFilesWithinOneFence) {
  for (const Duration interval : {2000ms, 300ms}) {
    SCOPED_TRACE(interval / 1ms);
    TerminationFarm farm;
    farm.Call(0, &PathClient::WriteFile, "/scene", "old");
    const fs::HandleId handle = farm.Call(kWriter, &PathClient::Open, "/scene", O_RDONLY);
    const Duration start_time = farm.GetSimulator().GetTime();
    farm.TerminateNodesUntil([&] { return farm.GetSimulator().GetTime() > start_time + 3s; },
                             interval);
    Buffer saved;
    farm.GetMachine(kWriter).GetScope().Spawn(SaveFilesAndLeave(*farm.GetNode(kWriter), saved));
    ASSERT_LT(farm.TerminateNodesUntil([&] { return !saved.empty(); }, interval), 4s);
    farm.RunFor(1s);
    farm.KillNode(kWriter);
    farm.Call(0, &PathClient::Unlink, "/scene");
    StartWithSavedFiles(farm, kWriter, saved);
    EXPECT_EQ(farm.Call(kWriter, &PathClient::Read, handle, 0, 3), "old");
  }
}

}  // namespace
}  // namespace wutong::sim
