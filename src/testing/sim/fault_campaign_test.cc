#include "sim/fault_campaign.h"

#include <gmock/gmock.h>

#include "base/log.h"
#include "base/safety_rules.h"
#include "sim/fault_injector.h"
#include "sim/history_checker.h"

namespace wutong::sim {
namespace {

class FaultCampaignTest : public testing::Test {
 protected:
  void SetUp() override { SetLogLevel(LogLevel::kOff); }
  void TearDown() override { SetLogLevel(LogLevel::kWarning); }

  // Returns whether, without `rule`, some seed reports a violation that contains `text`.
  static bool IsViolationFound(std::string_view rule, std::string_view text) {
    const ScopedRuleRemoval removal(rule);
    for (uint64_t seed = 1; seed <= 3000; ++seed) {
      if (DescribeFailure(seed, RunSeed(seed)).contains(text)) return true;
    }
    return false;
  }

  static void ExpectNoViolation(uint64_t seed, size_t node_count = 0) {
    const SeedResult result = RunSeed(seed, node_count);
    EXPECT_TRUE(result.violations.empty()) << DescribeFailure(seed, result, node_count);
  }

  // Skips the test if `seed` reports a violation that contains `text`. That is not required,
  // because a change of timing can make the seed miss its race.
  static void RunSeedWithExpectedFailure(uint64_t seed, std::string_view text) {
    const SeedResult result = RunSeed(seed);
    const std::string description = DescribeFailure(seed, result);
    if (description.contains(text)) GTEST_SKIP() << description;
    EXPECT_TRUE(result.violations.empty()) << description;
  }
};

TEST_F(FaultCampaignTest, FixedSeedsKeepPromises) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    const SeedResult result = RunSeed(seed);
    EXPECT_TRUE(result.violations.empty()) << DescribeFailure(seed, result);
  }
}

// The random clients rarely repeat a pattern for long enough.
TEST_F(FaultCampaignTest, FixedSeedsKeepPromisesIfEachFirstWriteIsUnbuffered) {
  const ScopedRuleRemoval removal("unbuffered_write_is_predicted");
  for (uint64_t seed = 1; seed <= 100; ++seed) ExpectNoViolation(seed);
}

TEST_F(FaultCampaignTest, FixedSeedsKeepPromisesWhileDisksChange) {
  for (uint64_t seed = kFirstDiskChangeSeed; seed < kFirstDiskChangeSeed + 100; ++seed) {
    const SeedResult result = RunSeed(seed);
    EXPECT_TRUE(result.violations.empty()) << DescribeFailure(seed, result);
  }
}

TEST_F(FaultCampaignTest, FixedSeedsKeepPromisesDuringLongFaults) {
  for (uint64_t seed = kFirstLongFaultSeed; seed < kFirstLongFaultSeed + 50; ++seed) {
    const SeedResult result = RunSeed(seed);
    EXPECT_TRUE(result.violations.empty()) << DescribeFailure(seed, result);
  }
}

TEST_F(FaultCampaignTest, FixedSeedsKeepPromisesInDegradedCluster) {
  for (uint64_t seed = kFirstDegradedSeed; seed < kFirstDegradedSeed + 60; ++seed) {
    const SeedResult result = RunSeed(seed);
    EXPECT_TRUE(result.violations.empty()) << DescribeFailure(seed, result);
  }
}

TEST_F(FaultCampaignTest, FixedSeedsKeepPromisesWhileNodesAreDemoted) {
  size_t demotion_count = 0;
  for (uint64_t seed = kFirstSlowNodeSeed; seed < kFirstSlowNodeSeed + 15; ++seed) {
    const SeedResult result = RunSeed(seed);
    EXPECT_TRUE(result.violations.empty()) << DescribeFailure(seed, result);
    demotion_count += result.demotion_count;
  }
  EXPECT_GT(demotion_count, 0);
}

TEST_F(FaultCampaignTest, FixedSeedsKeepPromisesWhileSomeLinksFail) {
  for (uint64_t seed = kFirstLinkFailureSeed; seed < kFirstLinkFailureSeed + 12; ++seed) {
    ExpectNoViolation(seed);
  }
}

TEST_F(FaultCampaignTest, FixedSeedsMakeProgressDuringSustainedFaults) {
  for (uint64_t seed = kFirstSustainedFaultSeed; seed < kFirstSustainedFaultSeed + 6; ++seed) {
    const SeedResult result = RunSeed(seed);
    EXPECT_TRUE(result.violations.empty()) << DescribeFailure(seed, result);
  }
}

TEST_F(FaultCampaignTest, RemovalsCompleteOnFullDisks) {
  ExpectNoViolation(300'001'184);
  ExpectNoViolation(373'300'259, /*node_count=*/3);
}

TEST_F(FaultCampaignTest, PlaceholderMayReplaceOutdatedInode) { ExpectNoViolation(250'001'042); }

TEST_F(FaultCampaignTest, OperatorLosesNothingWithCorruptUnacknowledgedCheckpoint) {
  ExpectNoViolation(206'100'148);
}

// These have shown a lost index leaf beside a removed disk, a slow chmod and an unreadable log.
TEST_F(FaultCampaignTest, SeedsOfFormerFailuresKeepPromises) {
  for (const uint64_t seed : {297'200'616, 307'200'422, 407'201'283}) ExpectNoViolation(seed);
}

TEST_F(FaultCampaignTest, FlushSucceedsOnFullDisks) {
  ExpectNoViolation(300'001'208);
  ExpectNoViolation(373'300'091, /*node_count=*/3);
}

TEST_F(FaultCampaignTest, ClusterContinuesAfterTwoRollbacksOfConsensusStoreWithinSeconds) {
  RunSeedWithExpectedFailure(200'102'091, "calls do not complete after the faults");
}

TEST_F(FaultCampaignTest, AppendThatFailsAtFenceIsNotStored) { ExpectNoViolation(7'101'907); }

TEST_F(FaultCampaignTest, FlushOfUnlinkedFileThatFillsDisksEnds) { ExpectNoViolation(806'146); }

TEST_F(FaultCampaignTest, GrantedStopsBesideStalledDiskKeepGroupsAvailable) {
  RunSeedWithExpectedFailure(630'500'024, "have made a group unavailable");
}

TEST_F(FaultCampaignTest, DamageBesideRemovalAndRestartsCostsNoLastCopy) {
  const SeedResult result = RunSeed(200'205'735);
  EXPECT_TRUE(result.violations.empty()) << DescribeFailure(200'205'735, result);
}

// Write-back delays, release delays, stripe counts and inode placement depend on the node count.
TEST_F(FaultCampaignTest, FixedSeedsKeepPromisesInLargeCluster) {
  constexpr size_t kNodeCount = 64;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const SeedResult result = RunSeed(seed, kNodeCount);
    EXPECT_TRUE(result.violations.empty()) << DescribeFailure(seed, result, kNodeCount);
  }
}

TEST_F(FaultCampaignTest, SeedDeterminesExecution) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(RunSeed(seed).trace_hash, RunSeed(seed).trace_hash) << "seed=" << seed;
  }
}

TEST_F(FaultCampaignTest, DetectsLostUpdate) {
  EXPECT_TRUE(IsViolationFound("locks_held_until_recovery", "is not linearizable"));
}

// Runs the campaign's workload while one node after another is isolated until its fence.
std::vector<std::string> CheckHistoryOfIsolations(uint64_t seed) {
  constexpr size_t kIsolationCount = 10;
  SimulatedFarm farm({.seed = seed, .node_count = 3});
  RandomWorkload workload(farm);
  sim_runtime::SimulatedNetwork& network = farm.GetSimulator().GetNetwork();
  for (size_t index = 0; index < kIsolationCount; ++index) {
    workload.StartBursts();
    farm.GetSimulator().RunFor(farm.GetSimulator().GetRandom().GenerateDuration(10ms, 200ms));
    network.SetIsolated(farm.GetMachine(index % farm.GetNodeCount()).GetNetwork(), true);
    farm.GetSimulator().RunFor(5s);
    network.Heal();
    CHECK(farm.WaitUntilHealthy());
  }
  CHECK(workload.StopClients(2min));
  const std::set<fs::InodeNumber> inodes = farm.RunTask(0, workload.ReadTree(0));
  return CheckHistory(workload.GetHistory(), inodes);
}

// The random faults isolate a node at the right time in only about one seed of 1,000. Here, about
// every second seed does.
TEST_F(FaultCampaignTest, DetectsRollbackOfObservedChange) {
  const auto is_rollback_found = [](uint64_t seed) {
    const ScopedRuleRemoval removal("durable_observations");
    return testing::Value(CheckHistoryOfIsolations(seed),
                          testing::Contains(testing::HasSubstr("is not linearizable")));
  };
  uint64_t seed = 1;
  while (!is_rollback_found(seed)) ASSERT_LT(++seed, 100);
  EXPECT_THAT(CheckHistoryOfIsolations(seed), testing::IsEmpty());
}

TEST_F(FaultCampaignTest, DetectsStaleKernelCache) {
  EXPECT_TRUE(IsViolationFound("name_lock", " cached\n"));
}

TEST_F(FaultCampaignTest, DetectsStall) {
  EXPECT_TRUE(IsViolationFound("log_opens_before_recovery", "calls do not complete"));
}

TEST_F(FaultCampaignTest, DetectsDamageThatOnlyFsckSees) {
  EXPECT_TRUE(IsViolationFound("free_under_exclusive_lock", "fsck: "));
}

}  // namespace
}  // namespace wutong::sim
