// What the nodes did in the last moments, for the web page and `wutong top`.
#pragma once

#include <string>
#include <vector>

#include "cluster/cluster_map.h"
#include "fuse/request_statistics.h"
#include "monitor/json.h"
#include "monitor/top_callers.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::monitor {

// Their order is part of the wire format.
inline constexpr auto kActivityCounterNames =
    std::to_array<std::string_view>({"requests", "publishes", "read_bytes", "written_bytes",
                                     "calls", "flushes", "cpu_microseconds"});

using ActivityCounters = std::array<uint64_t, kActivityCounterNames.size()>;

struct BusyDirectory {
  fs::InodeNumber inode = 0;
  std::string path;
  uint64_t request_count = 0;
  uint32_t node_count = 1;
};

// Of one node, since its previous report.
struct ActivityReport {
  static constexpr size_t kBaseFieldCount = 5;

  Duration interval{};
  ActivityCounters counters{};
  uint64_t stalled_request_count = 0;
  fuse::OperationLatencies latencies;
  std::vector<BusyDirectory> directories;
  TopCallers callers;
};

struct NodeActivity {
  NodeId id = 0;
  ActivityCounters counters{};
  uint64_t stalled_request_count = 0;
};

struct ClusterActivity {
  Duration wall_time{};
  ActivityReport total;
  std::vector<NodeActivity> nodes;  // Those that `total` includes.
};

struct ActivityReportRequest {
  static constexpr rpc::MethodId kMethod = 100;
  using Response = ActivityReport;
};

struct ClusterActivityRequest {
  static constexpr rpc::MethodId kMethod = 101;
  using Response = ClusterActivity;
};

ActivityCounters ReadActivityCounters(const Metrics& metrics);

// Both arguments hold totals since the start of the process, and a time in place of the interval.
ActivityReport SubtractTotals(ActivityReport totals, const ActivityReport& earlier_totals);

// Sums the reports that cover about `interval`; the others are from nodes that missed a collection.
ClusterActivity MergeReports(const std::vector<std::pair<NodeId, ActivityReport>>& reports,
                             Duration interval);

// Converts counts into rates per second, and histograms into quantiles.
Json ConvertRatesToJson(const ActivityReport& report);
// Adds the nodes and the directories. Without `includes_paths`, each "path" is null.
Json ConvertActivityToJson(const ClusterActivity& activity, bool includes_paths);
// Returns the nodes, users, processes and directories, each in descending order of load.
Json ConvertRankingsToJson(const ClusterActivity& activity, const cluster::ClusterMap& map);

}  // namespace wutong::monitor
