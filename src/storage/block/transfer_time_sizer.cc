#include "block/transfer_time_sizer.h"

#include <algorithm>
#include <utility>

namespace wutong::block {
namespace {

constexpr size_t kMinRequestBytes = kChecksumChunkSize;
// The duration omits the network, which a request of this size occupies for 0.4 ms at 10 Gbit/s.
constexpr size_t kMaxRequestBytes = 512 * kKiB;
// The transfer may take 1/kLatencyDivisor of the latency, which a foreground request has too.
constexpr int kLatencyDivisor = 5;
// Requests that are this short reach a high rate at a small size.
constexpr Duration kMinLatency = 400us;
constexpr int kSampleCount = 8;
// Each measurement ends with kSampleCount requests that are too large.
constexpr Duration kSizeLifetime = 10s;

}  // namespace

void TransferTimeSizer::RecordRequest(size_t byte_count, Duration duration, TimePoint now) {
  if (expiry_time_) {
    if (now < *expiry_time_) return;
    expiry_time_.reset();
    request_bytes_ = std::max(kMinRequestBytes, request_bytes_ / 2);
  }
  // A batch of small blocks does not fill a request exactly.
  if (byte_count > request_bytes_ || byte_count <= request_bytes_ * 3 / 4) return;
  if (duration < shortest_.duration) shortest_ = {byte_count, duration};
  if (++sample_count_ < kSampleCount) return;
  sample_count_ = 0;
  AdjustSize(std::exchange(shortest_, {}), now);
}

void TransferTimeSizer::AdjustSize(Sample sample, TimePoint now) {
  if (sample.duration < kMinLatency) {
    request_bytes_ = kMinRequestBytes;
    latency_ = 0ns;
    first_sample_.reset();
    return;
  }
  if (first_sample_) {
    const Duration transfer_time =
        (sample.duration - first_sample_->duration) * static_cast<int64_t>(request_bytes_) /
        static_cast<int64_t>(sample.byte_count - first_sample_->byte_count);
    const bool is_too_large = transfer_time * kLatencyDivisor > sample.duration - transfer_time;
    if (is_too_large) {
      request_bytes_ /= 2;
      if (request_bytes_ == kMinRequestBytes) latency_ = 0ns;
    } else {
      latency_ = sample.duration - std::max<Duration>(0ns, transfer_time);
    }
    if (is_too_large || request_bytes_ == kMaxRequestBytes) {
      expiry_time_ = now + kSizeLifetime;
      first_sample_.reset();
      return;
    }
  } else {
    first_sample_ = sample;
  }
  request_bytes_ *= 2;
}

}  // namespace wutong::block
