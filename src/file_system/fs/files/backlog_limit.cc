#include "fs/files/backlog_limit.h"

#include <algorithm>
#include <cmath>

#include "base/buffer.h"

namespace wutong::fs {
namespace {

// At a steady rate, the limit is what becomes durable in this time. A write may also wait
// WriteBack::kMaxDirtyAge for its commit, and must be durable within 5 s.
constexpr Duration kDecayTime = 2s;
// The limit of a node that has been idle. A link of 64 Mbit/s transfers it in 3 s.
constexpr size_t kMinBytes = 24 * kMiB;
// The limit of an idle node that has been slow.
constexpr size_t kMinBytesOfSlowNode = 2 * kMiB;
// A node is slow if its backlog stays above what it makes durable in this time, for as long.
constexpr Duration kMaxBacklogTime = 4s;

}  // namespace

void BacklogLimit::RecordDurableBytes(size_t byte_count, TimePoint now) {
  recent_bytes_ = ComputeRecentBytes(now) + static_cast<double>(byte_count);
  update_time_ = now;
  if (recent_bytes_ >= kMinBytes) is_slow_ = false;
}

void BacklogLimit::RecordBufferedBytes(size_t byte_count, TimePoint now) {
  if (byte_count <= kMinBytesOfSlowNode ||
      byte_count <= ComputeRecentBytes(now) * (kMaxBacklogTime / kDecayTime)) {
    excess_time_.reset();
  } else if (!excess_time_) {
    excess_time_ = now;
  } else if (now >= *excess_time_ + kMaxBacklogTime) {
    is_slow_ = true;
  }
}

size_t BacklogLimit::GetMaxBytes(TimePoint now) const {
  return std::max(is_slow_ ? kMinBytesOfSlowNode : kMinBytes,
                  static_cast<size_t>(ComputeRecentBytes(now)));
}

double BacklogLimit::ComputeRecentBytes(TimePoint now) const {
  return recent_bytes_ * std::exp(-1.0 * (now - update_time_) / kDecayTime);
}

}  // namespace wutong::fs
