#pragma once

namespace wutong::fuse {

// Whether some threads wait for a flusher thread, as in sync(2), and all of them have been killed.
// Reads /proc for every thread, so it must not run on the event loop.
bool AreAllSyncCallersKilled();

}  // namespace wutong::fuse
