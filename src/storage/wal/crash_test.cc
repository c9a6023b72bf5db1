// Repeats one deterministic execution, with a power loss after each of its events in turn.
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "wal_testing/log_workload.h"

namespace wutong::wal {
namespace {

constexpr size_t kThreadCount = 8;
constexpr size_t kMaxEventCount = 5000;

struct Scenario {
  size_t failed_index = 0;
  std::function<bool()> is_finished;
  bool is_fence = false;  // The node is cut off until it has been fenced, and keeps its power.
};

class CrashTest : public testing::TestWithParam<std::tuple<bool, uint64_t>> {
 protected:
  // The writer is the last node, and the parameters are whether it has a disk and the seed.
  static constexpr size_t kWriter = 4;

  static void CrashAtEveryEvent(const std::function<Scenario(LogCluster&, LogWorkload&)>& start,
                                size_t event_stride = 1) {
    std::atomic<size_t> next_event_count = 0;
    const auto run_executions = [&] {
      for (bool is_finished = false; !is_finished && !HasFailure();) {
        const size_t event_count = event_stride * next_event_count++;
        ASSERT_LT(event_count, kMaxEventCount);
        const auto [has_disk, seed] = GetParam();
        LogCluster cluster(
            {.seed = seed, .node_count = kWriter + 1, .diskless_node_count = has_disk ? 0U : 1U});
        LogWorkload workload(cluster, kWriter);
        const Scenario scenario = start(cluster, workload);
        for (size_t i = 0; i < event_count && !is_finished; ++i) {
          cluster.GetSimulator().Step();
          is_finished = scenario.is_finished();
        }
        if (scenario.is_fence) {
          auto& network = cluster.GetSimulator().GetNetwork();
          network.SetIsolated(cluster.GetCluster().GetMachine(scenario.failed_index).GetNetwork(),
                              true);
          cluster.GetSimulator().RunFor(10s);
          network.Heal();
        } else {
          cluster.GetCluster().LosePower(scenario.failed_index);
        }
        ASSERT_EQ(workload.FindViolation(), "") << "power loss after event " << event_count;
      }
    };
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (size_t i = 0; i < kThreadCount; ++i) threads.emplace_back(run_executions);
    threads.clear();
    EXPECT_GT(next_event_count, 2 * kThreadCount);
    RecordProperty("execution_count", static_cast<int>(next_event_count));
  }
};

Task<> RunCheckpoint(WriteAheadLog& log, std::shared_ptr<bool> is_finished) {
  co_await log.Checkpoint();
  *is_finished = true;
}

TEST_P(CrashTest, DuringCommits) {
  CrashAtEveryEvent([](LogCluster& cluster, LogWorkload& workload) {
    workload.StartCommits(3);
    cluster.GetSimulator().RunFor(30us);
    workload.StartCommits(2);
    return Scenario{kWriter, [&] { return workload.GetAcknowledgedCount() == 5; }};
  });
}

TEST_P(CrashTest, DuringWriteBackCheckpointAndTrim) {
  CrashAtEveryEvent([](LogCluster& cluster, LogWorkload& workload) {
    CHECK(workload.Commit(3));
    cluster.GetCluster().RunTask(kWriter, cluster.GetLog(kWriter).Checkpoint());
    CHECK(workload.Commit(7));
    const auto is_finished = std::make_shared<bool>();
    cluster.GetCluster().GetMembership(kWriter).GetScope().Spawn(
        RunCheckpoint(cluster.GetLog(kWriter), is_finished));
    workload.StartCommits(1);
    return Scenario{kWriter, [is_finished] { return *is_finished; }};
  });
}

TEST_P(CrashTest, DuringMove) {
  CrashAtEveryEvent([](LogCluster& cluster, LogWorkload& workload) {
    CHECK(workload.Commit(3));
    cluster.GetCluster().RunTask(kWriter, cluster.GetLog(kWriter).Checkpoint());
    CHECK(workload.Commit(2));
    const GroupId group = *cluster.GetLog(kWriter).GetGroup();
    const cluster::ClusterMap& map = cluster.GetCluster().GetMembership(kWriter).GetMap();
    const Epoch epoch = map.groups[group].write_set_epoch;
    cluster.GetCluster().LosePower(cluster.GetReplicas(group).back());
    workload.StartCommits(2);
    CHECK(cluster.GetSimulator().RunUntil([&] { return map.groups[group].write_set_epoch > epoch; },
                                          1min));
    return Scenario{kWriter, [&cluster, &workload, group] {
                      return workload.GetAcknowledgedCount() == 7 &&
                             cluster.GetLog(kWriter).GetGroup() != group;
                    }};
  });
}

TEST_P(CrashTest, DuringSwitchOfRecordGroup) {
  CrashAtEveryEvent([](LogCluster& cluster, LogWorkload& workload) {
    workload.StartSwitch(GetGroupId(workload.GetCounterBlock()));
    CHECK(workload.Commit(7));
    const GroupId group = GetGroupId(workload.GetAttachmentBlock(4));
    workload.StartSwitch(group);
    workload.StartCommits(5);
    return Scenario{kWriter, [&cluster, &workload, group] {
                      return workload.GetAcknowledgedCount() == 12 &&
                             cluster.GetLog(kWriter).GetGroup() == group;
                    }};
  });
}

// Both replicas of the fourth transaction's attachment fail before they have stored it. Most
// events are those of the failover.
TEST_P(CrashTest, DuringSpill) {
  const auto start = [](LogCluster& cluster, LogWorkload& workload) {
    CHECK(workload.Commit(3));
    cluster.GetCluster().RunTask(kWriter, cluster.GetLog(kWriter).Checkpoint());
    const GroupId group = GetGroupId(workload.GetAttachmentBlock(4));
    for (const size_t index : cluster.GetReplicas(group)) cluster.GetCluster().LosePower(index);
    workload.StartCommits(2);
    const cluster::ClusterMap& map = cluster.GetCluster().GetMembership(kWriter).GetMap();
    CHECK(cluster.GetSimulator().RunUntil([&] { return !map.IsWritable(group); }, 1min));
    return Scenario{kWriter, [&workload] { return workload.GetAcknowledgedCount() == 5; },
                    /*is_fence=*/std::get<uint64_t>(GetParam()) == 1};
  };
  CrashAtEveryEvent(start, /*event_stride=*/12);
}

TEST_P(CrashTest, OfTheRecoverer) {
  CrashAtEveryEvent([](LogCluster& cluster, LogWorkload& workload) {
    CHECK(workload.Commit(3));
    cluster.GetCluster().RunTask(kWriter, cluster.GetLog(kWriter).Checkpoint());
    CHECK(workload.Commit(5));
    workload.StartCommits(1);
    cluster.GetSimulator().RunFor(300us);
    cluster::SimulatedCluster& nodes = cluster.GetCluster();
    const Incarnation fenced = nodes.GetMembership(kWriter).GetIncarnation();
    nodes.LosePower(kWriter);
    CHECK(cluster.GetSimulator().RunUntil(
        [&] { return nodes.GetLatestMap().incarnations.at(fenced).recoverer != 0; }, 1min));
    const auto& incarnations = nodes.GetLatestMap().incarnations;
    return Scenario{
        nodes.GetIndex(incarnations.at(incarnations.at(fenced).recoverer).node),
        [&nodes, fenced] { return !nodes.GetLatestMap().incarnations.contains(fenced); }};
  });
}

INSTANTIATE_TEST_SUITE_P(Writer, CrashTest,
                         testing::Combine(testing::Bool(), testing::Range<uint64_t>(1, 4)));

}  // namespace
}  // namespace wutong::wal
