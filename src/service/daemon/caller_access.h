#pragma once

#include "fs/permissions.h"
#include "host/files.h"
#include "monitor/json.h"
#include "runtime/event_loop.h"

namespace wutong::daemon {

// Returns the sender of an administrative `request`, with uid 0 for the user of this process. Fails
// with EACCES unless the kernel would let that user reach the root of this node's mount.
Task<Result<fs::UserIdentity>> AdmitMountUser(host::Path runtime_directory, monitor::Json request);

}  // namespace wutong::daemon
