#include "fs/files/file_commit.h"

#include "base/concatenate_buffers.h"
#include "base/posix_errno.h"
#include "base/safety_rules.h"
#include "fs/files/file_read.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// Up to this much data shares the record's flush. More would delay the records behind it.
constexpr size_t kMaxAttachedBytes = 512 * kKiB;
// A window is rewritten as one block beyond this many extents, or when most of its blocks' bytes
// have been overwritten.
constexpr size_t kMaxWindowExtentCount = 32;
constexpr size_t kToleratedGarbageBytes = 64 * kKiB;
constexpr int64_t kMaxConcurrentWindowCount = 16;

bool IsOutdated(const Session& session, const WrittenWindow& window) {
  return session.membership.GetMap().groups[window.group].write_set_epoch > window.epoch &&
         IsRuleEnabled("rewrite_at_close");
}

bool NeedsCompaction(std::vector<Extent> extents, const ByteRanges& data) {
  if (data.GetPieces().size() <= 1 && extents.empty()) return false;
  size_t run_count = 0;
  uint64_t position = UINT64_MAX;
  for (const auto& [offset, bytes] : data.GetPieces()) {
    run_count += offset != position;
    position = offset + bytes.size();
    if (!extents.empty()) extents = RemoveExtentRange(extents, offset, position);
  }
  size_t live_bytes = 0;
  size_t stored_bytes = 0;
  for (const Extent& extent : extents) live_bytes += extent.size;
  for (const auto& [block, size] : GetBlockSizes(extents)) stored_bytes += size;
  return extents.size() + run_count > kMaxWindowExtentCount ||
         stored_bytes > (2 * live_bytes) + kToleratedGarbageBytes;
}

// One window's new block and the extents that refer to it.
struct WindowWrite {
  ByteRanges data;
  bool is_compaction = false;
  std::vector<Extent> extents;
  BlockNumber block = 0;
  Buffer attachment;
  Epoch epoch = 0;
};

// Packs the window's pieces into one buffer, with an extent for each contiguous run.
Buffer PackPieces(WindowWrite& write) {
  std::vector<Buffer> pieces;
  uint32_t size = 0;
  for (const auto& [offset, bytes] : write.data.GetPieces()) {
    if (write.extents.empty() || write.extents.back().GetEnd() != offset) {
      write.extents.push_back({.offset = offset, .block_offset = size});
    }
    write.extents.back().size += bytes.size();
    size += bytes.size();
    pieces.push_back(bytes);
  }
  return ConcatenateBuffers(pieces);
}

class DataCommit {
 public:
  DataCommit(Session& session, CachedInode& cached, OpenFile& file)
      : session_(session), cached_(cached), file_(file), map_(session, cached) {}

  Task<Result<>> Run(CommitOptions options) {
    file_.uploading = file_.dirty.ExtractPrefix(options.end);
    const Timestamp write_time = file_.write_time;
    const Timestamp modify_time = file_.modify_time;
    if (options.restores_redundancy) AddOutdatedWindows();
    if (file_.uploading.IsEmpty() && writes_.empty()) co_return {};

    Inode& inode = cached_.inode;
    ByteRanges data;
    data.Insert(0, inode.inline_data);
    data.InsertFrom(file_.uploading);
    const uint64_t end = data.GetEnd();
    const bool is_inline =
        end <= kMaxInlineDataSize && inode.first_page.extents.empty() && inode.map_range == 0;
    if (!is_inline) {
      if (const Result<> result = co_await WriteWindows(std::exchange(data, {})); !result) {
        AbandonBlocks();
        co_return result;
      }
    }

    // This includes the outdated windows that a truncation has emptied.
    std::erase_if(file_.written_windows, [this](const WrittenWindow& window) {
      const auto write = writes_.find(window.offset);
      return write != writes_.end() && write->second.is_compaction;
    });
    // A new `data_version` would fail the uncommitted writes of a fenced peer for no change.
    const auto has_block = [](const auto& entry) { return entry.second.block != 0; };
    if (file_.uploading.IsEmpty() && std::ranges::none_of(writes_, has_block)) co_return {};
    Change change(session_);
    inode.inline_data = is_inline ? ConcatenateBuffers(data.GetBytes(0, end)) : Buffer();
    for (auto& [offset, write] : writes_) ApplyWindow(change, offset, write);
    inode.status.size = std::max(inode.status.size, end);
    if (!file_.uploading.IsEmpty()) {
      inode.status.modify_time = modify_time;
      inode.status.change_time = std::max(inode.status.change_time, write_time);
    }
    map_.PutPages(change);
    file_.known_data_version = inode.data_version;
    file_.last_sequence = change.Commit(Visibility::kImmediate);
    file_.logged.emplace_back(file_.last_sequence, std::exchange(file_.uploading, {}));
    co_return {};
  }

 private:
  void AddOutdatedWindows() {
    for (const WrittenWindow& window : file_.written_windows) {
      if (IsOutdated(session_, window)) writes_[window.offset].is_compaction = true;
    }
  }

  Task<Result<>> WriteWindows(ByteRanges data) {
    Inode& inode = cached_.inode;
    const uint64_t end = data.GetEnd();
    if (end > kPageSpan && inode.map_range == 0) {
      inode.map_range = CO_TRY(co_await session_.allocator.AllocateLocalRange());
    }
    may_attach_ = data.GetByteCount() <= kMaxAttachedBytes;
    while (!data.IsEmpty()) {
      const uint64_t offset = data.GetBegin() / kWindowSize * kWindowSize;
      writes_[offset].data = data.ExtractPrefix(offset + kWindowSize);
      while (inode.IsPageStale(offset / kPageSpan)) {
        CO_TRY(co_await FreeStalePages(session_, cached_, offset / kPageSpan));
      }
    }
    may_attach_ = may_attach_ && writes_.size() <= 2;
    std::vector<Task<Result<>>> tasks;
    tasks.reserve(writes_.size());
    for (auto& [offset, write] : writes_) tasks.push_back(WriteWindow(offset, write));
    CO_TRY(co_await WhenAllSucceed(std::move(tasks)));
    co_return {};
  }

  Task<Result<>> WriteWindow(uint64_t offset, WindowWrite& write) {
    const Semaphore::Permit permit = co_await window_limit_.Acquire();
    CO_TRY(co_await map_.LoadPages(offset, offset + kWindowSize));
    std::vector<Extent> extents = map_.GetExtents(offset, offset + kWindowSize);
    write.is_compaction = write.is_compaction || NeedsCompaction(extents, write.data);
    if (write.is_compaction) {
      ByteRanges merged;
      CO_TRY(co_await ReadExtents(session_, cached_, std::move(extents), merged));
      merged.InsertFrom(std::exchange(write.data, {}));
      write.data.Insert(merged.GetBegin(),
                        ConcatenateBuffers(merged.GetBytes(merged.GetBegin(), merged.GetEnd())));
      if (write.data.IsEmpty()) co_return {};
    }
    const Buffer bytes = PackPieces(write);
    CO_TRY(co_await StoreBlock(write, bytes));
    for (Extent& extent : write.extents) {
      extent.block = write.block;
      extent.block_size = bytes.size();
    }
    co_return {};
  }

  Task<Result<>> StoreBlock(WindowWrite& write, const Buffer& bytes) {
    const std::optional<GroupId> log_group = may_attach_ ? session_.log.GetGroup() : std::nullopt;
    for (;;) {
      write.block = CO_TRY(co_await session_.allocator.AllocateDataBlock(log_group));
      write.epoch = session_.membership.GetMap().epoch;
      if (GetGroupId(write.block) == log_group) {
        write.attachment = bytes;
        co_return {};
      }
      std::vector<Block> blocks;
      blocks.push_back(
          MakeBlock(write.block, session_.membership.GetVersionClock().IssueVersion(), bytes));
      const Result<Epoch> epoch =
          co_await session_.blocks.Write(std::move(blocks), {.is_file_data = true});
      if (epoch) {
        write.epoch = *epoch;
        co_return {};
      }
      if (epoch.error().code != ErrorCode::kNoSpace) co_return std::unexpected(epoch.error());
      session_.groups.MarkFull(GetGroupId(write.block));
      DiscardUnusedBlock(write);
    }
  }

  void DiscardUnusedBlock(WindowWrite& write) {
    session_.log.Append({.discards = {{write.block, 1}}, .claimed = {write.block}});
    write.block = 0;
  }

  void AbandonBlocks() {
    for (auto& [offset, write] : writes_) {
      if (write.block != 0) DiscardUnusedBlock(write);
    }
  }

  void ApplyWindow(Change& change, uint64_t offset, WindowWrite& write) {
    if (write.block == 0) return;
    for (const Extent& extent : write.extents) {
      map_.ReplaceExtents(change, extent.offset, extent.GetEnd(), {&extent, 1});
    }
    wal::Transaction& transaction = change.GetTransaction();
    transaction.claimed.push_back(write.block);
    if (!write.attachment.empty()) {
      transaction.attachments.emplace_back(write.block, std::move(write.attachment));
    }
    file_.written_windows.push_back({offset, GetGroupId(write.block), write.epoch});
  }

  Session& session_;
  CachedInode& cached_;
  OpenFile& file_;
  FileMap map_;
  std::map<uint64_t, WindowWrite> writes_;  // By the window's offset.
  Semaphore window_limit_{kMaxConcurrentWindowCount};
  bool may_attach_ = false;
};

}  // namespace

Task<Result<>> CommitBufferedData(Session& session, CachedInode& file, CommitOptions options) {
  const std::shared_ptr<OpenFile> open_file = session.open_files.FindFile(file.number);
  if (!open_file || open_file->needs_revalidation) co_return {};
  if (!open_file->HasBufferedData() && !options.restores_redundancy) co_return {};
  const Semaphore::Permit permit = co_await file.content_mutex.Acquire();
  const Result<> result = co_await DataCommit(session, file, *open_file).Run(options);
  if (!result) {
    const Error& error = result.error();
    Log(LogLevel::kError, "dropped the buffered writes to {:?}: {}",
        session.DescribePath(file.number), DescribeError(error));
    session.open_files.FailFile(*open_file, GetPosixErrno(error));
  }
  session.open_files.UpdateBuffers(*open_file, session.log.GetDurableSequence());
  open_file->upload_progress.NotifyAll();
  co_return result;
}

bool HasLostReplica(const Session& session, const OpenFile& file) {
  return std::ranges::any_of(file.written_windows, [&](const WrittenWindow& window) {
    return IsOutdated(session, window);
  });
}

}  // namespace wutong::fs
