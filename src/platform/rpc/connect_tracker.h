#pragma once

#include <map>

#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace wutong::rpc {

// Measures for how long the connection attempts to each address have been unsuccessful.
class ConnectTracker {
 public:
  void BeginAttempt(const Address& address, TimePoint now);
  void EndAttempt(const Address& address, bool is_connected, TimePoint now);
  // As in RpcEndpoint.
  Duration GetConnectDelay(const Address& address, TimePoint now) const;

 private:
  struct Attempts {
    TimePoint start_time;
    TimePoint end_time = TimePoint::min();  // Of the attempt that has ended last.
    int pending_count = 0;

    bool AreContinuing(TimePoint now) const;
  };

  std::map<Address, Attempts> attempts_;
};

}  // namespace wutong::rpc
