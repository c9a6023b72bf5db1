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
Result<real_runtime::OwnedDescriptor> StartConnectionAborter(const std::string& mount_device);

}  // namespace wutong::fuse
