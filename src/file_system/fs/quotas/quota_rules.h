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

// An entry of the locked `directory`, whose number is `parent`.
struct LinkName {
  InodeNumber parent;
  std::string_view name;
  const Inode& directory;
};

// The three functions for links take a `child` whose link count includes the link, and whose own
// entry, Inode::parent and Inode::name, is still that from before the operation.
void TagNewLink(const Session& session, Inode& child, const LinkName& link);
void TagMovedLink(Session& session, Inode& child, const LinkName& source, const LinkName& target);
void UntagLink(const Session& session, Inode& child, InodeNumber parent, std::string_view name);

// Whether the own entry of `file` is its only link, and so decides its quota as for a directory.
bool HasOnlyOwnEntry(const Inode& file);
// For any other file: its tag once the existing `link` has that of its directory, if that differs.
std::optional<QuotaTag> ComputeLinkRetagging(const Session& session, const Inode& file,
                                             const LinkName& link);
// Whether `child` counts toward another quota than its directory `parent` passes on.
bool NeedsRetagging(const Session& session, const Inode& child, const Inode& parent);
// Gives `child`, which has one link, the tag of `parent`. The entries of a directory follow in the
// background.
void InheritQuota(Session& session, Inode& child, const Inode& parent);

}  // namespace wutong::fs
