#include "fs/caching/lock_release.h"

#include <algorithm>
#include <ranges>

#include "base/safety_rules.h"
#include "fs/caching/inode_locks.h"
#include "fs/caching/lock_tags.h"
#include "fs/caching/reader_attachment.h"
#include "fs/files/running_programs.h"
#include "fs/names/directory.h"
#include "fs/names/directory_times.h"

namespace wutong::fs {
namespace {

// Two nodes that lock a directory for changes within this time contend for it.
constexpr Duration kContentionWindow = 1s;

bool HasLiveNodeInMaintenance(const cluster::ClusterMap& map) {
  return std::ranges::any_of(map.nodes | std::views::values, [](const cluster::NodeRecord& node) {
    return node.IsInMaintenance() && node.incarnation != 0;
  });
}

bool ShouldStripe(const Session& session, const CachedInode& directory,
                  const lock::LockRelease& release) {
  if (!directory.inode.IsDirectory() || directory.inode.status.link_count == 0 ||
      directory.last_write_lock_time == TimePoint() ||
      session.loop.GetTime() >= directory.last_write_lock_time + kContentionWindow) {
    return false;
  }
  const bool is_for_writer = (release.requested & lock::kIntentWrite) != 0 &&
                             ((release.requested & lock::kWrite) == 0 || release.has_fallback);
  const bool is_for_poller = release.is_polled && (release.requested & lock::kWrite) == 0;
  const bool is_for_reader =
      (release.requested & (lock::kIntentRead | lock::kWrite)) == lock::kIntentRead;
  // Each change of an inline directory revokes all readers, so it waits for the fence of one that
  // has lost power.
  return is_for_writer || is_for_poller ||
         (is_for_reader && !directory.inode.IsStriped() &&
          HasLiveNodeInMaintenance(session.membership.GetMap()));
}

// Whether the peer's request can be that of an unlink, rmdir or rename of a lock file or directory.
bool MayRemoveLockName(const CachedInode& cached, const lock::LockRelease& release) {
  return (release.requested & (cached.inode.IsDirectory() ? lock::kNameWrite : lock::kWrite)) != 0;
}

Task<> ReleaseInode(Session& session, KernelCache* kernel_cache, CachedInode& cached,
                    const lock::LockRelease& release) {
  if (kernel_cache != nullptr && MayRemoveLockName(cached, release)) {
    co_await kernel_cache->PrepareRemovalByPeer(cached.number);
  }
  co_await RegisterWritersBeforeRelease(session, cached, release);
  if ((release.dropped & lock::kWrite) != 0) cached.is_unshared = false;
  const bool had_stable_contents = HasStableContents(cached.inode, release.held);
  if ((release.dropped & lock::kWrite) != 0) {
    // A failed commit has failed the file's handles. A directory that stays inline is only slower.
    co_await session.write_back.CommitBeforeLockRelease(cached);
    if (ShouldStripe(session, cached, release)) {
      std::ignore = co_await StripeDirectory(session, cached, /*is_shared=*/true);
    }
  }
  // A grant that crosses a release can leave kWrite without kRead. It then covers the buckets of
  // the striping above.
  const lock::LockRights bucket_rights =
      (release.held & lock::kRead) != 0 ? lock::kRead : lock::kWrite;
  if ((release.dropped & (bucket_rights | lock::kIntentRead)) != 0) {
    session.inodes.EraseBuckets(cached);
    cached.time.is_current = false;
  }
  const bool starts_estimates =
      (release.dropped & lock::kWrite) != 0 &&
      ForcesPeersToEstimate(cached.inode, release.held & ~release.dropped);
  if (starts_estimates) cached.time.is_current = false;
  ReleaseDirectoryTimes(session, cached, release);
  if ((release.dropped & (lock::kWrite | lock::kModeIX)) != 0 &&
      IsRuleEnabled("directory_release")) {
    co_await session.metadata.PublishRanges(cached.inode.GetRanges(), session.membership);
  }
  if (kernel_cache == nullptr) co_return;
  if ((release.dropped & (lock::kWrite | lock::kIntentWrite)) != 0) {
    kernel_cache->PublishInodeChanges(cached.number);
  }
  const bool loses_contents =
      had_stable_contents && !HasStableContents(cached.inode, release.held & ~release.dropped);
  if (loses_contents || starts_estimates || (release.dropped & lock::kIntentRead) != 0) {
    kernel_cache->InvalidateInode(cached.number);
    if (!cached.inode.IsDirectory()) kernel_cache->InvalidateName(cached.number);
  }
  if (loses_contents && cached.inode.IsDirectory()) kernel_cache->InvalidateAbsences(cached.number);
  co_await kernel_cache->WaitForInodeInvalidation(cached.number);
}

// The creator of a file is usually the master of its lock, and is about to read the inode for the
// peer's grant.
void PassInodeToLocalMaster(Session& session, InodeNumber number) {
  const cluster::Membership& membership = session.membership;
  if (session.local_server == nullptr ||
      membership.GetMap().groups[GetGroupId(number)].GetPrimary() != membership.GetNodeId()) {
    return;
  }
  if (std::optional<Block> block = session.inodes.CopyInlineFile(number)) {
    session.local_server->CacheBlock(*std::move(block));
  }
}

}  // namespace

void CacheGrantedBlock(Session& session, uint64_t tag, const Block& block) {
  if (tag == kUncachedTag) return session.counters.RecordGrantedBlock(block);
  // A block that is not cached here is read again when it is needed, which also reports damage.
  if (tag == kInodeTag) {
    std::ignore = session.inodes.Insert(block);
    CacheAttachedData(session, block.range.first);
    return;
  }
  ScheduleBucketRelease(session, tag, block.range.first);
  // A change made under X on the directory may not have been staged.
  if (session.log.HasPendingBlocks({block.range.first, 1})) return;
  if (session.stalled_buckets.contains(block.range.first) && IsRuleEnabled("stalled_bucket_grants"))
    return;
  const std::shared_ptr<CachedInode> directory = session.inodes.Find(tag);
  const auto is_outdated = [&](const BucketRequest& request) {
    return request.is_outdated && request.number == block.range.first;
  };
  if (!directory || (std::ranges::any_of(directory->bucket_requests, is_outdated) &&
                     IsRuleEnabled("outdated_bucket_grants"))) {
    return;
  }
  if (Result<Bucket> bucket = DecodeBlock<Bucket>(block)) {
    session.inodes.InsertBucket(*directory, block.range.first, std::move(*bucket));
  }
}

Task<std::optional<Block>> PrepareLockRelease(Session& session, KernelCache* kernel_cache,
                                              lock::LockRelease release) {
  if (release.tag == kInodeTag) {
    // The operation that dropped the last pin has yet to send its reply to the kernel.
    co_await Sleep(0ns);
    const std::shared_ptr<CachedInode> cached = session.inodes.Find(release.name);
    if (cached && cached->exists) co_await ReleaseInode(session, kernel_cache, *cached, release);
    if ((release.dropped & lock::kNameRead) != 0) {
      session.names.Erase(release.name);
      if (kernel_cache != nullptr) kernel_cache->InvalidateName(release.name);
    }
  } else if (release.tag != kUncachedTag && kernel_cache != nullptr) {
    kernel_cache->PublishNameChanges(release.tag);
  }

  std::optional<Block> pending;
  if ((release.dropped & lock::kWrite) != 0 && session.log.HasPendingBlocks({release.name, 1})) {
    std::vector<Block> blocks = co_await session.log.CollectBlocks({{release.name, 1}});
    if (!blocks.empty()) pending = std::ranges::max(blocks, {}, &Block::version);
  }

  if (release.tag == kInodeTag) {
    AttachDataForReader(session, release);
    if (kernel_cache != nullptr && (release.dropped & lock::kRead) != 0 &&
        session.locks.MayHoldRights(release.name, lock::kOpen)) {
      session.locks.SetMinRefreshSize(release.name, kernel_cache->GetMinRefreshSize(release.name));
    }
    if (const auto file = session.open_files.FindFile(release.name)) {
      session.write_back.ReleaseDurableChanges(*file);
    }
    if ((release.dropped & lock::kIntentRead) != 0) {
      if (release.requested != 0 && !pending) PassInodeToLocalMaster(session, release.name);
      session.inodes.Erase(release.name);
    }
  } else if (const std::shared_ptr<CachedInode> directory = session.inodes.Find(release.tag)) {
    session.inodes.EraseBucket(*directory, release.name);
  }
  co_return pending;
}

}  // namespace wutong::fs
