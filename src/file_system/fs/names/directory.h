// Reads the entries of a locked directory, and stripes it.
#pragma once

#include <optional>

#include "fs/caching/inode_locks.h"

namespace wutong::fs {

// A node that locks a bucket for a rename can tell its master which file will get the name. A peer
// that looks up the name then needs no call to that node besides the one for the file's lock.
struct EntryHints {
  InodeNumber offered_file = 0;  // This node is likely to give it the name.
  bool accepts_hint = false;
  bool is_hint = false;  // Set by FindEntry: the entry holds only if its inode records this name.
};

// Returns the latest entry of `name`. Takes no bucket lock, except in a directory that this node is
// changing, when a create or an unlink of the name is likely to follow.
Task<Result<std::optional<StoredEntry>>> FindEntry(Session& session, const LockedInode& directory,
                                                   const std::string& name,
                                                   EntryHints* hints = nullptr);

// Implements FileSystem::PrefetchCreate. In a shared directory, locks the name's bucket if it is
// absent, so that the lookup and the create need no message for it. Takes no lock on the directory.
void PrefetchCreatedName(Session& session, InodeNumber directory, std::string_view path);

// Call at the grant of a bucket. It is released when idle, but not while callers wait long for the
// kernel's lock of `directory`: each would then request its buckets again under that lock.
void ScheduleBucketRelease(Session& session, InodeNumber directory, BlockNumber number);

// Returns the record of the latest provisional change that the entry or absence of `name` depends
// on.
wal::Sequence GetEntrySequence(const Session& session, const CachedInode& directory,
                               std::string_view name);

// Takes X on a bucket. The caller must have pinned `directory`. See LockRequest for `fallback`.
Task<Result<lock::LockPin>> LockBucket(Session& session, CachedInode& directory, BlockNumber number,
                                       lock::LockRights fallback = 0);

// Returns a bucket from the cache, loading it first if necessary. The caller must have pinned S or
// X on the directory, or X on the bucket.
Task<Result<std::shared_ptr<Bucket>>> LoadBucket(Session& session, CachedInode& directory,
                                                 BlockNumber number);

// Follows the cancellation of a wait for the bucket `number`, before the next suspension. Returns
// once the bucket is available. The caller pins no lock, so the grant of a cancelled request can
// carry an outdated block: none is cached until this node has obtained the bucket's lock.
Task<> WaitForStalledBucket(Session& session, std::shared_ptr<CachedInode> directory,
                            BlockNumber number);

// Returns the value of `wait`, which waits only for the bucket of `name`. If that stalls, unpins
// `directory`, and returns nullopt once the bucket is available. See StallGuard::Watch.
template <typename T>
Task<std::optional<T>> WatchBucket(Session& session, LockedInode& directory, std::string_view name,
                                   Task<T> wait, int stall_count = 0) {
  std::optional<T> result = co_await session.stalls.Watch(std::move(wait), stall_count);
  if (!result) {
    const BlockNumber number = GetBucketNumber(directory.GetInode(), name);
    directory.pin = {};
    co_await WaitForStalledBucket(session, directory.cached, number);
  }
  co_return result;
}

// Requires X. The answer holds only if `directory.version` is unchanged on return.
Task<Result<bool>> IsDirectoryEmpty(Session& session, CachedInode& directory);

// Moves an inline directory's entries into stripes, in one transaction. Requires X. With
// `is_shared`, a large cluster gets more stripes.
Task<Result<>> StripeDirectory(Session& session, CachedInode& directory, bool is_shared);

}  // namespace wutong::fs
