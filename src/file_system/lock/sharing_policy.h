#pragma once

#include <chrono>
#include <cstdint>

#include "runtime/event_loop.h"

namespace wutong::lock {

// Decides, from the conflicts on one lock, when it is *shared*: its master then revokes only for
// minimum modes (IS and IX) and grants no preferred X, so that the lock stops moving between nodes.
class SharingPolicy {
 public:
  static constexpr std::chrono::seconds kMinQuietPeriod = 1s;
  static constexpr std::chrono::seconds kMaxQuietPeriod = 60s;

  bool IsShared(TimePoint now) const { return now < shared_until_; }
  // Whether requests for X have repeatedly had to revoke many holders.
  bool IsPolled(TimePoint now) const { return now < polled_until_; }
  bool HasHistory() const {
    return conflict_score_ != 0 || HasBeenShared() || mass_revocation_time_ != TimePoint::min();
  }
  // Each holder may call the master once per period, so it grows with `writer_count`.
  uint8_t GetQuietPeriodSeconds(size_t writer_count = 0) const;

  // A request with a preferred mode or a fallback has to revoke S or X.
  void RecordRevocation(TimePoint now, bool is_between_writers);
  // A request for X has revoked `holder_count` nodes.
  void RecordExclusiveRevocation(TimePoint now, size_t holder_count);
  // IX is granted without X. With `has_other_writer`, two writers contend.
  void RecordIntentWriteGrant(TimePoint now, bool has_other_writer);
  // The holder has already waited for a quiet period.
  void RecordIntentWriteRelease(TimePoint now);

 private:
  bool HasBeenShared() const { return shared_until_ != TimePoint::min(); }

  TimePoint shared_until_ = TimePoint::min();
  TimePoint polled_until_ = TimePoint::min();
  TimePoint mass_revocation_time_ = TimePoint::min();
  TimePoint last_conflict_time_;
  std::chrono::seconds quiet_period_ = kMinQuietPeriod;
  int conflict_score_ = 0;
};

}  // namespace wutong::lock
