// The socket on which the watchdog of a crashed node waits. It serves one client at a time, and
// waits longer while one is connected. The client sends a single command.
#pragma once

#include "fuse_linux/connection/crash_state_file.h"

namespace wutong::fuse {

enum class KeeperCommand : char {
  kTakeMount = 't',  // The watchdog calls SendCrashedMount, and exits.
  kEndMount = 'e',   // It fails all requests, and then closes the connection.
};

// Also sends the descriptors of `crashed.mount`.
Result<> SendCrashedMount(int connection, const CrashedMount& crashed);
// The caller must close the descriptors of the result.
Result<CrashedMount> ReceiveCrashedMount(int connection);

}  // namespace wutong::fuse
