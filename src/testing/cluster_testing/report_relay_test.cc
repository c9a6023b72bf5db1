#include "cluster/controller/report_relay.h"

#include <gmock/gmock.h>

#include "base/safety_rules.h"
#include "sim_runtime/simulator.h"

namespace wutong::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// The groups 0 and 1 have had their masters since epoch 5. The clients are 1 and 2.
class ReportRelayTest : public testing::Test {
 protected:
  CollectedEmptyReports CollectReports() {
    return simulator_.RunTask(machine_, relay_.CollectReports({5, {0, 1}}));
  }

  sim_runtime::Simulator simulator_{1};
  sim_runtime::SimulatedMachine& machine_ = simulator_.AddMachine();
  ClusterMap map_{.epoch = 6,
                  .incarnations = {{1, {}}, {2, {}}},
                  .groups = {{.primary_epoch = 5}, {.primary_epoch = 5}}};
  ReportRelay relay_{machine_, map_};
};

TEST_F(ReportRelayTest, ReturnsReportsThatCoverPrimaryEpoch) {
  ASSERT_TRUE(relay_.AddReport(1, {4, 6, {1, 7}, 100}));
  ASSERT_TRUE(relay_.AddReport(2, {6, 6, {}, 300}));
  EXPECT_FALSE(relay_.AddReport(2, {5, 7}));
  EXPECT_FALSE(relay_.AddReport(3, {5, 5}));
  const CollectedEmptyReports collected = CollectReports();
  EXPECT_THAT(collected.groups, ElementsAre(0, 1));
  EXPECT_THAT(collected.excluded_groups_by_client, ElementsAre(Pair(1, ElementsAre(1))));
  EXPECT_EQ(collected.highest_version, 100);

  simulator_.RunFor(1min);
  relay_.RemoveExpiredReports();
  EXPECT_THAT(CollectReports().excluded_groups_by_client, IsEmpty());
}

// The client skipped epoch 5, and may have reported its locks of group 0 to the master of epoch 6.
TEST_F(ReportRelayTest, GivesReplacedMasterNoReports) {
  map_.groups[0].primary_epoch = 6;
  ASSERT_TRUE(relay_.AddReport(1, {4, 6}));
  EXPECT_THAT(CollectReports().groups, ElementsAre(1));
  const ScopedRuleRemoval removal("relay_checks_mastership");
  EXPECT_THAT(CollectReports().groups, ElementsAre(0, 1));
}

}  // namespace
}  // namespace wutong::cluster
