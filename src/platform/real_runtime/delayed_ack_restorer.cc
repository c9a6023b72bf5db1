#include "real_runtime/delayed_ack_restorer.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace wutong::real_runtime {
namespace {

// TCP_DELACK_MIN is 40 ms, and the timer can expire one tick of up to 10 ms later.
constexpr Duration kRestoreDelay = 52ms;
// Lets the sockets of a busy node share a wake-up.
constexpr Duration kTimerSlack = 12ms;

}  // namespace

DelayedAckRestorer::DelayedAckRestorer(EventLoop& loop) : scope_(loop) {
  scope_.Spawn(RestoreIdleSockets());
}

void DelayedAckRestorer::RecordReceive(Socket& socket) {
  if (sockets_.empty()) socket_added_.NotifyAll();
  socket.unlink();
  socket.restore_time = scope_.GetLoop().GetTime() + kRestoreDelay;
  sockets_.push_back(socket);
}

Task<> DelayedAckRestorer::RestoreIdleSockets() {
  const EventLoop& loop = scope_.GetLoop();
  while (true) {
    while (sockets_.empty()) co_await socket_added_.Wait();
    co_await Sleep(sockets_.front().restore_time + kTimerSlack - loop.GetTime());
    for (const TimePoint now = loop.GetTime();
         !sockets_.empty() && sockets_.front().restore_time <= now; sockets_.pop_front()) {
      const int uses_quick_ack = 0;
      // A failure costs at most one packet.
      setsockopt(sockets_.front().descriptor, IPPROTO_TCP, TCP_QUICKACK, &uses_quick_ack,
                 sizeof(uses_quick_ack));
    }
  }
}

}  // namespace wutong::real_runtime
