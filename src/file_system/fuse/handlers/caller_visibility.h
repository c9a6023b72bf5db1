#pragma once

#include "fuse/request.h"

namespace wutong::fuse {

// Whether `request` opens, changes or locks a file. A right answer to such a request can depend on
// the state of its thread, which /proc shows only within the node's PID namespace.
bool NeedsVisibleCaller(const Request& request);

}  // namespace wutong::fuse
