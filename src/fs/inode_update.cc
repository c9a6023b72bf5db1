#include "fs/inode_update.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/concatenate_buffers.h"
#include "fs/file_commit.h"
#include "fs/file_map.h"
#include "fs/file_write.h"
#include "fs/inode_locks.h"
#include "fs/permissions.h"

namespace wutong {
namespace {

// Takes X, and commits buffered writes so that they precede the caller's change.
Task<Result<LockedInode>> LockForUpdate(Session& session, InodeNumber inode,
                                        LockRights extra_rights = 0) {
  LockedInode locked =
      CO_TRY(co_await LockInode(session, {inode, static_cast<LockRights>(kModeX | extra_rights)}));
  CO_TRY(co_await CommitBufferedData(session, *locked.cached));
  co_return locked;
}

// Takes constant time: whole pages past the new end are only marked, and freed in the background.
void Resize(Change& change, CachedInode& cached, FileMap& map, uint64_t size) {
  Inode& inode = cached.inode;
  if (size < inode.status.size) {
    inode.inline_data = inode.inline_data.Slice(0, std::min(size, inode.inline_data.size()));
    const uint32_t next_page = (size / kPageSpan) + 1;
    map.ReplaceExtents(change, size, next_page * kPageSpan, {});
    if (inode.map_range != 0 && inode.status.size > next_page * kPageSpan) {
      inode.first_stale_page = std::min(next_page, inode.first_stale_page.value_or(next_page));
      for (auto page = cached.pages.lower_bound(next_page); page != cached.pages.end(); ++page) {
        page->second->extents.clear();
      }
      change.AddOrphan(cached.number);
    }
  }
  inode.status.size = size;
  inode.status.modify_time = change.GetTime();
  map.PutPages(change);
}

// Also extends the file to `min_size`.
Task<Result<Sequence>> CommitChanges(Session& session, CachedInode& cached,
                                     AttributeChanges changes, const CallStatus* call,
                                     uint64_t min_size = 0) {
  Inode& inode = cached.inode;
  const Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
  if (min_size > inode.status.size) changes.size = min_size;
  FileMap map(session, cached);
  if (changes.size) {
    if (!S_ISREG(inode.status.mode))
      co_return MakePosixError(inode.IsDirectory() ? EISDIR : EINVAL);
    if (*changes.size > kMaxFileSize) co_return MakePosixError(EFBIG);
    CO_TRY(co_await map.LoadPages(*changes.size, std::min(*changes.size + 1, kMaxFileSize)));
  }
  CO_TRY(CheckNotAbandoned(call));
  Change change(session);
  if (changes.size) Resize(change, cached, map, *changes.size);
  if (changes.clears_set_id_bits) ClearSetIdBits(inode);
  if (changes.mode) SetMode(inode, *changes.mode);
  InodeStatus& status = inode.status;
  status.uid = changes.uid.value_or(status.uid);
  status.gid = changes.gid.value_or(status.gid);
  status.access_time = changes.access_time.value_or(status.access_time);
  status.modify_time = changes.modify_time.value_or(status.modify_time);
  status.change_time = change.GetTime();
  change.PutInode(cached);
  if (const std::shared_ptr<OpenFile> file = session.open_files.FindFile(cached.number)) {
    file->known_data_version = inode.data_version;
  }
  co_return change.Commit();
}

// Whether `changes` repeat a mode and an owner that no fence can undo. Archivers set them on every
// file, and waiting for the new change time alone would cost a flush.
bool IsRedundant(const Session& session, const CachedInode& cached,
                 const AttributeChanges& changes) {
  const InodeStatus& status = cached.inode.status;
  const std::shared_ptr<OpenFile> file = session.open_files.FindFile(cached.number);
  const bool is_as_created =
      file && file->pending_create && file->pending_create->sequence == cached.sequence;
  return (is_as_created || cached.sequence <= session.log.GetDurableSequence()) && !changes.size &&
         !changes.access_time && !changes.modify_time && (status.mode & (S_ISUID | S_ISGID)) == 0 &&
         ((changes.mode.value_or(status.mode) ^ status.mode) & ALLPERMS) == 0 &&
         changes.uid.value_or(status.uid) == status.uid &&
         changes.gid.value_or(status.gid) == status.gid;
}

void PunchInlineData(Inode& inode, uint64_t begin, uint64_t end) {
  const uint64_t size = inode.inline_data.size();
  if (begin >= size) return;
  ByteRanges kept;
  kept.Insert(0, inode.inline_data.Slice(0, begin));
  if (end < size) kept.Insert(end, inode.inline_data.Slice(end, size - end));
  inode.inline_data = ConcatenateBuffers(kept.GetBytes(0, end < size ? size : begin));
}

// Unmaps [begin, end), one map page per transaction.
Task<Result<>> PunchHole(Session& session, CachedInode& cached, OpenFile& file, uint64_t begin,
                         uint64_t end, const CallStatus* call) {
  const Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
  for (uint64_t position = begin; position < end;) {
    co_await session.log.WaitForCapacity();
    FileMap map(session, cached);
    const std::optional<uint32_t> page = CO_TRY(co_await map.FindPage(position / kPageSpan));
    if (!page || *page * kPageSpan >= end) break;
    position = std::max(position, *page * kPageSpan);
    const uint64_t step_end = std::min(end, (*page + 1) * kPageSpan);
    CO_TRY(co_await map.LoadPages(position, step_end));
    CO_TRY(CheckNotAbandoned(call));
    Change change(session);
    PunchInlineData(cached.inode, position, step_end);
    map.ReplaceExtents(change, position, step_end, {});
    map.PutPages(change);
    file.known_data_version = cached.inode.data_version;
    change.Commit();
    position = step_end;
  }
  co_return {};
}

}  // namespace

Task<Result<Attributes>> UpdateAttributes(Session& session, InodeNumber inode,
                                          const AttributeChanges& changes,
                                          PendingResult<Attributes>& pending) {
  const LockedInode locked = CO_TRY(co_await LockForUpdate(session, inode));
  const bool is_redundant = IsRedundant(session, *locked.cached, changes);
  const Sequence sequence =
      CO_TRY(co_await CommitChanges(session, *locked.cached, changes, pending.call));
  if (is_redundant) co_return MakeAttributes(session, locked);
  // After a fence, no lock covers the pending value.
  Attributes attributes = MakeAttributes(session, locked);
  attributes.is_cacheable = false;
  CO_TRY(co_await WaitForCommit<Attributes>(session, pending, sequence, attributes));
  co_return MakeAttributes(session, locked);
}

Task<Result<Attributes>> TruncateOpenFile(Session& session, OpenFile& file, bool clears_set_id_bits,
                                          const CallStatus* call) {
  const LockedInode locked = CO_TRY(co_await LockForUpdate(session, file.inode, kOpen));
  session.membership.GetScope().Spawn(session.PinOpenFile(file.inode));
  file.last_sequence = CO_TRY(co_await CommitChanges(
      session, *locked.cached, {.size = 0, .clears_set_id_bits = clears_set_id_bits}, call));
  file.truncation_sequence = file.last_sequence;
  // The truncation supersedes them, so a fence must not bring them back.
  file.logged.clear();
  SetListedInLog(session, file, true);
  co_return MakeAttributes(session, locked);
}

Task<Result<>> RedoTruncation(Session& session, CachedInode& cached, OpenFile& file) {
  if (file.truncation_sequence == 0) co_return {};
  file.truncation_sequence = file.last_sequence =
      CO_TRY(co_await CommitChanges(session, cached, {.size = 0}, nullptr));
  co_return {};
}

Task<Result<>> ChangeExtendedAttribute(Session& session, InodeNumber inode, const std::string& name,
                                       const std::optional<std::string>& value, int flags,
                                       PendingResult<void>& pending) {
  const LockedInode locked = CO_TRY(co_await LockForUpdate(session, inode));
  CO_TRY(CheckNotAbandoned(pending.call));
  CO_TRY(UpdateExtendedAttribute(locked.GetInode(), name, value, flags));
  Change change(session);
  locked.GetInode().status.change_time = change.GetTime();
  change.PutInode(*locked.cached);
  co_return co_await WaitForCommit<void>(session, pending, change.Commit(), {});
}

Task<Result<>> AllocateFileRange(Session& session, OpenFile& file, int mode, uint64_t offset,
                                 uint64_t size, bool clears_set_id_bits,
                                 PendingResult<void>& pending) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return MakePosixError(EOPNOTSUPP);
  if (size > kMaxFileSize || offset > kMaxFileSize - size) co_return MakePosixError(EFBIG);
  if ((mode & kZeroingModes) == 0 && size > (co_await session.GetSpaceUsage()).available_bytes) {
    co_return MakePosixError(ENOSPC);
  }
  const LockedInode locked = CO_TRY(co_await LockForUpdate(session, file.inode));
  const InodeStatus& status = locked.GetInode().status;
  AttributeChanges changes{.clears_set_id_bits = clears_set_id_bits};
  if ((mode & kZeroingModes) != 0) {
    CO_TRY(co_await PunchHole(session, *locked.cached, file, offset,
                              std::min(offset + size, status.size), pending.call));
    changes.modify_time = session.GetTimestamp();
  }
  const uint64_t min_size = (mode & FALLOC_FL_KEEP_SIZE) == 0 ? offset + size : 0;
  const Sequence sequence =
      CO_TRY(co_await CommitChanges(session, *locked.cached, changes, pending.call, min_size));
  co_return co_await WaitForCommit<void>(session, pending, sequence, {});
}

}  // namespace wutong
