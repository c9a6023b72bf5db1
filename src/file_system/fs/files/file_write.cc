#include "fs/files/file_write.h"

#include "base/concatenate_buffers.h"
#include "fs/caching/inode_locks.h"
#include "fs/change.h"
#include "fs/files/file_commit.h"
#include "fs/files/file_read.h"
#include "fs/permissions.h"

namespace wutong::fs {
namespace {

// One upload runs per file while the writer fills the next.
constexpr size_t kUploadThresholdBytes = 2 * kMiB;
constexpr size_t kMaxDirtyBytes = 8 * kMiB;

bool IsOverBudget(const Session& session) {
  return session.open_files.GetBufferedBytes() > session.options.memory_budget_bytes / 3;
}

Task<Result<>> LockAndCommit(Session& session, OpenFile& file, CommitOptions options) {
  const LockedInode locked = CO_TRY(co_await LockInode(session, {file.inode, lock::kModeX}));
  co_return co_await CommitBufferedData(session, *locked.cached, options);
}

Task<> ReleaseLoggedData(Session& session, std::shared_ptr<OpenFile> file) {
  co_await session.log.WaitUntilDurable(file->last_sequence);
  session.open_files.UpdateBuffers(*file, session.log.GetDurableSequence());
}

Task<> UploadInBackground(Session& session, std::shared_ptr<OpenFile> file) {
  file->is_uploading_in_background = true;
  while (file->dirty.GetMemoryUsage() >= kUploadThresholdBytes) {
    // A sequential writer is still filling the last window.
    uint64_t end = file->dirty.GetEnd() / kWindowSize * kWindowSize;
    if (end <= file->dirty.GetBegin()) end = UINT64_MAX;
    if (!co_await LockAndCommit(session, *file, {.end = end})) break;
    session.membership.GetScope().Spawn(ReleaseLoggedData(session, file));
  }
  file->is_uploading_in_background = false;
  file->upload_progress.NotifyAll();
}

Task<Result<>> WaitForBufferSpace(Session& session, std::shared_ptr<OpenFile> file) {
  while (file->is_uploading_in_background &&
         (file->dirty.GetMemoryUsage() >= kMaxDirtyBytes || IsOverBudget(session))) {
    co_await file->upload_progress.Wait();
  }
  if (IsOverBudget(session) && file->accounted_bytes > 0) {
    CO_TRY(co_await LockAndCommit(session, *file, {}));
    co_await ReleaseLoggedData(session, file);
  }
  co_return {};
}

Task<Result<>> CheckWriteback(Session& session, const LockedInode& locked, const OpenFile& file,
                              uint64_t offset, size_t size, const WritebackCheck& check) {
  if (!check.may_be_outdated()) co_return {};
  Readahead readahead;
  const size_t page_count = (size + Buffer::kPageSize - 1) / Buffer::kPageSize;
  const std::vector<Buffer> pieces = CO_TRY(co_await ReadLockedFile(
      session, locked, file, readahead, offset, page_count * Buffer::kPageSize));
  if (check.matches_contents(ConcatenateBuffers(pieces).GetView())) co_return {};
  co_return MakeError(ErrorCode::kConflict,
                      "dropped the mapped pages at offset {}: another node has changed them, or a "
                      "file lock was lost",
                      offset);
}

}  // namespace

void SetListedInLog(Session& session, OpenFile& file, bool is_listed) {
  if (std::exchange(file.is_listed_in_log, is_listed) == is_listed) return;
  wal::Transaction transaction;
  transaction.open_files.emplace_back(file.inode,
                                      is_listed ? session.DescribePath(file.inode) : "");
  session.log.Append(std::move(transaction));
}

Task<Result<>> ClearSetIdBitsDurably(Session& session, CachedInode& cached,
                                     const CallStatus* call) {
  CO_TRY(CheckNotAbandoned(call));
  if (!ClearSetIdBits(cached.inode)) co_return {};
  Change change(session);
  change.PutInode(cached);
  co_await session.WaitUntilObservable(change.Commit());
  co_return {};
}

void BufferWrite(Session& session, CachedInode& cached, OpenFile& file, uint64_t offset,
                 Buffer data) {
  SetListedInLog(session, file, true);
  file.dirty.Insert(offset, std::move(data));
  file.write_time = file.modify_time = session.GetTimestamp();
  file.write_version = session.membership.GetVersionClock().IssueVersion();
  file.known_data_version = cached.inode.data_version;
  session.open_files.UpdateBuffers(file, session.log.GetDurableSequence());
}

Task<Result<uint64_t>> WriteFile(Session& session, std::shared_ptr<OpenFile> file,
                                 const WriteRequest& request, const CallStatus* call) {
  if (file->HasBufferedData() &&
      session.groups.IsSpaceScarce(session.open_files.GetBufferedBytes())) {
    CO_TRY(co_await LockAndCommit(session, *file, {}));
  }
  if (!session.groups.HasDataSpace()) co_return MakePosixError(ENOSPC);
  CO_TRY(co_await WaitForBufferSpace(session, file));
  const LockedInode locked = CO_TRY(co_await LockInode(session, {file->inode, lock::kModeX}));
  if (request.clears_set_id_bits && !request.data.empty()) {
    CO_TRY(co_await ClearSetIdBitsDurably(session, *locked.cached, call));
  }
  // The offset of an append shows the size.
  co_await WaitForProvisionalChanges(session, *locked.cached);
  CO_TRY(CheckNotAbandoned(call));
  const uint64_t offset =
      request.offset ? *request.offset : MakeAttributes(session, locked).status.size;
  if (offset > kMaxFileSize - request.data.size()) co_return MakePosixError(EFBIG);
  Buffer data = request.data;
  if (request.writeback_check) {
    CO_TRY(co_await CheckWriteback(session, locked, *file, offset, data.size(),
                                   *request.writeback_check));
    // A truncation may have overtaken it.
    const uint64_t size = MakeAttributes(session, locked).status.size;
    data = data.Slice(0, std::clamp(size, offset, offset + data.size()) - offset);
  }
  if (data.empty()) co_return offset;
  BufferWrite(session, *locked.cached, *file, offset, std::move(data));
  if (!file->is_uploading_in_background && file->dirty.GetMemoryUsage() >= kUploadThresholdBytes) {
    session.membership.GetScope().Spawn(UploadInBackground(session, file));
  }
  co_return offset;
}

Task<Result<>> FlushFile(Session& session, OpenFile& file) {
  bool has_lost_replica = HasLostReplica(session, file);
  do {
    if (file.HasBufferedData() || has_lost_replica) {
      CO_TRY(co_await LockAndCommit(session, file, {.restores_redundancy = true}));
    }
    // In the same record as the data, so that a closed file is never reported.
    if (!file.HasBufferedData()) SetListedInLog(session, file, false);
    const wal::Sequence sequence = file.last_sequence;
    if (sequence > session.log.GetDurableSequence()) {
      co_await session.log.WaitUntilDurable(sequence);
    }
    has_lost_replica = HasLostReplica(session, file);
    if (!has_lost_replica && sequence == file.last_sequence) file.written_windows.clear();
  } while (has_lost_replica);
  session.open_files.UpdateBuffers(file, session.log.GetDurableSequence());
  co_return {};
}

}  // namespace wutong::fs
