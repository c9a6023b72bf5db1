#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Implements LockOwner::OnBlockGranted.
void CacheGrantedBlock(Session& session, uint64_t tag, const Block& block);

// Implements LockOwner::PrepareRelease: commits and stages what the rights covered, and drops it
// from this node's caches and from `kernel_cache`, which may be null.
Task<std::optional<Block>> PrepareLockRelease(Session& session, KernelCache* kernel_cache,
                                              lock::LockRelease release);

}  // namespace wutong::fs
