#include "block/background_throttle.h"

#include <algorithm>
#include <numeric>

namespace wutong::block {
namespace {

constexpr int kSlotCount = 8;
constexpr size_t kMinRequestBytes = kChecksumChunkSize;
// A larger request also occupies the event loop and the network for too long.
constexpr size_t kMaxRequestBytes = 128 * kKiB;
// A request may take this long, or 1/kTailDivisor of the foreground tail. A shorter one is mostly
// latency, so a smaller size would lower the rate but hardly the delay of foreground requests.
constexpr Duration kShortRequestDuration = 400us;
constexpr int kTailDivisor = 8;
constexpr int kSizeSampleCount = 16;
// Above the 20% of the idle rate that resync must reach, because small requests are less efficient.
constexpr int64_t kMinSharePercent = 26;
constexpr int64_t kTargetLatencyPercent = 115;

// While data has fewer copies than it should, a repair may delay foreground requests more.
constexpr int64_t kRepairMinSharePercent = 45;
constexpr int64_t kRepairTargetLatencyPercent = 135;
// For each group, so that a disk with more of them does not finish last.
constexpr int64_t kRepairBytesPerSecond = 12 * kMiB;
constexpr size_t kMinRepairCount = 2;
constexpr size_t kMaxRepairCount = 4;

constexpr size_t kWindowSampleCount = 200;
constexpr Duration kWindowDuration = 500ms;
// Fewer foreground requests than this in one window are not a load.
constexpr size_t kLoadSampleCount = 10;
// Each foreground request limits the concurrency and size of background requests for this long.
constexpr Duration kActivityLifetime = 1s;
constexpr Duration kBaselineLifetime = 20s;
// Disk time that background requests left unused is theirs for this long.
constexpr Duration kCreditLifetime = 200ms;
// The first requests after a pause are not behind their share, and wait this long for an idle disk.
constexpr Duration kInitialIdleTimeout = 50ms;
// Timers fire late, so overdue requests may make up for this much.
constexpr Duration kOverdueCredit = 20ms;
// Lets consecutive requests exceed the minimum share, so that they can make up for delays.
constexpr size_t kRequestSizeMarginPercent = 125;
// Requests that were in flight while the disk hung would otherwise stop a resync for minutes.
constexpr Duration kMaxRequestDelay = 2s;

// Returns the mean of the slowest 2.5% of `samples`, which is close to their 99th percentile and
// has a lower variance.
Duration ComputeTailLatency(std::vector<Duration>& samples) {
  const auto count = static_cast<ptrdiff_t>(std::max<size_t>(1, samples.size() / 40));
  std::ranges::nth_element(samples, samples.end() - count);
  return std::reduce(samples.end() - count, samples.end()) / count;
}

void UpdateMovingAverage(size_t& average, size_t sample) { average = (average * 7 + sample) / 8; }

}  // namespace

BackgroundThrottle::ForegroundTimer::ForegroundTimer(BackgroundThrottle& throttle, RequestKind kind)
    : throttle_(throttle), kind_(kind), start_time_(throttle.loop_.GetTime()) {
  ++throttle_.foreground_request_count_;
}

BackgroundThrottle::ForegroundTimer::~ForegroundTimer() {
  const TimePoint now = throttle_.loop_.GetTime();
  throttle_.RecordLatency(throttle_.windows_[std::to_underlying(kind_)], now - start_time_, now);
  throttle_.rate_limiter_.RecordForegroundRequest(byte_count_, start_time_, now);
  throttle_.activity_expiry_time_ = now + kActivityLifetime;
  UpdateMovingAverage(throttle_.mean_foreground_bytes_, byte_count_);
  if (--throttle_.foreground_request_count_ == 0) throttle_.foreground_idle_.NotifyAll();
}

BackgroundThrottle::Suspension::Suspension(BackgroundThrottle& throttle) : throttle_(throttle) {
  ++throttle_.suspension_count_;
  for (Condition* condition :
       {&throttle_.suspended_, &throttle_.foreground_idle_, &throttle_.window_closed_}) {
    condition->NotifyAll();
  }
}

BackgroundThrottle::BackgroundThrottle(EventLoop& loop, bool is_enabled)
    : loop_(loop),
      is_enabled_(is_enabled),
      slots_(kSlotCount),
      request_bytes_(kMinRequestBytes),
      share_percent_(is_enabled ? kMinSharePercent : 100),
      share_metric_(loop.GetMetrics().GetValue("background_disk_share_percent")),
      rate_limiter_(loop.GetMetrics()) {
  share_metric_ = share_percent_;
}

int64_t BackgroundThrottle::GetMinSharePercent() const {
  return repair_count_ > 0 ? kRepairMinSharePercent : kMinSharePercent;
}

size_t BackgroundThrottle::GetMinRequestBytes() const {
  const size_t percent = GetMinSharePercent();
  const size_t byte_count =
      mean_queued_bytes_ * percent / (100 - percent) * kRequestSizeMarginPercent / 100;
  return std::min<size_t>(byte_count / kChecksumChunkSize * kChecksumChunkSize, kMaxBlockSize);
}

Task<Semaphore::Permit> BackgroundThrottle::WaitForTurn() {
  if (!IsThrottling()) {
    Semaphore::Permit permit = co_await slots_.Acquire();
    if (!IsThrottling()) {
      MarkWindowsDisturbed();
      co_return permit;
    }
  }
  Semaphore::Permit permit = co_await slots_.Acquire(kSlotCount);
  co_await RefreshBaselines();
  const TimePoint now = loop_.GetTime();
  if (now > last_completion_time_ + kCreditLifetime) {
    overdue_time_ = std::max(overdue_time_, now + kInitialIdleTimeout);
  }
  if (!IsUnderLoad()) {
    // A few foreground requests wait for one background request at any share.
    next_start_time_ = std::min(next_start_time_, now);
    rate_limiter_.CancelDelayWithoutQuota(now);
  }
  const TimePoint start_time = std::max(next_start_time_, rate_limiter_.GetNextStartTime());
  while (suspension_count_ == 0 && loop_.GetTime() < start_time) {
    co_await suspended_.WaitUntil(start_time);
  }
  const TimePoint deadline = std::max(overdue_time_, rate_limiter_.GetOverdueTime());
  while (suspension_count_ == 0 && foreground_request_count_ > 0 && loop_.GetTime() < deadline) {
    co_await foreground_idle_.WaitUntil(deadline);
  }
  MarkWindowsDisturbed();
  co_return permit;
}

// Pauses background requests for one window, if a kind of request in use has no recent baseline.
Task<> BackgroundThrottle::RefreshBaselines() {
  const TimePoint now = loop_.GetTime();
  const auto is_stale = [now](const LatencyWindow& window) {
    return window.samples.size() >= kLoadSampleCount && now < window.start_time + kWindowDuration &&
           (!window.baseline_tail || window.baseline_time + kBaselineLifetime < now);
  };
  if (now < next_baseline_time_ || !std::ranges::any_of(windows_, is_stale)) co_return;
  next_baseline_time_ = now + kBaselineLifetime;
  std::vector<LatencyWindow*> stale_windows;
  for (LatencyWindow& window : windows_) {
    if (!is_stale(window)) continue;
    window.samples.clear();
    window.start_time = now;
    window.has_background_requests = false;
    stale_windows.push_back(&window);
  }
  const TimePoint deadline = now + kWindowDuration + 100ms;
  for (const LatencyWindow* window : stale_windows) {
    while (suspension_count_ == 0 && window->start_time == now && loop_.GetTime() < deadline) {
      co_await window_closed_.WaitUntil(deadline);
    }
  }
}

void BackgroundThrottle::ChargeRequest(TimePoint start_time, size_t byte_count,
                                       size_t queued_bytes) {
  MarkWindowsDisturbed();
  UpdateMovingAverage(mean_queued_bytes_, queued_bytes);
  if (!IsThrottling()) return;
  const TimePoint now = last_completion_time_ = loop_.GetTime();
  // The foreground requests ahead of this one have used the rest of its duration.
  const Duration disk_time = std::chrono::duration_cast<Duration>(
      (now - start_time) *
      (queued_bytes == 0
           ? 1.0
           : static_cast<double>(byte_count) / static_cast<double>(byte_count + queued_bytes)));
  next_start_time_ =
      std::max(next_start_time_, start_time - kCreditLifetime) + disk_time * 100 / share_percent_;
  next_start_time_ = std::min(next_start_time_, now + kMaxRequestDelay);
  const Duration max_interval = disk_time * 100 / GetMinSharePercent();
  overdue_time_ =
      std::clamp(overdue_time_, start_time - kOverdueCredit, start_time + kCreditLifetime) +
      max_interval;
  overdue_time_ = std::min(overdue_time_, now + kMaxRequestDelay);
  rate_limiter_.RecordBackgroundRequest(byte_count, start_time, now);
  AdjustRequestSize(disk_time, byte_count);
  if (queued_bytes == 0) sizer_.RecordRequest(byte_count, disk_time, now);
  rate_limiter_.SetFixedLatency(sizer_.GetLatency());
}

// The shortest of several durations is the one that includes no queueing.
void BackgroundThrottle::AdjustRequestSize(Duration duration, size_t byte_count) {
  if (byte_count != request_bytes_) return;
  shortest_duration_ = std::min(shortest_duration_, duration);
  if (++full_size_request_count_ < kSizeSampleCount) return;
  std::optional<Duration> tail;
  for (const LatencyWindow& window : windows_) {
    if (window.baseline_tail) {
      tail = std::min(tail.value_or(Duration::max()), *window.baseline_tail);
    }
  }
  const Duration limit = std::max(kShortRequestDuration, tail.value_or(0ns) / kTailDivisor);
  if (shortest_duration_ > limit) {
    request_bytes_ = std::max(kMinRequestBytes, request_bytes_ / 2);
  } else if (2 * shortest_duration_ <= limit) {
    request_bytes_ = std::min(kMaxRequestBytes, request_bytes_ * 2);
  }
  shortest_duration_ = Duration::max();
  full_size_request_count_ = 0;
}

void BackgroundThrottle::MarkWindowsDisturbed() {
  for (LatencyWindow& window : windows_) window.has_background_requests = true;
}

void BackgroundThrottle::RecordLatency(LatencyWindow& window, Duration latency, TimePoint now) {
  window.samples.push_back(latency);
  const Duration age = now - window.start_time;
  const bool is_load = window.samples.size() >= kLoadSampleCount && age < 2 * kWindowDuration;
  if (is_load) load_expiry_time_ = now + 2 * kWindowDuration;
  if (window.samples.size() < kWindowSampleCount && age < kWindowDuration) return;

  if (is_load && is_enabled_) {
    const Duration tail = ComputeTailLatency(window.samples);
    if (!window.has_background_requests) {
      window.baseline_tail = (window.baseline_tail.value_or(tail) * 3 + tail) / 4;
      window.baseline_time = now;
    } else if (window.baseline_tail) {
      AdjustShare(tail * 100 >
                  *window.baseline_tail *
                      (repair_count_ > 0 ? kRepairTargetLatencyPercent : kTargetLatencyPercent));
    }
  }
  window.samples.clear();
  window.start_time = now;
  window.has_background_requests = false;
  window_closed_.NotifyAll();
}

// Additive increase, multiplicative decrease.
void BackgroundThrottle::AdjustShare(bool is_over_target) {
  SetShare(is_over_target ? share_percent_ * 2 / 3 : share_percent_ + 2);
}

void BackgroundThrottle::SetShare(int64_t percent) {
  share_percent_ = std::clamp<int64_t>(percent, GetMinSharePercent(), 100);
  share_metric_ = share_percent_;
}

void BackgroundThrottle::SetRepairCount(size_t group_count) {
  const bool was_repairing = std::exchange(repair_count_, group_count) > 0;
  if (is_enabled_ && was_repairing != (group_count > 0)) SetShare(0);
  // A pause at either end stops a copy, and a short repair would be over before it gains from one.
  if (!was_repairing && group_count > 0) next_baseline_time_ = loop_.GetTime() + kBaselineLifetime;
  rate_limiter_.SetMinimumRate(group_count == 0
                                   ? 0
                                   : kRepairBytesPerSecond *
                                         std::clamp(group_count, kMinRepairCount, kMaxRepairCount));
}

}  // namespace wutong::block
