// etcd 3.4 gives a TLS handshake on its client port no deadline, and has no option for one.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>

#include "real_runtime/posix.h"

namespace wutong::etcd {

// Closes the connections of the child process `pid` on `port` that may be unauthenticated: those to
// which it has written no more than a handshake needs. An idle client with a key reconnects.
class HandshakeLimiter {
 public:
  HandshakeLimiter(pid_t pid, uint16_t port);

  // Closes those without a write for 5 s, and those beyond 2,048. Call it about once a second.
  void CloseStalledConnections();

 private:
  struct Progress {
    uint64_t written_bytes = 0;
    std::chrono::steady_clock::time_point write_time;
  };

  real_runtime::OwnedDescriptor DuplicateDescriptor(int descriptor) const;

  pid_t pid_;
  uint16_t port_;
  real_runtime::OwnedDescriptor process_;
  std::map<ino_t, Progress> pending_sockets_;
};

}  // namespace wutong::etcd
