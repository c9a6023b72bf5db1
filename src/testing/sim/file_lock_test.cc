#include <fcntl.h>

#include <random>

#include "file_lock/file_lock_client.h"
#include "sim/farm_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr file_lock::LockedRange kExclusive{file_lock::FileLockType::kExclusive};
constexpr file_lock::LockedRange kUnlocked{file_lock::FileLockType::kUnlocked};
constexpr size_t kMaster = 3;  // Creates the file, and is not a controller.

// Every node has /file open.
class LockFarm : public TestFarm {
 public:
  explicit LockFarm(uint64_t seed = 1) : TestFarm({.seed = seed, .node_count = 6}) {
    Call(kMaster, &PathClient::WriteFile, "/file", "0");
    for (size_t i = 0; i < GetNodeCount(); ++i) {
      handles.push_back(Call(i, &PathClient::Open, "/file", O_RDWR));
    }
  }

  // Returns the errno.
  int TryLock(size_t index, file_lock::LockedRange range, uint64_t owner = 1) {
    return GetErrno(
        RunTask(index, GetFileSystem(index).SetFileLock({range, owner, handles[index]}, nullptr)));
  }

  // Stores the errno in `result`.
  void StartBlockingLock(size_t index, Event& interrupt, std::optional<int>& result) {
    GetMachine(index).GetScope().Spawn(StoreErrno(
        GetFileSystem(index).SetFileLock({kExclusive, 1, handles[index]}, &interrupt), result));
    GetSimulator().RunFor(100ms);
  }

  void PauseUntilFenced(size_t index) {
    const Incarnation incarnation = GetMembership(index).GetIncarnation();
    GetMachine(index).Pause();
    CHECK(GetSimulator().RunUntil([&] { return !GetMembership(0).GetMap().IsLive(incarnation); },
                                  60s));
  }

  std::vector<fs::HandleId> handles;

 private:
  static Task<> StoreErrno(Task<Result<>> task, std::optional<int>& result) {
    result = GetErrno(co_await task);
  }
};

TEST(FileLockTest, ConflictsDependOnRangeTypeAndKind) {
  LockFarm farm;
  EXPECT_EQ(farm.TryLock(0, {file_lock::FileLockType::kExclusive, 10, 19}), 0);
  EXPECT_EQ(farm.TryLock(0, {file_lock::FileLockType::kShared, 19, 30}, /*owner=*/2), EAGAIN);
  EXPECT_EQ(farm.TryLock(1, {file_lock::FileLockType::kShared, 19, 30}), EAGAIN);
  EXPECT_EQ(farm.TryLock(1, {file_lock::FileLockType::kExclusive, 20, 30}), 0);
  EXPECT_EQ(farm.TryLock(2, {.type = file_lock::FileLockType::kExclusive, .is_flock = true}), 0);
  EXPECT_EQ(farm.TryLock(0, {file_lock::FileLockType::kShared, 15, 19}), 0);
  EXPECT_EQ(farm.TryLock(2, {file_lock::FileLockType::kShared, 15, 19}), 0);
  const auto conflict =
      farm.RunTask(4, farm.GetFileSystem(4).FindConflictingFileLock(
                          {{file_lock::FileLockType::kShared, 0, 19}, 1, farm.handles[4]}));
  EXPECT_EQ(conflict.value(), (file_lock::FileLock{{file_lock::FileLockType::kExclusive, 10, 14}}));
}

TEST(FileLockTest, RefusesLocksBeyondTheLimit) {
  LockFarm farm;
  const uint64_t end = 2 * file_lock::kMaxFileLockCountPerInode;
  for (uint64_t offset = 0; offset < end; offset += 2) {
    ASSERT_EQ(farm.TryLock(kMaster, {file_lock::FileLockType::kShared, offset, offset}), 0);
  }
  EXPECT_EQ(farm.TryLock(kMaster, {file_lock::FileLockType::kShared, end, end}), ENOLCK);
  EXPECT_EQ(farm.TryLock(kMaster, kUnlocked), 0);
  EXPECT_EQ(farm.TryLock(0, kExclusive), 0);
}

TEST(FileLockTest, WaitersAreServedInOrderAndCanBeInterrupted) {
  LockFarm farm;
  std::array<Event, 3> interrupts;
  std::array<std::optional<int>, 3> results;
  ASSERT_EQ(farm.TryLock(5, kExclusive), 0);
  for (size_t i = 0; i < 3; ++i) farm.StartBlockingLock(i, interrupts[i], results[i]);
  interrupts[0].Set();
  ASSERT_EQ(farm.TryLock(5, kUnlocked), 0);
  farm.GetSimulator().RunFor(30s);
  EXPECT_EQ(results, (std::array<std::optional<int>, 3>{EINTR, 0, std::nullopt}));
  ASSERT_EQ(farm.TryLock(1, kUnlocked), 0);
  farm.GetSimulator().RunFor(10ms);
  EXPECT_EQ(results[2], 0);
}

int TryLockAfterMasterDeath() {
  LockFarm farm;
  EXPECT_EQ(farm.TryLock(4, kExclusive), 0);
  const fs::InodeNumber inode = farm.Call(0, &PathClient::GetAttributes, "/file").inode;
  EXPECT_EQ(farm.GetMembership(0).GetMap().groups[GetGroupId(inode)].GetPrimary(),
            farm.GetMembership(kMaster).GetNodeId());
  farm.KillNode(kMaster);
  return farm.TryLock(5, kExclusive);
}

TEST(FileLockTest, NewMasterRebuildsLocksFromReports) {
  EXPECT_EQ(TryLockAfterMasterDeath(), EAGAIN);
  const ScopedRuleRemoval removal("file_lock_reports");
  EXPECT_EQ(TryLockAfterMasterDeath(), 0);
}

TEST(FileLockTest, WaiterGetsLockAndUnlockedDataOfDeadNode) {
  LockFarm farm;
  ASSERT_EQ(farm.TryLock(4, kExclusive), 0);
  ASSERT_TRUE(farm.TryCall(4, &PathClient::Write, farm.handles[4], 0, "1"));
  ASSERT_EQ(farm.TryLock(4, {file_lock::FileLockType::kShared}), 0);
  Event interrupt;
  std::optional<int> result;
  farm.StartBlockingLock(5, interrupt, result);
  EXPECT_EQ(result, std::nullopt);
  farm.KillNode(4);
  ASSERT_TRUE(farm.GetSimulator().RunUntil([&] { return result == 0; }, 30s));
  EXPECT_EQ(farm.Call(5, &PathClient::ReadFile, "/file"), "1");
}

// Returns the errno of the old holder's close, and the final contents.
std::pair<int, std::string> CloseAfterLosingLock() {
  LockFarm farm;
  EXPECT_EQ(farm.TryLock(4, kExclusive), 0);
  EXPECT_TRUE(farm.TryCall(4, &PathClient::Write, farm.handles[4], 0, "late"));
  farm.PauseUntilFenced(4);
  EXPECT_EQ(farm.TryLock(5, kExclusive), 0);
  EXPECT_EQ(farm.Call(5, &PathClient::ReadFile, "/file"), "0");
  farm.GetMachine(4).Resume();
  const int close_errno = GetErrno(farm.TryCall(4, &PathClient::Close, farm.handles[4]));
  return {close_errno, farm.Call(4, &PathClient::ReadFile, "/file")};
}

TEST(FileLockTest, FencedHolderFailsAndItsWritesAreDropped) {
  EXPECT_EQ(CloseAfterLosingLock(), std::pair(EIO, std::string("0")));
  const ScopedRuleRemoval removal("lost_file_locks");
  EXPECT_EQ(CloseAfterLosingLock(), std::pair(0, std::string("late")));
}

struct CounterHistory {
  std::set<int> confirmed_values;
  size_t running_count = 0;
  bool is_stopping = false;
};

Task<Result<int>> IncrementUnderLock(PathClient client, fs::HandleId handle) {
  Event interrupt;
  fs::FileSystem& file_system = client.GetFileSystem();
  CO_TRY(co_await file_system.SetFileLock({kExclusive, handle, handle}, &interrupt));
  const int value = std::stoi(CO_TRY(co_await client.Read(handle, 0, 16))) + 1;
  co_await Sleep(20ms);
  CO_TRY(co_await client.Write(handle, 0, std::to_string(value)));
  CO_TRY(co_await file_system.SetFileLock({kUnlocked, handle, handle}, nullptr));
  co_return value;
}

Task<> IncrementRepeatedly(PathClient client, CounterHistory& history) {
  ++history.running_count;
  const std::shared_ptr<void> counter(nullptr, [&history](void*) { --history.running_count; });
  while (!history.is_stopping) {
    const fs::HandleId handle = (co_await client.Open("/file", O_RDWR)).value();
    const Result<int> value = co_await IncrementUnderLock(client, handle);
    if (value) {
      EXPECT_TRUE(history.confirmed_values.insert(*value).second) << *value << " written twice";
    } else {
      EXPECT_EQ(GetErrno(value), EIO);
    }
    co_await client.GetFileSystem().ReleaseFileLocks(handle, std::nullopt);
    std::ignore = co_await client.Close(handle);
  }
}

class FileLockFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(FileLockFaultTest, NoIncrementIsLost) {
  CounterHistory history;
  LockFarm farm(GetParam());
  sim_runtime::Simulator& simulator = farm.GetSimulator();
  std::mt19937_64 random(GetParam());
  const auto start_workers = [&](size_t index) {
    for (int i = 0; i < 2; ++i) {
      farm.GetMachine(index).GetScope().Spawn(
          IncrementRepeatedly(PathClient(farm.GetFileSystem(index)), history));
    }
  };
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) start_workers(i);
  for (int round = 0; round < 6; ++round) {
    simulator.RunFor(1ms * (random() % 1000));
    const size_t index = random() % 2 == 0 ? kMaster : random() % farm.GetNodeCount();
    const Duration duration = 1ms * (random() % 9000);
    if (const uint64_t fault = random() % 3; fault == 0) {
      farm.KillNode(index);
      simulator.RunFor(duration);
      farm.StartNode(index);
      start_workers(index);
    } else if (fault == 1) {
      farm.GetMachine(index).Pause();
      simulator.RunFor(duration);
      farm.GetMachine(index).Resume();
    } else {
      simulator.Partition(farm.GetMachine(index),
                          farm.GetMachine((index + 1 + (random() % 5)) % farm.GetNodeCount()));
      simulator.RunFor(duration);
      simulator.GetNetwork().Heal();
    }
    ASSERT_TRUE(farm.WaitUntilHealthy());
  }
  history.is_stopping = true;
  ASSERT_TRUE(simulator.RunUntil([&] { return history.running_count == 0; }, 60s));
  ASSERT_GT(history.confirmed_values.size(), 20);
  EXPECT_GE(std::stoi(farm.Call(0, &PathClient::ReadFile, "/file")),
            *history.confirmed_values.rbegin());
}

INSTANTIATE_TEST_SUITE_P(Seeds, FileLockFaultTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace wutong::sim
