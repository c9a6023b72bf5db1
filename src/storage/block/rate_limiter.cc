#include "block/rate_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/buffer.h"
#include "base/log.h"

namespace wutong::block {
namespace {

constexpr int64_t kInitialBytesPerSecond = 8 * kMiB;
constexpr int64_t kMinBytesPerSecond = kMiB;
// A margin above the 20% of the idle rate that a resync must reach.
constexpr int64_t kQuotaPercent = 23;
// The rate grows by 1/kGrowthDivisor in each interval in which 3/4 of it is used.
constexpr int64_t kGrowthDivisor = 5;
constexpr Duration kGrowthInterval = 100ms;
// Timers fire late, so a request may make up for this much.
constexpr Duration kMaxCredit = 5ms;
// The minimum rate must also hold across the time slices of other programs.
constexpr Duration kMaxMinimumRateCredit = 40ms;

// A request has stalled if it exceeds both.
constexpr Duration kMinStallDuration = 10ms;
constexpr int kMinStallFactor = 20;
// Each probe beyond the quota stalls foreground requests, so a confirmed quota is probed less
// often.
constexpr Duration kMinHoldDuration = 1s;
constexpr Duration kMaxHoldDuration = 2min;
constexpr int kHoldGrowthFactor = 32;

constexpr Duration kQuotaPeriod = 100ms;
constexpr Duration kPeriodTolerance = 4ms;
constexpr int kMaxStallIntervalPeriodCount = 50;
constexpr int kMinPeriodicStallCount = 5;
// Fewer suffice if each follows the same number of bytes, as a quota's do. Busy cores can cause
// that every few minutes, so the limit is short unless it recurs.
constexpr int kMinEqualStallCount = 3;
constexpr int64_t kQuotaTolerancePercent = 5;
constexpr Duration kUnconfirmedLimitDuration = 20s;
// Of the part of a quota that foreground requests leave.
constexpr int64_t kMinimumRateQuotaPercent = 55;

constexpr Duration kSustainedInterval = 500ms;
constexpr Duration kSustainedDecayTime = 20s;

int64_t ComputeRate(int64_t byte_count, Duration duration) {
  return std::llround(static_cast<double>(byte_count) /
                      std::chrono::duration<double>(duration).count());
}

// A load that is close to the quota exceeds it only in some periods. Other stalls have more chances
// to match such an interval, so its tolerance is lower.
bool IsPeriodicInterval(Duration interval) {
  const int64_t period_count = (interval + (kQuotaPeriod / 2)) / kQuotaPeriod;
  return period_count > 0 && period_count <= kMaxStallIntervalPeriodCount &&
         abs(interval - (period_count * kQuotaPeriod)) <
             (period_count == 1 ? kPeriodTolerance : kPeriodTolerance / 2);
}

// Returns whether a request has stalled, and updates the `typical_duration` of its kind.
bool DetectStall(Duration duration, Duration fixed_latency, Duration& typical_duration) {
  if (typical_duration == 0ns) typical_duration = std::min(duration, kMinStallDuration);
  const bool has_stalled =
      duration > std::max(kMinStallDuration, kMinStallFactor * (typical_duration - fixed_latency));
  typical_duration += (std::min(duration, 2 * typical_duration + 1us) - typical_duration) / 16;
  return has_stalled;
}

}  // namespace

RateLimiter::RateLimiter(Metrics& metrics)
    : bytes_per_second_(kInitialBytesPerSecond),
      rate_metric_(metrics.GetValue("background_rate_limit_bytes_per_second")) {
  rate_metric_ = bytes_per_second_;
}

void RateLimiter::CancelDelayWithoutQuota(TimePoint now) {
  if (now >= minimum_limit_end_time_) next_start_time_ = std::min(next_start_time_, now);
}

void RateLimiter::RecordForegroundRequest(size_t byte_count, TimePoint start_time, TimePoint now) {
  // Background requests wait while foreground ones stall, so they may not notice.
  if (byte_count > 0 &&
      DetectStall(now - start_time, fixed_latency_, typical_foreground_duration_) &&
      start_time < last_background_time_ + kGrowthInterval) {
    RecordStall(now);
  }
  foreground_bytes_ += static_cast<int64_t>(byte_count);
  RecordBytes(byte_count, now);
}

void RateLimiter::RecordBackgroundRequest(size_t byte_count, TimePoint start_time, TimePoint now) {
  if (DetectStall(now - start_time, fixed_latency_, typical_background_duration_)) RecordStall(now);
  RecordBytes(byte_count, now);
  last_background_time_ = now;
  const int64_t minimum_rate = now < minimum_limit_end_time_
                                   ? std::min(min_bytes_per_second_, minimum_limit_)
                                   : min_bytes_per_second_;
  credit_ = minimum_rate > bytes_per_second_ ? kMaxMinimumRateCredit : kMaxCredit;
  next_start_time_ =
      std::max(next_start_time_, start_time - credit_) +
      Duration(1s) * static_cast<int64_t>(byte_count) / std::max(bytes_per_second_, minimum_rate);

  growth_bytes_ += static_cast<int64_t>(byte_count);
  if (now < growth_start_time_ + kGrowthInterval) return;
  const int64_t achieved_rate =
      ComputeRate(std::exchange(growth_bytes_, 0), now - std::exchange(growth_start_time_, now));
  if (now >= hold_end_time_ && 4 * achieved_rate >= 3 * bytes_per_second_) {
    bytes_per_second_ += bytes_per_second_ / kGrowthDivisor;
    rate_metric_ = bytes_per_second_;
  }
}

void RateLimiter::RecordBytes(size_t byte_count, TimePoint now) {
  const int64_t index = now.time_since_epoch() / kBucketDuration;
  for (int64_t i = std::max(last_bucket_index_, index - kBucketCount); i < index; ++i) {
    bucket_bytes_[(i + 1) % kBucketCount] = 0;
  }
  last_bucket_index_ = index;
  bucket_bytes_[index % kBucketCount] += static_cast<int64_t>(byte_count);

  if (const Duration age = now - interval_start_time_; age >= kSustainedInterval) {
    const double decay = std::exp(-1.0 * age / kSustainedDecayTime);
    sustained_bytes_per_second_ =
        std::max<int64_t>(ComputeRate(interval_bytes_, age),
                          std::llround(decay * static_cast<double>(sustained_bytes_per_second_)));
    interval_bytes_ = 0;
    interval_start_time_ = now;
  }
  interval_bytes_ += static_cast<int64_t>(byte_count);
}

void RateLimiter::DetectPeriodicStalls(TimePoint now, int64_t quota) {
  const Duration interval = now - last_stall_time_;
  if (interval < kMinStallDuration) return;  // Another request of the same stall.
  last_stall_time_ = now;
  periodic_stall_count_ = IsPeriodicInterval(interval) ? periodic_stall_count_ + 1 : 1;
  if (periodic_stall_count_ == 1) {
    first_stall_time_ = now;
    foreground_bytes_ = 0;
  }
  const int64_t quota_change = std::abs(quota - std::exchange(last_stall_quota_, quota));
  const bool is_equal =
      periodic_stall_count_ > 1 && 100 * quota_change <= kQuotaTolerancePercent * quota;
  equal_stall_count_ = is_equal ? equal_stall_count_ + 1 : 1;
  if (periodic_stall_count_ < kMinPeriodicStallCount && equal_stall_count_ < kMinEqualStallCount) {
    return;
  }
  const int64_t foreground_rate = ComputeRate(foreground_bytes_, now - first_stall_time_);
  minimum_limit_ = (quota - foreground_rate) * kMinimumRateQuotaPercent / 100;
  const bool is_confirmed = periodic_stall_count_ >= kMinPeriodicStallCount ||
                            now < minimum_limit_end_time_ + kUnconfirmedLimitDuration;
  minimum_limit_end_time_ = now + (is_confirmed ? kMaxHoldDuration : kUnconfirmedLimitDuration);
}

void RateLimiter::RecordStall(TimePoint now) {
  // The ring covers 100 ms, the period of Linux and of common hypervisors.
  const int64_t index = now.time_since_epoch() / kBucketDuration;
  int64_t byte_count = 0;
  for (int64_t i = std::max<int64_t>(0, index - kBucketCount + 1); i <= last_bucket_index_; ++i) {
    byte_count += bucket_bytes_[i % kBucketCount];
  }
  const int64_t quota = ComputeRate(byte_count, (kBucketCount - 1) * kBucketDuration);
  DetectPeriodicStalls(now, quota);
  if (now < hold_end_time_) return;
  // A stall at a lower throughput has another cause, such as a flush.
  if (quota * 10 < sustained_bytes_per_second_ * 9) return;

  const bool is_confirmed = std::abs(quota - quota_bytes_per_second_) < quota / 3;
  hold_duration_ = is_confirmed ? std::min(kMaxHoldDuration, hold_duration_ * kHoldGrowthFactor)
                                : kMinHoldDuration;
  // A repair proceeds at its minimum rate meanwhile, so it needs no early probe to confirm a quota.
  if (min_bytes_per_second_ > 0) {
    hold_duration_ = std::max(hold_duration_, kMinHoldDuration * kHoldGrowthFactor);
  }
  hold_end_time_ = now + hold_duration_;
  quota_bytes_per_second_ = quota;
  bytes_per_second_ = std::max(kMinBytesPerSecond, quota * kQuotaPercent / 100);
  rate_metric_ = bytes_per_second_;
  Log(LogLevel::kDebug, "the disk stalled at {} bytes/s; holding the background rate for {} ms",
      quota, hold_duration_ / 1ms);
}

}  // namespace wutong::block
