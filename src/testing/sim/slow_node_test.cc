// One machine is slow or silent while all publish frames into shared directories.
#include <fcntl.h>
#include <fmt/format.h>

#include <deque>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

using cluster::SlowCause;

constexpr size_t kStorageNodeCount = 7;
constexpr size_t kDisklessIndex = kStorageNodeCount;
constexpr size_t kNodeCount = kStorageNodeCount + 1;
constexpr size_t kDirectoryCount = 2;
constexpr size_t kStorageIndex = 4;
constexpr Duration kPublishInterval = 125ms;
constexpr Duration kDetectionTime = 5s;
constexpr Duration kMaxMaskedLatency = 50ms;

// Each node publishes at a fixed rate, and a node other than `victim` reads each file at once.
class PublishingFarm : public FaultTestFarm {
 public:
  explicit PublishingFarm(std::optional<size_t> victim)
      : FaultTestFarm({.node_count = kNodeCount, .diskless_node_count = 1}),
        victim_(victim.value_or(FindActiveController().value())),
        directory_locks_(kNodeCount * kDirectoryCount) {
    for (size_t directory = 0; directory < kDirectoryCount; ++directory) {
      Call(0, &PathClient::MakeDirectory, fmt::format("/{}", directory));
      ShareDirectory(fmt::format("/{}", directory), 0, 1);
    }
    for (size_t index = 0; index < kNodeCount; ++index) {
      GetMachine(index).GetScope().Spawn(RunPublisher(index));
    }
    RunFor(3s);
  }
  ~PublishingFarm() override {
    for (size_t index = 0; index < kNodeCount; ++index) {
      if (GetNode(index) != nullptr) KillNode(index);
    }
  }

  size_t GetVictim() const { return victim_; }
  SlowCause GetCause(size_t index) {
    return GetLatestMap().nodes.at(GetMembership(index).GetNodeId()).slowness.cause;
  }
  void ExcludeReader(size_t index) { excluded_reader_ = index; }

  // The victim runs for 50 ms of every 500 ms if `cause` is kCpu.
  void RunWithFault(SlowCause cause, Duration duration) {
    sim_runtime::SimulatedMachine& machine = GetMachine(victim_);
    if (cause == SlowCause::kNetwork) machine.GetNetwork().SetExtraLatency(100ms);
    if (cause == SlowCause::kDisk) machine.GetDisk().GetOptions() = {100ms, 100ms};
    for (Duration time{}; time < duration; time += 500ms) {
      if (cause == SlowCause::kCpu) machine.Pause();
      RunFor(450ms);
      machine.Resume();
      RunFor(50ms);
    }
  }
  void EndFault() {
    GetMachine(victim_).GetNetwork().SetExtraLatency(0s);
    if (HasDisk(victim_)) GetMachine(victim_).GetDisk().GetOptions() = {};
  }

  // Of the other nodes' publishes that have started since `start_time`.
  Duration GetLatency(Duration start_time, double quantile) {
    std::vector<Duration> latencies;
    for (const Publish& publish : publishes_) {
      if (publish.start_time < start_time) continue;
      latencies.push_back(publish.end_time.value_or(GetSimulator().GetTime()) - publish.start_time);
    }
    std::ranges::sort(latencies);
    return latencies.at(static_cast<size_t>(quantile * (latencies.size() - 1)));
  }

 private:
  struct Publish {
    Duration start_time{};
    std::optional<Duration> end_time;
  };

  // The kernel holds it for a lookup, a create and a rename.
  Semaphore& GetDirectoryLock(size_t index, size_t number) {
    return directory_locks_[(index * kDirectoryCount) + (number % kDirectoryCount)];
  }

  Task<> RunPublisher(size_t index) {
    co_await Sleep(kPublishInterval * index / kNodeCount);
    for (size_t number = 0;; ++number) {
      GetMachine(index).GetScope().Spawn(PublishFile(index, number));
      co_await Sleep(kPublishInterval);
    }
  }

  Task<> PublishFile(size_t index, size_t number) {
    Publish* publish = index == victim_ || index == excluded_reader_
                           ? nullptr
                           : &publishes_.emplace_back(GetSimulator().GetTime());
    const PathClient client(GetFileSystem(index));
    const std::string path = fmt::format("/{}/{}.{}", number % kDirectoryCount, index, number);
    Result<fs::HandleId> handle;
    {
      const Semaphore::Permit permit = co_await GetDirectoryLock(index, number).Acquire();
      handle = co_await client.Open(path + ".part", O_WRONLY | O_CREAT);
    }
    EXPECT_TRUE(co_await client.Write(handle.value(), 0, path));
    EXPECT_TRUE(co_await client.Close(*handle));
    {
      const Semaphore::Permit permit = co_await GetDirectoryLock(index, number).Acquire();
      EXPECT_TRUE(co_await client.Rename(path + ".part", path));
    }
    if (publish != nullptr) publish->end_time = GetSimulator().GetTime();
    const size_t reader = (index + number) % kNodeCount;
    if (reader != victim_ && reader != excluded_reader_) {
      GetMachine(reader).GetScope().Spawn(ReadFile(reader, number, path));
    }
  }

  Task<> ReadFile(size_t index, size_t number, std::string path) {
    co_await Sleep(0ns);
    const PathClient client(GetFileSystem(index));
    {
      const Semaphore::Permit permit = co_await GetDirectoryLock(index, number).Acquire();
      EXPECT_TRUE(co_await client.GetAttributes(path)) << path;
    }
    EXPECT_EQ((co_await client.ReadFile(path)).value_or(""), path);
  }

  size_t victim_;
  std::optional<size_t> excluded_reader_;
  std::deque<Semaphore> directory_locks_;
  std::deque<Publish> publishes_;
};

// Returns the p99 of the other nodes once the detection time has passed.
Duration MeasureSlowNode(PublishingFarm& farm, SlowCause cause) {
  const Incarnation last_incarnation = farm.GetLatestMap().last_incarnation;
  const Duration start_time = farm.GetSimulator().GetTime();
  farm.RunWithFault(cause, kDetectionTime + 6s);
  EXPECT_EQ(farm.GetLatestMap().last_incarnation, last_incarnation);
  const Duration latency = farm.GetLatency(start_time + kDetectionTime, 0.99);
  testing::Test::RecordProperty("p99_ms", static_cast<int>(latency / 1ms));
  testing::Test::RecordProperty("longest_ms",
                                static_cast<int>(farm.GetLatency(start_time, 1) / 1ms));
  return latency;
}

class SlowNodeTest : public testing::TestWithParam<SlowCause> {};

TEST_P(SlowNodeTest, StorageNodeIsDemotedUntilItRecovers) {
  PublishingFarm farm(kStorageIndex);
  EXPECT_LT(MeasureSlowNode(farm, GetParam()), kMaxMaskedLatency);
  for (size_t index = 0; index < kNodeCount; ++index) {
    EXPECT_EQ(farm.GetCause(index), index == kStorageIndex ? GetParam() : SlowCause::kNone);
  }
  const NodeId node = farm.GetMembership(kStorageIndex).GetNodeId();
  const auto count_masterships = [&] {
    return std::ranges::count(farm.GetLatestMap().groups, node, &cluster::GroupRecord::GetPrimary);
  };
  EXPECT_EQ(count_masterships(), 0);
  farm.EndFault();
  EXPECT_TRUE(farm.WaitUntil([&] { return count_masterships() == cluster::kHomeGroupCount; }, 30s));
}

TEST_P(SlowNodeTest, DelaysOtherNodesWithoutDemotion) {
  const ScopedRuleRemoval removal("slow_nodes_are_demoted");
  PublishingFarm farm(kStorageIndex);
  EXPECT_GT(MeasureSlowNode(farm, GetParam()), kMaxMaskedLatency);
}

TEST_P(SlowNodeTest, ActiveControllerIsDemotedAndResigns) {
  PublishingFarm farm(std::nullopt);
  EXPECT_LT(MeasureSlowNode(farm, GetParam()), kMaxMaskedLatency);
  EXPECT_EQ(farm.GetCause(farm.GetVictim()), GetParam());
  EXPECT_NE(farm.FindActiveController(), farm.GetVictim());
}

INSTANTIATE_TEST_SUITE_P(Causes, SlowNodeTest,
                         testing::Values(SlowCause::kCpu, SlowCause::kNetwork, SlowCause::kDisk));

bool AreLossyNodesDemotedInTime() {
  return std::ranges::all_of(std::array<size_t, 5>{3, 4, 5, 6, kDisklessIndex}, [](size_t index) {
    PublishingFarm farm(index);
    farm.GetMachine(index).GetNetwork().SetLossProbability(0.1);
    return farm.WaitUntil([&] { return farm.GetCause(index) == SlowCause::kNetwork; }, 8s);
  });
}

TEST(LossyLinkTest, SlowCallsHaveNodeDemoted) { EXPECT_TRUE(AreLossyNodesDemotedInTime()); }

TEST(WrongMtuTest, ActiveControllerResignsAndIsEvicted) {
  PublishingFarm farm(std::nullopt);
  const size_t victim = farm.GetVictim();
  const Incarnation incarnation = farm.GetMembership(victim).GetIncarnation();
  for (size_t peer = 0; peer < kNodeCount; ++peer) {
    if (peer == victim) continue;
    farm.GetSimulator().GetNetwork().LimitFrameSize(farm.GetMachine(victim).GetNetwork(),
                                                    farm.GetMachine(peer).GetNetwork(), 1400);
  }
  farm.StartCall(victim, &PathClient::WriteFile, "/large", std::string(16 * kKiB, 'x'));
  const Duration start_time = farm.GetSimulator().GetTime();
  farm.RunFor(3s);
  EXPECT_NE(farm.FindActiveController(), victim);
  farm.RunFor(5s);
  EXPECT_FALSE(farm.GetLatestMap().IsLive(incarnation));
  EXPECT_LT(farm.GetLatency(start_time, 1), 6s);
}

bool IsDistantClientMasked() {
  PublishingFarm farm(kDisklessIndex);
  return MeasureSlowNode(farm, SlowCause::kNetwork) < kMaxMaskedLatency;
}

TEST(SlowClientTest, ReadersOfItsFilesDoNotWaitForIt) {
  ExpectRuleIsNeeded("slow_node_releases_early", IsDistantClientMasked);
}

TEST(SlowPartnerTest, DemotedReplicaServesAfterCrashOfItsPartners) {
  PublishingFarm farm(kStorageIndex);
  farm.RunWithFault(SlowCause::kDisk, kDetectionTime);
  ASSERT_EQ(farm.GetCause(kStorageIndex), SlowCause::kDisk);
  const size_t partner = farm.ListReplicaIndexes(farm.FindHomeGroup(kStorageIndex)).front();
  ASSERT_NE(partner, kStorageIndex);
  farm.ExcludeReader(partner);
  farm.KillAndRecover(partner, kDisklessIndex);
  for (const cluster::GroupRecord& group : farm.GetLatestMap().groups) {
    EXPECT_TRUE(group.IsWritable() && group.GetPrimary());
  }
  farm.RunFor(3s);
}

// The paused node has locked nothing that the others use.
bool IsStopBesidePausedClientMasked() {
  FaultTestFarm farm({.node_count = 6, .diskless_node_count = 1});
  constexpr size_t kWriterIndex = 3;
  farm.Call(kStorageIndex, &PathClient::WriteFile, "/frame", "contents");
  farm.Call(kWriterIndex, &PathClient::WriteFile, "/frame", "later contents");
  EXPECT_EQ(farm.Call(0, &PathClient::ReadFile, "/frame"), "later contents");
  farm.GetMachine(5).Pause();
  farm.RunTask(kStorageIndex, farm.GetNode(kStorageIndex)->Leave(/*waits_for_replicas=*/true));
  const Duration start_time = farm.GetSimulator().GetTime();
  EXPECT_EQ(farm.Call(1, &PathClient::ReadFile, "/frame"), "later contents");
  farm.Call(kWriterIndex, &PathClient::WriteFile, "/frame", "last contents");
  return farm.GetSimulator().GetTime() - start_time < 200ms;
}

TEST(TableHandoverTest, StopOfMasterDoesNotWaitForPausedClient) {
  ExpectRuleIsNeeded("table_handover", IsStopBesidePausedClientMasked);
}

}  // namespace
}  // namespace wutong::sim
