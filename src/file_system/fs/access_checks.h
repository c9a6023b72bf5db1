// The permission checks of Linux. Call them under the locks of the inodes, after the last
// suspension before the change. Each succeeds if `call` has no Caller.
#pragma once

#include "fs/caching/inode_cache.h"

namespace wutong::fs {

// `access` has bits of access(2).
Result<> CheckAccess(const CallStatus* call, const CachedInode& cached, uint32_t access);
Result<> CheckInsertion(const CallStatus* call, const CachedInode& parent);
Result<> CheckRemoval(const CallStatus* call, const CachedInode& parent, const CachedInode& child);
// `inode` is 0 if nothing is removed.
Result<> CheckExpectedRemoval(const CallStatus* call, InodeNumber inode);
Result<> CheckExpectedSource(const CallStatus* call, InodeNumber inode);
Result<> CheckAttributeChanges(const CallStatus* call, const CachedInode& cached,
                               const AttributeChanges& changes);
Result<> CheckExtendedAttributeChange(const CallStatus* call, const CachedInode& cached,
                                      std::string_view name);

}  // namespace wutong::fs
