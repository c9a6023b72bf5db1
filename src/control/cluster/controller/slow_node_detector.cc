#include "cluster/controller/slow_node_detector.h"

#include <ranges>
#include <set>

#include "base/safety_rules.h"
#include "cluster/edits/write_sets.h"
#include "cluster/link_state.h"

namespace wutong::cluster {
namespace {

// Of the latency of the median storage node.
constexpr int kSlowDiskFactor = 8;
// In this time every other node sends a heartbeat, which shows whether it is slow too.
constexpr Duration kMinConfirmationTime = 450ms;
// In a larger cluster, a demotion costs more, and a slow node delays a smaller share of the calls.
constexpr Duration kConfirmationTimePerNode = 10ms;
constexpr Duration kMaxConfirmationTime = 3s;
// Of the heartbeat delay that a quarter of the storage nodes has.
constexpr int kSlowDelayFactor = 8;
constexpr size_t kMaxSlowCallerCount = 3;
// A node is promoted once it has been fast for this long, doubling with each demotion.
constexpr Duration kFirstPromotionDelay = 15s;
constexpr uint32_t kMaxDoublingCount = 6;
constexpr uint64_t kDemotionMemoryTickCount = 30min / kTickInterval;
// If one in this many storage nodes is slow, the cause is the cluster's load.
constexpr size_t kOverloadDivisor = 4;
// At most one in this many storage nodes is demoted, but at least one.
constexpr size_t kDemotionLimitDivisor = 10;

SlowCause FindCause(const NodeLatencies& latencies, Duration median_disk_latency) {
  if (latencies.loop_delay >= kMinSlowDelay) return SlowCause::kCpu;
  if (latencies.network_delay >= kMinSlowDelay) return SlowCause::kNetwork;
  return latencies.disk_latency >= kMinSlowDiskLatency &&
                 latencies.disk_latency / kSlowDiskFactor >= median_disk_latency
             ? SlowCause::kDisk
             : SlowCause::kNone;
}

}  // namespace

std::string_view GetSlowCauseName(SlowCause cause) {
  if (cause == SlowCause::kCpu) return "cpu";
  if (cause == SlowCause::kLinks) return "links";
  return cause == SlowCause::kNetwork ? "network" : "disk";
}

void DemoteNode(NodeSlowness& slowness, SlowCause cause, uint64_t tick) {
  const bool is_repeated = tick < slowness.change_tick + kDemotionMemoryTickCount;
  slowness = {cause, is_repeated ? slowness.demotion_count + 1 : 1, tick};
}

Duration GetPromotionDelay(const NodeSlowness& slowness) {
  const uint32_t doubling_count = IsRuleEnabled("promotion_delay_doubles")
                                      ? std::min(slowness.demotion_count - 1, kMaxDoublingCount)
                                      : 0;
  return kFirstPromotionDelay * (1 << doubling_count);
}

void SlowNodeDetector::RecordLatencies(NodeId node, const NodeLatencies& latencies, TimePoint now) {
  Report& report = reports_[node];
  report.latencies = latencies;
  report.time = now;
  if (FindCause(latencies, /*median_disk_latency=*/0s) == SlowCause::kNone) {
    report.high_since.reset();
  } else if (!report.high_since) {
    report.high_since = now;
  }
}

bool SlowNodeDetector::AreHeartbeatsLate() const {
  return std::ranges::count_if(reports_ | std::views::values, [](const Report& report) {
           return report.latencies.heartbeat_delay >= kMinSlowDelay;
         }) >= 2;
}

bool SlowNodeDetector::AreSlowCallsRare() const {
  return slow_caller_count_ <= kMaxSlowCallerCount && IsRuleEnabled("slow_calls_are_measured");
}

bool SlowNodeDetector::UpdateMarks(ClusterMap& map, TimePoint now) {
  std::erase_if(reports_, [&map](const auto& entry) {
    const auto node = map.nodes.find(entry.first);
    return node == map.nodes.end() || node->second.incarnation == 0;
  });
  slow_caller_count_ = std::ranges::count_if(reports_, [&map](const auto& entry) {
    return entry.second.latencies.has_slow_calls && !map.nodes.at(entry.first).slowness.IsSlow();
  });
  const bool has_demoted = DemoteNodes(map, now);
  return PromoteNodes(map, now) || has_demoted;
}

bool SlowNodeDetector::DemoteNodes(ClusterMap& map, TimePoint now) {
  if (std::ranges::none_of(reports_ | std::views::values,
                           [](const Report& report) { return report.high_since.has_value(); }) ||
      !IsRuleEnabled("slow_nodes_are_demoted")) {
    return false;
  }
  std::set<NodeId> storage_nodes;
  for (const DiskRecord& disk : map.disks | std::views::values) {
    if (disk.state == DiskState::kOnline && reports_.contains(disk.node)) {
      storage_nodes.insert(disk.node);
    }
  }
  if (storage_nodes.empty()) return false;
  std::vector<Duration> disk_latencies;
  std::vector<Duration> heartbeat_delays;
  for (const NodeId node : storage_nodes) {
    disk_latencies.push_back(reports_.at(node).latencies.disk_latency);
    heartbeat_delays.push_back(reports_.at(node).latencies.heartbeat_delay);
  }
  const auto usual_delay = heartbeat_delays.begin() + (std::ssize(heartbeat_delays) * 3 / 4);
  std::ranges::nth_element(heartbeat_delays, usual_delay);
  const Duration confirmation_time = std::clamp<Duration>(
      kConfirmationTimePerNode * storage_nodes.size(), kMinConfirmationTime, kMaxConfirmationTime);
  const auto median = disk_latencies.begin() + std::ssize(disk_latencies) / 2;
  std::ranges::nth_element(disk_latencies, median);

  size_t slow_count = 0;
  size_t demoted_count = 0;
  for (const NodeId node : storage_nodes) {
    slow_count += FindCause(reports_.at(node).latencies, *median) != SlowCause::kNone;
    demoted_count += map.nodes.at(node).slowness.IsSlow() && !HasFailingLinks(map.nodes.at(node));
  }
  if (kOverloadDivisor * std::max<size_t>(slow_count, 1) >= storage_nodes.size() &&
      IsRuleEnabled("overload_demotes_nobody")) {
    overload_end_ = now + kMaxLatencyAge;
  }
  const size_t max_count = std::max<size_t>(storage_nodes.size() / kDemotionLimitDivisor, 1);
  bool has_demoted = false;
  for (auto& [id, report] : reports_) {
    const SlowCause cause = FindCause(report.latencies, *median);
    if (cause == SlowCause::kNone) continue;
    report.last_slow_time = report.time;
    NodeRecord& node = map.nodes.at(id);
    // A slow controller can be what delays the heartbeats.
    const bool is_usual =
        cause != SlowCause::kDisk && !node.is_controller &&
        IsRuleEnabled("overload_demotes_nobody") &&
        std::max(report.latencies.loop_delay, report.latencies.network_delay) / kSlowDelayFactor <
            *usual_delay;
    if (node.slowness.IsSlow() || now < overload_end_ || is_usual ||
        report.time < report.high_since.value() + confirmation_time ||
        (storage_nodes.contains(id) && demoted_count++ >= max_count)) {
      continue;
    }
    DemoteNode(node.slowness, cause, map.tick);
    has_demoted = true;
    Log(LogLevel::kWarning,
        "node {:?} is slow in epoch {}: cause={} loop_delay_ms={} network_delay_ms={} "
        "disk_latency_ms={}",
        node.name, map.epoch, GetSlowCauseName(cause), report.latencies.loop_delay / 1ms,
        report.latencies.network_delay / 1ms, report.latencies.disk_latency / 1ms);
  }
  return has_demoted;
}

bool SlowNodeDetector::PromoteNodes(ClusterMap& map, TimePoint now) {
  bool has_promoted = false;
  for (auto& [id, node] : map.nodes) {
    NodeSlowness& slowness = node.slowness;
    if (!slowness.IsSlow() || HasFailingLinks(node)) continue;
    if (node.incarnation != 0) {
      const auto report = reports_.find(id);
      const TimePoint fast_since = report == reports_.end()
                                       ? term_start_
                                       : std::max(term_start_, report->second.last_slow_time);
      if (now < fast_since + GetPromotionDelay(slowness)) continue;
      Log(LogLevel::kInfo, "node {:?} is no longer slow in epoch {}", node.name, map.epoch);
    }
    slowness.cause = SlowCause::kNone;
    slowness.change_tick = map.tick;
    has_promoted = true;
  }
  return has_promoted;
}

}  // namespace wutong::cluster
