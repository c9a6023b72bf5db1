#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

namespace wutong::bench {

using Clock = std::chrono::steady_clock;

inline double GetSecondsSince(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

inline Clock::time_point AddSeconds(Clock::time_point time, double seconds) {
  return time + std::chrono::round<Clock::duration>(std::chrono::duration<double>(seconds));
}

// Latencies in logarithmic buckets with a resolution of about 2%.
struct Histogram {
  static constexpr size_t kBucketsPerDoubling = 32;
  static constexpr size_t kBucketCount = 42 * kBucketsPerDoubling;

  void RecordSeconds(double seconds);
  void RecordSince(Clock::time_point start) { RecordSeconds(GetSecondsSince(start)); }
  void MergeFrom(const Histogram& other);
  uint64_t CountSamples() const;
  // Returns the upper limit of the quantile's bucket, or 0 if there is no sample.
  double GetQuantileMs(double quantile) const;

  std::vector<uint64_t> buckets = std::vector<uint64_t>(kBucketCount);
};

struct PhaseResult {
  Histogram latency;
  double seconds = 0;

  double GetRate() const { return latency.CountSamples() / seconds; }
};

// Starts one spinning thread for each core, as a render does. They end when the result is
// destroyed.
std::vector<std::jthread> StartBusyThreads();

// Runs `body(thread_index, latency)` on `thread_count` threads that start together.
PhaseResult RunPhase(size_t thread_count, const std::function<void(size_t, Histogram&)>& body);

}  // namespace wutong::bench
