#include "fs/listing.h"

#include <sys/stat.h>

#include "fs/inode_locks.h"
#include "runtime/combinators.h"

namespace wutong {
namespace {

// Offsets 0 and 1 are those of "." and "..".
constexpr uint64_t kFirstEntryOffset = 2;
constexpr uint32_t kFirstPageBlockCount = 128;
constexpr uint32_t kPageBlockCount = 2048;

void AppendEntries(const Inode& directory, const Bucket& bucket, ListingCursor::Stripe& stripe) {
  for (const StoredEntry& entry : bucket.entries) {
    stripe.entries.push_back({entry.name, entry.inode, entry.type,
                              kFirstEntryOffset + GetNamePosition(directory, entry.name) + 1});
  }
  std::ranges::sort(stripe.entries.end() - bucket.entries.size(), stripe.entries.end(), {},
                    &DirectoryEntry::next_offset);
}

Task<Result<>> FetchPage(Session& session, const LockedInode& directory,
                         ListingCursor::Stripe& stripe, bool is_first) {
  CachedInode& cached = *directory.cached;
  const Version version = cached.version;
  const ScanPage page = CO_TRY(co_await session.metadata.Scan(
      {stripe.remainder, is_first ? kFirstPageBlockCount : kPageBlockCount},
      is_first && !directory.HasRights(kRead)));
  for (const Block& block : page.blocks) {
    Bucket bucket = CO_TRY(DecodeBlock<Bucket>(block));
    AppendEntries(cached.inode, bucket, stripe);
    if (directory.HasRights(kRead) && cached.version == version) {
      session.inodes.InsertBucket(cached, block.range.first, std::move(bucket));
    }
  }
  stripe.remainder = page.remainder;
  co_return {};
}

// Fetches the first page of every stripe from `offset` on, in parallel.
Task<Result<>> RestartCursor(Session& session, const LockedInode& directory, ListingCursor& cursor,
                             uint64_t offset) {
  const Inode& inode = directory.GetInode();
  cursor.offset = UINT64_MAX;
  cursor.directory_version = directory.cached->version;
  cursor.stripes.clear();
  const uint64_t position = std::max(offset, kFirstEntryOffset) - kFirstEntryOffset;
  if (!inode.IsStriped()) {
    AppendEntries(inode, inode.inline_bucket, cursor.stripes.emplace_back());
  } else if (position >> kPositionBitCount == 0) {
    const BucketAddress start = GetBucketAddress(inode, position);
    std::vector<Task<Result<>>> fetches;
    for (size_t i = start.stripe_index; i < inode.stripes.size(); ++i) {
      const BlockNumber first = i == start.stripe_index ? start.number : inode.stripes[i];
      ListingCursor::Stripe& stripe = cursor.stripes.emplace_back();
      stripe.remainder = {first, inode.stripes[i] + kRangeSize - first};
      fetches.push_back(FetchPage(session, directory, stripe, true));
    }
    CO_TRY(co_await WhenAllSucceed(std::move(fetches)));
  }
  co_return {};
}

}  // namespace

Task<Result<std::vector<DirectoryEntry>>> ListDirectory(Session& session, InodeNumber inode,
                                                        ListingCursor& cursor, uint64_t offset,
                                                        size_t max_count) {
  const Semaphore::Permit permit = co_await cursor.mutex.Acquire();
  const LockedInode directory =
      CO_TRY(co_await LockInode(session, MakeReadRequest(session, inode, S_IFDIR)));
  std::vector<DirectoryEntry> entries;
  if (directory.GetInode().status.link_count == 0) co_return entries;
  // The kernel may cache the listing of a stable directory, so that one must not mix versions.
  const bool is_outdated = HasStableContents(directory.GetInode(), directory.pin.GetRights()) &&
                           cursor.directory_version != directory.cached->version;
  if (offset == 0 || offset < cursor.offset || is_outdated) {
    CO_TRY(co_await RestartCursor(session, directory, cursor, offset));
  }
  cursor.offset = offset;

  if (offset < 1) entries.push_back({".", inode, S_IFDIR, 1});
  if (offset < 2) entries.push_back({"..", directory.GetInode().parent, S_IFDIR, 2});
  for (ListingCursor::Stripe& stripe : cursor.stripes) {
    for (size_t index = 0; entries.size() < max_count;) {
      if (index == stripe.entries.size()) {
        if (stripe.remainder.count == 0) break;
        CO_TRY(co_await FetchPage(session, directory, stripe, false));
      } else if (stripe.entries[index].next_offset <= offset) {
        stripe.entries.pop_front();
      } else {
        entries.push_back(stripe.entries[index++]);
      }
    }
  }
  if (entries.size() > max_count) entries.resize(max_count);
  co_return entries;
}

}  // namespace wutong
