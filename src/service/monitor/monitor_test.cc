#include <fmt/format.h>
#include <gmock/gmock.h>

#include "monitor/activity.h"
#include "monitor/health_warnings.h"
#include "monitor/json.h"
#include "monitor/snapshot_warnings.h"
#include "monitor/storage_warnings.h"
#include "monitor/web_service.h"

namespace wutong::monitor {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

cluster::ClusterStatus MakeHealthyStatus(NodeId node_count) {
  cluster::ClusterStatus status{
      .health = cluster::ClusterHealth::kOk, .replica_count = 2, .group_count = 9600};
  for (NodeId id = 0; id < node_count; ++id) {
    status.nodes.push_back(
        {.id = id,
         .record = {.name = fmt::format("node{}", id), .incarnation = id + 1},
         .is_responsive = true,
         .disks = {{.record = {.capacity_bytes = 100, .state = cluster::DiskState::kOnline},
                    .used_bytes = 85,
                    .replica_count = 32}}});
  }
  return status;
}

std::vector<std::string_view> ListCodes(const cluster::ClusterStatus& status) {
  std::vector<std::string_view> codes;
  for (const HealthWarning& warning : ListHealthWarnings(status, nullptr)) {
    codes.push_back(warning.code);
  }
  return codes;
}

TEST(HealthWarningsTest, EachConditionHasOneCodeHoweverManyNodesItAffects) {
  cluster::ClusterStatus status = MakeHealthyStatus(600);
  EXPECT_THAT(ListCodes(status), ElementsAre());
  for (NodeId id = 0; id < 100; ++id) status.nodes[id].record.incarnation = 0;
  status.nodes[0].record.is_controller = true;
  status.nodes[100].is_responsive = false;
  status.nodes[101].disks[0].record.state = cluster::DiskState::kOffline;
  status.nodes[102].disks[0].used_bytes = 86;
  status.nodes[103].record.is_draining = true;
  status.pending_recoveries.push_back({1, {.node = 0}});
  status.degraded_group_count = 3;
  status.unavailable_groups = {7};
  EXPECT_THAT(ListCodes(status),
              ElementsAre("GROUPS_UNAVAILABLE", "NODE_DOWN", "NODE_UNRESPONSIVE", "CONTROLLER_DOWN",
                          "GROUPS_DEGRADED", "RECOVERY_PENDING", "DISK_STALLED", "DISK_NEARLY_FULL",
                          "NODE_DRAINING"));
  EXPECT_EQ(ListHealthWarnings(status, nullptr)[1].detail,
            "down: 100 nodes (node0, node1, node2, node3, node4, ...)");
}

TEST(HealthWarningsTest, ReportsFailedDiskAndMissingSpace) {
  cluster::ClusterStatus status = MakeHealthyStatus(4);
  status.nodes[1].disks.push_back(
      {.record = {.path = "/dev/b", .state = cluster::DiskState::kFailed}});
  status.missing_bytes = 3 * kGiB;
  EXPECT_THAT(ListCodes(status), ElementsAre("SPACE_MISSING", "DISK_FAILED"));
  EXPECT_THAT(ListHealthWarnings(status, nullptr)[0].detail, HasSubstr("3.0 GiB"));
  EXPECT_EQ(ListHealthWarnings(status, nullptr)[1].detail, R"(disk failed: node1 "/dev/b")");
}

TEST(HealthWarningsTest, AsksForFailureDomainsOnlyInLargeCluster) {
  for (const NodeId node_count : {40, 41}) {
    cluster::ClusterStatus status = MakeHealthyStatus(node_count);
    for (cluster::NodeStatus& node : status.nodes) node.record.failure_domain = node.record.name;
    EXPECT_EQ(std::ranges::count(ListCodes(status), "NO_FAILURE_DOMAINS"), node_count - 40);
  }
}

TEST(HealthWarningsTest, NamesOnlyTheNodesThatUnavailableGroupsNeed) {
  cluster::ClusterStatus status = MakeHealthyStatus(6);
  for (const NodeId id : {1, 3, 5}) status.nodes[id].record.incarnation = 0;
  status.unavailable_groups = {0};
  const cluster::ClusterMap map{
      .disks = {{cluster::DiskId{0}, {.node = 3}}, {cluster::DiskId{1}, {.node = 5}}},
      .groups = {{.assigned_disks = {cluster::DiskId{0}, cluster::DiskId{1}}}}};
  EXPECT_THAT(ListHealthWarnings(status, &map)[0].remedy, HasSubstr("2 nodes (node3, node5)"));
}

TEST(HealthWarningsTest, ShareOfUnavailableGroupsHasNoExponent) {
  cluster::ClusterStatus status = MakeHealthyStatus(6);
  for (const auto& [count, expected] : {std::pair{1, "(0.0104%)"}, {9600, "(100%)"}}) {
    status.unavailable_groups.resize(count);
    EXPECT_THAT(ListHealthWarnings(status, nullptr)[0].detail, HasSubstr(expected));
  }
}

TEST(HealthWarningsTest, NodeThatHoldsFeatureLevelBackDegradesHealth) {
  cluster::ClusterStatus status = MakeHealthyStatus(3);
  for (cluster::NodeStatus& node : status.nodes) node.record.max_feature_level = 3;
  status.feature_level = 3;
  EXPECT_EQ(ComputeOverallHealth(status), cluster::ClusterHealth::kOk);
  status.nodes[0].record.max_feature_level = 4;
  EXPECT_EQ(ComputeOverallHealth(status), cluster::ClusterHealth::kDegraded);
  status.feature_level = 4;  // The other nodes are now refused.
  EXPECT_EQ(ComputeOverallHealth(status), cluster::ClusterHealth::kOk);
}

TEST(HealthWarningsTest, NoRemedyStartsANodeInMaintenance) {
  cluster::ClusterStatus status = MakeHealthyStatus(4);
  status.nodes[0].record.incarnation = 0;
  status.nodes[0].record.is_controller = true;
  status.nodes[0].record.maintenance_end_tick = 1;
  status.degraded_group_count = 3;
  const auto count_start_remedies = [&] {
    return std::ranges::count_if(
        ListHealthWarnings(status, nullptr),
        [](const HealthWarning& warning) { return warning.remedy.starts_with("start"); });
  };
  EXPECT_THAT(ListCodes(status),
              ElementsAre("NODE_IN_MAINTENANCE", "CONTROLLER_DOWN", "GROUPS_DEGRADED"));
  EXPECT_EQ(count_start_remedies(), 0);
  status.nodes[1].record.incarnation = 0;
  EXPECT_EQ(count_start_remedies(), 2);
}

TEST(HealthWarningsTest, ScheduledSnapshotIsOverdueTenMinutesIntoItsPeriod) {
  constexpr int64_t kHourStart = int64_t{500'000} * 3600;
  cluster::ClusterMap map;
  cluster::SnapshotTable& table = map.snapshots;
  table.last_hourly_seconds = kHourStart - 3600;
  EXPECT_EQ(ListSnapshotWarnings(table, kHourStart + 600).size(), 0);
  table.schedule.hourly_count = 24;
  EXPECT_EQ(ListSnapshotWarnings(table, kHourStart + 599).size(), 0);
  EXPECT_EQ(ListSnapshotWarnings(table, kHourStart + 600).size(), 1);

  table.last_hourly_seconds = kHourStart;
  table.records.push_back({.origin = cluster::SnapshotOrigin::kHourly, .time_seconds = kHourStart});
  EXPECT_EQ(ListSnapshotWarnings(table, kHourStart + 600).size(), 0);
  EXPECT_EQ(ListSnapshotWarnings(table, kHourStart + 601).size(), 1);
  table.records[0].phase = cluster::SnapshotPhase::kReady;
  EXPECT_EQ(ListSnapshotWarnings(table, kHourStart + 601).size(), 0);

  table.schedule.daily_count = 7;
  const std::vector<HealthWarning> warnings = ListHealthWarnings(MakeHealthyStatus(3), &map);
  ASSERT_EQ(warnings.size(), 1);
  EXPECT_EQ(warnings[0].code, "SNAPSHOT_OVERDUE");
  EXPECT_THAT(warnings[0].detail, HasSubstr("daily"));
}

TEST(ActivityTest, SumsNodesAndIgnoresReportOfLongerInterval) {
  std::vector<std::pair<NodeId, ActivityReport>> reports;
  for (NodeId id = 0; id < 600; ++id) {
    ActivityReport report{.interval = id == 0 ? 60s : 2s, .counters = {10}};
    report.directories = {{7, id == 1 ? "<inode 5>/shared" : "/shots/shared", 4},
                          {100 + id, "/private", 6}};
    reports.emplace_back(id, report);
  }
  const ClusterActivity activity = MergeReports(reports, 2s);
  const Json json = ConvertActivityToJson(activity, /*includes_paths=*/true);
  EXPECT_EQ(json["nodes"].size(), 599);
  EXPECT_EQ(json["per_second"]["requests"], 599 * 5);
  EXPECT_EQ(json["directories"].size(), 10);
  EXPECT_EQ(json["directories"][0], (Json{{"inode", "7"},
                                          {"path", "/shots/shared"},
                                          {"requests_per_second", 599 * 2},
                                          {"node_count", 599}}));
  EXPECT_FALSE(FormatJson(ConvertActivityToJson(activity, false)).contains("shared"));
}

TEST(EscapeNameTest, KeepsPrintableTextAndEscapesTheRest) {
  EXPECT_EQ(EscapeName("/梧桐/<b> é"), "/梧桐/<b> é");
  EXPECT_EQ(EscapeName("a\n\x1b[2J\\n\""), R"(a\n\x1b[2J\\n\")");
  EXPECT_EQ(EscapeName("\xff-\xe6\xa2-\xe6"), R"(\xff-\xe6\xa2-\xe6)");
  const std::string right_to_left_override = {'\xe2', '\x80', '\xae'};
  EXPECT_EQ(EscapeName(right_to_left_override), R"(\u202e)");
}

TEST(TrustedHostTest, AcceptsOnlyAddressesAndConfiguredNames) {
  config::NodeConfig config{.name = "Render7"};
  EXPECT_FALSE(IsTrustedHost("render7.", config));
  config.web_domain = "farm.test";
  for (const char* host : {"10.0.0.1", "[::1]", "localhost", "render7", "a.farm.test"}) {
    EXPECT_TRUE(IsTrustedHost(host, config)) << host;
  }
  for (const char* host : {"", "[", "[]", "127.0.0.1.other.test", "render7.other.test",
                           "otherfarm.test", "localhost.other.test"}) {
    EXPECT_FALSE(IsTrustedHost(host, config)) << host;
  }
}

}  // namespace
}  // namespace wutong::monitor
