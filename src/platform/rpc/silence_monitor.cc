#include "rpc/silence_monitor.h"

namespace wutong::rpc {

SilenceMonitor::SilenceMonitor(EventLoop& loop, Duration interval, int interval_count,
                               std::function<void(RemoteChannel&)> on_silence)
    : interval_(interval),
      interval_count_(interval_count),
      on_silence_(std::move(on_silence)),
      scope_(loop) {
  scope_.Spawn(CheckChannels());
}

Task<> SilenceMonitor::CheckChannels() {
  while (true) {
    while (channels_.empty()) co_await channel_added_.Wait();
    co_await Sleep(interval_);
    for (auto entry = channels_.begin(); entry != channels_.end();) {
      RemoteChannel& remote = *entry++;
      const int count = ++remote.silent_interval_count;
      // A channel stays in the list after its calls have timed out, until a frame arrives.
      if (remote.IsClosed() || (count == 0 && !remote.HasPendingCalls())) {
        remote.unlink();
      } else if (count >= interval_count_) {
        on_silence_(remote);
      }
    }
  }
}

}  // namespace wutong::rpc
