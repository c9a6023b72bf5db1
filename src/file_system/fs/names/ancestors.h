#pragma once

#include <set>

#include "fs/session.h"

namespace wutong::fs {

// Includes `directory`, but not the root. Takes no lock.
Task<Result<std::set<InodeNumber>>> ListAncestors(Session& session, InodeNumber directory);

}  // namespace wutong::fs
