// What file operations do for quotas. It needs only inodes that they have locked, and the local
// map.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// A frame that has started must complete, so no write below this offset fails for a quota.
inline constexpr uint64_t kUnlimitedFilePrefixSize = kGiB;

// These fail with EDQUOT.
Result<> CheckQuotaForCreation(const Session& session, const Inode& parent);
Result<> CheckQuotaForWrite(const Session& session, const Inode& file, uint64_t end_offset);

// Call when `child` is created or linked in `parent`.
void TagNewLink(const Session& session, Inode& child, const Inode& parent);
// Whether `child` counts toward another quota than its directory `parent` passes on.
bool NeedsRetagging(const Session& session, const Inode& child, const Inode& parent);
// Gives `child` the tag of `parent`. The entries of a directory follow in the background.
void InheritQuota(Session& session, Inode& child, const Inode& parent);
// Call when a link of `child` is renamed from the directory `source` to `target`.
void TagMovedLink(Session& session, Inode& child, const Inode& source, const Inode& target);

}  // namespace wutong::fs
