// Each execution is correct with its rule, and violates a promise without it.
#include "base/safety_rules.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "wal/log_format.h"
#include "wal_testing/log_workload.h"

namespace wutong::wal {
namespace {

// A diskless writer, so that both replicas of its log outlive it.
constexpr size_t kWriter = 5;

struct Execution {
  LogCluster cluster{{.node_count = kWriter + 1, .diskless_node_count = 1}};
  cluster::SimulatedCluster& nodes = cluster.GetCluster();
  sim_runtime::Simulator& simulator = cluster.GetSimulator();
  LogWorkload workload{cluster, kWriter};
  WriteAheadLog& log = cluster.GetLog(kWriter);
  LogLocation location{nodes.GetMembership(kWriter).GetIncarnation(), *log.GetGroup()};
  std::vector<size_t> log_replicas = cluster.GetReplicas(location.group);

  void PartitionWriterFrom(size_t index) {
    simulator.Partition(nodes.GetMachine(kWriter), nodes.GetMachine(index));
  }
  void StallWrites(BlockRange range) {
    cluster.is_write_stalled = [range](const Block& block) {
      return range.Contains(block.range.first);
    };
  }
  void CrashWriter() {
    nodes.LosePower(kWriter);
    cluster.is_write_stalled = nullptr;
  }
};

void ExpectViolationOnlyWithoutRule(std::string_view rule, const std::string& violation,
                                    const std::function<void(Execution&)>& run) {
  for (const bool is_enabled : {true, false}) {
    Execution execution;
    const ScopedRuleRemoval removal(is_enabled ? "" : rule);
    run(execution);
    // Frames that a partition holds back must not arrive before their sender is fenced.
    execution.simulator.RunFor(10s);
    execution.simulator.GetNetwork().Heal();
    if (is_enabled) {
      EXPECT_EQ(execution.workload.FindViolation(), "");
    } else {
      EXPECT_THAT(execution.workload.FindViolation(), testing::HasSubstr(violation));
    }
  }
}

TEST(SafetyRulesTest, SuccessorOfARecovererReadsTheOtherReplica) {
  ExpectViolationOnlyWithoutRule("recovery_rewrites_first", "leaked block", [](Execution& run) {
    run.PartitionWriterFrom(run.log_replicas[1]);
    run.workload.StartCommits(1);
    run.simulator.RunFor(10ms);
    run.CrashWriter();

    run.StallWrites({run.workload.GetCounterBlock()});
    const auto get_recoverer = [&] {
      return run.nodes.GetLatestMap().incarnations.at(run.location.incarnation).recoverer;
    };
    ASSERT_TRUE(run.nodes.WaitUntil([&] { return get_recoverer() != 0; }));
    run.simulator.RunFor(200ms);
    const size_t recoverer =
        run.nodes.GetIndex(run.nodes.GetLatestMap().incarnations.at(get_recoverer()).node);
    ASSERT_NE(recoverer, run.log_replicas[1]);
    run.nodes.LosePower(recoverer);
    if (recoverer != run.log_replicas[0]) run.nodes.LosePower(run.log_replicas[0]);
    run.cluster.is_write_stalled = nullptr;
  });
}

TEST(SafetyRulesTest, LaterRecordIsFlushedWhileAnEarlierOneIsInFlight) {
  ExpectViolationOnlyWithoutRule("durable_prefix", "lost commit", [](Execution& run) {
    run.StallWrites(run.location.GetRecordSlot(run.log.GetDurableSequence() + 1));
    for (int i = 0; i < 2; ++i) {
      run.workload.StartCommits(1);
      run.simulator.RunFor(10ms);
    }
    run.CrashWriter();
  });
}

TEST(SafetyRulesTest, CrashInterruptsATrim) {
  ExpectViolationOnlyWithoutRule("checkpoint_before_trim", "lost commit", [](Execution& run) {
    ASSERT_TRUE(run.workload.Commit(2));
    run.StallWrites(
        {run.location.GetRange().first, kCheckpointSlotCount * kCheckpointSlotBlockCount});
    run.simulator.RunFor(2s);
    ASSERT_TRUE(run.workload.Commit(1));
    run.CrashWriter();
  });
}

TEST(SafetyRulesTest, AllNodesRestart) {
  ExpectViolationOnlyWithoutRule(
      "log_opens_before_recovery", "did not recover", [](Execution& run) {
        ASSERT_TRUE(run.workload.Commit(5));
        for (size_t index = 0; index < run.nodes.GetNodeCount(); ++index) {
          run.nodes.LosePower(index);
        }
      });
}

Task<> WriteData(block::BlockClient& blocks, Block block) {
  const Result<Epoch> result = co_await blocks.Write({block}, {.is_file_data = true});
  ADD_FAILURE() << "the write completed during a partition: succeeded=" << result.has_value();
}

TEST(SafetyRulesTest, DataReachesOnlyTheSecondReplica) {
  ExpectViolationOnlyWithoutRule("discard_unclaimed_ranges", "replicas differ", [](Execution& run) {
    cluster::Membership& membership = run.nodes.GetMembership(kWriter);
    run.PartitionWriterFrom(run.log_replicas[0]);
    membership.GetScope().Spawn(WriteData(
        run.cluster.GetBlocks(kWriter),
        MakeBlock(run.workload.GetAttachmentBlock(1), membership.GetVersionClock().IssueVersion(),
                  Buffer::CopyFrom(std::string(kMiB, 'd')))));
    run.simulator.RunFor(50ms);
    run.CrashWriter();
  });
}

TEST(SafetyRulesTest, WriterDiesBeforeTheMapNamesItsNewLog) {
  ExpectViolationOnlyWithoutRule("log_is_named_before_append", "lost commit", [](Execution& run) {
    ASSERT_TRUE(run.workload.Commit(2));
    run.nodes.LosePower(run.log_replicas[1]);
    run.workload.StartCommits(3);
    const cluster::ClusterMap& map = run.nodes.GetMembership(kWriter).GetMap();
    ASSERT_TRUE(run.simulator.RunUntil(
        [&] { return !map.incarnations.at(run.location.incarnation).spare_log_groups.empty(); },
        1min));
    const size_t controller = *run.nodes.FindActiveController();
    run.simulator.PartitionOneWay(run.nodes.GetMachine(kWriter), run.nodes.GetMachine(controller));
    run.simulator.RunFor(50ms);
    run.nodes.LosePower(kWriter);
  });
}

}  // namespace
}  // namespace wutong::wal
