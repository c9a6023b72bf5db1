#include "rpc/connect_tracker.h"

#include "base/log.h"

namespace wutong::rpc {
namespace {

// Exceeds the intervals at which callers repeat a failed call.
constexpr Duration kMaxAttemptGap = 1500ms;

}  // namespace

bool ConnectTracker::Attempts::AreContinuing(TimePoint now) const {
  return pending_count > 0 || now < end_time + kMaxAttemptGap;
}

void ConnectTracker::BeginAttempt(const Address& address, TimePoint now) {
  Attempts& attempts = attempts_[address];
  if (!attempts.AreContinuing(now)) attempts.start_time = now;
  ++attempts.pending_count;
}

void ConnectTracker::EndAttempt(const Address& address, bool is_connected, TimePoint now) {
  Attempts& attempts = attempts_.at(address);
  CHECK(attempts.pending_count > 0);
  --attempts.pending_count;
  attempts.end_time = now;
  if (!is_connected) return;
  attempts.start_time = now;
  if (attempts.pending_count == 0) attempts_.erase(address);
}

Duration ConnectTracker::GetConnectDelay(const Address& address, TimePoint now) const {
  const auto entry = attempts_.find(address);
  if (entry == attempts_.end() || !entry->second.AreContinuing(now)) return 0s;
  const Attempts& attempts = entry->second;
  return (attempts.pending_count > 0 ? now : attempts.end_time) - attempts.start_time;
}

}  // namespace wutong::rpc
