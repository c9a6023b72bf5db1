// The file system's part of a restart that keeps the open files. See docs/restarts.md.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include "sim/farm_test_fixture.h"
#include "sim/restart_steps.h"

namespace wutong::sim {
namespace {

constexpr size_t kPeer = 3;
constexpr size_t kRestarting = 4;  // Neither is a controller.
constexpr file_lock::LockedRange kExclusive{file_lock::FileLockType::kExclusive};

Task<> StoreErrno(Task<Result<>> call, std::optional<int>& posix_errno) {
  posix_errno = GetErrno(co_await call);
}

class RestartFarm : public TestFarm {
 public:
  RestartFarm() : TestFarm({.node_count = 5}) {
    Call(kPeer, &PathClient::WriteFile, "/file", "old");
    handle = Call(kRestarting, &PathClient::Open, "/file", O_RDWR);
  }

  void EndFirstProcess() { saved_ = StopForRestart(*this, kRestarting); }
  void StartNextProcess() { StartWithSavedFiles(*this, kRestarting, saved_); }

  void LockFile() {
    ASSERT_TRUE(RunTask(kRestarting,
                        GetFileSystem(kRestarting).SetFileLock({kExclusive, 1, handle}, nullptr)));
  }

  // Opens a new file whose inode has these replicas.
  void OpenFileWithReplicas(const std::vector<size_t>& indexes) {
    for (size_t count = 0; count < 5000; ++count) {
      const std::string path = fmt::format("/asset{}", count);
      Call(indexes[count % indexes.size()], &PathClient::WriteFile, path, "contents");
      const auto inode = Call(kRestarting, &PathClient::GetAttributes, path).inode;
      if (!std::ranges::is_permutation(ListReplicaIndexes(GetGroupId(inode)), indexes)) continue;
      Call(kRestarting, &PathClient::Open, path, O_RDONLY);
      return;
    }
    ADD_FAILURE() << "no new inode has the expected replicas";
  }

  void StartLockOnPeer(std::optional<int>& posix_errno) {
    const fs::HandleId peer_handle = Call(kPeer, &PathClient::Open, "/file", O_RDONLY);
    GetMachine(kPeer).GetScope().Spawn(StoreErrno(
        GetFileSystem(kPeer).SetFileLock({kExclusive, 1, peer_handle}, nullptr), posix_errno));
  }

  fs::HandleId handle = 0;

 private:
  Buffer saved_;
};

// Returns the errno of a peer's attempt during the restart.
std::optional<int> TryLockDuringRestart() {
  RestartFarm farm;
  farm.LockFile();
  farm.EndFirstProcess();
  std::optional<int> posix_errno;
  farm.StartLockOnPeer(posix_errno);
  farm.GetSimulator().RunFor(5s);
  farm.StartNextProcess();
  farm.Call(kRestarting, &PathClient::Write, farm.handle, 0, "new");
  farm.GetSimulator().RunFor(1s);
  return posix_errno;
}

TEST(RestartTest, PeerGetsNoFileLockOfRestartingNode) {
  EXPECT_EQ(TryLockDuringRestart(), EAGAIN);
  const ScopedRuleRemoval removal("restart_reserves_locks");
  EXPECT_EQ(TryLockDuringRestart(), 0);
}

TEST(RestartTest, LockIsLostIfReservationExpires) {
  RestartFarm farm;
  farm.LockFile();
  farm.EndFirstProcess();
  std::optional<int> posix_errno;
  farm.StartLockOnPeer(posix_errno);
  ASSERT_TRUE(farm.GetSimulator().RunUntil([&] { return posix_errno == 0; }, 35s));
  farm.StartNextProcess();
  EXPECT_EQ(GetErrno(farm.TryCall(kRestarting, &PathClient::Write, farm.handle, 0, "new")), EIO);
  EXPECT_EQ(farm.Call(kRestarting, &PathClient::ReadFile, "/file"), "old");
  EXPECT_EQ(farm.GetFileSystem(kRestarting).ListUnreclaimedLockPaths(),
            std::vector<std::string>{"/file"});
}

TEST(RestartTest, CloseOnPeerWaitsUnder6SecondsForFailedRestart) {
  for (const bool is_isolated : {false, true}) {
    RestartFarm farm;
    farm.EndFirstProcess();
    farm.GetSimulator().GetNetwork().SetIsolated(farm.GetMachine(kRestarting).GetNetwork(),
                                                 is_isolated);
    const Duration start_time = farm.GetSimulator().GetTime();
    for (int count = 0; count < 10; ++count)
      farm.Call(kPeer, &PathClient::WriteFile, "/file", "new");
    EXPECT_LT((farm.GetSimulator().GetTime() - start_time) / 1ms, 6000);
  }
}

// An expected failure: a restart with over 1,024 open files reserves every older file.
TEST(RestartTest, CloseOnPeerDoesNotWaitForRestartOfNodeWithOnlyOtherFilesOpen) {
  RestartFarm farm;
  farm.Call(0, &PathClient::WriteFile, "/unopened", "old");
  for (size_t index = 0; index < 1100; ++index) {
    const std::string path = fmt::format("/asset{}", index);
    farm.Call(kRestarting, &PathClient::WriteFile, path, "");
    farm.Call(kRestarting, &PathClient::Open, path, O_RDONLY);
  }
  farm.EndFirstProcess();
  const Duration start_time = farm.GetSimulator().GetTime();
  farm.Call(kPeer, &PathClient::WriteFile, "/unopened", "new");
  const int64_t elapsed_ms = (farm.GetSimulator().GetTime() - start_time) / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(elapsed_ms, 1000), "elapsed_ms");
}

TEST(RestartTest, CloseOnPeerWaitsForSlowRestart) {
  RestartFarm farm;
  const Address address = farm.GetNode(kRestarting)->GetRpcEndpoint().GetAddress();
  farm.EndFirstProcess();
  // This stands for a process that is opening its disks.
  auto& machine = farm.GetMachine(kRestarting);
  auto endpoint =
      rpc::CreateRpcEndpoint(machine, machine.GetNetwork(), address, address, nullptr).value();
  std::optional<int> posix_errno;
  PathClient client(farm.GetFileSystem(kPeer));
  farm.GetMachine(kPeer).GetScope().Spawn(
      StoreErrno(client.WriteFile("/file", "new"), posix_errno));
  farm.GetSimulator().RunFor(15s);
  EXPECT_EQ(posix_errno, std::nullopt);
  endpoint.reset();
  farm.StartNextProcess();
  EXPECT_TRUE(farm.GetSimulator().RunUntil([&] { return posix_errno == 0; }, 5s));
}

TEST(RestartTest, LockOutlastsFailureOfOtherReplica) {
  RestartFarm farm;
  farm.LockFile();
  farm.OpenFileWithReplicas({kPeer, kRestarting});
  farm.EndFirstProcess();
  farm.KillNode(kPeer, /*is_power_loss=*/true);
  farm.GetSimulator().RunFor(1s);
  const Duration start_time = farm.GetSimulator().GetTime();
  farm.StartNextProcess();
  farm.Call(kRestarting, &PathClient::Write, farm.handle, 0, "new");
  EXPECT_LT(farm.GetSimulator().GetTime() - start_time, 6s);
  EXPECT_TRUE(farm.GetFileSystem(kRestarting).ListUnreclaimedLockPaths().empty());
}

TEST(RestartTest, OpenFileInUnavailableGroupIsObstacleForLockHolder) {
  RestartFarm farm;
  farm.LockFile();
  farm.OpenFileWithReplicas({2, kPeer});
  farm.KillNode(2);
  farm.KillNode(kPeer);
  farm.GetSimulator().RunFor(5s);
  const auto get_obstacle = [](node::Node& node) -> Task<std::string> {
    co_return node.GetFileSystem().AdvanceHandover().value_or("");
  };
  EXPECT_TRUE(farm.RunTask(kRestarting, get_obstacle(*farm.GetNode(kRestarting)))
                  .contains("its group is unavailable"));
}

TEST(RestartTest, StartWithoutSavedFilesEndsReservation) {
  RestartFarm farm;
  farm.LockFile();
  farm.EndFirstProcess();
  std::optional<int> posix_errno;
  farm.StartLockOnPeer(posix_errno);
  farm.StartNode(kRestarting);
  EXPECT_TRUE(farm.GetSimulator().RunUntil([&] { return posix_errno == 0; }, 3s));
}

// Returns the errno of a read after the restart.
int ReadFileThatPeerHasUnlinked(bool is_unlinked_during_restart) {
  RestartFarm farm;
  if (!is_unlinked_during_restart) farm.Call(kPeer, &PathClient::Unlink, "/file");
  farm.EndFirstProcess();
  if (is_unlinked_during_restart) farm.Call(kPeer, &PathClient::Unlink, "/file");
  farm.GetSimulator().RunFor(10s);
  farm.StartNextProcess();
  farm.GetSimulator().RunFor(10s);
  const int posix_errno = GetErrno(farm.TryCall(kRestarting, &PathClient::Read, farm.handle, 0, 3));
  std::ignore = farm.TryCall(kRestarting, &PathClient::Close, farm.handle);
  farm.ExpectOnlyRootAfterFrees();
  return posix_errno;
}

TEST(RestartTest, UnlinkedFileStaysUntilItIsClosed) {
  for (const bool is_unlinked_during_restart : {false, true}) {
    EXPECT_EQ(ReadFileThatPeerHasUnlinked(is_unlinked_during_restart), 0);
    const ScopedRuleRemoval removal("restart_reserves_inodes");
    EXPECT_EQ(ReadFileThatPeerHasUnlinked(is_unlinked_during_restart), ESTALE);
  }
}

TEST(RestartTest, OpenFileIsListedOnlyIfNextProcessCrashes) {
  RestartFarm farm;
  const auto count_records = [&farm] {
    farm.GetSimulator().RunFor(10s);
    return farm.RunTask(0, farm.GetFileSystem(0).ListInterruptedWrites({}))->records.size();
  };
  farm.Call(kRestarting, &PathClient::Write, farm.handle, 0, "new");
  farm.EndFirstProcess();
  EXPECT_EQ(farm.Call(kPeer, &PathClient::ReadFile, "/file"), "new");
  farm.StartNextProcess();
  EXPECT_EQ(count_records(), 0);
  farm.KillNode(kRestarting);
  EXPECT_EQ(count_records(), 1);
}

}  // namespace
}  // namespace wutong::sim
