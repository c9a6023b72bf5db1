// A caller that gets no CPU applies its reply late, and its timeouts can then outlast the lease.
// The node invalidates such a reply while it runs. A second process does that for a node that is
// paused or hung. It invalidates only attributes: the kernel uses a name only after a permission
// check, which needs the attributes of its directory. See journal/138-watchdog.md.
#pragma once

#include <sys/types.h>

#include <memory>

#include "fuse/reply_table.h"
#include "runtime/event_loop.h"

namespace wutong::fuse {

// The command of this executable that calls RunWatchdog.
inline constexpr char kWatchdogCommand[] = "watch-mount";

// Runs as a child of Watchdog, and returns only on failure.
Result<> RunWatchdog();

// Owns the watchdog process, which keeps the connection open. Once the thread that created it has
// ended, the process fails all requests with ENOTCONN, and exits after the node's last thread.
class Watchdog {
 public:
  static Result<std::unique_ptr<Watchdog>> Start(int device_fd);
  Watchdog(int device_fd, std::unique_ptr<ReplyTable> table, real_runtime::OwnedDescriptor timer)
      : device_fd_(device_fd), table_(std::move(table)), timer_(std::move(timer)) {}
  Watchdog(const Watchdog&) = delete;
  ~Watchdog() { Stop(); }

  // Call before sending a reply with an attribute timeout, and keep the result until the kernel has
  // applied it. `cutoff` is the CLOCK_BOOTTIME after which its timeouts must not start.
  ReplyTable::SlotHandle WatchReply(TimePoint cutoff, uint32_t thread_id, fs::InodeNumber inode);
  // Returns when the process has exited. Idempotent.
  void Stop();

 private:
  static void HandleFatalSignal(int signal_number);
  Result<> StartProcess();
  bool IsProcessRunning() const;
  void RestartExitedProcess();

  int device_fd_;
  std::unique_ptr<ReplyTable> table_;
  real_runtime::OwnedDescriptor timer_;
  pid_t pid_ = 0;
  TimePoint armed_cutoff_;
};

}  // namespace wutong::fuse
