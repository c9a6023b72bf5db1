#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Implements FileSystem::Lookup.
Task<Result<Entry>> LookUpName(Session& session, InodeNumber parent, const std::string& name);

}  // namespace wutong::fs
