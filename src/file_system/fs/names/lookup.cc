#include "fs/names/lookup.h"

#include <sys/stat.h>

#include "base/safety_rules.h"
#include "fs/names/directory.h"
#include "fs/names/directory_times.h"

namespace wutong::fs {
namespace {

// A name that is replaced faster than it can be looked up yields the file that it had a moment ago.
constexpr int kMaxUnlinkedRetryCount = 3;

// Returns nullopt if `directory` is no longer at `location`. Needs no lock on the parent.
Task<Result<std::optional<Entry>>> LookUpDirectory(Session& session, InodeNumber directory,
                                                   NameCache::Location location) {
  session.inode_prefetcher.RecordLookup(location.first, directory, S_IFDIR);
  constexpr lock::LockRights kExtraRights = lock::kNameRead | lock::kOpen;
  LockedInode locked = CO_TRY(
      co_await LockInodeBlock(session, MakeReadRequest(session, directory, S_IFDIR, kExtraRights)));
  co_await WaitForProvisionalChanges(session, *locked.cached);
  if (NeedsTimeQuery(session, locked)) {
    locked = {};
    Result<LockedInode> result = co_await LockInodeForAttributes(session, directory, kExtraRights);
    if (!result && result.error().posix_errno == ESTALE) co_return std::nullopt;
    locked = CO_TRY(std::move(result));
  }
  const Inode& inode = locked.GetInode();
  if (inode.status.link_count == 0 || inode.parent != location.first ||
      inode.name != location.second) {
    co_return std::nullopt;
  }
  if (session.names.FindLocation(directory) == nullptr) {
    session.names.Insert(directory, std::move(location));
  }
  session.open_deadlines.Extend(directory, session.loop.GetTime());
  co_return Entry{MakeAttributes(session, locked), true};
}

// In format 1, inodes shared their region with blocks that have locks of another kind.
bool IsInodeNumber(const Session& session, BlockNumber number) {
  return GetGroupId(number) < session.membership.GetMap().groups.size() &&
         FindRegion(GetBlockIndex(number)) == Region::kInodes;
}

// `inode` comes from a file handle, so it can be any number.
Task<Result<Entry>> LookUpInode(Session& session, InodeNumber inode) {
  if (!IsInodeNumber(session, inode)) co_return MakePosixError(ESTALE);
  const LockedInode locked = CO_TRY(co_await LockInodeForAttributes(session, inode, lock::kOpen));
  if (locked.GetInode().status.link_count == 0) co_return MakePosixError(ESTALE);
  session.open_deadlines.Extend(inode, session.loop.GetTime());
  co_return Entry{MakeAttributes(session, locked)};
}

Attributes FinishFileLookup(Session& session, const LockedInode& file, InodeNumber parent,
                            const std::string& name) {
  file.cached->last_parent = parent;
  file.cached->last_name = name;
  session.open_deadlines.Extend(file.cached->number, session.loop.GetTime());
  return MakeAttributes(session, file);
}

// Every change of a name takes X on its file, which records its latest link until that is removed.
// So that record proves the entry without the bucket. Returns nullopt if it is of another name.
Task<std::optional<Attributes>> LookUpHintedFile(Session& session, InodeNumber file,
                                                 InodeNumber parent, const std::string& name) {
  if (!IsInodeNumber(session, file)) co_return std::nullopt;
  // An error may concern an unrelated file.
  const Result<LockedInode> locked =
      co_await LockInodeBlock(session, MakeReadRequest(session, file, S_IFREG, lock::kOpen));
  if (!locked) co_return std::nullopt;
  co_await WaitForProvisionalChanges(session, *locked->cached);
  const Inode& inode = locked->GetInode();
  if (!locked->cached->exists || !S_ISREG(inode.status.mode)) co_return std::nullopt;
  if ((inode.status.link_count == 0 || inode.parent != parent || inode.name != name) &&
      IsRuleEnabled("hint_needs_recorded_name")) {
    co_return std::nullopt;
  }
  ++session.loop.GetMetrics().GetValue("fs_hinted_lookups_total");
  co_return FinishFileLookup(session, *locked, parent, name);
}

}  // namespace

Task<Result<Entry>> LookUpName(Session& session, InodeNumber parent, const std::string& name) {
  if (name.size() > kMaxNameLength) co_return MakePosixError(ENAMETOOLONG);
  if (name == ".") co_return co_await LookUpInode(session, parent);
  NameCache::Location location{parent, name};
  if (const std::optional<InodeNumber> directory = session.names.Find(location)) {
    const std::optional<Entry> entry =
        CO_TRY(co_await LookUpDirectory(session, *directory, location));
    if (entry) co_return *entry;
  }

  InodeNumber absent_inode = 0;
  EntryHints hints{session.inode_prefetcher.TakeRenameSource(parent), /*accepts_hint=*/true};
  int stall_count = 0;
  for (int attempt_count = 0;; ++attempt_count) {
    LockedInode directory =
        CO_TRY(co_await LockInode(session, MakeReadRequest(session, parent, S_IFDIR)));
    if (!directory.GetInode().IsDirectory()) co_return MakePosixError(ENOTDIR);
    std::optional<StoredEntry> stored;
    while (auto found =
               co_await WatchBucket(session, directory, name,
                                    FindEntry(session, directory, name, &hints), stall_count)) {
      stored = CO_TRY(*std::move(found));
      if (hints.is_hint) break;
      const wal::Sequence sequence = GetEntrySequence(session, *directory.cached, name);
      if (!session.provisional.IsProvisional(sequence)) break;
      co_await session.log.WaitUntilDurable(sequence);
    }
    if (!directory.pin) {
      ++stall_count;
      continue;
    }
    Entry entry{.is_cacheable = HasStableContents(directory.GetInode(), directory.pin.GetRights()),
                .parent_change_time = directory.GetInode().status.change_time};
    RemovalPredictor& removals = directory.cached->removals;
    if (!stored) {
      removals.RecordMiss();
      co_return entry;
    }
    if (hints.is_hint) {
      directory = {};
      hints = {};
      const auto attributes = co_await LookUpHintedFile(session, stored->inode, parent, name);
      if (attributes) co_return Entry{*attributes, false, entry.parent_change_time};
      continue;
    }
    if (stored->inode == absent_inode) {
      co_return MakeError(ErrorCode::kCorrupt, "entry {:?} refers to the absent inode {}", name,
                          absent_inode);
    }

    if (S_ISDIR(stored->type)) {
      directory = {};
      const std::optional<Entry> found =
          CO_TRY(co_await LookUpDirectory(session, stored->inode, location));
      if (found) co_return *found;
      const std::shared_ptr<CachedInode> child = session.inodes.Find(stored->inode);
      if (child && !child->exists) absent_inode = stored->inode;
      // Bounds the rate of retries if the entry and the inode disagree because of damage.
      if (attempt_count > kMaxUnlinkedRetryCount) co_await Sleep(10ms);
      continue;
    }

    session.inode_prefetcher.RecordLookup(parent, stored->inode, stored->type);
    session.tree_prefetcher.RecordFileLookup(parent);
    if (removals.ExpectsUnlink()) session.inode_prefetcher.PrefetchForUnlink(stored->inode);
    const lock::LockRequest request =
        MakeReadRequest(session, stored->inode, stored->type, lock::kOpen);
    removals.RecordLookup(stored->inode);
    std::optional<LockedInode> child = TryLockInode(session, request);
    if (!child || HasProvisionalChange(session, *child->cached)) {
      const Version version = directory.cached->version;
      const uint32_t generation = directory.cached->time.generation;
      directory.pin = {};
      if (!child) child = CO_TRY(co_await LockInodeBlock(session, request));
      co_await WaitForProvisionalChanges(session, *child->cached);
      entry.is_cacheable =
          entry.is_cacheable && session.inodes.Find(parent) == directory.cached &&
          directory.cached->version == version &&
          (!directory.GetInode().IsStriped() || directory.cached->time.generation == generation) &&
          HasStableContents(directory.GetInode(), session.locks.GetRights(parent));
    }
    if (!child->cached->exists) {
      if (!IsRuleEnabled("lookup_rereads")) co_return Entry{};
      absent_inode = stored->inode;
      continue;
    }
    if (child->GetInode().status.link_count == 0 && attempt_count < kMaxUnlinkedRetryCount) {
      continue;
    }
    session.inode_prefetcher.RecordPossibleRenameSource(stored->inode, name);
    entry.attributes = FinishFileLookup(session, *child, parent, name);
    co_return entry;
  }
}

}  // namespace wutong::fs
