#pragma once

#include "cli/node_process.h"

namespace wutong::cli {

// Stops the node in order, and waits for its exit. Unless `is_forced`, first waits until its last
// replicas have been copied. Fails with kConflict, leaving it running, if that makes no progress.
Result<> StopNode(const NodeProcess& node, bool is_forced);

}  // namespace wutong::cli
