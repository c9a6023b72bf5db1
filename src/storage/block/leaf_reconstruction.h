// Restores an index leaf of which no single disk has every row. A returning disk has the rows from
// before its absence, and its substitute the later ones. The leaf's digest proves the result.
#pragma once

#include "block/server_context.h"

namespace wutong::block {

// Returns whether this disk's rows and those of the group's complete replicas together are the ones
// that `damaged` has lost. This disk then stores them all, durably. `context` is that of its
// resync.
Task<Result<bool>> ReconstructLostRows(ServerContext& server, SyncContext context,
                                       store::DamagedRange damaged);

}  // namespace wutong::block
