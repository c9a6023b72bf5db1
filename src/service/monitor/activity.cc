#include "monitor/activity.h"

#include <cmath>

#include "fs/space/serial_numbers.h"

namespace wutong::monitor {
namespace {

constexpr size_t kMaxDirectoryCount = 10;

std::vector<BusyDirectory> SelectBusiest(std::map<fs::InodeNumber, BusyDirectory> directories) {
  std::vector<BusyDirectory> busiest;
  busiest.reserve(directories.size());
  for (auto& [inode, directory] : directories) busiest.push_back(std::move(directory));
  std::ranges::sort(busiest, std::greater(), &BusyDirectory::request_count);
  busiest.resize(std::min(busiest.size(), kMaxDirectoryCount));
  return busiest;
}

double ComputeRate(uint64_t count, Duration interval) {
  return std::round(10 * count / (interval / 1.0s)) / 10;
}

Json AddRates(Json row, const fuse::CallerLoad& load, Duration interval) {
  row["requests_per_second"] = ComputeRate(load.request_count, interval);
  row["read_bytes_per_second"] = ComputeRate(load.read_bytes, interval);
  row["written_bytes_per_second"] = ComputeRate(load.written_bytes, interval);
  return row;
}

fuse::CallerLoad GetLoad(const NodeActivity& node) {
  static_assert(kActivityCounterNames[0] == "requests" &&
                kActivityCounterNames[2] == "read_bytes" &&
                kActivityCounterNames[3] == "written_bytes");
  return {node.counters[0], node.counters[2], node.counters[3]};
}

}  // namespace

ActivityCounters ReadActivityCounters(const Metrics& metrics) {
  const auto& values = metrics.GetValues();
  const auto get_value = [&](const std::string& name) -> uint64_t {
    const auto entry = values.find(name);
    return entry == values.end() ? 0 : entry->second;
  };
  uint64_t request_count = 0;
  for (const auto& [name, value] : values) {
    if (name.starts_with("fuse_") && name.ends_with("_requests_total")) request_count += value;
  }
  return {request_count - get_value("fuse_aborted_requests_total"),
          get_value("fuse_publishes_total"),
          get_value("fuse_read_bytes_total"),
          get_value("fuse_written_bytes_total"),
          get_value("rpc_remote_calls_total"),
          get_value("store_flushes_total"),
          get_value("node_cpu_microseconds_total")};
}

ActivityReport SubtractTotals(ActivityReport totals, const ActivityReport& earlier_totals) {
  totals.interval -= earlier_totals.interval;
  std::ranges::transform(totals.counters, earlier_totals.counters, totals.counters.begin(),
                         std::minus());
  for (size_t index = 0; index < totals.latencies.size(); ++index) {
    totals.latencies[index] -= earlier_totals.latencies[index];
  }
  return totals;
}

ClusterActivity MergeReports(const std::vector<std::pair<NodeId, ActivityReport>>& reports,
                             Duration interval) {
  ClusterActivity activity;
  ActivityReport& total = activity.total;
  total.interval = interval;
  std::map<fs::InodeNumber, BusyDirectory> directories;
  std::vector<std::pair<NodeId, TopCallers>> callers;
  for (const auto& [id, report] : reports) {
    if (report.interval > interval * 3 / 2) continue;
    callers.emplace_back(id, report.callers);
    activity.nodes.push_back({id, report.counters, report.stalled_request_count});
    std::ranges::transform(total.counters, report.counters, total.counters.begin(), std::plus());
    total.stalled_request_count += report.stalled_request_count;
    for (size_t index = 0; index < total.latencies.size(); ++index) {
      total.latencies[index] += report.latencies[index];
    }
    for (const BusyDirectory& directory : report.directories) {
      const auto [entry, is_new] = directories.try_emplace(directory.inode, directory);
      if (is_new) continue;
      entry->second.request_count += directory.request_count;
      ++entry->second.node_count;
      // A node that no longer caches every ancestor knows only the end of the path.
      if (!entry->second.path.starts_with('/')) entry->second.path = directory.path;
    }
  }
  total.directories = SelectBusiest(std::move(directories));
  total.callers = MergeCallers(callers);
  return activity;
}

Json ConvertRatesToJson(const ActivityReport& report) {
  Json rates = Json::object();
  for (size_t index = 0; index < report.counters.size(); ++index) {
    rates[kActivityCounterNames[index]] = ComputeRate(report.counters[index], report.interval);
  }
  Json operations = Json::object();
  for (size_t index = 0; index < report.latencies.size(); ++index) {
    const fuse::LatencyHistogram& histogram = report.latencies[index];
    operations[fuse::kTimedOperationNames[index]] = {
        {"per_second", ComputeRate(histogram.GetCount(), report.interval)},
        {"p50_seconds", histogram.EstimateQuantile(0.5).count() / 1e9},
        {"p99_seconds", histogram.EstimateQuantile(0.99).count() / 1e9}};
  }
  return {{"stalled_request_count", report.stalled_request_count},
          {"per_second", std::move(rates)},
          {"operations", std::move(operations)}};
}

Json ConvertActivityToJson(const ClusterActivity& activity, bool includes_paths) {
  const ActivityReport& total = activity.total;
  Json directories = Json::array();
  for (const BusyDirectory& directory : total.directories) {
    // As a string, because JavaScript's numbers have 53 bits.
    directories.push_back(
        {{"inode", std::to_string(fs::GetDisplayNumber(directory.inode))},
         {"path", includes_paths ? Json(EscapeName(directory.path)) : Json()},
         {"requests_per_second", ComputeRate(directory.request_count, total.interval)},
         {"node_count", directory.node_count}});
  }
  Json nodes = Json::array();
  for (const NodeActivity& node : activity.nodes) {
    nodes.push_back(
        {{"id", node.id},
         {"requests_per_second", ComputeRate(GetLoad(node).request_count, total.interval)},
         {"stalled_request_count", node.stalled_request_count}});
  }
  Json result = ConvertRatesToJson(total);
  result["time_milliseconds"] = activity.wall_time / 1ms;
  result["directories"] = std::move(directories);
  result["nodes"] = std::move(nodes);
  return result;
}

Json ConvertRankingsToJson(const ClusterActivity& activity, const cluster::ClusterMap& map) {
  const Duration interval = activity.total.interval;
  const auto get_node_name = [&map](NodeId id) {
    const auto node = map.nodes.find(id);
    return node == map.nodes.end() ? std::to_string(id) : node->second.name;
  };
  Json result = {{"nodes", Json::array()},
                 {"users", Json::array()},
                 {"processes", Json::array()},
                 {"directories", ConvertActivityToJson(activity, true).at("directories")}};
  std::vector<NodeActivity> nodes = activity.nodes;
  std::ranges::sort(nodes, std::greater(),
                    [](const NodeActivity& node) { return GetLoad(node).GetCost(); });
  for (const NodeActivity& node : nodes) {
    result["nodes"].push_back(
        AddRates({{"name", get_node_name(node.id)}}, GetLoad(node), interval));
  }
  for (const UserLoad& user : activity.total.callers.users) {
    result["users"].push_back(
        AddRates({{"uid", user.uid}, {"node_count", user.node_count}}, user.load, interval));
  }
  for (const ProcessLoad& process : activity.total.callers.processes) {
    result["processes"].push_back(AddRates({{"node", get_node_name(process.node)},
                                            {"pid", process.pid},
                                            {"uid", process.uid},
                                            {"name", EscapeName(process.name)}},
                                           process.load, interval));
  }
  return result;
}

}  // namespace wutong::monitor
