#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/block.h"
#include "block/rate_limiter.h"
#include "block/transfer_time_sizer.h"
#include "runtime/sync.h"
#include "store/block_store.h"

namespace wutong::block {

// Schedules one disk's background requests around its foreground requests.
//
// Without recent foreground requests, background requests run concurrently and at full size.
// Otherwise they run one at a time, preferably while the disk is idle, so a foreground request
// waits for at most one of them, and their size keeps that wait short.
//
// Frequent foreground requests are a load. A feedback controller then sets the background's share
// of the disk's time: it compares the tail of the foreground latency with a baseline that it
// measures while no background request runs. A RateLimiter applies as well.
//
// The share has a minimum. Requests that fall behind it start on a busy disk, and their size grows
// with the foreground queue that each of them waits behind.
class BackgroundThrottle final : public store::WritePacer {
 public:
  enum class RequestKind : uint8_t { kRead, kWrite };

  // Measures one foreground request, from construction to destruction.
  class ForegroundTimer {
   public:
    ForegroundTimer(BackgroundThrottle& throttle, RequestKind kind);
    ForegroundTimer(const ForegroundTimer&) = delete;
    ~ForegroundTimer();

    void SetByteCount(size_t byte_count) { byte_count_ = byte_count; }

   private:
    BackgroundThrottle& throttle_;
    RequestKind kind_;
    TimePoint start_time_;
    size_t byte_count_ = 0;
  };

  // For its lifetime, background requests start without delay, because foreground ones wait for
  // them.
  class Suspension {
   public:
    explicit Suspension(BackgroundThrottle& throttle);
    Suspension(const Suspension&) = delete;
    ~Suspension() { --throttle_.suspension_count_; }

   private:
    BackgroundThrottle& throttle_;
  };

  BackgroundThrottle(EventLoop& loop, bool is_enabled);

  // The groups that have lost a replica, and that the disk is sending or receiving. They raise the
  // limits on background requests.
  void SetRepairCount(size_t group_count);

  // Starts `request` when the schedule permits.
  template <typename T>
  Task<T> RunRequest(Task<T> request, size_t byte_count) {
    const Semaphore::Permit permit = co_await WaitForTurn();
    const TimePoint start_time = loop_.GetTime();
    const size_t queued_bytes = EstimateQueuedBytes();
    T result = co_await request;
    ChargeRequest(start_time, byte_count, queued_bytes);
    co_return result;
  }

  Task<Result<>> RunWriteRequest(Task<Result<>> request, size_t byte_count) override {
    return RunRequest(std::move(request), byte_count);
  }

  // The size that a background request should have: a multiple of kChecksumChunkSize.
  size_t GetRequestBytes() const override {
    if (!IsThrottling()) return kMaxBlockSize;
    return std::max({request_bytes_, sizer_.GetRequestBytes(), GetMinRequestBytes()});
  }
  // The size with which consecutive requests get the minimum share beside the foreground queue.
  // It is 0 if that queue is short.
  size_t GetMinRequestBytes() const;

 private:
  // The latencies of one kind of foreground request.
  struct LatencyWindow {
    std::vector<Duration> samples;
    TimePoint start_time;
    bool has_background_requests = false;
    std::optional<Duration> baseline_tail;
    TimePoint baseline_time;
  };

  bool IsThrottling() const {
    return is_enabled_ &&
           (foreground_request_count_ > 0 || loop_.GetTime() < activity_expiry_time_);
  }
  bool IsUnderLoad() const { return loop_.GetTime() < load_expiry_time_; }
  int64_t GetMinSharePercent() const;
  // Of the foreground requests in progress. The size of a read is known only at its end.
  size_t EstimateQueuedBytes() const { return foreground_request_count_ * mean_foreground_bytes_; }
  Task<Semaphore::Permit> WaitForTurn();
  Task<> RefreshBaselines();
  void ChargeRequest(TimePoint start_time, size_t byte_count, size_t queued_bytes);
  void AdjustRequestSize(Duration duration, size_t byte_count);
  void MarkWindowsDisturbed();
  void RecordLatency(LatencyWindow& window, Duration latency, TimePoint now);
  void AdjustShare(bool is_over_target);
  void SetShare(int64_t percent);

  EventLoop& loop_;
  bool is_enabled_;
  size_t repair_count_ = 0;
  Semaphore slots_;
  std::array<LatencyWindow, 2> windows_;
  int foreground_request_count_ = 0;
  int suspension_count_ = 0;
  Condition suspended_;
  Condition foreground_idle_;
  Condition window_closed_;
  TimePoint activity_expiry_time_;
  TimePoint load_expiry_time_;
  TimePoint next_start_time_;
  TimePoint overdue_time_;  // From then on, background requests are behind their minimum share.
  TimePoint last_completion_time_;
  TimePoint next_baseline_time_;
  size_t mean_foreground_bytes_ = 0;
  size_t mean_queued_bytes_ = 0;  // At the starts of recent background requests.
  // Of the full-size requests since the size was last considered.
  Duration shortest_duration_ = Duration::max();
  int full_size_request_count_ = 0;
  size_t request_bytes_;
  TransferTimeSizer sizer_;
  int64_t share_percent_;
  int64_t& share_metric_;  // Shared by the disks of a node.
  RateLimiter rate_limiter_;
};

}  // namespace wutong::block
