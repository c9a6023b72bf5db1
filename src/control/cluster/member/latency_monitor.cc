#include "cluster/member/latency_monitor.h"

#include <array>
#include <ranges>
#include <set>

#include "cluster/member/local_disks.h"
#include "cluster/protocol.h"
#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

constexpr size_t kReferencePeerCount = 3;
constexpr Duration kSampleInterval = 25ms;
constexpr Duration kProbeTimeout = 500ms;
// On a busy connection, later packets have a lost one retransmitted well before its timeout.
constexpr Duration kMinLossDelay = 20ms;
// A measurement without any slow sample ends after this many intervals.
constexpr int kMinSampleCount = 12;
// Long enough for three retransmissions on each path at a loss of 10%.
constexpr Duration kMaxMeasurementTime = 3s;
// The pause between measurements doubles, which bounds their cost while every node is overloaded.
constexpr Duration kMinPause = 250ms;
constexpr Duration kMaxPause = 8s;
constexpr Duration kPauseLifetime = 20s;
constexpr Duration kSlowCallLifetime = 3s;
static_assert(kMaxPause + kMaxMeasurementTime < kMaxLatencyAge);

}  // namespace

// Keeps the highest few samples, so that a single pause makes no node slow.
class LatencyMonitor::DelaySeries {
 public:
  void AddSample(Duration delay) {
    highest_.front() = std::max(highest_.front(), delay);
    std::ranges::sort(highest_);
  }
  Duration GetRepeatedDelay() const { return highest_.front(); }
  const std::array<Duration, 3>& GetHighestSamples() const { return highest_; }
  // Includes a probe that is overdue, and may become one.
  bool HasSlowSample(TimePoint now) const {
    return highest_.back() >= kMinSlowDelay || (probe_time && now - *probe_time > kSampleInterval);
  }

  std::optional<TimePoint> probe_time;  // When the unanswered probe was sent.

 private:
  std::array<Duration, 3> highest_{};
};

LatencyMonitor::LatencyMonitor(EventLoop& loop, rpc::RpcEndpoint& rpc, const ClusterMap& map,
                               NodeId own_node, const LocalDisks& disks)
    : rpc_(rpc), map_(map), own_node_(own_node), disks_(disks), scope_(loop) {
  scope_.Spawn(RunMeasurements());
}

void LatencyMonitor::RecordHeartbeatDelay(Duration delay) {
  latencies_.heartbeat_delay = std::max<Duration>(delay, 0s);
  if (delay >= kMinSlowDelay) RequestMeasurement();
}

void LatencyMonitor::RecordSlowCall(NodeId peer) {
  const TimePoint now = scope_.GetLoop().GetTime();
  if (map_.nodes.at(peer).slowness.IsSlow()) return;
  if (std::exchange(last_slow_peer_, peer) != peer && now < slow_peer_expiry_time_) {
    slow_calls_expiry_time_ = now + kSlowCallLifetime;
  }
  slow_peer_expiry_time_ = now + kSlowCallLifetime;
}

NodeLatencies LatencyMonitor::SampleLatencies() {
  latencies_.has_slow_calls = scope_.GetLoop().GetTime() < slow_calls_expiry_time_;
  latencies_.disk_latency = 0s;
  for (const std::shared_ptr<LocalDisk>& disk : disks_.ListMapDisks()) {
    latencies_.disk_latency = std::max(latencies_.disk_latency, disk->GetWriteLatency());
  }
  const auto record = map_.nodes.find(own_node_);
  if (latencies_.disk_latency >= kMinSlowDiskLatency ||
      std::max(latencies_.loop_delay, latencies_.network_delay) >= kMinSlowDelay ||
      (record != map_.nodes.end() && record->second.slowness.IsSlow())) {
    RequestMeasurement();
  }
  return latencies_;
}

void LatencyMonitor::RequestMeasurement(bool suspects_loss) {
  suspects_loss_ |= suspects_loss;
  is_requested_ = true;
  requested_.NotifyAll();
}

Task<> LatencyMonitor::RunMeasurements() {
  EventLoop& loop = scope_.GetLoop();
  for (Duration pause = kMinPause;; pause = std::min(2 * pause, kMaxPause)) {
    const TimePoint idle_start = loop.GetTime();
    while (!std::exchange(is_requested_, false)) co_await requested_.Wait();
    if (loop.GetTime() - idle_start > kPauseLifetime) pause = kMinPause;
    std::vector<Address> peers = SelectReferencePeers();
    if (peers.empty()) {
      latencies_.loop_delay = latencies_.network_delay = 0s;
      continue;
    }
    ++loop.GetMetrics().GetValue("node_latency_measurements_total");
    std::vector<Task<>> tasks;
    tasks.push_back(MeasureDelays(std::move(peers)));
    tasks.push_back(ProbeSlowDisks());
    co_await WhenAll(std::move(tasks));
    co_await Sleep(pause);
  }
}

// A demoted or idle disk would otherwise keep the latency of its last writes.
Task<> LatencyMonitor::ProbeSlowDisks() const {
  const EventLoop& loop = scope_.GetLoop();
  const TimePoint deadline = loop.GetTime() + kMaxMeasurementTime;
  for (const std::shared_ptr<LocalDisk>& disk : disks_.ListMapDisks()) {
    if (disk->GetWriteLatency() < kMinSlowDiskLatency) continue;
    // LocalDisks handles a failure.
    std::ignore = co_await RunWithTimeout(
        disk->RaiseWriteCounter(disk->GetStatus().write_counter + 1), deadline - loop.GetTime());
  }
}

Task<> LatencyMonitor::MeasureDelays(std::vector<Address> peers) {
  EventLoop& loop = scope_.GetLoop();
  DelaySeries loop_delays;
  std::array<DelaySeries, kReferencePeerCount> round_trips;
  const bool suspects_loss = std::exchange(suspects_loss_, false);
  const auto get_network_delay = [&] {
    // Loss delays every path twice, and any of them three times for long. A pause is no loss.
    DelaySeries all_paths;
    bool has_loss = suspects_loss && !loop_delays.HasSlowSample(loop.GetTime());
    for (const DelaySeries& series : round_trips) {
      has_loss &= series.GetHighestSamples()[1] >= kMinLossDelay;
      for (const Duration sample : series.GetHighestSamples()) all_paths.AddSample(sample);
    }
    if (has_loss) return all_paths.GetRepeatedDelay();
    return std::ranges::min(round_trips | std::views::transform(&DelaySeries::GetRepeatedDelay));
  };
  TaskScope probes(loop);
  for (size_t index = 0; index < peers.size(); ++index) {
    probes.Spawn(ProbePeer(peers[index], round_trips[index]));
  }
  const TimePoint deadline = loop.GetTime() + kMaxMeasurementTime;
  for (int count = 1; loop.GetTime() < deadline; ++count) {
    const TimePoint due_time = loop.GetTime() + kSampleInterval;
    co_await Sleep(kSampleInterval);
    loop_delays.AddSample(loop.GetTime() - due_time);
    if (std::max(loop_delays.GetRepeatedDelay(), get_network_delay()) >= kMinSlowDelay) break;
    const auto is_slow = [&](const DelaySeries& series) {
      return series.HasSlowSample(loop.GetTime());
    };
    if (count >= kMinSampleCount && !suspects_loss && !is_slow(loop_delays) &&
        std::ranges::none_of(round_trips, is_slow)) {
      break;
    }
  }
  latencies_.loop_delay = loop_delays.GetRepeatedDelay();
  latencies_.network_delay = get_network_delay();
}

// On the foreground connection, whose delays are those of the peers' calls.
Task<> LatencyMonitor::ProbePeer(Address address, DelaySeries& series) {
  const EventLoop& loop = scope_.GetLoop();
  for (;; co_await Sleep(kSampleInterval)) {
    const TimePoint start_time = series.probe_time.emplace(loop.GetTime());
    std::ignore = co_await rpc_.Call(address, {}, ReachabilityProbeRequest{},
                                     {rpc::Channel::kForeground, kProbeTimeout});
    series.AddSample(loop.GetTime() - start_time);
    series.probe_time.reset();
  }
}

// Returns storage nodes that are far apart in the map, and so probably in different racks, or none
// if there are too few.
std::vector<Address> LatencyMonitor::SelectReferencePeers() const {
  std::set<NodeId> unique_nodes;
  for (const DiskRecord& disk : map_.disks | std::views::values) {
    if (disk.state == DiskState::kOnline && disk.node != own_node_ &&
        !map_.nodes.at(disk.node).slowness.IsSlow()) {
      unique_nodes.insert(disk.node);
    }
  }
  const std::vector<NodeId> nodes(unique_nodes.begin(), unique_nodes.end());
  std::vector<Address> addresses;
  if (nodes.size() < kReferencePeerCount) return addresses;
  for (size_t index = 0; index < kReferencePeerCount; ++index) {
    const size_t offset = own_node_ + (index * nodes.size() / kReferencePeerCount);
    addresses.push_back(map_.nodes.at(nodes[offset % nodes.size()]).address);
  }
  return addresses;
}

}  // namespace wutong::cluster
