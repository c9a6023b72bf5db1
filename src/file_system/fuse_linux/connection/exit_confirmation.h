#pragma once

#include <sys/socket.h>

namespace wutong::fuse {

// Tells the reporter of the node's exit that the kernel answers nothing from a mount's caches.
inline void ConfirmInvalidation(int exit_socket) { send(exit_socket, "i", 1, MSG_NOSIGNAL); }

}  // namespace wutong::fuse
