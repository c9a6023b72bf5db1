#include "fs/files/write_back.h"

#include "base/posix_errno.h"
#include "fs/caching/inode_locks.h"
#include "fs/files/file_commit.h"
#include "fs/files/peer_flush.h"
#include "fs/files/redundancy.h"
#include "fs/path_description.h"
#include "fs/snapshots/cleaner.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

constexpr size_t kMinUploadMemoryBytes = 16 * kMiB;
// Enough to commit every writable file within 2 s on disks that take 15 ms. `upload_memory_` bounds
// the bytes.
constexpr size_t kMaxConcurrentCommitCount = 512;
// A file with less buffered data may use the last eighth of the budget, so that streams, which
// take all that they can get, do not delay a small frame.
constexpr size_t kSmallBufferBytes = 256 * kKiB;
// The commits that hold the budget count as stalled once it has been exhausted for this long.
constexpr Duration kStallTimeout = 2s;
// Only a mount reports the end of each append. Without one, a flush commits an append that has made
// no progress for this long.
constexpr Duration kAppendIdleTimeout = 10s;
constexpr Duration kAppendPollInterval = 1ms;

size_t GetLargeWriterLimit(size_t budget_bytes) { return budget_bytes - (budget_bytes / 8); }

void ReleaseChanges(OpenFile& file, wal::Sequence durable_sequence) {
  file.buffer.ReleaseLogged(durable_sequence);
  if (file.pending_create && file.pending_create->IsDurable(durable_sequence)) {
    file.pending_create.reset();
  }
  if (file.pending_truncation && file.pending_truncation->IsDurable(durable_sequence)) {
    file.pending_truncation.reset();
  }
  if (file.buffer_mark.is_removed && file.last_sequence <= durable_sequence) file.buffer_mark = {};
}

// A flush must not commit a part of a running append. Nor can it skip the append, whose call may
// have returned early, as after a fault in its buffer.
Task<> WaitForAppendEnd(Session& session, OpenFile& file) {
  const std::optional<uint64_t> offset = file.incomplete_append_offset;
  Version write_version = 0;
  TimePoint deadline;
  while (offset && file.incomplete_append_offset == offset) {
    if (std::exchange(write_version, file.write_version) != file.write_version) {
      deadline = session.loop.ComputeDeadline(kAppendIdleTimeout);
    } else if (session.kernel_cache == nullptr && session.loop.GetTime() >= deadline) {
      file.incomplete_append_offset.reset();
    }
    co_await Sleep(kAppendPollInterval);
  }
}

}  // namespace

WriteBack::WriteBack(Session& session, size_t budget_bytes)
    : session_(session),
      max_buffer_budget_bytes_(budget_bytes / 4 * 3),
      upload_memory_(session.loop, std::max(budget_bytes / 4, kMinUploadMemoryBytes)),
      background_commits_(session.loop, kMaxConcurrentCommitCount),
      buffered_bytes_metric_(session.loop.GetMetrics().GetValue("fs_buffered_bytes")),
      wait_count_(session.loop.GetMetrics().GetValue("fs_write_waits_total")) {
  buffered_bytes_metric_ = 0;
}

void WriteBack::RollBack(OpenFile& file, wal::Sequence last_sequence) {
  ReleaseChanges(file, last_sequence);
  file.buffer.RollBack();
  if (file.pending_create) file.pending_create->sequence.reset();
  if (file.pending_truncation) file.pending_truncation->sequence.reset();
  file.last_sequence = file.buffer_mark.sequence = {};
  file.buffer_mark.is_removed = false;
  file.usage = {};
  file.uploader_state = UploaderState::kIdle;
  if (!file.HasVolatileChanges()) file.fence_state = FenceState::kCurrent;
}

void WriteBack::AdvanceTimes(Timestamp& modify_time, Timestamp& change_time, Timestamp now) {
  if (modify_time == change_time) modify_time = now;
  change_time = now;
}

void WriteBack::ResumeFile(OpenFile& file) {
  CHECK(file.fence_state == FenceState::kFenced);
  file.fence_state = FenceState::kCurrent;
  AdvanceTimes(file.modify_time, file.write_time, session_.GetTimestamp());
  EnqueueFile(file);
}

void WriteBack::SetRevalidating(InodeNumber inode, bool is_revalidating) {
  if (is_revalidating) {
    revalidating_inodes_.insert(inode);
  } else if (revalidating_inodes_.erase(inode) > 0) {
    progress_.NotifyAll();
  }
}

Task<> WriteBack::WaitForRevalidation(InodeNumber inode) {
  while (IsRevalidating(inode)) co_await progress_.Wait();
}

Task<> WriteBack::Run() {
  ServeFileFlushes(session_);
  for (;;) {
    ReleaseDurableData();
    const TimePoint now = session_.loop.GetTime();
    if (dirty_files_.empty()) {
      co_await work_added_.WaitUntil(logged_files_.empty() ? TimePoint::max() : now + kMaxDirtyAge);
    } else if (const TimePoint deadline = dirty_files_.front().dirty_time + kMaxDirtyAge;
               now < deadline && !IsUnderPressure()) {
      co_await pressure_rose_.WaitUntil(deadline);
    } else if (now < space_retry_time_) {
      co_await Sleep(space_retry_time_ - now);
    } else if (!background_commits_.IsAvailable()) {
      co_await background_commits_.WaitUntilAvailable();
    } else {
      OpenFile& oldest = dirty_files_.front();
      oldest.unlink();
      UpdateUsage(oldest);
      session_.membership.GetScope().Spawn(CommitQueuedFile(
          oldest.shared_from_this(), background_commits_.AcquireWithoutWaiting(1)));
      co_await Sleep(0ns);  // A small commit does not suspend.
    }
  }
}

bool WriteBack::HasRoom(const OpenFile& file) const {
  if (file.uploader_state == UploaderState::kRunning && GetDirtyLevel(file) == DirtyLevel::kFull) {
    return false;
  }
  return usage_.memory_bytes < (file.usage.memory_bytes < kSmallBufferBytes
                                    ? buffer_budget_bytes_
                                    : GetLargeWriterLimit(buffer_budget_bytes_));
}

Task<bool> WriteBack::WaitForRoom(OpenFile& file) {
  ++wait_count_;
  for (ReleaseDurableData(); !HasRoom(file); ReleaseDurableData()) {
    const TimePoint deadline =
        exhaustion_time_ ? *exhaustion_time_ + kStallTimeout : TimePoint::max();
    if (session_.loop.GetTime() >= deadline) co_return false;
    if (exhaustion_time_ && !logged_files_.empty()) {
      co_await session_.log.WaitUntilDurable(logged_files_.front().first);
    } else {
      co_await progress_.WaitUntil(deadline);
    }
  }
  co_return true;
}

void WriteBack::BufferWrite(CachedInode& cached, OpenFile& file, uint64_t offset, Buffer data,
                            WriteKind kind) {
  CHECK(file.fence_state == FenceState::kCurrent && file.writable_handle_count > 0);
  if (file.buffer.GetDirty().IsEmpty()) file.unlink();  // The age of its mark does not count.
  file.buffer.Insert(offset, std::move(data), kind);
  session_.open_files.RecordChange(file.inode, session_.loop.GetTime());
  file.write_time = file.modify_time = session_.GetTimestamp();
  file.write_version = session_.membership.GetVersionClock().IssueVersion();
  file.known_data_version = cached.inode.data_version;
  EnqueueFile(file);
  if (file.uploader_state == UploaderState::kIdle && GetDirtyLevel(file) != DirtyLevel::kLow) {
    session_.membership.GetScope().Spawn(RunUploader(file.shared_from_this()));
  }
}

void WriteBack::EndAppend(OpenFile& file) {
  if (file.fence_state == FenceState::kCurrent) EnqueueFile(file);
}

Task<Result<>> WriteBack::Commit(CachedInode& cached, UploadScope scope) {
  const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(cached.number);
  if (!file || file->fence_state != FenceState::kCurrent || !file->buffer.HasUncommittedData()) {
    co_return {};
  }
  const Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
  if (scope == UploadScope::kAll) file->incomplete_append_offset.reset();
  const uint64_t max_size = file->incomplete_append_offset.value_or(UINT64_MAX);
  file->buffer.BeginUpload(scope, max_size);
  UpdateUsage(*file);
  progress_.NotifyAll();

  // The blocks of an unlinked file are freed only after its last flush has ended.
  const bool is_unlinked = cached.inode.status.link_count == 0;
  FileCommit commit(
      session_, cached, *file,
      scope == UploadScope::kAll || is_unlinked ? DiskLimit::kCapacity : DiskLimit::kExhausted);
  for (size_t batch_index = 0; !file->buffer.GetUploading().IsEmpty(); ++batch_index) {
    if (batch_index > 0) co_await session_.log.WaitForCapacity();
    const Result<CommittedBatch> batch =
        co_await commit.CommitBatch(file->buffer.GetUploading(), max_size, scope);
    if (!batch) {
      if (GetPosixErrno(batch.error()) == ENOSPC &&
          !(is_unlinked && session_.space.HasDiskSpaceTimedOut())) {
        file->buffer.CancelUpload();
        EnqueueFile(*file);
        space_retry_time_ = session_.loop.GetTime() + kSpaceRetryInterval;
        ++session_.loop.GetMetrics().GetValue("fs_commit_space_waits_total");
      } else {
        FailFile(*file, batch.error());
      }
      co_return std::unexpected(batch.error());
    }
    file->buffer.MarkLogged(batch->end, file->last_sequence, batch->metadata_bytes);
    logged_files_.emplace_back(file->last_sequence, file);
    UpdateUsage(*file);
    ReleaseDurableData();
    work_added_.NotifyAll();
    progress_.NotifyAll();
  }
  std::erase_if(file->unreserved_windows, [&file](uint64_t offset) {
    return file->buffer.GetDirty().FindData(offset) >= offset + kWindowSize;
  });
  co_return {};
}

Task<> WriteBack::CommitBeforeLockRelease(CachedInode& cached) {
  predictor_.EndPeriod(cached.number);
  if (const auto file = session_.open_files.FindFile(cached.number))
    file->is_mark_for_mapping = false;
  for (;; co_await Sleep(kSpaceRetryInterval)) {
    const Result<> result = co_await Commit(cached);
    if (result) co_return session_.lost_writes.RemoveIdleBufferMark(cached);
    const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(cached.number);
    if (!file || !file->buffer.HasUncommittedData()) co_return;
    std::ignore = co_await CleanFileDuringRelease(session_, cached);  // The cleaner reports damage.
  }
}

Task<Result<>> WriteBack::Flush(OpenFile& file, CachedInode* pinned, FlushKind kind) {
  co_await WaitForRevalidation(file.inode);
  CHECK(file.fence_state == FenceState::kCurrent);
  file.is_mark_for_mapping = false;
  if (kind == FlushKind::kRequested) predictor_.EndPeriod(file.inode);
  std::optional<BlockNumber> final_bucket;  // Has the name under which peers will open the file.
  if (const UnflushedName* name = file.unflushed_name.get();
      name != nullptr && pinned == nullptr && kind == FlushKind::kRequested &&
      name->block != name->parent &&
      !session_.inode_prefetcher.PrefetchForRename(name->parent, name->name, file.inode)) {
    final_bucket = name->block;
  }
  if (pinned != nullptr) {
    co_await session_.log.WaitForCapacity();
    CO_TRY(co_await Commit(*pinned, UploadScope::kCompleteAppends));
    session_.lost_writes.RemoveIdleBufferMark(*pinned);
  } else if (file.buffer.HasUncommittedData() || file.buffer_mark.NeedsRemoval()) {
    if (kind != FlushKind::kInternal) co_await WaitForAppendEnd(session_, file);
    CO_TRY(co_await CommitWithRetries(file, UploadScope::kCompleteAppends));
  }
  for (bool has_checked_name = false, has_checked_moves = false;;) {
    const wal::Sequence sequence = file.last_sequence;
    if (sequence > session_.log.GetDurableSequence()) {
      co_await session_.log.WaitUntilDurable(sequence);
    }
    if (kind == FlushKind::kInternal) break;
    const cluster::ClusterMap& map = session_.membership.GetMap();
    file.unflushed_blocks.RestoreFlushedBlocks(map);
    if (pinned == nullptr && !has_checked_name) RestoreFlushedName(map, file);
    Result<> result;
    if (pinned == nullptr && file.unflushed_name && !file.unflushed_name->is_dropped &&
        !std::exchange(has_checked_name, true)) {
      result = co_await RestoreNameRedundancy(session_, file);
      if (kind == FlushKind::kRequested) MarkNameFlushed(file);
    } else if (!std::exchange(has_checked_moves, true)) {
      result = co_await RestoreMovedData(session_, file, pinned);
    } else if (!file.unflushed_blocks.ListWithoutRedundancy(map).empty()) {
      result = co_await RestoreRedundancy(session_, file, pinned);
    } else {
      if (kind == FlushKind::kRequested && sequence == file.last_sequence) {
        file.unflushed_blocks.MarkFlushed(map);
      }
      break;
    }
    if (!result) {
      if (pinned != nullptr && GetPosixErrno(result.error()) == ENOSPC) co_return result;
      file.unflushed_blocks.Clear();
      file.FailWritableHandles(GetPosixErrno(result.error()));
      co_return result;
    }
  }
  ReleaseDurableChanges(file);
  ReleaseDurableData();
  if (final_bucket) session_.locks.ReleaseForReaders(*final_bucket);
  co_return {};
}

Task<Result<>> WriteBack::AppendToLog(OpenFile& file) {
  co_await WaitForRevalidation(file.inode);
  CHECK(file.fence_state == FenceState::kCurrent);
  co_return co_await CommitWithRetries(
      file, file.unflushed_name ? UploadScope::kIncompleteFile : UploadScope::kCompleteAppends);
}

Task<Result<>> WriteBack::FlushAll(FlushKind kind) {
  std::vector<std::shared_ptr<OpenFile>> files = session_.open_files.ListFiles();
  std::erase_if(files, [this, kind](const auto& file) {
    if (kind == FlushKind::kCollective) {
      file->unflushed_blocks.RestoreFlushedBlocks(session_.membership.GetMap());
    }
    if (IsRevalidating(file->inode)) return false;
    return (!file->NeedsFlush() && file->CheckNoDroppedChanges()) ||
           file->fence_state != FenceState::kCurrent;
  });
  Result<> result;
  size_t next_index = 0;
  const auto flush_files = [&]() -> Task<> {
    while (next_index < files.size()) {
      OpenFile& file = *files[next_index++];
      Result<> flushed = co_await Flush(file, nullptr, kind);
      if (flushed) flushed = file.CheckNoDroppedChanges();
      if (!flushed) result = std::move(flushed);
      co_await YieldIfOverdue();
    }
  };
  std::vector<Task<>> workers;
  while (workers.size() < std::min(files.size(), kMaxConcurrentCommitCount))
    workers.push_back(flush_files());
  co_await WhenAll(std::move(workers));
  co_return result;
}

size_t WriteBack::CountIncompleteAppendBytes() const {
  size_t byte_count = 0;
  for (const std::shared_ptr<OpenFile>& file : session_.open_files.ListFiles()) {
    if (file->incomplete_append_offset && file->buffer.GetUploading().IsEmpty()) {
      byte_count += file->usage.disk_bytes;
    }
  }
  return byte_count;
}

void WriteBack::ReleaseDurableChanges(OpenFile& file) {
  // The sequence numbers of a fenced file are those of another log.
  if (file.fence_state != FenceState::kCurrent) return;
  const size_t previous_bytes = file.buffer.GetMemoryUsage();
  ReleaseChanges(file, session_.log.GetDurableSequence());
  backlog_limit_.RecordDurableBytes(previous_bytes - file.buffer.GetMemoryUsage(),
                                    session_.loop.GetTime());
  UpdateUsage(file);
}

void WriteBack::ReleaseTruncatedData(OpenFile& file) {
  CHECK(file.pending_truncation.has_value());
  file.buffer.DropUncommitted();  // It was buffered while the truncation waited for its commit.
  file.buffer.ReleaseLogged(file.last_sequence);
  file.unflushed_blocks.Clear();
  file.unflushed_blocks.AddInode(session_.membership.GetMap(), file.inode);
  UpdateUsage(file);
}

void WriteBack::FailFile(OpenFile& file, const Error& error) {
  Log(LogLevel::kError, "dropped the uncommitted writes to {:?}: {}",
      ConvertToDisplayPath(session_.DescribePath(file.inode)), DescribeError(error));
  ++session_.loop.GetMetrics().GetValue("fs_write_drops_total");
  if (file.buffer.HasUncommittedData() || file.has_lost_log) {
    session_.lost_writes.RecordLoss(
        file.inode, {.data_version = file.known_data_version, .is_listed = file.has_write_mark});
  }
  file.buffer.DropUncommitted();
  file.staging_id = 0;
  file.incomplete_append_offset.reset();
  file.unflushed_blocks.Clear();
  file.FailWritableHandles(GetPosixErrno(error));
  session_.write_marks.RecordInterruption(file);
  UpdateUsage(file);
}

DirtyLevel WriteBack::GetDirtyLevel(const OpenFile& file) const {
  return file.buffer.GetDirtyLevel(buffer_budget_bytes_ / 3);
}

void WriteBack::EnqueueFile(OpenFile& file) {
  if (!file.is_linked()) {
    file.dirty_time = session_.loop.GetTime();
    dirty_files_.push_back(file);
    work_added_.NotifyAll();
  }
  UpdateUsage(file);
  if (IsUnderPressure()) pressure_rose_.NotifyAll();
}

void WriteBack::UpdateUsage(OpenFile& file) {
  const ByteRanges& dirty = file.buffer.GetDirty();
  if (dirty.IsEmpty() && !file.buffer_mark.NeedsRemoval()) file.unlink();
  const OpenFile::Usage previous =
      std::exchange(file.usage, {.memory_bytes = file.buffer.GetMemoryUsage(),
                                 .queued_bytes = file.is_linked() ? dirty.GetMemoryUsage() : 0,
                                 .disk_bytes = file.buffer.EstimateDiskUsage()});
  CHECK(previous.memory_bytes <= usage_.memory_bytes);
  usage_.memory_bytes += file.usage.memory_bytes - previous.memory_bytes;
  usage_.queued_bytes += file.usage.queued_bytes - previous.queued_bytes;
  usage_.disk_bytes += file.usage.disk_bytes - previous.disk_bytes;
  buffered_bytes_metric_ = static_cast<int64_t>(usage_.memory_bytes);
  backlog_limit_.RecordBufferedBytes(usage_.memory_bytes, session_.loop.GetTime());

  // A falling limit leaves the last eighth to small files while the buffered data drains.
  const size_t draining_bytes =
      std::min(buffer_budget_bytes_, usage_.memory_bytes + (usage_.memory_bytes / 7));
  buffer_budget_bytes_ =
      std::min({max_buffer_budget_bytes_, session_.space.GetMaxBufferedBytes(),
                std::max(backlog_limit_.GetMaxBytes(session_.loop.GetTime()), draining_bytes)});
  if (usage_.memory_bytes < GetLargeWriterLimit(buffer_budget_bytes_)) {
    exhaustion_time_.reset();
  } else if (!exhaustion_time_) {
    exhaustion_time_ = session_.loop.GetTime();
  }
  if (file.usage.memory_bytes < previous.memory_bytes) progress_.NotifyAll();
}

void WriteBack::ReleaseDurableData() {
  const wal::Sequence durable_sequence = session_.log.GetDurableSequence();
  for (; !logged_files_.empty() && logged_files_.front().first <= durable_sequence;
       logged_files_.pop_front()) {
    ReleaseDurableChanges(*logged_files_.front().second);
  }
}

Task<Result<>> WriteBack::LockAndCommit(OpenFile& file, UploadScope scope) {
  co_await session_.log.WaitForCapacity();
  if (!file.buffer.HasUncommittedData() && !file.buffer_mark.NeedsRemoval()) co_return {};
  const Result<LockedInode> locked = co_await LockInode(session_, {file.inode, lock::kModeX});
  if (locked) {
    CO_TRY(co_await Commit(*locked->cached, scope));
    if (!KeepsBufferMark(scope)) session_.lost_writes.RemoveIdleBufferMark(*locked->cached);
    co_return {};
  }
  file.buffer_mark = {};
  if (!file.buffer.HasUncommittedData()) co_return {};
  FailFile(file, locked.error());
  co_return std::unexpected(locked.error());
}

Task<Result<>> WriteBack::CommitWithRetries(OpenFile& file, UploadScope scope) {
  co_await session_.lost_writes.WaitUntilStored(file.inode);
  for (;; co_await Sleep(kSpaceRetryInterval)) {
    const Result<> result = co_await LockAndCommit(file, scope);
    if (result || !file.buffer.HasUncommittedData()) co_return result;
  }
}

// The log sends the record by itself, together with those of other files.
Task<> WriteBack::CommitQueuedFile(std::shared_ptr<OpenFile> file,
                                   ExpiringSemaphore::Permit /*permit*/) {
  std::ignore = co_await LockAndCommit(*file, UploadScope::kCompleteAppends);
}

Task<> WriteBack::RunUploader(std::shared_ptr<OpenFile> file) {
  file->uploader_state = UploaderState::kRunning;
  while (GetDirtyLevel(*file) != DirtyLevel::kLow &&
         co_await LockAndCommit(*file, UploadScope::kCompleteWindows)) {
    session_.membership.GetScope().Spawn(ReleaseWhenDurable(file->last_sequence));
  }
  file->uploader_state = UploaderState::kIdle;
  progress_.NotifyAll();
}

Task<> WriteBack::ReleaseWhenDurable(wal::Sequence sequence) {
  co_await session_.log.WaitUntilDurable(sequence);
  ReleaseDurableData();
}

}  // namespace wutong::fs
