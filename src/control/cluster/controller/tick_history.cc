#include "cluster/controller/tick_history.h"

#include <ranges>

#include "cluster/edits/write_sets.h"

namespace wutong::cluster {
namespace {

// Each extension sends the record of every node in maintenance to all nodes. A failover loses at
// most this many seconds of a maintenance.
constexpr int64_t kMaxSurplusTickCount = 600;

}  // namespace

void TickHistory::RecordTick(TimePoint now) {
  while (!tick_times_.empty() && tick_times_.front() <= now - max_duration_) {
    tick_times_.pop_front();
  }
  tick_times_.push_back(now);
  ++unsettled_tick_count_;
}

uint64_t TickHistory::CountTicks(Duration duration, TimePoint now) const {
  const int64_t recorded_count =
      tick_times_.end() - std::ranges::upper_bound(tick_times_, now - duration);
  const Duration unrecorded_time = std::max(duration - (now - start_time_), Duration{});
  return std::max(recorded_count + (unrecorded_time / kTickInterval), duration / kTickInterval);
}

void TickHistory::ExtendMaintenance(ClusterMap& map, TimePoint now) {
  auto nodes = map.nodes | std::views::values | std::views::filter(&NodeRecord::IsInMaintenance);
  const int64_t elapsed_count = (now - surplus_start_time_) / kTickInterval;
  const int64_t surplus_count = unsettled_tick_count_ - elapsed_count;
  const auto is_due = [&map](uint64_t end_tick) { return map.tick >= end_tick; };
  if (surplus_count > 0 && !nodes.empty()) {
    if (surplus_count < kMaxSurplusTickCount &&
        std::ranges::none_of(nodes, is_due, &NodeRecord::maintenance_end_tick)) {
      return;
    }
    for (NodeRecord& node : nodes) node.maintenance_end_tick += surplus_count;
  }
  surplus_start_time_ += elapsed_count * kTickInterval;
  unsettled_tick_count_ = 0;
}

}  // namespace wutong::cluster
