#pragma once

#include <sys/socket.h>

#include <cstdint>

namespace wutong::fuse {

// Tells the reporter of the node's exit that the kernel answers nothing from a mount's caches.
inline void ConfirmInvalidation(int exit_socket) { send(exit_socket, "i", 1, MSG_NOSIGNAL); }

// The unit of the stream on which a MountKeeper gives that reporter its cluster::ReportedFiles. A
// report waits for the end of the exit socket, but files can follow it. The reporter returns each
// one that has lost writes after cluster::AwaitReportedLosses has succeeded.
struct FileReport {
  uint64_t inode = 0;
  uint64_t has_lost_writes = 0;  // Otherwise the file has an unused mark.
};

}  // namespace wutong::fuse
