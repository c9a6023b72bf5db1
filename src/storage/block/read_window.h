#pragma once

#include <algorithm>

#include "runtime/sync.h"

namespace wutong::block {

// Limits the bulk reads in flight to one replica while they queue there. A network that has one
// queue per link delays the replica's heartbeats by as much as those reads.
class ReadWindow {
 public:
  Task<> BeginRead() {
    while (read_count_ >= max_read_count_) co_await read_ended_.Wait();
    ++read_count_;
  }

  void EndRead(Duration latency) {
    if (latency > kMaxLatency) {
      max_read_count_ = std::max<size_t>(1, std::min(max_read_count_, read_count_) / 2);
    } else if (read_count_ >= max_read_count_ && latency < kMaxLatency / 2) {
      ++max_read_count_;
    }
    --read_count_;
    read_ended_.NotifyAll();
  }

 private:
  static constexpr Duration kMaxLatency = 250ms;

  size_t read_count_ = 0;
  size_t max_read_count_ = 2;
  Condition read_ended_;
};

}  // namespace wutong::block
