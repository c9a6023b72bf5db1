#include "fs/names/creation.h"

#include <sys/stat.h>

#include "base/safety_rules.h"
#include "fs/access_checks.h"
#include "fs/names/directory.h"
#include "fs/names/name_locks.h"
#include "fs/names/naming_flush.h"
#include "fs/permissions.h"
#include "fs/quotas/quota_rules.h"
#include "fs/repair.h"
#include "fs/snapshots/exclusion.h"

namespace wutong::fs {
namespace {

constexpr uint64_t kDirectorySize = 4096;
// What a new entry and its inode may take on a disk.
constexpr uint64_t kNameBytes = 4096;

Inode BuildInode(Session& session, const NewInode& request, const Inode& parent) {
  Inode inode;
  InitializePermissions(inode, request, parent);
  InodeStatus& status = inode.status;
  status.link_count = 1;
  status.device = request.device;
  status.access_time = status.modify_time = status.change_time = session.GetTimestamp();
  status.size = inode.IsDirectory() ? kDirectorySize : request.symlink_target.size();
  inode.inline_data = Buffer::CopyFrom(request.symlink_target);
  inode.data_version = session.membership.GetVersionClock().IssueVersion();
  if (inode.IsDirectory()) inode.hash_seed = session.loop.GenerateRandom();
  inode.GetHistory().is_excluded = parent.GetHistory().excludes_entries;
  inode.GetHistory().excludes_entries = inode.GetHistory().is_excluded && inode.IsDirectory();
  return inode;
}

Task<Result<LockedInode>> LockNewInode(Session& session, InodeNumber number, bool is_directory) {
  if (!IsRuleEnabled("new_inode_locks")) {
    co_return LockedInode{{}, *session.inodes.Insert(MakeTombstone({number, 1}, 0))};
  }
  const lock::LockRights rights = Allocator::kNewInodeRights | (is_directory ? lock::kNameRead : 0);
  co_return co_await LockInodeBlock(session, {number, rights});
}

// Adds one name for a new or an existing inode.
class NameInsertion {
 public:
  NameInsertion(Session& session, InodeNumber parent, const std::string& name,
                InodeNumber existing_inode = 0, bool may_use_reserve = false)
      : session_(session),
        parent_(parent),
        name_(name),
        names_(session,
               {{.parent = parent,
                 .name = name,
                 .may_insert = true,
                 .may_use_reserve = may_use_reserve}},
               existing_inode) {}

  Task<Result<>> LockAbsentName() {
    for (;;) {
      CO_TRY(co_await names_.Acquire());
      // A create is visible at once, and shows that the name was absent.
      const wal::Sequence sequence = GetEntrySequence(session_, *GetLocked(parent_).cached, name_);
      if (!session_.provisional.IsProvisional(sequence)) break;
      co_await session_.log.WaitUntilDurable(sequence);
    }
    if (names_.GetEntry(0) != nullptr) co_return MakePosixError(EEXIST);
    co_return {};
  }

  // Also flushes `inode`, which must be the `existing_inode`.
  Task<Result<>> LockNameForLink(InodeNumber inode) {
    NamingFlush flush(session_);
    for (;;) {
      CO_TRY(co_await LockAbsentName());
      if (CO_TRY(co_await flush.FlushFile(names_, *GetLocked(inode).cached)) &&
          names_.IsCurrent() && names_.GetEntry(0) == nullptr) {
        co_return {};
      }
    }
  }

  // No other node can name the new inode yet, so its lock is outside the lock order.
  Task<Result<LockedInode>> LockNewInodeAndName(bool is_directory) {
    Allocator& allocator = session_.allocator;
    if (is_directory) names_.ExpectCompetitors();  // Each task of a job runs `mkdir -p`.
    for (int stall_count = 0;; ++stall_count) {
      const InodeNumber number = CO_TRY(
          co_await (is_directory ? allocator.AllocateDirectoryInode() : allocator.AllocateInode()));
      auto child =
          co_await session_.stalls.Watch(LockNewInode(session_, number, is_directory), stall_count);
      if (!child) {
        allocator.AvoidGroupOfInode(number);
        continue;
      }
      if (*child) CO_TRY(co_await LockAbsentName());
      co_return *std::move(child);
    }
  }

  const LockedInode& GetLocked(InodeNumber inode) const { return names_.GetLocked(inode); }

  Result<> CheckCall(const CallStatus* call) const {
    TRY(CheckNotAbandoned(call));
    return CheckInsertion(call, *GetLocked(parent_).cached);
  }

  // Logs the entry and `child`. With `file`, also marks it as being written.
  wal::Sequence Commit(CachedInode& child, OpenFile* file, Visibility visibility) {
    child.exists = true;
    child.last_parent = parent_;
    child.last_name = name_;
    TagNewLink(session_, child.inode, {parent_, name_, GetLocked(parent_).GetInode()});
    child.inode.parent = parent_;
    child.inode.name = name_;
    if (child.inode.IsDirectory()) {
      child.last_write_lock_time = session_.loop.GetTime();
      session_.names.Insert(child.number, {parent_, name_});
    }
    UpdateExclusion(child, GetLocked(parent_).GetInode());
    Change change(session_);
    change.PutInode(child);
    names_.SetEntry(change, 0, child.number, child.inode.status.mode & S_IFMT);
    if (file == nullptr) return change.Commit(visibility);

    // No write waits for this record: a crash that loses it leaves no file.
    session_.lost_writes.AddBufferMark(change, child, *file);
    file->known_data_version = child.inode.data_version;
    const cluster::ClusterMap& map = session_.membership.GetMap();
    file->unflushed_blocks.AddInode(map, child.number);
    file->unflushed_name = std::make_unique<UnflushedName>(
        UnflushedName{parent_, name_, names_.GetEntryBlock(0), map.epoch});
    file->last_sequence = change.Commit(visibility);
    if (visibility == Visibility::kWhenDurable) return file->last_sequence;
    session_.open_files.RecordChange(file->inode, session_.loop.GetTime());
    file->pending_create = std::make_unique<PendingCreate>(
        PendingCreate{{file->last_sequence}, parent_, name_, child.inode});
    return file->last_sequence;
  }

  Entry MakeEntry(const LockedInode& child) {
    const LockedInode& parent = GetLocked(parent_);
    session_.open_deadlines.Extend(child.cached->number, session_.loop.GetTime());
    return {MakeAttributes(session_, child),
            child.GetInode().IsDirectory() || parent.HasRights(lock::kRead),
            parent.GetInode().status.change_time};
  }

  Entry MakeUncacheableEntry(const LockedInode& child) {
    Entry entry = MakeEntry(child);
    entry.is_cacheable = entry.attributes.is_cacheable = false;
    return entry;
  }

  // `make_value` converts the entry to the call's result.
  template <typename T, typename MakeValue = std::identity>
  Task<Result<T>> CommitDurably(const LockedInode& child, PendingResult<T>& pending,
                                OpenFile* file = nullptr, MakeValue make_value = {}) {
    const wal::Sequence sequence = Commit(*child.cached, file, Visibility::kWhenDurable);
    // After a fence, no lock covers the pending value.
    const Entry entry = MakeUncacheableEntry(child);
    CO_TRY(co_await WaitForCommit<T>(session_, pending, sequence, make_value(entry)));
    // Returns the pending value if another call has changed the inode or the name meanwhile.
    const wal::Sequence later_sequence =
        std::max(child.cached->provisional_sequence,
                 GetEntrySequence(session_, *GetLocked(parent_).cached, name_));
    co_return make_value(session_.provisional.IsProvisional(later_sequence) ? entry
                                                                            : MakeEntry(child));
  }

 private:
  Session& session_;
  InodeNumber parent_;
  const std::string& name_;
  NameLocks names_;
};

}  // namespace

Task<Result<Entry>> MakeInode(Session& session, InodeNumber parent, const std::string& name,
                              const NewInode& request, PendingResult<Entry>& pending,
                              bool may_use_reserve) {
  const SpaceReservation reservation =
      CO_TRY(co_await session.space.Reserve(may_use_reserve ? 0 : kNameBytes));
  NameInsertion insertion(session, parent, name, /*existing_inode=*/0, may_use_reserve);
  const LockedInode child = CO_TRY(co_await insertion.LockNewInodeAndName(S_ISDIR(request.mode)));
  CO_TRY(insertion.CheckCall(pending.call));
  const Inode& directory = insertion.GetLocked(parent).GetInode();
  if (!may_use_reserve) CO_TRY(CheckQuotaForCreation(session, directory));
  child.GetInode() = BuildInode(session, request, directory);
  co_return co_await insertion.CommitDurably(child, pending);
}

Task<Result<Entry>> LinkInode(Session& session, InodeNumber inode, InodeNumber parent,
                              const std::string& name, PendingResult<Entry>& pending) {
  session.inode_prefetcher.RecordUpdate(inode);
  const SpaceReservation reservation = CO_TRY(co_await session.space.Reserve(kNameBytes));
  CO_TRY(co_await session.space.WaitForUpdateSpace(inode));
  NameInsertion insertion(session, parent, name, inode);
  CO_TRY(co_await insertion.LockNameForLink(inode));
  CO_TRY(insertion.CheckCall(pending.call));
  const LockedInode& child = insertion.GetLocked(inode);
  InodeStatus& status = child.GetInode().status;
  if (!child.cached->exists) co_return MakePosixError(ESTALE);
  if (child.GetInode().IsDirectory()) co_return MakePosixError(EPERM);
  if (status.link_count == 0) co_return MakePosixError(ENOENT);
  if (status.link_count >= kMaxLinkCount) co_return MakePosixError(EMLINK);
  ++status.link_count;
  ++child.GetInode().naming_count;
  status.change_time = session.GetTimestamp();
  co_return co_await insertion.CommitDurably(child, pending);
}

Task<Result<OpenedFile>> CreateFile(Session& session, InodeNumber parent, const std::string& name,
                                    const NewInode& request, PendingResult<OpenedFile>& pending,
                                    std::optional<HandleId>& handle) {
  const SpaceReservation reservation = CO_TRY(co_await session.space.Reserve(kNameBytes));
  NameInsertion insertion(session, parent, name);
  const LockedInode child = CO_TRY(co_await insertion.LockNewInodeAndName(/*is_directory=*/false));
  CO_TRY(insertion.CheckCall(pending.call));
  CO_TRY(CheckQuotaForCreation(session, insertion.GetLocked(parent).GetInode()));
  const InodeNumber number = child.cached->number;

  handle = CO_TRY(session.open_files.AddHandle(number, true));
  child.GetInode() = BuildInode(session, request, insertion.GetLocked(parent).GetInode());
  child.cached->is_unshared = true;
  session.membership.GetScope().Spawn(session.PinOpenFile(number));
  const std::shared_ptr<OpenFile> file = session.open_files.FindFile(number);
  const auto add_handle = [id = *handle](Entry entry) { return OpenedFile{id, entry}; };
  if (request.is_exclusive && request.defers_durability) {
    file->deferred_create_sequence =
        insertion.Commit(*child.cached, file.get(), Visibility::kWhenDurable);
    // This sends the record at once.
    session.membership.GetScope().Spawn(session.log.WaitUntilDurable(file->last_sequence));
    co_return add_handle(insertion.MakeUncacheableEntry(child));
  }
  if (request.is_exclusive) {
    co_return co_await insertion.CommitDurably(child, pending, file.get(), add_handle);
  }
  insertion.Commit(*child.cached, file.get(), Visibility::kImmediate);
  co_return add_handle(insertion.MakeEntry(child));
}

Task<Result<>> WaitForDeferredCreate(Session& session, OpenFile& file) {
  if (file.deferred_create_sequence > session.log.GetDurableSequence()) {
    co_await session.log.WaitUntilDurable(file.deferred_create_sequence);
  }
  file.deferred_create_sequence = 0;
  if (file.deferred_create_errno != 0) co_return MakePosixError(file.deferred_create_errno);
  co_return {};
}

void ResolveDeferredCreate(OpenFile& file, std::optional<wal::Sequence> last_sequence) {
  if (std::exchange(file.deferred_create_sequence, 0) <= last_sequence.value_or(0)) return;
  file.deferred_create_errno = last_sequence ? ESTALE : EIO;
  if (!last_sequence) return;
  // The file has never existed, so its close must neither store nor list anything.
  file.has_write_mark = false;
  file.buffer_mark = {};
  file.unflushed_blocks.Clear();
  file.unflushed_name.reset();
  file.FailWritableHandles(EIO, /*drops_changes=*/false);
}

Task<Result<>> RedoCreate(Session& session, OpenFile& file) {
  const PendingCreate create = *file.pending_create;
  NameInsertion insertion(session, create.parent, create.name);
  const LockedInode child =
      CO_TRY(co_await LockNewInode(session, file.inode, /*is_directory=*/false));
  CO_TRY(co_await insertion.LockAbsentName());
  child.GetInode() = create.inode;
  // The inode number may predate a loss of its group, but the file lacks no write.
  if (const cluster::ClusterMap& map = session.membership.GetMap();
      IsLossSurvivor(map, file.inode, create.inode)) {
    child.GetInode().reattachment_epoch = map.epoch;
  }
  InodeStatus& status = child.GetInode().status;
  WriteBack::AdvanceTimes(status.modify_time, status.change_time, session.GetTimestamp());
  insertion.Commit(*child.cached, &file, Visibility::kImmediate);
  file.pending_truncation.reset();
  co_return {};
}

Task<Result<>> EnsureRootDirectory(Session& session) {
  if (CO_TRY(co_await session.metadata.Read(kRootInode)).IsPresent()) co_return {};
  const LockedInode root = CO_TRY(co_await LockInodeBlock(session, {kRootInode, lock::kModeX}));
  if (root.cached->exists) co_return {};
  root.cached->exists = true;
  root.GetInode() = BuildInode(
      session,
      {.mode = S_IFDIR | 0755, .uid = session.options.root_uid, .gid = session.options.root_gid},
      {});
  root.GetInode().parent = kRootInode;
  Change change(session);
  change.PutInode(*root.cached);
  co_await session.log.WaitUntilDurable(change.Commit());
  co_return {};
}

}  // namespace wutong::fs
