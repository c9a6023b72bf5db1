// The order of the times that different nodes report for a shared directory.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include <array>
#include <random>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kNodeCount = 4;

class StripedDirectoryFarm : public FaultTestFarm {
 public:
  // Node `master_index` creates the directory, and so is the master of its lock.
  explicit StripedDirectoryFarm(uint64_t seed = 1, size_t master_index = 0)
      : FaultTestFarm({.seed = seed, .node_count = kNodeCount}) {
    Call(master_index, &PathClient::MakeDirectory, "/shot");
    for (int count = 0; count < 70; ++count) AddEntry(0);
  }

  void AddEntry(size_t index) {
    Call(index, &PathClient::MakeDirectory, fmt::format("/shot/layer{}", entry_count_++));
  }
  Duration GetModifyTime(size_t index) {
    const fs::Timestamp time = Call(index, &PathClient::GetAttributes, "/shot").status.modify_time;
    return std::chrono::seconds(time.seconds) + Duration(time.nanoseconds);
  }
  void ExpectConstantTimeAfterListing(Duration min_time) {
    Call(2, &PathClient::ListDirectory, "/shot");
    const Duration settled_time = GetModifyTime(2);
    EXPECT_GE(settled_time, min_time);
    for (const size_t index : {0, 1, 2, 0, 1, 2}) {
      EXPECT_EQ(GetModifyTime(index), settled_time) << "index=" << index;
      RunFor(1s);
    }
  }

 private:
  int entry_count_ = 0;
};

class DirectoryTimeTest : public testing::Test, public StripedDirectoryFarm {};

TEST_F(DirectoryTimeTest, SoleWriterReportsNoTimeBelowEstimateOfReader) {
  AddEntry(1);
  AddEntry(0);
  for (int count = 0; count < 4; ++count) {
    AddEntry(0);
    GetModifyTime(0);
    RunFor(10ms);
    const Duration reader_time = GetModifyTime(1);
    RunFor(10ms);
    EXPECT_GE(GetModifyTime(0), reader_time);
  }

  RunFor(200ms);
  GetModifyTime(0);
  RunFor(200ms);
  const Duration settled_time = GetModifyTime(0);
  for (const size_t index : {1, 2, 0}) {
    RunFor(200ms);
    EXPECT_EQ(GetModifyTime(index), settled_time);
  }
}

// An expected failure: the holder of X settles nothing, and a peer's request leaves it with IX.
TEST_F(DirectoryTimeTest, TimeStaysAfterListingByNodeThatHasChangedMode) {
  for (size_t index = 0; index < kNodeCount; ++index) AddEntry(index);
  const fs::InodeNumber inode = Call(1, &PathClient::GetAttributes, "/shot").inode;
  ASSERT_TRUE(RunTask(1, GetFileSystem(1).SetAttributes(inode, {.mode = 0700})));
  RunFor(2s);
  Call(1, &PathClient::Close, Call(1, &PathClient::Open, "/shot", O_RDONLY));
  Call(1, &PathClient::ListDirectory, "/shot");
  const Duration listed_time = GetModifyTime(1);
  RunFor(1s);
  const Duration peer_time = GetModifyTime(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(peer_time, listed_time), "peer_time");
}

TEST_F(DirectoryTimeTest, SoleWriterEndsEstimatesWhenItOpensDirectory) {
  for (int count = 0; count < 4; ++count) {
    AddEntry(0);
    GetModifyTime(1);
  }
  Call(0, &PathClient::Close, Call(0, &PathClient::Open, "/shot", O_RDONLY));
  const Duration settled_time = GetModifyTime(0);
  for (const size_t index : {1, 0, 1, 0}) {
    RunFor(50ms);
    EXPECT_EQ(GetModifyTime(index), settled_time);
  }
}

TEST_F(DirectoryTimeTest, DoesNotDecreaseAfterOrderlyStopOfLastWriter) {
  for (int count = 0; count < 4; ++count) {
    AddEntry(3);
    GetModifyTime(1);
  }
  RunFor(10ms);
  const Duration writer_time = GetModifyTime(3);
  RunTask(3, GetFileSystem(3).SettleDirectoryTimes());
  EXPECT_TRUE(RunTask(3, GetFileSystem(3).Synchronize()));
  KillAndRecover(3, 0);
  const Duration earlier_time = GetModifyTime(1);
  EXPECT_GE(earlier_time, writer_time);
  EXPECT_GE(GetModifyTime(2), earlier_time);
}

// The fence lets node 2 get S while node 1 still has only IS.
TEST_F(DirectoryTimeTest, DoesNotDecreaseAfterFenceOfLastWriter) {
  for (int count = 0; count < 4; ++count) {
    AddEntry(3);
    GetModifyTime(1);
  }
  KillAndRecover(3, 0);
  const Duration earlier_time = GetModifyTime(1);
  const Duration later_time = GetModifyTime(2);
  EXPECT_GE(later_time, earlier_time);
}

TEST_F(DirectoryTimeTest, DoesNotDecreaseAfterFenceOfReaderOfUnchangedDirectory) {
  ShareDirectory("/shot", 0, 1);
  RunFor(200ms);
  Call(0, &PathClient::ListDirectory, "/shot");
  EXPECT_EQ(GetErrno(TryCall(1, &PathClient::Unlink, "/shot/absent")), ENOENT);
  GetModifyTime(3);
  RunFor(10ms);
  const Duration reader_time = GetModifyTime(3);
  KillAndRecover(3, 0);
  ExpectConstantTimeAfterListing(reader_time);
}

TEST(DirectoryTimeMasterTest, SuccessorEndsPermitsOfFencedMaster) {
  StripedDirectoryFarm farm(/*seed=*/1, /*master_index=*/3);
  const GroupId group = GetGroupId(farm.Call(0, &PathClient::GetAttributes, "/shot").inode);
  ASSERT_EQ(farm.GetMembership(0).GetMap().groups[group].GetPrimary(),
            farm.GetMembership(3).GetNodeId());
  farm.ShareDirectory("/shot", 0, 2);
  farm.GetModifyTime(1);
  farm.KillAndRecover(3, 0);
  farm.ExpectConstantTimeAfterListing(farm.GetModifyTime(1));
}

// Calls overlap with the changes of the lock, which reach node 3 late.
TEST(DirectoryTimeOrderTest, ConcurrentCallsShowEachChangeAndNoDecrease) {
  constexpr std::array<Duration, 6> kIntervals = {1ms, 5ms, 30ms, 120ms, 300ms, 1500ms};
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    StripedDirectoryFarm farm(seed, seed % kNodeCount);
    farm.GetMachine(3).GetNetwork().SetExtraLatency(20ms);
    fs::Timestamp latest_time;
    fs::Timestamp outdated_time;  // Was reported before a change that has returned.
    size_t running_count = kNodeCount;
    const auto make_calls = [&](size_t index) -> Task<> {
      const PathClient client(farm.GetFileSystem(index));
      std::mt19937_64 generator((seed * kNodeCount) + index);
      for (int step = 0; step < 200; ++step) {
        const auto [min_time, excluded_time] = std::pair(latest_time, outdated_time);
        const fs::Attributes attributes = (co_await client.GetAttributes("/shot")).value();
        const fs::Timestamp time = attributes.status.modify_time;
        EXPECT_TRUE(time >= min_time && time > excluded_time)
            << "seed=" << seed << " index=" << index << " step=" << step;
        const fs::Timestamp earlier_time = latest_time = std::max(latest_time, time);
        const uint64_t operation = generator() % 48;
        if (operation < 3) {
          EXPECT_TRUE(co_await client.MakeDirectory(fmt::format("/shot/{}.{}", index, step)));
          outdated_time = std::max(outdated_time, earlier_time);
        } else if (operation == 3) {
          EXPECT_EQ(GetErrno(co_await client.Unlink("/shot/absent")), ENOENT);
        } else if (operation == 4) {
          EXPECT_TRUE(co_await client.GetFileSystem().SetAttributes(attributes.inode, {.uid = 0}));
        } else if (operation < 9) {
          EXPECT_TRUE(co_await client.ListDirectory("/shot"));
        }
        co_await Sleep(kIntervals[generator() % kIntervals.size()]);
      }
      --running_count;
    };
    for (size_t index = 0; index < kNodeCount; ++index) {
      farm.GetMachine(index).GetScope().Spawn(make_calls(index));
    }
    if (seed % 3 == 0) {
      farm.RunFor(20s);
      farm.KillAndRecover(3, 0);
      --running_count;
    }
    CHECK(farm.GetSimulator().RunUntil([&] { return running_count == 0; }, 10min));
  }
}

TEST(DirectoryTimeOrderTest, RandomCallsShowEachChangeAndNoDecrease) {
  constexpr std::array<Duration, 8> kIntervals = {2ms, 10ms, 25ms, 50ms, 150ms, 150ms, 1200ms, 6s};
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    StripedDirectoryFarm farm(seed);
    std::mt19937_64 generator(seed);
    Duration min_time{};
    for (int step = 0; step < 60; ++step) {
      const size_t index = generator() % kNodeCount;
      const uint64_t operation = generator() % 6;
      if (operation < 2) {
        farm.AddEntry(index);
        min_time += 1ns;
      } else if (operation == 2) {
        farm.Call(index, &PathClient::ListDirectory, "/shot");
      } else {
        const Duration time = farm.GetModifyTime(index);
        EXPECT_GE(time, min_time) << "seed=" << seed << " step=" << step;
        min_time = time;
      }
      farm.RunFor(kIntervals[generator() % kIntervals.size()]);
    }
  }
}

}  // namespace
}  // namespace wutong::sim
