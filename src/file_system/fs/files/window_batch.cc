#include "fs/files/window_batch.h"

#include "base/concatenate_buffers.h"
#include "fs/files/file_read.h"
#include "runtime/bulk_work.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// A batch ends once its windows, or its map pages, have as many extents as one full page. With the
// inode, the transaction then takes at most half of a log slot.
constexpr size_t kWindowsPerPage = kPageSpan / kWindowSize;
// The stored blocks, at most half of which is garbage, and the new one.
constexpr size_t kCompactionMemoryBytes = 3 * kWindowSize;
constexpr size_t kMaxAttachedWindowCount = 2;
// A batch also ends once its writes cause this many stored bytes to be rewritten. No write has
// reserved space for them, and the old blocks are freed only after the transaction.
constexpr size_t kMaxCompactedBytes = 8 * kMiB;
// After this many groups have refused a block, DiskLimit::kCapacity no longer applies to it.
constexpr int kMaxRefusalCount = 8;

// Up to this much data shares the record's flush. More would delay the records behind it.
size_t GetMaxAttachedBytes(const wal::WriteAheadLog& log) { return log.GetSlotBytes() / 16; }

}  // namespace

Task<Result<>> WindowBatch::LoadPages() {
  Inode& inode = cached_.inode;
  if (windows_.back().offset < kPageSpan) co_return {};
  CO_TRY(co_await map_.AllocatePages(windows_.back().GetEnd()));
  std::vector<Task<Result<>>> loads;
  uint32_t previous_page = 0;
  for (const WindowWrite& window : windows_) {
    const uint32_t page = window.offset / kPageSpan;
    if (std::exchange(previous_page, page) == page) continue;
    while (inode.IsPageStale(page)) CO_TRY(co_await FreeStalePages(session_, cached_, page));
    loads.push_back(map_.LoadPages(window.offset, window.GetEnd()));
  }
  CO_TRY(co_await WhenAllSucceed(std::move(loads)));
  co_return {};
}

Task<Result<>> WindowBatch::PlanWindows(std::vector<WindowWrite> windows,
                                        TimePoint compaction_deadline) {
  CHECK(!windows.empty() && std::ranges::is_sorted(windows, {}, &WindowWrite::offset));
  windows_ = std::move(windows);
  if (session_.space.HasRecentlyLackedDiskSpace()) windows_.resize(1);
  CO_TRY(co_await LoadPages());

  const size_t max_extent_count = kWindowsPerPage * policy_.GetMaxExtentCount();
  size_t window_extent_count = 0;
  size_t page_extent_count = 0;
  size_t compacted_bytes = 0;
  size_t count = 0;
  for (; count < windows_.size() && window_extent_count < max_extent_count; ++count) {
    if (compacted_bytes >= kMaxCompactedBytes) break;
    WindowWrite& window = windows_[count];
    const uint32_t page = window.offset / kPageSpan;
    if (count == 0 || windows_[count - 1].offset / kPageSpan != page) {
      page_extent_count += map_.CountExtents(page);
      if (count > 0 && page_extent_count > max_extent_count / 2) break;
    }
    co_await YieldIfOverdue();
    const std::vector<Extent> extents = map_.GetExtents(window.offset, window.GetEnd());
    if (window.is_unreserved && !extents.empty()) {
      window.is_compaction = true;
      window.preferred_group = GetGroupId(std::ranges::max(extents, {}, &Extent::block_size).block);
    }
    window.runs = window.data.GetRuns();
    window.kept_extents = RemoveByteRanges(extents, window.runs);
    if (!window.is_compaction && (policy_.RequiresCompaction(window.kept_extents, window.runs) ||
                                  (session_.loop.GetTime() < compaction_deadline &&
                                   policy_.PrefersCompaction(window.kept_extents, window.runs)))) {
      window.is_compaction = true;
      window.is_compaction_optional = !policy_.RequiresCompaction(window.kept_extents, window.runs);
      for (const Extent& extent : window.kept_extents) compacted_bytes += extent.size;
    }
    window_extent_count += extents.size() + window.runs.size();
  }
  windows_.resize(count);
  co_return {};
}

Task<Result<>> WindowBatch::StoreWindows(bool is_last_batch) {
  // Small blocks share a request, so that they also share the replicas' journal pages.
  std::vector<Task<Result<>>> uploads;
  size_t total_bytes = 0;
  for (auto first = windows_.begin(), last = first; first != windows_.end(); first = last) {
    size_t byte_count = 0;
    for (; last != windows_.end() && byte_count < kWindowSize / 2; ++last) {
      byte_count += last->is_compaction ? kCompactionMemoryBytes : last->data.GetByteCount();
    }
    uploads.push_back(UploadWindows({first, last}, byte_count));
    total_bytes += byte_count;
  }
  may_attach_ = is_last_batch && windows_.size() <= kMaxAttachedWindowCount &&
                total_bytes <= GetMaxAttachedBytes(session_.log);
  // No disk refuses an attachment: it would take the space of log records.
  may_attach_ = may_attach_ && !session_.groups.IsExhausted();
  const auto result = co_await WhenAllSucceed(std::move(uploads));
  if (result) co_return {};
  DiscardBlocks(windows_);
  co_return std::unexpected(result.error());
}

Task<Result<>> WindowBatch::BuildBlock(WindowWrite& window) {
  co_await YieldIfOverdue();
  ByteRanges contents;
  if (window.is_compaction && window.is_compaction_optional) {
    // An old block that is unreadable or unavailable must not cost or delay the new data.
    const std::optional<Result<>> result = co_await session_.stalls.Watch(
        ReadExtents(session_, cached_, window.kept_extents, contents));
    window.is_compaction = result && *result;
  } else if (window.is_compaction) {
    CO_TRY(co_await ReadExtents(session_, cached_, window.kept_extents, contents));
  }
  if (!window.is_compaction && ShouldOffload(window.data.GetByteCount())) {
    std::tie(window.bytes, window.checksums) =
        co_await RunBulkWork(window.data.GetByteCount(), [data = window.data] {
          const Buffer bytes = data.ConcatenateRuns();
          return std::pair(bytes, ComputeChunkChecksums(bytes));
        });
    co_return {};
  }
  if (!window.is_compaction) {
    window.bytes = window.data.ConcatenateRuns();
    co_return {};
  }
  window.kept_extents.clear();
  contents.InsertFrom(window.data);
  // Each new run has reserved a page, which exceeds the smallest hole of a window at its limit.
  window.runs = policy_.FillHoles(
      contents.GetRuns(), window.fill_budget_bytes + (Buffer::kPageSize * window.runs.size()));
  std::vector<Buffer> pieces;
  for (const ByteRange run : window.runs) {
    std::ranges::move(contents.GetBytes(run.begin, run.end), std::back_inserter(pieces));
  }
  window.bytes = ConcatenateBuffers(pieces);
  session_.loop.GetMetrics().GetValue("fs_rewritten_bytes_total") += std::ssize(window.bytes);
  co_return {};
}

Task<Result<>> WindowBatch::UploadWindows(std::span<WindowWrite> windows, size_t memory_bytes) {
  // An attachment counts toward the log's budget instead.
  std::optional<ExpiringSemaphore::Permit> permit;
  if (!may_attach_) {
    permit.emplace(co_await session_.write_back.GetUploadMemory().Acquire(memory_bytes));
  }
  for (WindowWrite& window : windows) CO_TRY(co_await BuildBlock(window));
  std::set<GroupId> full_groups;
  for (int refusal_count = 0;; ++refusal_count) {
    const DiskLimit limit = refusal_count < kMaxRefusalCount ? disk_limit_ : DiskLimit::kExhausted;
    for (WindowWrite& window : windows) {
      window.block = CO_TRY(co_await session_.allocator.AllocateDataBlock(
          cached_,
          {window.offset, window.bytes.size(), may_attach_, limit, window.preferred_group}));
    }
    const Result<> result = co_await WriteBlocks(windows);
    if (result) session_.space.RecordStoredData();
    if (result || result.error().code != ErrorCode::kNoSpace) co_return result;
    for (const WindowWrite& window : windows) full_groups.insert(GetGroupId(window.block));
    // If the earlier marks expired, the disks might never count as exhausted.
    for (const GroupId group : full_groups) session_.groups.MarkFull(group);
    DiscardBlocks(windows);
  }
}

Task<Result<>> WindowBatch::WriteBlocks(std::span<WindowWrite> windows) {
  std::vector<WindowWrite*> written;
  std::vector<Block> blocks;
  for (WindowWrite& window : windows) {
    window.epoch = session_.membership.GetMap().epoch;
    if (may_attach_ && GetGroupId(window.block) == session_.log.GetGroup()) continue;
    written.push_back(&window);
    if (window.checksums.empty()) window.checksums = ComputeChunkChecksums(window.bytes);
    blocks.push_back({{window.block, 1},
                      session_.membership.GetVersionClock().IssueVersion(),
                      window.bytes,
                      window.checksums});
  }
  if (blocks.empty()) co_return {};
  const Epoch epoch =
      CO_TRY(co_await session_.blocks.Write(std::move(blocks), {.is_file_data = true}));
  for (WindowWrite* window : written) {
    window->epoch = epoch;
    window->bytes = {};
  }
  co_return {};
}

void WindowBatch::DiscardBlocks(std::span<WindowWrite> windows) {
  for (WindowWrite& window : windows) {
    if (const BlockNumber block = std::exchange(window.block, 0)) {
      Change change(session_);
      change.DiscardUnusedBlock(block);
      change.Commit(Visibility::kImmediate);
    }
  }
}

void WindowBatch::ApplyWindows(Change& change, UnflushedBlocks& unflushed_blocks) {
  for (WindowWrite& window : windows_) {
    uint32_t block_size = 0;
    for (const ByteRange run : window.runs) block_size += run.end - run.begin;
    std::vector<Extent> extents = std::move(window.kept_extents);
    for (uint32_t block_offset = 0; const ByteRange run : window.runs) {
      const uint32_t size = run.end - run.begin;
      extents.push_back({run.begin, size, window.block, block_offset, block_size});
      block_offset += size;
      unflushed_blocks.AddDataRange(run);
    }
    CHECK(extents.size() <= policy_.GetMaxExtentCount());
    change.AddBlocks(cached_.inode, {window.block, 1}, block_size);
    map_.ReplaceExtents(change, window.offset, window.GetEnd(), extents);
    if (!window.bytes.empty()) change.AttachBlock(window.block, std::move(window.bytes));
    unflushed_blocks.Add(session_.membership.GetMap(),
                         {window.block,
                          window.block,
                          window.epoch,
                          {window.offset, window.GetEnd()},
                          block_size,
                          BlockKind::kData,
                          window.is_preallocation && !window.is_compaction});
  }
}

}  // namespace wutong::fs
