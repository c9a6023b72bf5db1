#include "lock/sharing_policy.h"

#include <algorithm>
#include <utility>

namespace wutong::lock {
namespace {

// Revocations that are further apart than this are handoffs, not contention.
constexpr Duration kConflictInterval = 5s;
// Reached by four alternations between X and S, or two between writers.
constexpr int kSharingScore = 4;
constexpr size_t kMinPollerCount = 8;
constexpr size_t kWritersPerQuietSecond = 24;

}  // namespace

uint8_t SharingPolicy::GetQuietPeriodSeconds(size_t writer_count) const {
  const std::chrono::seconds period(writer_count / kWritersPerQuietSecond);
  return std::clamp(period, quiet_period_, kMaxQuietPeriod).count();
}

void SharingPolicy::RecordRevocation(TimePoint now, bool is_between_writers) {
  if (IsShared(now)) return;
  // A holder of IS asks for S up to one quiet period after `shared_until_`.
  if (HasBeenShared() && now < shared_until_ + quiet_period_ + kMaxQuietPeriod) {
    quiet_period_ = std::min(2 * quiet_period_, kMaxQuietPeriod);
    shared_until_ = now + quiet_period_;
    return;
  }
  if (HasBeenShared() || now > last_conflict_time_ + kConflictInterval) {
    shared_until_ = TimePoint::min();
    quiet_period_ = kMinQuietPeriod;
    conflict_score_ = 0;
  }
  last_conflict_time_ = now;
  conflict_score_ += is_between_writers ? 2 : 1;
  if (conflict_score_ >= kSharingScore) shared_until_ = now + quiet_period_;
}

void SharingPolicy::RecordExclusiveRevocation(TimePoint now, size_t holder_count) {
  if (holder_count < kMinPollerCount) return;
  if (now < std::exchange(mass_revocation_time_, now) + kMaxQuietPeriod) {
    polled_until_ = now + kMaxQuietPeriod;
  }
}

void SharingPolicy::RecordIntentWriteGrant(TimePoint now, bool has_other_writer) {
  if (has_other_writer || IsShared(now)) shared_until_ = now + quiet_period_;
}

void SharingPolicy::RecordIntentWriteRelease(TimePoint now) {
  if (HasBeenShared()) shared_until_ = std::max(shared_until_, now);
}

}  // namespace wutong::lock
