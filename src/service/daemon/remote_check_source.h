// Lets the checker run in its own process, so that its memory and CPU time are not the node's.
#pragma once

#include <memory>

#include "fsck/check_source.h"
#include "host/files.h"
#include "real_runtime/real_event_loop.h"

namespace wutong::daemon {

// Calls the commands of check_commands.h on the node of `runtime_directory`, and the storage nodes
// directly. Moves the calling thread, which must be that of `loop`, to the node's network
// namespace.
Result<std::unique_ptr<fsck::CheckSource>> ConnectCheckSource(real_runtime::RealEventLoop& loop,
                                                              const host::Path& runtime_directory);

}  // namespace wutong::daemon
