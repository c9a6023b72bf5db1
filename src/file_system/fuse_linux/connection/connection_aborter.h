// A thread that is blocked in a notification survives SIGKILL and keeps the connection open. If the
// watchdog is killed with the node, only a third process can end that.
// See journal/714-node-killed-with-its-watchdog.md.
#pragma once

#include <string>

#include "real_runtime/posix.h"

namespace wutong::fuse {

// Starts a process that aborts the connection of the mount with the "MAJOR:MINOR" number
// `mount_device` once all copies of the returned descriptor are closed. It shares no ancestry,
// session or name with the node, and under systemd no unit.
// Until ReleaseAborterDevice, it also keeps `device_fd` and `mount_table_fd` open. Before the abort
// it then sends the fuse_out_header at the start of the file `last_reply_fd`, and writes the mount
// table to the latter.
Result<real_runtime::OwnedDescriptor> StartConnectionAborter(const std::string& mount_device,
                                                             int device_fd, int last_reply_fd,
                                                             int mount_table_fd);
// `pipe_fd` is a copy of that result. The process must ignore SIGPIPE.
void ReleaseAborterDevice(int pipe_fd);

}  // namespace wutong::fuse
