#pragma once

#include <array>
#include <cstdint>

#include "runtime/event_loop.h"

namespace wutong::block {

// Paces background requests on a disk that has a bandwidth quota, as cloud volumes and cgroups do.
//
// Such a disk completes requests at once until the quota of a period is used up, and then stalls
// all of them, so the durations of requests do not show how busy it is. The rate therefore grows
// until a request stalls. The throughput up to that point is the quota, of which the background
// then gets a fixed part. On other disks the rate grows until something else limits it.
class RateLimiter {
 public:
  explicit RateLimiter(Metrics& metrics);

  TimePoint GetNextStartTime() const { return next_start_time_; }
  // A request that starts by then keeps the rate.
  TimePoint GetOverdueTime() const { return next_start_time_ + (credit_ / 2); }
  // Lets the next request start at `now`, unless stalls have recently had the period of a quota.
  void CancelDelayWithoutQuota(TimePoint now);
  void RecordForegroundRequest(size_t byte_count, TimePoint start_time, TimePoint now);
  void RecordBackgroundRequest(size_t byte_count, TimePoint start_time, TimePoint now);
  // Busy cores cause stalls too. From now on, the rate falls below `bytes_per_second` only if they
  // recur with the period of a quota.
  void SetMinimumRate(int64_t bytes_per_second) { min_bytes_per_second_ = bytes_per_second; }
  // The part of each request's duration that depends on neither its size nor the load. It does not
  // raise the threshold of a stall.
  void SetFixedLatency(Duration latency) { fixed_latency_ = latency; }

 private:
  static constexpr Duration kBucketDuration = 2ms;
  static constexpr int64_t kBucketCount = 51;

  void RecordBytes(size_t byte_count, TimePoint now);
  void RecordStall(TimePoint now);
  void DetectPeriodicStalls(TimePoint now, int64_t quota);

  int64_t bytes_per_second_;
  int64_t& rate_metric_;  // Shared by the disks of a node.
  int64_t min_bytes_per_second_ = 0;
  TimePoint next_start_time_;
  Duration credit_{};  // The delay that the last request could make up for.
  TimePoint last_background_time_;
  Duration fixed_latency_{};
  Duration typical_background_duration_{};
  Duration typical_foreground_duration_{};

  // The bytes of all requests that completed recently, in a ring.
  std::array<int64_t, kBucketCount> bucket_bytes_{};
  int64_t last_bucket_index_ = 0;
  // The disk has recently sustained this throughput, so its quota is not lower.
  int64_t sustained_bytes_per_second_ = 0;
  int64_t interval_bytes_ = 0;
  TimePoint interval_start_time_;

  int64_t quota_bytes_per_second_ = 0;  // The last estimate.
  Duration hold_duration_{};
  TimePoint growth_start_time_;
  int64_t growth_bytes_ = 0;  // Of the background requests since `growth_start_time_`.
  TimePoint hold_end_time_;

  TimePoint first_stall_time_;
  TimePoint last_stall_time_;
  int64_t last_stall_quota_ = 0;
  int equal_stall_count_ = 0;
  int periodic_stall_count_ = 0;
  int64_t foreground_bytes_ = 0;  // Since the first of those stalls.
  int64_t minimum_limit_ = 0;     // Caps `min_bytes_per_second_` until the next time.
  TimePoint minimum_limit_end_time_;
};

}  // namespace wutong::block
