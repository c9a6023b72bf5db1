#pragma once

#include "runtime/event_loop.h"

namespace wutong::cluster {

// Below these, no node counts as slow.
inline constexpr Duration kMinSlowDelay = 100ms;
inline constexpr Duration kMinSlowDiskLatency = 50ms;
// A node measures its delays again within this time after it has found them high.
inline constexpr Duration kMaxLatencyAge = 12s;

// What a node has measured of itself. The first two are 0 unless it had a reason to measure.
struct NodeLatencies {
  Duration loop_delay{};     // Its timers were repeatedly this late.
  Duration network_delay{};  // Round trips to each of several peers repeatedly took this long.
  Duration disk_latency{};   // Of its slowest disk; see LocalDisk::GetWriteLatency.
  // Of its last heartbeat. The cause can be this node or the controller.
  Duration heartbeat_delay{};
  bool has_slow_calls = false;  // To several peers, in the last seconds.
};

}  // namespace wutong::cluster
