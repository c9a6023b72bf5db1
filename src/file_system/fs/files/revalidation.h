#pragma once

#include "fs/session.h"

namespace wutong::fs {

// After a fence: retakes the locks of the open files. A file keeps its uncommitted
// create, truncation and writes if no other node has changed it since; otherwise its handles fail
// with EIO. With `has_reservation`, that of a restart protects the files until they are locked.
Task<> RevalidateOpenFiles(Session& session, bool has_reservation);

}  // namespace wutong::fs
