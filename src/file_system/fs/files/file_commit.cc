#include "fs/files/file_commit.h"

#include "base/concatenate_buffers.h"
#include "fs/files/staged_appends.h"
#include "fs/files/window_batch.h"

namespace wutong::fs {
namespace {

// More than a stream can buffer, so that each of its uploads is one transaction.
constexpr size_t kMaxBatchBytes = 10 * kMiB;
constexpr size_t kMaxBatchPieceCount = 8192;
constexpr size_t kMaxBatchPageCount = 8;
// A commit of this age leaves optional compactions to later ones, because its writes must be
// durable 3 s after its start.
constexpr Duration kMaxCompactionTime = 1s;

size_t CountRunsPerPage(const ByteRanges& data) {
  const std::vector<ByteRange> runs = data.GetRuns();
  size_t page_count = 1;
  for (size_t i = 1; i < runs.size(); ++i) {
    page_count += runs[i - 1].begin / kPageSpan != runs[i].begin / kPageSpan;
  }
  return runs.size() / page_count;
}

// Returns the first windows of `data`, laid over `inline_data`.
std::vector<WindowWrite> SelectWindows(const ByteRanges& data, const Buffer& inline_data,
                                       size_t max_page_count) {
  std::vector<WindowWrite> windows;
  size_t byte_count = 0;
  size_t piece_count = 0;
  size_t page_count = 0;
  uint64_t position = inline_data.empty() ? data.GetBegin() : 0;
  while (position != UINT64_MAX && byte_count < kMaxBatchBytes &&
         piece_count < kMaxBatchPieceCount) {
    page_count += windows.empty() || windows.back().offset / kPageSpan != position / kPageSpan;
    if (page_count > max_page_count) break;
    WindowWrite& window = windows.emplace_back(position / kWindowSize * kWindowSize);
    if (window.offset == 0) window.data.Insert(0, inline_data);
    window.data.InsertFrom(data, window.offset, window.GetEnd());
    byte_count += window.data.GetByteCount();
    piece_count += window.data.GetPieceCount();
    position = data.FindData(window.GetEnd());
  }
  return windows;
}

}  // namespace

FileCommit::FileCommit(Session& session, CachedInode& cached, OpenFile& file, DiskLimit disk_limit)
    : session_(session),
      cached_(cached),
      file_(file),
      disk_limit_(disk_limit),
      write_time_(file.write_time),
      modify_time_(file.modify_time),
      policy_(session.log.GetSlotBytes(), CountRunsPerPage(file.buffer.GetUploading())),
      compaction_deadline_(session.loop.GetTime() + kMaxCompactionTime) {
  CHECK(cached.number == file.inode && !cached.content_mutex.IsIdle());
}

bool FileCommit::FitsInInode(const ByteRanges& data) const {
  const Inode& inode = cached_.inode;
  return data.GetEnd() <= kMaxInlineDataSize && inode.first_page.extents.empty() &&
         !inode.HasMapPages() &&
         (data.GetEnd() <= inode.inline_data.size()
              ? session_.groups.HasSpaceForUpdate(cached_.number)
              : session_.groups.HasMetadataSpace(cached_.number));
}

size_t FileCommit::AppendTransaction(Change& change, FileMap& map, ByteRange offsets,
                                     bool changes_contents) {
  const cluster::ClusterMap& cluster_map = session_.membership.GetMap();
  map.PutPages(change, changes_contents);
  size_t page_bytes = 0;
  for (const auto& [number, image] : change.GetImages()) {
    page_bytes += image.size();
    file_.unflushed_blocks.Add(cluster_map, {number, number, cluster_map.epoch, offsets,
                                             image.size(), BlockKind::kMapPage});
  }
  file_.unflushed_blocks.AddInode(cluster_map, cached_.number);
  file_.known_data_version = cached_.inode.data_version;
  file_.last_sequence = change.Commit(precondition_ && changes_contents ? Visibility::kWhenDurable
                                                                        : Visibility::kImmediate);
  return page_bytes + cached_.encoded_size;
}

Task<Result<CommittedBatch>> FileCommit::CommitBatch(const ByteRanges& data, uint64_t max_size,
                                                     UploadScope scope) {
  CHECK(!data.IsEmpty());
  Inode& inode = cached_.inode;
  if (inode.staging_id != file_.staging_id) CO_TRY(co_await ResolveStagedData(session_, cached_));
  FileMap map(session_, cached_);
  WindowBatch batch(session_, cached_, map, policy_, disk_limit_);
  uint64_t end = data.GetEnd();
  if (end <= max_size && FitsInInode(data)) {
    if (precondition_ && !precondition_()) co_return CommittedBatch{};
    ByteRanges contents;
    contents.Insert(0, inode.inline_data);
    contents.InsertFrom(data);
    inode.inline_data = ConcatenateBuffers(contents.GetBytes(0, contents.GetEnd()));
  } else {
    std::vector<WindowWrite> windows = SelectWindows(data, inode.inline_data, max_page_count_);
    for (WindowWrite& window : windows) {
      window.is_unreserved = file_.unreserved_windows.contains(window.offset);
    }
    const uint64_t selected_end = windows.back().data.GetEnd();
    CO_TRY(co_await batch.PlanWindows(std::move(windows), compaction_deadline_));
    // Earlier releases punched holes without a limit, so a stored page can be nearly a full block.
    if (const auto offset = map.FindOversizedWindow(policy_.GetMaxExtentCount())) {
      CO_TRY(co_await CompactWindow(*offset));
      co_return CommittedBatch{};
    }
    end = batch.GetLastWindow().data.GetEnd();
    max_page_count_ = end == selected_end ? std::min(2 * max_page_count_, kMaxBatchPageCount) : 1;
    CO_TRY(co_await batch.StoreWindows(/*is_last_batch=*/end >= data.GetEnd()));
    if (precondition_ && !precondition_()) {
      batch.DiscardWindows();
      co_return CommittedBatch{};
    }
    inode.inline_data = {};
  }

  Change change(session_);
  batch.ApplyWindows(change, file_.unflushed_blocks);
  // A batch can end within any append.
  if (file_.staging_id != 0 && end < data.GetEnd()) max_size = 0;
  const uint64_t written_end = std::max(inode.GetWrittenEnd(), end);
  inode.status.size = std::clamp(max_size, inode.status.size, written_end);
  const bool is_staged = inode.status.size < written_end;
  inode.staged_end = is_staged ? written_end : 0;
  inode.staging_id = is_staged ? file_.staging_id : 0;
  inode.status.modify_time = modify_time_;
  inode.status.change_time = std::max(inode.status.change_time, write_time_);
  session_.write_marks.MarkFile(change, file_);
  if (!KeepsBufferMark(scope) && end >= data.GetEnd() && file_.buffer.GetDirty().IsEmpty()) {
    session_.lost_writes.RemoveBufferMark(inode, file_);
  }
  co_return CommittedBatch{
      end, AppendTransaction(change, map, {data.GetBegin(), end}, /*changes_contents=*/true)};
}

Task<bool> FileCommit::CommitProvisionally(const ByteRanges& data,
                                           std::function<bool()> precondition) {
  precondition_ = std::move(precondition);
  const Result<CommittedBatch> batch = co_await CommitBatch(data, UINT64_MAX, UploadScope::kAll);
  co_return batch && batch->end == data.GetEnd();
}

Task<Result<uint64_t>> FileCommit::RewriteBatch(const WrittenBlocks& blocks,
                                                std::span<const ByteRange> ranges,
                                                uint64_t offset) {
  const auto find_offset_in_ranges = [ranges](uint64_t first_offset) {
    const auto range = std::ranges::upper_bound(ranges, first_offset, {}, &ByteRange::end);
    return range == ranges.end() ? kMaxFileSize : std::max(first_offset, range->begin);
  };
  offset = find_offset_in_ranges(offset);
  FileMap map(session_, cached_);
  const std::optional<uint32_t> page = CO_TRY(co_await map.FindPage(offset / kPageSpan));
  if (!page) co_return kMaxFileSize;
  offset = std::max(offset, *page * kPageSpan);
  const uint64_t end = std::min((*page + 1) * kPageSpan, blocks.offsets.end);
  if (offset >= end) co_return offset;
  CO_TRY(co_await map.LoadPages(offset, end));
  std::vector<WindowWrite> windows;
  for (const Extent& extent : map.GetExtents(offset, end)) {
    if (blocks.Contains(extent.block) && find_offset_in_ranges(extent.offset) < extent.GetEnd() &&
        (windows.empty() || windows.back().GetEnd() <= extent.offset)) {
      windows.push_back(
          {.offset = extent.offset / kWindowSize * kWindowSize, .is_compaction = true});
    }
  }
  if (windows.empty()) co_return end;
  co_return co_await RewriteWindows(std::move(windows));
}

Task<Result<uint64_t>> FileCommit::RewriteMetadata(uint64_t offset) {
  FileMap map(session_, cached_);
  const std::optional<uint32_t> page = CO_TRY(co_await map.FindPage(offset / kPageSpan));
  if (!page) co_return kMaxFileSize;
  const ByteRange offsets{*page * kPageSpan, (*page + 1) * kPageSpan};
  CO_TRY(co_await map.LoadPages(offsets.begin, offsets.end));
  map.MarkChanged(*page);
  Change change(session_);
  AppendTransaction(change, map, offsets, /*changes_contents=*/false);
  co_return offsets.end;
}

Task<Result<uint64_t>> FileCommit::StoreZeros(const ByteRanges& zeros) {
  const Buffer& inline_data = cached_.inode.inline_data;
  std::vector<WindowWrite> windows = SelectWindows(zeros, inline_data, max_page_count_);
  for (WindowWrite& window : windows) {
    window.is_preallocation = window.offset > 0 || inline_data.empty();
  }
  return RewriteWindows(std::move(windows));
}

Task<Result<>> FileCommit::PrepareHole(const FileMap& map, ByteRange hole) {
  const size_t max_extent_count = policy_.GetMaxExtentCount();
  while (const auto offset = map.FindOversizedWindow(max_extent_count)) {
    CO_TRY(co_await CompactWindow(*offset));
  }
  const uint64_t offset = hole.begin / kWindowSize * kWindowSize;
  const std::vector<Extent> extents = map.GetExtents(offset, offset + kWindowSize);
  const auto is_split = [hole](const Extent& extent) {
    return extent.offset < hole.begin && hole.end < extent.GetEnd();
  };
  if (extents.size() < max_extent_count || std::ranges::none_of(extents, is_split)) co_return {};
  co_return co_await CompactWindow(offset);
}

Task<Result<>> FileCommit::CompactWindow(uint64_t offset) {
  CO_TRY(co_await session_.space.CheckAvailable(kWindowSize));
  co_await session_.log.WaitForCapacity();
  std::vector<WindowWrite> windows;
  windows.push_back({.offset = offset, .is_compaction = true, .fill_budget_bytes = kWindowSize});
  std::ignore = CO_TRY(co_await RewriteWindows(std::move(windows)));
  co_return {};
}

Task<Result<uint64_t>> FileCommit::RewriteWindows(std::vector<WindowWrite> windows) {
  const uint64_t begin = windows.front().offset;
  FileMap map(session_, cached_);

  WindowBatch batch(session_, cached_, map, policy_, disk_limit_);
  CO_TRY(co_await batch.PlanWindows(std::move(windows), compaction_deadline_));
  CO_TRY(co_await batch.StoreWindows(/*is_last_batch=*/false));
  Inode& inode = cached_.inode;
  inode.inline_data = {};  // SelectWindows has put it in the first window.
  if (const ByteRanges& zeros = batch.GetLastWindow().data;
      !zeros.IsEmpty() && zeros.GetEnd() > inode.status.size) {
    inode.preallocated_end = std::max(inode.preallocated_end, zeros.GetEnd());
  }
  Change change(session_);
  batch.ApplyWindows(change, file_.unflushed_blocks);
  AppendTransaction(change, map, {begin, batch.GetLastWindow().GetEnd()},
                    /*changes_contents=*/false);
  co_return batch.GetLastWindow().GetEnd();
}

}  // namespace wutong::fs
