#pragma once

#include "runtime/sync.h"
#include "runtime/task_scope.h"

namespace wutong::real_runtime {

// Keeps idle TCP sockets in Linux's delayed-ACK mode, so that a response carries the ACK of its
// request. A socket leaves that mode whenever its delayed-ACK timer expires, as it does after the
// last response of an exchange. The peer's next request would then cost one more packet, and in a
// large cluster nearly every call finds its connection idle. See journal/2180-packets-per-call.md.
class DelayedAckRestorer {
 public:
  // Must be destroyed before `descriptor` is closed.
  struct Socket : IntrusiveListHook {
    explicit Socket(int socket_descriptor) : descriptor(socket_descriptor) {}

    int descriptor;
    TimePoint restore_time;
  };

  explicit DelayedAckRestorer(EventLoop& loop);

  // Restores the mode of `socket` after the timer for the received bytes has expired.
  void RecordReceive(Socket& socket);

 private:
  Task<> RestoreIdleSockets();

  IntrusiveList<Socket> sockets_;  // By ascending `restore_time`.
  Condition socket_added_;
  TaskScope scope_;
};

}  // namespace wutong::real_runtime
