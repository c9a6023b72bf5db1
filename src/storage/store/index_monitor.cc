#include "store/index_monitor.h"

#include "store/store_disk.h"

namespace wutong::store {
namespace {

// A call is late after this time.
constexpr Duration kProbeDelay = 250ms;
// Applies even while the device answers probes.
constexpr Duration kCallTimeout = 30s;

}  // namespace

IndexMonitor::IndexMonitor(EventLoop& loop, std::shared_ptr<Index> index)
    : loop_(loop), scope_(loop) {
  scope_.Spawn(ProbeWhileCallsAreLate(std::move(index)));
}

bool IndexMonitor::IsMakingProgress() const {
  const TimePoint now = loop_.GetTime();
  if (calls_.HasOperationOlderThan(now - kCallTimeout)) return false;
  return !probe_ || (now <= probe_->last_completion_time + kHangTimeout &&
                     now <= probe_->last_earlier_completion_time + kStallTimeout);
}

void IndexMonitor::RecordCompletion(TimePoint call_start_time) {
  probe_->last_completion_time = loop_.GetTime();
  if (call_start_time <= probe_->start_time) {
    probe_->last_earlier_completion_time = probe_->last_completion_time;
  }
}

Task<> IndexMonitor::ProbeWhileCallsAreLate(std::shared_ptr<Index> index) {
  while (true) {
    if (calls_.IsEmpty()) co_await call_started_.Wait();
    co_await Sleep(kProbeDelay);
    if (!calls_.HasOperationOlderThan(loop_.GetTime() - kProbeDelay)) continue;
    probe_ = Probe{loop_.GetTime()};
    auto probe_device = [index] {
      index->ProbeDevice();
      return true;
    };
    co_await RunBlocking(std::move(probe_device));
    probe_.reset();
  }
}

}  // namespace wutong::store
