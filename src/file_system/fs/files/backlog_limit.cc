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

}  // namespace

void BacklogLimit::RecordDurableBytes(size_t byte_count, TimePoint now) {
  recent_bytes_ = ComputeRecentBytes(now) + static_cast<double>(byte_count);
  update_time_ = now;
}

size_t BacklogLimit::GetMaxBytes(TimePoint now) const {
  return std::max(kMinBytes, static_cast<size_t>(ComputeRecentBytes(now)));
}

double BacklogLimit::ComputeRecentBytes(TimePoint now) const {
  return recent_bytes_ * std::exp(-1.0 * (now - update_time_) / kDecayTime);
}

}  // namespace wutong::fs
