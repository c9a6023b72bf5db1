#include "fs/inode_update.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/concatenate_buffers.h"
#include "fs/access_checks.h"
#include "fs/caching/inode_locks.h"
#include "fs/files/file_commit.h"
#include "fs/files/file_map.h"
#include "fs/files/file_write.h"
#include "fs/files/preallocation.h"
#include "fs/files/staged_appends.h"
#include "fs/names/directory_times.h"
#include "fs/permissions.h"
#include "fs/quotas/quota_rules.h"
#include "fs/snapshots/block_history.h"
#include "fs/snapshots/exclusion.h"

namespace wutong::fs {
namespace {

// Takes X, and commits buffered writes so that they precede the caller's change.
Task<Result<LockedInode>> LockForUpdate(Session& session, InodeNumber inode,
                                        lock::LockRights extra_rights = 0) {
  LockedInode locked = CO_TRY(co_await LockInodeForWrite(session, inode, extra_rights));
  CO_TRY(co_await session.write_back.Commit(*locked.cached));
  if (locked.GetInode().status.link_count > 0) {
    CO_TRY(CheckPreImageSpace(session, locked.GetInode().GetHistory()));
  }
  co_return locked;
}

// For a truncation or a hole that can leave inline data, which an incomplete replica stores anew.
Task<Result<>> WaitForRemovalSpace(Session& session, InodeNumber inode) {
  if (session.groups.HasSpaceForUpdate(inode, UpdateKind::kRemoval)) co_return {};
  const size_t inline_size =
      CO_TRY(co_await LockInodeForRead(session, inode)).GetInode().inline_data.size();
  if (inline_size <= kMaxUncheckedInodeBytes) co_return {};
  co_return co_await session.space.WaitForUpdateSpace(inode, UpdateKind::kRemoval);
}

void PunchInlineData(Inode& inode, uint64_t begin, uint64_t end) {
  const uint64_t size = inode.inline_data.size();
  if (begin >= std::min(size, end)) return;
  ByteRanges kept;
  kept.Insert(0, inode.inline_data.Slice(0, begin));
  if (end < size) kept.Insert(end, inode.inline_data.Slice(end, size - end));
  inode.inline_data = ConcatenateBuffers(kept.GetBytes(0, end < size ? size : begin));
}

// One transaction on one inode.
struct InodeUpdate {
  AttributeChanges changes;
  uint64_t min_size = 0;    // A shorter file is extended.
  uint64_t hole_begin = 0;  // [hole_begin, hole_end) becomes a hole. Excludes `changes.size`.
  uint64_t hole_end = 0;
  Visibility visibility = Visibility::kWhenDurable;
  bool may_precede_write = false;  // It may be the truncation of an open with O_TRUNC.
};

// Commits a change to the attributes of `cached`. Returns the record to wait for, or 0 if that is
// the record of the file's create: a crash then keeps both or neither, and a fence restores both.
// Archivers set the times and the mode of each file before they close it.
wal::Sequence CommitAttributeChange(Session& session, Change& change, CachedInode& cached) {
  const std::shared_ptr<OpenFile> file = session.open_files.FindFile(cached.number);
  if (!file || !file->pending_create || HasProvisionalChange(session, cached)) {
    return change.Commit();
  }
  const wal::Sequence sequence = change.Commit(Visibility::kImmediate);
  if (sequence != file->pending_create->sequence && IsRuleEnabled("attributes_with_create")) {
    change.MarkProvisional(sequence);
    return sequence;
  }
  Inode& created = file->pending_create->inode;
  created.status = cached.inode.status;
  created.status.size = created.status.allocated_bytes = 0;  // The writes are restored separately.
  created.extended_attributes = cached.inode.extended_attributes;
  if (!file->buffer.HasUncommittedData()) file->modify_time = created.status.modify_time;
  return 0;
}

void ApplyAttributeChanges(Inode& inode, const AttributeChanges& changes) {
  if (changes.clears_set_id_bits) ClearSetIdBits(inode);
  if (changes.mode) SetMode(inode, *changes.mode);
  InodeStatus& status = inode.status;
  status.size = changes.size.value_or(status.size);
  status.uid = changes.uid.value_or(status.uid);
  status.gid = changes.gid.value_or(status.gid);
  status.access_time = changes.access_time.value_or(status.access_time);
  status.modify_time = changes.modify_time.value_or(status.modify_time);
}

// Takes constant time at any size. Returns 0 like CommitAttributeChange. On success, an update with
// Visibility::kImmediate leaves the inode without a provisional change.
Task<Result<wal::Sequence>> CommitUpdate(Session& session, CachedInode& cached, InodeUpdate update,
                                         const CallStatus* call) {
  Inode& inode = cached.inode;
  AttributeChanges& changes = update.changes;
  const Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
  if (const auto file = session.open_files.FindFile(cached.number)) file->RecordVersions(inode);
  if (changes.size) {
    if (!S_ISREG(inode.status.mode)) {
      co_return MakePosixError(inode.IsDirectory() ? EISDIR : EINVAL);
    }
    if (*changes.size > kMaxFileSize) co_return MakePosixError(EFBIG);
  }
  if (changes.size || update.min_size > 0 || update.hole_end > 0) {
    CO_TRY(co_await ResolveStagedData(session, cached));
  }
  // Only an extension keeps the preallocation beyond the size.
  if (changes.size && *changes.size <= inode.status.size) {
    update.hole_begin = *changes.size;
    update.hole_end = kMaxFileSize;
  }
  if (update.min_size > inode.status.size) changes.size = update.min_size;
  const bool changes_contents = changes.size || update.hole_begin < update.hole_end;
  if (update.hole_end >= inode.GetMappedEnd()) {
    update.hole_end = update.hole_begin < inode.GetMappedEnd() ? kMaxFileSize : 0;
  }
  FileMap map(session, cached);
  CO_TRY(co_await map.PrepareRemoval(update.hole_begin, update.hole_end));
  if (update.hole_begin < update.hole_end && update.hole_end < kMaxFileSize) {
    const std::shared_ptr<OpenFile> file = session.open_files.FindFile(cached.number);
    CO_TRY(co_await FileCommit(session, cached, *file)
               .PrepareHole(map, {update.hole_begin, update.hole_end}));
  }
  if (update.visibility == Visibility::kImmediate) {
    co_await WaitForProvisionalChanges(session, cached);
  }
  CO_TRY(CheckNotAbandoned(call));

  Change change(session);
  if (changes_contents) {
    PunchInlineData(inode, update.hole_begin, update.hole_end);
    map.RemoveRange(change, update.hole_begin, update.hole_end);
    if (update.hole_end == kMaxFileSize) {
      inode.preallocated_end = std::min(inode.preallocated_end, update.hole_begin);
    }
    map.PutPages(change);
    if (changes.size == 0U) {
      inode.emptied_version = inode.data_version;
      session.lost_writes.ClearLosses(inode, cached.number);
    }
    inode.status.modify_time = change.GetTime();
  }
  ApplyAttributeChanges(inode, changes);
  if (changes.modify_time && inode.IsDirectory()) inode.has_explicit_time = true;
  inode.status.change_time = change.GetTime();
  change.PutInode(cached);
  const std::shared_ptr<OpenFile> file = session.open_files.FindFile(cached.number);
  if (file) file->known_data_version = inode.data_version;
  if (!changes_contents) co_return CommitAttributeChange(session, change, cached);
  if (file) ++file->change_count;
  if (!file || file->writable_handle_count == 0) co_return change.Commit(update.visibility);
  // As after a create, the file is empty and its writer has just opened it.
  const bool adds_buffer_mark = update.may_precede_write && !file->has_write_mark &&
                                session.write_back.GetPredictor().RecordTruncation(cached.number);
  session.write_marks.MarkFile(change, *file);
  if (adds_buffer_mark) session.lost_writes.AddBufferMark(change, cached, *file);
  const wal::Sequence sequence = change.Commit(update.visibility);
  if (adds_buffer_mark) file->buffer_mark.sequence = file->last_sequence = sequence;
  co_return sequence;
}

Task<Result<>> CommitOpenTruncation(Session& session, CachedInode& cached, OpenFile& file,
                                    const CallStatus* call) {
  file.last_sequence = CO_TRY(co_await CommitUpdate(
      session, cached, {.changes = {.size = 0}, .visibility = Visibility::kImmediate}, call));
  file.pending_truncation = PendingChange{file.last_sequence};
  session.open_files.RecordChange(file.inode, session.loop.GetTime());
  co_return {};
}

// Keeps peers from changing the returned attributes until FileSystem::EndAppend.
Task<Result<Attributes>> DeferReleaseForReading(Session& session, InodeNumber inode) {
  const LockedInode locked = CO_TRY(co_await LockInodeForRead(session, inode));
  session.locks.DeferRelease(inode);
  session.locks.LimitDeferralToReading(inode);
  co_return MakeAttributes(session, locked);
}

}  // namespace

Task<Result<Attributes>> UpdateAttributes(Session& session, InodeNumber inode,
                                          const AttributeChanges& changes,
                                          PendingResult<Attributes>& pending) {
  // Without a size, this resumes the deferral of an earlier truncation, and changes nothing.
  if (changes.defers_release && !changes.size) {
    co_return co_await DeferReleaseForReading(session, inode);
  }
  session.inode_prefetcher.RecordUpdate(inode);
  if (!changes.size) CO_TRY(co_await session.space.WaitForUpdateSpace(inode));
  if (changes.size > kMaxUncheckedInodeBytes) CO_TRY(co_await WaitForRemovalSpace(session, inode));
  // The kernel checks the owner of a directory whose entry it has cached without a request.
  const std::shared_ptr<CachedInode> known = session.inodes.Find(inode);
  const bool needs_name_lock =
      (changes.uid || changes.gid) && (!known || known->inode.IsDirectory());
  const LockedInode locked =
      CO_TRY(co_await LockForUpdate(session, inode, needs_name_lock ? lock::kModeNameX : 0));
  CO_TRY(CheckAttributeChanges(pending.call, *locked.cached, changes));
  // The kernel names no handle for O_TRUNC.
  const InodeUpdate update{.changes = changes,
                           .may_precede_write = changes.size == 0U && !changes.is_through_handle};
  const wal::Sequence sequence =
      CO_TRY(co_await CommitUpdate(session, *locked.cached, update, pending.call));
  if (changes.defers_release) session.locks.DeferRelease(inode);
  if (sequence == 0) co_return MakeAttributes(session, locked);
  // After a fence, no lock covers the pending value.
  Attributes attributes = MakeAttributes(session, locked);
  attributes.is_cacheable = false;
  CO_TRY(co_await WaitForCommit<Attributes>(session, pending, sequence, attributes));
  co_await WaitForProvisionalChanges(session, *locked.cached);
  co_return MakeAttributes(session, locked);
}

Task<Result<Attributes>> TruncateOpenFile(Session& session, OpenFile& file, OpenOptions options,
                                          const CallStatus* call) {
  const LockedInode locked = CO_TRY(co_await LockForUpdate(session, file.inode, lock::kOpen));
  CO_TRY(CheckAccess(call, *locked.cached, options.access));
  session.membership.GetScope().Spawn(session.PinOpenFile(file.inode));
  if (options.clears_set_id_bits)
    CO_TRY(co_await ClearSetIdBitsDurably(session, *locked.cached, call));
  CO_TRY(co_await CommitOpenTruncation(session, *locked.cached, file, call));
  session.write_back.ReleaseTruncatedData(file);
  co_return MakeAttributes(session, locked);
}

Task<Result<>> RedoTruncation(Session& session, CachedInode& cached, OpenFile& file) {
  if (!file.pending_truncation) co_return {};
  co_return co_await CommitOpenTruncation(session, cached, file, nullptr);
}

Task<Result<>> ChangeExtendedAttribute(Session& session, InodeNumber inode, const std::string& name,
                                       const std::optional<std::string>& value, int flags,
                                       PendingResult<void>& pending) {
  session.inode_prefetcher.RecordUpdate(inode);
  SpaceReservation reservation;
  if (value) {
    reservation = CO_TRY(co_await session.space.Reserve(name.size() + value->size()));
    CO_TRY(co_await session.space.WaitForMetadataSpace(inode));
  } else {
    CO_TRY(co_await session.space.WaitForUpdateSpace(inode));
  }
  const LockedInode locked = CO_TRY(co_await LockForUpdate(session, inode));
  CO_TRY(CheckNotAbandoned(pending.call));
  CO_TRY(CheckExtendedAttributeChange(pending.call, *locked.cached, name));
  CO_TRY(name == kExclusionAttribute && value
             ? ExcludeEntries(locked.GetInode())
             : UpdateExtendedAttribute(locked.GetInode(), name, value, flags));
  Change change(session);
  locked.GetInode().status.change_time = change.GetTime();
  change.PutInode(*locked.cached);
  PreventTimeEstimates(session, inode, {});
  co_return co_await WaitForCommit<void>(
      session, pending, CommitAttributeChange(session, change, *locked.cached), {});
}

Task<Result<>> AllocateFileRange(Session& session, OpenFile& file, int mode, uint64_t offset,
                                 uint64_t size, bool clears_set_id_bits,
                                 PendingResult<void>& pending) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return MakePosixError(EOPNOTSUPP);
  if (size > kMaxFileSize || offset > kMaxFileSize - size) co_return MakePosixError(EFBIG);
  if ((mode & kZeroingModes) == 0) {
    if (offset + size > kUnlimitedFilePrefixSize) {
      const LockedInode locked = CO_TRY(co_await LockInodeForRead(session, file.inode));
      CO_TRY(CheckQuotaForWrite(session, locked.GetInode(), offset + size));
    }
    CO_TRY(co_await PreallocateRange(session, file, {offset, offset + size}, pending.call));
    CO_TRY(co_await session.space.WaitForUpdateSpace(file.inode));
  } else {
    CO_TRY(co_await WaitForRemovalSpace(session, file.inode));
  }
  const LockedInode locked = CO_TRY(co_await LockForUpdate(session, file.inode));
  CachedInode& cached = *locked.cached;
  InodeUpdate update{{.clears_set_id_bits = clears_set_id_bits}};
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0) update.min_size = offset + size;
  if ((mode & kZeroingModes) != 0) {
    update.hole_begin = offset;
    update.hole_end = offset + size;
  }
  const wal::Sequence sequence =
      CO_TRY(co_await CommitUpdate(session, cached, update, pending.call));
  CO_TRY(co_await WaitForCommit<void>(session, pending, sequence, {}));

  // One step makes st_blocks exact after all but the largest holes. The orphan reclaimer does the
  // rest, and reports any error.
  const uint32_t first_whole_page = (offset / kPageSpan) + 1;
  if (!cached.inode.IsPageStale(first_whole_page)) co_return {};
  const Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
  if (cached.inode.IsPageStale(first_whole_page)) {
    std::ignore = co_await FreeStalePages(session, cached, first_whole_page);
  }
  co_return {};
}

}  // namespace wutong::fs
