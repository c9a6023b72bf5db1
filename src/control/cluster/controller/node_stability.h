#pragma once

#include <cstdint>

namespace wutong::cluster {

// A live node that is not trusted keeps its mount and its locks, but gets no replica, and so is no
// lock master.
enum class NodeStanding : uint8_t {
  kTrusted,
  kFailedRepeatedly,
  // From feature level 4 on: it was evicted, and has joined only because a merge needs its disk.
  kLinksUnverified,
};

enum class FenceCause : uint8_t {
  kOrderly,      // The node has left, or the fence is not its fault.
  kProcessExit,  // It was reported, so no peer has waited for the lease.
  kLeaseExpiry,
};

// Maintained by cluster/edits/probation.h.
struct NodeStability {
  NodeStanding standing = NodeStanding::kTrusted;
  uint32_t failure_count = 0;  // Since the node was last stable.
  FenceCause last_fence_cause = FenceCause::kOrderly;
  uint64_t trust_tick = 0;  // From when its latest incarnation is trusted.

  bool IsTrusted() const { return standing == NodeStanding::kTrusted; }
  friend bool operator==(const NodeStability&, const NodeStability&) = default;
};

// kLinks needs feature level 4.
enum class SlowCause : uint8_t { kNone, kCpu, kNetwork, kDisk, kLinks };

// Maintained by cluster/controller/slow_node_detector.h.
struct NodeSlowness {
  SlowCause cause = SlowCause::kNone;
  uint32_t demotion_count = 0;  // Since the node was last fast for long.
  uint64_t change_tick = 0;     // When it was last demoted or promoted.

  bool IsSlow() const { return cause != SlowCause::kNone; }
  friend bool operator==(const NodeSlowness&, const NodeSlowness&) = default;
};

}  // namespace wutong::cluster
