#pragma once

#include "daemon/admin_client.h"
#include "runtime/sync.h"

namespace wutong::daemon {

// Of one client.
inline constexpr int kMaxStalledCallCount = 512;

// Calls the node from a RealEventLoop, without a timeout. A call that stalls delays no other, and
// its cancellation ends its handler if that is an AdminCommand with `may_stall`.
class AsyncAdminClient {
 public:
  explicit AsyncAdminClient(host::Path runtime_directory)
      : runtime_directory_(std::move(runtime_directory)) {}

  // Returns what CallNode does. `arguments` must fit in a socket's buffer.
  Task<Result<monitor::Json>> CallCommand(std::string command, monitor::Json arguments);

 private:
  host::Path runtime_directory_;
  Semaphore call_slots_{kMaxStalledCallCount};
  // Bounds the node's work. A call leaves it once it has waited long.
  Semaphore recent_call_slots_{8};
};

}  // namespace wutong::daemon
