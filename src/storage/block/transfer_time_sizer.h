#pragma once

#include <optional>

#include "base/block.h"
#include "runtime/event_loop.h"

namespace wutong::block {

// Chooses the size of consecutive requests to a disk whose latency exceeds their transfer time.
//
// The durations of two sizes give the transfer time, which is what a request adds to the wait of
// other requests. The size doubles while that time is a small part of the latency.
class TransferTimeSizer {
 public:
  // A multiple of kChecksumChunkSize.
  size_t GetRequestBytes() const { return request_bytes_; }
  // The duration of a request without its transfer time. It is 0 unless it exceeds that time by
  // far.
  Duration GetLatency() const { return latency_; }
  // For a request that started while the disk had no foreground request.
  void RecordRequest(size_t byte_count, Duration duration, TimePoint now);

 private:
  struct Sample {
    size_t byte_count = 0;
    Duration duration = Duration::max();
  };

  void AdjustSize(Sample sample, TimePoint now);

  size_t request_bytes_ = kChecksumChunkSize;
  Duration latency_{};
  Sample shortest_;  // Of the last `sample_count_` requests. It includes the least queueing.
  int sample_count_ = 0;
  // Of the smallest size of the current measurement. The larger the difference from it, the less
  // the noise of the durations counts.
  std::optional<Sample> first_sample_;
  // Set once the size is chosen. A new measurement then starts from half of it.
  std::optional<TimePoint> expiry_time_;
};

}  // namespace wutong::block
