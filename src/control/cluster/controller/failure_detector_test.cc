#include "cluster/controller/failure_detector.h"

#include <gtest/gtest.h>

namespace wutong::cluster {
namespace {

// Six nodes send heartbeats. From 5 s on, each of the first `pair_count` odd incarnations reports
// the next one for `duration`. Returns the number of evicted nodes.
size_t CountEvictions(size_t pair_count, Duration duration, uint64_t connections_per_second = 0,
                      Duration heartbeat_delay = 0s) {
  constexpr Incarnation kLastIncarnation = 6;
  const TimePoint start = TimePoint(1h);
  ClusterMap map;
  FailureDetector detector;
  for (Incarnation id = 1; id <= kLastIncarnation; ++id) {
    detector.AddIncarnation(id, id, false, start);
    map.nodes[id].failure_domain = std::to_string(id);
  }
  TimePoint now = start;
  for (; now < start + 30s; now += kHeartbeatInterval) {
    const bool has_fault = now >= start + 5s && now < start + 5s + duration;
    for (Incarnation id = 1; id <= kLastIncarnation; ++id) {
      HeartbeatRequest request;
      if (has_fault && id % 2 == 1 && id / 2 < pair_count) request.silent_peers = {id + 1};
      if (id == 2) request.latencies.heartbeat_delay = heartbeat_delay;
      request.accepted_connection_count = connections_per_second * (now - start) / 1s;
      std::ignore = detector.RecordHeartbeat(id, request, now);
    }
    detector.EvictReportedNodes(map, now);
  }
  return detector.ListExpired(now).size();
}

TEST(FailureDetectorTest, EvictsLaterIfThreeUnrelatedPairsLoseContact) {
  EXPECT_EQ(CountEvictions(2, 5s), 2);
  EXPECT_EQ(CountEvictions(3, 5s), 0);
  EXPECT_EQ(CountEvictions(3, 15s), 3);
}

// Three pairs lose contact from 5 to 7 s. From 9 s on, incarnation 1 reports incarnation 2 again.
TEST(FailureDetectorTest, CongestionThatHasEndedDelaysNoLaterEviction) {
  constexpr Incarnation kLastIncarnation = 6;
  const TimePoint start = TimePoint(1h);
  ClusterMap map;
  FailureDetector detector;
  for (Incarnation id = 1; id <= kLastIncarnation; ++id) {
    detector.AddIncarnation(id, id, false, start);
    map.nodes[id].failure_domain = std::to_string(id);
  }
  for (Duration time = 0s; time <= 12500ms; time += kHeartbeatInterval) {
    for (Incarnation id = 1; id <= kLastIncarnation; ++id) {
      HeartbeatRequest request;
      if ((time >= 5s && time <= 7s && id % 2 == 1) || (time >= 9s && id == 1)) {
        request.silent_peers = {id + 1};
      }
      std::ignore = detector.RecordHeartbeat(id, request, start + time);
    }
    detector.EvictReportedNodes(map, start + time);
  }
  EXPECT_EQ(detector.ListExpired(start + 12500ms), std::vector<Incarnation>{2});
}

TEST(FailureDetectorTest, KeepsNodesWhileTheyAcceptManyConnections) {
  EXPECT_EQ(CountEvictions(1, 5s, 10), 1);
  EXPECT_EQ(CountEvictions(1, 5s, 100), 0);
}

TEST(FailureDetectorTest, AllowsSlowNodeThreeRoundTripsForFirstCall) {
  EXPECT_EQ(CountEvictions(1, 5s, 0, 1200ms), 0);
  EXPECT_EQ(CountEvictions(1, 7s, 0, 1200ms), 1);
}

// Twenty nodes are silent for 5 s. All but the last then return, one in every 200 ms.
TEST(FailureDetectorTest, DelaysFencesWhileNodesReturnFromMassFailure) {
  constexpr Incarnation kLastIncarnation = 20;
  const TimePoint start = TimePoint(1h);
  FailureDetector detector;
  for (Incarnation id = 1; id <= kLastIncarnation; ++id) {
    detector.AddIncarnation(id, id, false, start);
  }
  for (TimePoint now = start; now <= start + 10s; now += 200ms) {
    for (Incarnation id = 1; id < kLastIncarnation && now >= start + 5s + (id * 200ms); ++id) {
      std::ignore = detector.RecordHeartbeat(id, {}, now);
    }
    // The last return is at 8.8 s.
    EXPECT_EQ(detector.ListExpired(now),
              now < start + 9800ms ? std::vector<Incarnation>() : std::vector{kLastIncarnation})
        << (now - start) / 1ms;
  }
}

}  // namespace
}  // namespace wutong::cluster
