#include "bench/phase.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <latch>
#include <numeric>

namespace wutong::bench {

void Histogram::RecordSeconds(double seconds) {
  const double nanoseconds = std::max(1.0, seconds * 1e9);
  ++buckets[std::min<size_t>(std::log2(nanoseconds) * kBucketsPerDoubling, kBucketCount - 1)];
}

void Histogram::MergeFrom(const Histogram& other) {
  std::ranges::transform(buckets, other.buckets, buckets.begin(), std::plus());
}

uint64_t Histogram::CountSamples() const { return std::reduce(buckets.begin(), buckets.end()); }

double Histogram::GetQuantileMs(double quantile) const {
  const double rank = std::max(1.0, std::ceil(quantile * CountSamples()));
  uint64_t count = 0;
  for (size_t i = 0; i < kBucketCount; ++i) {
    count += buckets[i];
    if (count >= rank) return std::exp2((i + 1.0) / kBucketsPerDoubling) / 1e6;
  }
  return 0;
}

std::vector<std::jthread> StartBusyThreads() {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  std::vector<std::jthread> threads(CPU_COUNT(&cpus));
  for (std::jthread& thread : threads) {
    thread = std::jthread([](const std::stop_token& stop) {
      while (!stop.stop_requested()) continue;
    });
  }
  return threads;
}

PhaseResult RunPhase(size_t thread_count, const std::function<void(size_t, Histogram&)>& body) {
  std::vector<Histogram> histograms(thread_count);
  std::latch started(1);
  std::vector<std::thread> threads;
  threads.reserve(thread_count);
  for (size_t i = 0; i < thread_count; ++i) {
    threads.emplace_back([&, i] {
      started.wait();
      body(i, histograms[i]);
    });
  }
  const Clock::time_point start = Clock::now();
  started.count_down();
  for (std::thread& thread : threads) thread.join();
  PhaseResult result{.seconds = GetSecondsSince(start)};
  for (const Histogram& histogram : histograms) result.latency.MergeFrom(histogram);
  return result;
}

}  // namespace wutong::bench
