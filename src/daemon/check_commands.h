// Lets the checker run in its own process, so that its memory and CPU time are not the node's.
#pragma once

#include "config/node_config.h"
#include "daemon/admin_server.h"
#include "fsck/check_source.h"
#include "node/node.h"

namespace wutong {

// The commands behind `wutong fsck` and `wutong interrupted`.
AdminCommands MakeCheckCommands(Node& node, const NodeConfig& config);

// Calls those commands on the node of `runtime_directory`, and the storage nodes directly. Moves
// the calling thread, which must be that of `loop`, to the node's network namespace.
Result<std::unique_ptr<CheckSource>> ConnectCheckSource(RealEventLoop& loop,
                                                        const Path& runtime_directory);

}  // namespace wutong
