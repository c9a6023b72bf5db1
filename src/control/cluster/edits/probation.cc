#include "cluster/edits/probation.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "cluster/edits/write_sets.h"

namespace wutong::cluster {
namespace {

constexpr Duration kFirstProbation = 4s;
constexpr Duration kMaxProbation = 10min;
// An incarnation that is trusted for this long clears its node's failure count.
constexpr uint64_t kStableTickCount = 5min / kTickInterval;
// If it is trusted for less, peers spend over a tenth of that time waiting for its lease to expire.
constexpr uint64_t kShortLifeTickCount = 30s / kTickInterval;

Duration ComputeProbation(const NodeStability& stability) {
  if (stability.failure_count < 2 || !IsRuleEnabled("probation")) return 0s;
  Duration probation = kFirstProbation;
  for (uint32_t count = 2; count < stability.failure_count && probation < kMaxProbation; ++count) {
    probation += probation / 3;
  }
  return std::min(probation, kMaxProbation);
}

// A group with a primary lacks only a second replica, which any disk may hold.
bool IsNeeded(const ClusterMap& map, NodeId node) {
  const auto has_node = [&](const PastWriteSet& set) {
    return std::ranges::any_of(set.members, [&](const PastMember& member) {
      return map.disks.at(member.disk).node == node;
    });
  };
  return std::ranges::any_of(map.groups, [&](const GroupRecord& group) {
    return !group.IsWritable() &&
           (group.GetPrimary() ? map.HasDisk(node)
                               : std::ranges::any_of(group.past_write_sets, has_node));
  });
}

}  // namespace

std::string_view DescribeFenceCause(FenceCause cause) {
  if (cause == FenceCause::kOrderly) return "it has left, or the map was restored";
  return cause == FenceCause::kProcessExit ? "its process has exited" : "its lease has expired";
}

void RecordFence(NodeRecord& node, FenceCause cause, uint64_t tick) {
  NodeStability& stability = node.stability;
  if (tick >= stability.trust_tick + kStableTickCount) stability.failure_count = 0;
  stability.failure_count = cause == FenceCause::kOrderly ? 0 : stability.failure_count + 1;
  stability.last_fence_cause = cause;
  stability.standing = NodeStanding::kTrusted;
}

Duration GetJoinDelay(const ClusterMap& map, NodeId node) {
  const NodeRecord& record = map.nodes.at(node);
  const Duration probation = ComputeProbation(record.stability);
  const bool is_delayed = probation > 0s &&
                          record.stability.last_fence_cause == FenceCause::kLeaseExpiry &&
                          record.fence_tick < record.stability.trust_tick + kShortLifeTickCount;
  return is_delayed && !IsNeeded(map, node) ? probation : 0s;
}

void StartProbation(NodeRecord& node, Duration wait_time, uint64_t tick) {
  const Duration remaining = std::max<Duration>(0s, ComputeProbation(node.stability) - wait_time);
  node.stability.trust_tick = tick + ((remaining + kTickInterval - 1ns) / kTickInterval);
  if (remaining > 0s) node.stability.standing = NodeStanding::kFailedRepeatedly;
}

void EndDueProbations(ClusterMap& map) {
  for (auto& [id, node] : map.nodes) {
    NodeStability& stability = node.stability;
    if (stability.standing != NodeStanding::kFailedRepeatedly) continue;
    if (map.tick >= stability.trust_tick) {
      stability.standing = NodeStanding::kTrusted;
    } else if (IsNeeded(map, id)) {
      // Other nodes have failed too, so the cause is probably not this one.
      stability = {.trust_tick = map.tick};
    }
  }
}

}  // namespace wutong::cluster
