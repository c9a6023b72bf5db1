#pragma once

#include <functional>

#include "rpc/remote_channel.h"

namespace wutong::rpc {

// Finds the channels whose calls are pending while no frame arrives. One timer serves all of them,
// so a call reads no clock, and time in which this process does not run counts as one interval.
class SilenceMonitor {
 public:
  // Runs `on_silence`, which must not destroy a channel, after each `interval` from the
  // `interval_count`th silent one on.
  SilenceMonitor(EventLoop& loop, Duration interval, int interval_count,
                 std::function<void(RemoteChannel&)> on_silence);

  // Follows the start of a call.
  void WatchChannel(RemoteChannel& remote) {
    if (remote.is_linked()) return;
    remote.silent_interval_count = RemoteChannel::kNotSilent;
    channels_.push_back(remote);
    channel_added_.NotifyAll();
  }

 private:
  Task<> CheckChannels();

  Duration interval_;
  int interval_count_;
  std::function<void(RemoteChannel&)> on_silence_;
  IntrusiveList<RemoteChannel> channels_;
  Condition channel_added_;
  TaskScope scope_;
};

}  // namespace wutong::rpc
