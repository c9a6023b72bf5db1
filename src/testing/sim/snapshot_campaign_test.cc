// The fault campaign, beside a SnapshotWorkload.
#include <gtest/gtest.h>

#include "base/log.h"
#include "base/safety_rules.h"
#include "sim/fault_campaign.h"

namespace wutong::sim {
namespace {

class SnapshotCampaignTest : public testing::Test {
 protected:
  SnapshotCampaignTest() { SetLogLevel(LogLevel::kOff); }
  ~SnapshotCampaignTest() override {
    SetLogLevel(GetEnvironmentLogLevel().value_or(LogLevel::kWarning));
  }

  static std::string DescribeViolations(uint64_t seed) {
    const SeedResult result = RunSeed(seed, /*node_count=*/0, /*takes_snapshots=*/true);
    return result.violations.empty() ? "" : DescribeFailure(seed, result);
  }
  static bool IsViolationFound(std::string_view rule, std::string_view text) {
    const ScopedRuleRemoval removal(rule);
    for (uint64_t seed = 1; seed <= 1000; ++seed) {
      if (DescribeViolations(seed).contains(text)) return true;
    }
    return false;
  }
};

TEST_F(SnapshotCampaignTest, FixedSeedsKeepPromises) {
  for (uint64_t seed = 1; seed <= 15; ++seed) EXPECT_EQ(DescribeViolations(seed), "");
}

TEST_F(SnapshotCampaignTest, DeletionCompletesIfLogMovesDuringItsTrim) {
  EXPECT_EQ(DescribeViolations(7'200'490), "");
}

TEST_F(SnapshotCampaignTest, InodeIsFreedSoonAfterFullAndSlowDisks) {
  EXPECT_EQ(DescribeViolations(7'200'689), "");
}

TEST_F(SnapshotCampaignTest, CutIsInconsistentWithoutTheHold) {
  EXPECT_TRUE(IsViolationFound("snapshot_holds_records", "no consistent cut"));
}

TEST_F(SnapshotCampaignTest, SnapshotChangesWithoutTheHomeWrites) {
  EXPECT_TRUE(IsViolationFound("snapshot_waits_for_home_writes", "has changed"));
}

}  // namespace
}  // namespace wutong::sim
