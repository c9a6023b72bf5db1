#include "fs/files/redundancy.h"

#include "base/posix_errno.h"
#include "fs/caching/inode_locks.h"
#include "fs/files/file_commit.h"
#include "fs/names/name_locks.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// A restarted replica is complete again within seconds. While it resyncs, a flush waits about as
// long as the rewrite would take, which at most doubles its duration.
constexpr Duration kRewriteTimePerMiB = 4ms;

// Whether some unflushed blocks lack redundancy, and each of their groups has a resyncing replica.
bool CanResyncRestoreRedundancy(const cluster::ClusterMap& map, const OpenFile& file) {
  const std::vector<WrittenBlocks> entries = file.unflushed_blocks.ListWithoutRedundancy(map);
  return !entries.empty() && std::ranges::all_of(entries, [&map](const WrittenBlocks& blocks) {
    return std::ranges::any_of(map.groups[GetGroupId(blocks.first_block)].write_set,
                               &cluster::Replica::NeedsResync);
  });
}

Task<> WaitForResync(Session& session, const OpenFile& file) {
  while (CanResyncRestoreRedundancy(session.membership.GetMap(), file)) {
    co_await session.membership.GetChangeCondition().Wait();
  }
}

Task<Result<>> RewriteBlocks(Session& session, OpenFile& file, CachedInode* pinned,
                             WrittenBlocks blocks, std::vector<ByteRange> ranges) {
  uint64_t offset = blocks.offsets.begin;
  for (bool lacks_space = false; offset < blocks.offsets.end;) {
    if (lacks_space) co_await Sleep(WriteBack::kSpaceRetryInterval);
    if (!blocks.LacksRedundancy(session.membership.GetMap())) co_return {};
    co_await session.log.WaitForCapacity();
    // Each batch pins the lock anew, so that peers can use the file in between.
    LockedInode locked;
    if (pinned == nullptr) locked = CO_TRY(co_await LockInode(session, {file.inode, lock::kModeX}));
    CachedInode& cached = pinned != nullptr ? *pinned : *locked.cached;
    const Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
    FileCommit commit(session, cached, file);
    const Result<uint64_t> next_offset =
        co_await (blocks.kind == BlockKind::kData ? commit.RewriteBatch(blocks, ranges, offset)
                                                  : commit.RewriteMetadata(offset));
    // One copy exists, so the flush waits, without the lock, for space or for the absent replica.
    lacks_space = !next_offset && GetPosixErrno(next_offset.error()) == ENOSPC &&
                  pinned == nullptr &&
                  (cached.inode.status.link_count > 0 || !session.space.HasDiskSpaceTimedOut());
    if (!lacks_space) offset = CO_TRY(next_offset);
  }
  co_await session.log.WaitUntilDurable(file.last_sequence);
  file.unflushed_blocks.Erase(blocks);
  co_return {};
}

// Striping moves an entry from the directory's inode to a bucket, which can be in any group.
Task<Result<>> UpdateEntryBlock(Session& session, OpenFile& file) {
  const UnflushedName name = *file.unflushed_name;
  if (name.is_dropped || name.block != name.parent) co_return {};
  std::shared_ptr<CachedInode> directory = session.inodes.Find(name.parent);
  if (!directory) {
    if (ListGroupsWithoutRedundancy(session.membership.GetMap(), name.epoch).empty()) co_return {};
    const Result<LockedInode> locked = co_await LockInodeForRead(session, name.parent);
    if (!locked && locked.error().posix_errno == ESTALE) co_return {};  // It has been removed.
    if (!locked) co_return std::unexpected(locked.error());
    directory = locked->cached;
  }
  if (file.unflushed_name && directory->exists && directory->inode.IsStriped()) {
    file.unflushed_name->block = GetBucketNumber(directory->inode, name.name);
  }
  co_return {};
}

// Reads the file's whole map, so it does nothing while every group is redundant.
Task<Result<>> ResolveUnknownBlocks(Session& session, OpenFile& file, CachedInode* pinned) {
  constexpr Epoch kEpoch = 0;
  if (ListGroupsWithoutRedundancy(session.membership.GetMap(), kEpoch).empty()) {
    file.unflushed_blocks.RecordRedundantEpoch(session.membership.GetMap().epoch);
    co_return {};
  }
  LockedInode locked;
  if (pinned == nullptr) locked = CO_TRY(co_await LockInode(session, {file.inode, lock::kModeX}));
  CachedInode& cached = pinned != nullptr ? *pinned : *locked.cached;
  const Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
  UnflushedBlocks& unflushed = file.unflushed_blocks;
  for (uint32_t next_page = 0; unflushed.GetState().has_unknown_blocks;) {
    FileMap map(session, cached);
    const std::optional<uint32_t> page = CO_TRY(co_await map.FindPage(next_page));
    if (!page) break;
    next_page = *page + 1;
    const ByteRange offsets{*page * kPageSpan, next_page * kPageSpan};
    CO_TRY(co_await map.LoadPages(offsets.begin, offsets.end));
    const cluster::ClusterMap& cluster_map = session.membership.GetMap();
    const BlockNumber number = *page == 0 ? file.inode : cached.inode.GetPageNumber(*page);
    unflushed.Add(cluster_map, {number, number, kEpoch, offsets, 0, BlockKind::kMapPage});
    for (const auto& [block, size] : GetBlockSizes(map.GetExtents(offsets.begin, offsets.end))) {
      unflushed.Add(cluster_map, {block, block, kEpoch, offsets, size});
    }
    unflushed.AddDataRange(offsets);
  }
  unflushed.RecordInodeWrite(cached.inode_version, cached.inode_version);
  unflushed.ClearUnknownBlocks();
  if (const Inode& inode = cached.inode; !file.unflushed_name && inode.parent != 0) {
    file.unflushed_name = std::make_unique<UnflushedName>(
        UnflushedName{inode.parent, inode.name, inode.parent, kEpoch});
  }
  co_return {};
}

}  // namespace

void MarkNameFlushed(OpenFile& file) {
  const std::unique_ptr<UnflushedName> name = std::move(file.unflushed_name);
  if (!name) return;
  file.unflushed_blocks.SetFlushedName(
      {name->parent, std::move(name->name), name->block, name->epoch});
}

void RestoreFlushedName(const cluster::ClusterMap& map, OpenFile& file) {
  if (file.unflushed_name) return;
  if (std::optional<FlushedName> name = file.unflushed_blocks.TakeFlushedName(map.epoch)) {
    file.unflushed_name = std::make_unique<UnflushedName>(
        UnflushedName{name->parent, std::move(name->name), name->block, name->epoch});
  }
}

bool PrepareRequestedFlush(const cluster::ClusterMap& map, OpenFile& file) {
  file.unflushed_blocks.RestoreFlushedBlocks(map);
  RestoreFlushedName(map, file);
  return file.NeedsFlush() || file.unflushed_blocks.NeedsUnknownBlockCheck(map.epoch);
}

Task<Result<>> RestoreMovedData(Session& session, OpenFile& file, CachedInode* pinned) {
  if (file.unflushed_blocks.NeedsUnknownBlockCheck(session.membership.GetMap().epoch)) {
    const Result<> result = co_await ResolveUnknownBlocks(session, file, pinned);
    if (!result && result.error().posix_errno != ESTALE) co_return result;
  }
  const std::optional<Epoch> epoch = file.unflushed_blocks.FindEarliestEpoch();
  if (!epoch || *epoch == session.membership.GetMap().epoch) co_return {};
  if (const std::shared_ptr<CachedInode> cached = session.inodes.Find(file.inode);
      cached && session.membership.HasLease() &&
      (session.locks.GetRights(file.inode) & lock::kRead) != 0 &&
      !file.unflushed_blocks.HasPeerWrittenInode(cached->inode_version)) {
    co_return {};
  }
  const std::vector<GroupId> groups =
      ListGroupsWithoutRedundancy(session.membership.GetMap(), *epoch);
  if (groups.empty()) co_return {};
  UnflushedBlocks unflushed = file.unflushed_blocks;
  unflushed.AddDataRange({0, kWindowSize});  // Inline data moves to the first window.
  const std::vector<ByteRange>& ranges = unflushed.GetDataRanges();
  Version inode_version = 0;
  if (pinned != nullptr) {
    file.RecordVersions(pinned->inode);
    inode_version = pinned->inode_version;
  } else if (const Result<LockedInode> locked = co_await LockInodeForRead(session, file.inode)) {
    file.RecordVersions(locked->GetInode());
    inode_version = locked->cached->inode_version;
  } else {
    co_return locked.error().posix_errno == ESTALE ? Result<>() : std::unexpected(locked.error());
  }
  // A peer's rewrite moves data without changing `data_version`.
  if (!file.unflushed_blocks.HasPeerWrittenInode(inode_version)) co_return {};
  for (const GroupId group : groups) {
    const WrittenBlocks blocks{MakeBlockNumber(group, 0),
                               MakeBlockNumber(group, kGroupBlockCount - 1), *epoch,
                               ByteRange{0, ranges.back().end}};
    CO_TRY(co_await RewriteBlocks(session, file, pinned, blocks, ranges));
  }
  co_return {};
}

Task<Result<>> RestoreRedundancy(Session& session, OpenFile& file, CachedInode* pinned) {
  const std::vector<WrittenBlocks> entries =
      file.unflushed_blocks.ListWithoutRedundancy(session.membership.GetMap());
  uint64_t byte_count = 0;
  for (const WrittenBlocks& blocks : entries) byte_count += blocks.byte_count;
  co_await RunWithTimeout(WaitForResync(session, file), kRewriteTimePerMiB * (byte_count / kMiB));
  for (const WrittenBlocks& blocks : entries) {
    CO_TRY(co_await RewriteBlocks(session, file, pinned, blocks, {blocks.offsets}));
  }
  co_return {};
}

Task<Result<>> RestoreNameRedundancy(Session& session, OpenFile& file) {
  const cluster::ClusterMap& map = session.membership.GetMap();
  if (file.unflushed_name) CO_TRY(co_await UpdateEntryBlock(session, file));
  while (file.unflushed_name && !file.unflushed_name->is_dropped &&
         LacksRedundancy(map, GetGroupId(file.unflushed_name->block), file.unflushed_name->epoch)) {
    UnflushedName name = *file.unflushed_name;
    // The log will write the block to the current replicas, even if they are unavailable now.
    if (!(co_await session.log.CollectBlocks({{name.block, 1}})).empty()) break;
    co_await session.log.WaitForCapacity();
    NameLocks names(session, {{.parent = name.parent, .name = name.name}});
    if (Result<> locked = co_await names.Acquire(); !locked) {
      const int posix_errno = locked.error().posix_errno;
      if (posix_errno != ENOENT && posix_errno != ESTALE) co_return locked;
      break;  // The directory has been removed.
    }
    if (names.GetEntry(0) == nullptr || names.GetEntry(0)->inode != file.inode) break;
    name.block = names.GetEntryBlock(0);
    name.epoch = map.epoch;
    Change change(session);
    names.PutUnchangedEntry(change, 0);
    co_await session.log.WaitUntilDurable(change.Commit(Visibility::kImmediate));
    if (file.unflushed_name) *file.unflushed_name = name;
  }
  co_return {};
}

}  // namespace wutong::fs
