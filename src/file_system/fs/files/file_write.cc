#include "fs/files/file_write.h"

#include "base/concatenate_buffers.h"
#include "base/posix_errno.h"
#include "fs/caching/inode_locks.h"
#include "fs/change.h"
#include "fs/files/file_map.h"
#include "fs/files/file_read.h"
#include "fs/files/peer_flush.h"
#include "fs/files/preallocation.h"
#include "fs/files/redundancy.h"
#include "fs/files/staged_appends.h"
#include "fs/files/unbuffered_write.h"
#include "fs/permissions.h"
#include "fs/quotas/quota_rules.h"

namespace wutong::fs {
namespace {

// Bounds the data that one commit must rewrite.
constexpr size_t kMaxUnreservedWindowCount = 8;

// Returns the data to write.
Task<Result<Buffer>> CheckWriteback(Session& session, const LockedInode& locked,
                                    const OpenFile& file, uint64_t offset, Buffer data,
                                    const WritebackCheck& check) {
  if (!check.may_be_outdated()) co_return data;
  Readahead readahead;
  const size_t page_count = (data.size() + Buffer::kPageSize - 1) / Buffer::kPageSize;
  const std::vector<Buffer> pieces = CO_TRY(co_await ReadLockedFile(
      session, locked, file, readahead, offset, page_count * Buffer::kPageSize));
  if (auto merged = check.merge_contents(ConcatenateBuffers(pieces).GetView())) co_return *merged;
  co_return MakeError(ErrorCode::kConflict,
                      "dropped the mapped pages at offset {}: another node has changed them, or "
                      "has changed the file after this node was fenced, or a file lock was lost",
                      offset);
}

// A split append keeps the file's lock while it waits for space, so it must not depend on a peer
// that needs this lock to free the pages of a truncation.
Task<Result<>> FreeAllStalePages(Session& session, CachedInode& cached) {
  while (!cached.inode.stale_pages.empty()) {
    const Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
    if (!cached.inode.stale_pages.empty()) CO_TRY(co_await FreeStalePages(session, cached));
  }
  co_return {};
}

// Call before `request`, which is no write-back, is buffered at `offset`.
void RecordAppendState(Session& session, OpenFile& file, const WriteRequest& request,
                       uint64_t offset) {
  const bool is_append = !request.offset;
  if (is_append && file.staging_id == 0)
    file.staging_id = session.membership.GetVersionClock().IssueVersion();
  if (!is_append || !request.may_be_continued || !request.may_be_staged || request.is_synchronous) {
    file.incomplete_append_offset.reset();
  } else if (!file.incomplete_append_offset || !request.expected_append_offset) {
    file.incomplete_append_offset = offset;
  }
}

// Whether the file's lock passes to a waiting peer after `request`. That release commits the data,
// so a buffer mark would only make the peer wait for a second log record.
bool PrecedesRelease(const Session& session, const OpenFile& file, const WriteRequest& request) {
  const bool ends_call = !request.may_be_continued || (!request.offset && !request.may_be_staged);
  return ends_call && (session.locks.GetRights(file.inode) & lock::kWrite) == 0;
}

// Call once `request` has taken effect.
void UpdateDeferral(Session& session, const OpenFile& file, const WriteRequest& request) {
  if (request.may_be_continued) {
    session.locks.DeferRelease(file.inode);
  } else if (!request.writeback_check) {
    session.locks.EndDeferral(file.inode);
  }
}

struct PlacedWrite {
  uint64_t offset = 0;
  Buffer data;  // Empty if there is nothing to write.
};

// Checks `request` against the file as it is on return.
Task<Result<PlacedWrite>> PlaceWrite(Session& session, const LockedInode& locked, OpenFile& file,
                                     const WriteRequest& request, const CallStatus* call) {
  // The offset of an append shows the size.
  co_await WaitForProvisionalChanges(session, *locked.cached);
  CO_TRY(CheckNotAbandoned(call));
  const uint64_t file_size = MakeAttributes(session, locked).status.size;
  const uint64_t offset = request.offset.value_or(file_size);
  if (offset > kMaxFileSize - request.data.size()) co_return MakePosixError(EFBIG);
  if (!request.writeback_check) {
    CO_TRY(CheckQuotaForWrite(session, locked.GetInode(), offset + request.data.size()));
  }
  if (file_size != request.expected_append_offset.value_or(file_size))
    co_return MakePosixError(EINTR);
  file.RecordVersions(locked.GetInode());
  if (file.peer_version != request.expected_peer_version.value_or(file.peer_version))
    co_return MakePosixError(EINTR);
  Buffer data = request.data;
  if (request.writeback_check) {
    data = CO_TRY(
        co_await CheckWriteback(session, locked, file, offset, data, *request.writeback_check));
    // A truncation may have overtaken it.
    const uint64_t size = MakeAttributes(session, locked).status.size;
    data = data.Slice(0, std::clamp(size, offset, offset + data.size()) - offset);
  }
  co_return PlacedWrite{offset, std::move(data)};
}

Task<Result<>> SyncDirectory(Session& session, InodeNumber directory) {
  for (const std::shared_ptr<OpenFile>& file : session.open_files.ListFiles()) {
    if (!file->unflushed_name || file->unflushed_name->parent != directory) continue;
    if (file->unflushed_name->is_dropped) co_return MakePosixError(EIO);
    // An entry is of no use without its inode.
    const bool needs_flush =
        !file->unflushed_blocks.ListWithoutRedundancy(session.membership.GetMap()).empty();
    CO_TRY(co_await (needs_flush ? session.write_back.Flush(*file, nullptr, FlushKind::kCollective)
                                 : RestoreNameRedundancy(session, *file)));
    co_await YieldIfOverdue();
  }
  // The changes to a directory that is not cached were committed when its lock was released.
  if (const std::shared_ptr<CachedInode> cached = session.inodes.Find(directory)) {
    co_await session.log.WaitUntilDurable(cached->sequence);
  }
  co_return {};
}

}  // namespace

Task<Result<>> ClearSetIdBitsDurably(Session& session, CachedInode& cached,
                                     const CallStatus* call) {
  CO_TRY(CheckNotAbandoned(call));
  if (!ClearSetIdBits(cached.inode)) co_return {};
  Change change(session);
  change.PutInode(cached);
  co_await session.WaitUntilObservable(change.Commit());
  co_return {};
}

Task<Result<uint64_t>> WriteFile(Session& session, OpenFile& file, const WriteRequest& request,
                                 PendingResult<uint64_t>& pending,
                                 std::optional<TrackedWrite>& buffered_write) {
  const CallStatus* const call = pending.call;
  WriteBack& write_back = session.write_back;
  const FlushKind flush_kind =
      request.is_synchronous ? FlushKind::kRequested : FlushKind::kInternal;
  if (buffered_write) {
    CO_TRY(co_await write_back.Flush(file, nullptr, flush_kind));
    co_return buffered_write->range.begin;
  }
  SpaceReservation reservation = CO_TRY(co_await ReserveWriteSpace(session, file, request));
  const bool has_room = write_back.HasRoom(file) || co_await write_back.WaitForRoom(file);
  if (request.is_synchronous && file.unflushed_name) {
    // This is the first request of its call. A peer that has the name's lock may wait for the
    // file's.
    session.locks.EndDeferral(file.inode);
    CO_TRY(co_await RestoreNameRedundancy(session, file));
  }
  LockedInode locked = CO_TRY(co_await LockInode(session, {file.inode, lock::kModeX}));
  if (request.clears_set_id_bits && !request.data.empty()) {
    CO_TRY(co_await ClearSetIdBitsDurably(session, *locked.cached, call));
  }
  if (request.may_be_continued && !request.offset && !locked.cached->inode.stale_pages.empty()) {
    CO_TRY(co_await FreeAllStalePages(session, *locked.cached));
  }
  PlacedWrite write = CO_TRY(co_await PlaceWrite(session, locked, file, request, call));
  const bool has_mark = session.lost_writes.HasDurableMark(*locked.cached, file);
  // A write that is durable on return needs no mark. A flush can leave a part of a split append.
  const bool is_flushed = request.is_synchronous || (!has_room && !request.may_be_continued) ||
                          (!has_mark && PrecedesRelease(session, file, request));
  const bool needs_mark = !is_flushed && !write.data.empty() && !has_mark;
  const bool is_only_write = write_back.GetPredictor().RecordWrite(file.inode, needs_mark);
  if (needs_mark) {
    if ((is_only_write || !IsRuleEnabled("unbuffered_write_is_predicted")) && reservation &&
        !request.writeback_check && !(request.may_be_continued && request.may_be_staged)) {
      if (const std::optional<wal::Sequence> sequence = co_await CommitUnbufferedWrite(
              session, *locked.cached, file, write.offset, write.data, call)) {
        UpdateDeferral(session, file, request);
        co_return co_await WaitForCommit<uint64_t>(session, pending, *sequence, write.offset);
      }
    }
    LostWrites::MarkPin mark = co_await session.lost_writes.PinDurableMark(*locked.cached, file);
    // Every write that has waited for a mark meanwhile has seen the same room. The commits that
    // make room can depend on this lock, so the write starts again without it.
    if (has_room && !write_back.HasRoom(file)) {
      mark.reset();
      locked = {};
      reservation.reset();
      co_return co_await WriteFile(session, file, request, pending, buffered_write);
    }
    write = CO_TRY(co_await PlaceWrite(session, locked, file, request, call));
  }
  auto [offset, data] = std::move(write);
  if (data.empty()) co_return offset;
  if (!request.writeback_check) RecordAppendState(session, file, request, offset);
  if (!reservation) {
    const std::vector<uint64_t> windows = ListWindowOffsets({offset, offset + data.size()});
    file.unreserved_windows.insert(windows.begin(), windows.end());
  }
  ++file.change_count;
  buffered_write.emplace().range = {offset, offset + data.size()};
  write_back.BufferWrite(*locked.cached, file, offset, std::move(data),
                         request.offset ? WriteKind::kPositioned : WriteKind::kAppend);
  file.buffer.TrackWrite(*buffered_write);
  reservation.reset();
  UpdateDeferral(session, file, request);
  if (is_flushed || !has_room || file.unreserved_windows.size() >= kMaxUnreservedWindowCount) {
    Result<> flushed = co_await write_back.Flush(file, locked.cached.get(), flush_kind);
    if (!flushed && GetPosixErrno(flushed.error()) == ENOSPC) {
      locked = {};
      flushed = co_await write_back.Flush(file, nullptr, flush_kind);
    }
    CO_TRY(flushed);
  }
  if (request.is_synchronous) {
    file.unflushed_name.reset();
    file.unflushed_blocks.ForgetFlushedBlocks();
  }
  co_return offset;
}

Task<Result<>> SyncFile(Session& session, Handle& handle, const CallStatus* call) {
  OpenFile& file = *handle.file;
  if (handle.is_directory) {
    const Result<> synced = co_await SyncDirectory(session, file.inode);
    CO_TRY(handle.ReportDroppedChanges());
    co_return synced;
  }
  const bool holds_lock = (session.locks.GetRights(file.inode) & lock::kRead) != 0;
  const bool may_have_loss = session.lost_writes.MayHaveUnreportedLoss(file.inode);
  CO_TRY(co_await session.write_back.Flush(file));
  // Another node makes its writes durable before it gives up X.
  if (!holds_lock) std::ignore = CO_TRY(co_await session.locks.Acquire({file.inode, lock::kModeS}));
  CO_TRY(co_await FlushOnPeers(session, file.inode));
  if (may_have_loss && CO_TRY(co_await session.lost_writes.ReportLoss(file.inode, call))) {
    // One failure reports both records of the loss.
    CO_TRY(handle.ReportDroppedChanges());
    co_return MakePosixError(EIO);
  }
  session.write_marks.RecordSync(file);
  if (handle.is_writable) file.unflushed_blocks.ForgetFlushedBlocks();
  co_return handle.ReportDroppedChanges();
}

}  // namespace wutong::fs
