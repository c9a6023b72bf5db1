#include "fs/files/write_buffer.h"

#include "fs/layout.h"

namespace wutong::fs {
namespace {

// One upload runs while the writer fills the next. Each logs the map pages that it touches, so the
// writes to a fragmented file accumulate until they outweigh those pages.
constexpr size_t kMinUploadBytes = 2 * kMiB;
constexpr size_t kUploadBytesPerMetadataByte = 16;
constexpr size_t kMaxWaitingUploadCount = 4;
// These bound the duration of an upload, and the CPU time of each loop over a buffer.
constexpr size_t kMaxDirtyPieceCount = 16384;
constexpr size_t kMaxDirtyPageCount = 256;

}  // namespace

void WriteBuffer::Insert(uint64_t offset, Buffer data, WriteKind kind) {
  CHECK(!data.empty() && offset + data.size() <= kMaxFileSize);

  const uint64_t page_begin = offset / kPageSpan * kPageSpan;
  dirty_page_count_ += dirty_.FindData(page_begin) >= page_begin + kPageSpan;
  last_write_end_ = offset + data.size();
  last_write_kind_ = kind;
  dirty_.InsertAndCompact(offset, std::move(data));
}

void WriteBuffer::BeginUpload(UploadScope scope, uint64_t incomplete_append_offset) {
  CHECK(uploading_.IsEmpty());
  const uint64_t last_window = last_write_end_ / kWindowSize * kWindowSize;
  const bool leaves_last_window =
      scope == UploadScope::kCompleteWindows && last_write_kind_ == WriteKind::kPositioned &&
      dirty_.GetByteCount() >= kMinUploadBytes && last_write_end_ == dirty_.GetEnd() &&
      last_window > dirty_.GetBegin();
  const uint64_t tail_alignment =
      dirty_.GetByteCount() >= kMinUploadBytes ? kWindowSize : Buffer::kPageSize;
  const uint64_t tail_offset =
      std::max(incomplete_append_offset, (dirty_.GetEnd() - 1) / tail_alignment * tail_alignment);
  uploading_ = dirty_.ExtractPrefix(leaves_last_window ? last_window : tail_offset);
  dirty_page_count_ = !dirty_.IsEmpty();
  pending_metadata_bytes_ = 0;
  for (TrackedWrite& write : tracked_writes_) {
    write.is_uploading = dirty_.FindData(write.range.begin) >= write.range.end;
  }
}

void WriteBuffer::CancelUpload() {
  uploading_.InsertFrom(dirty_);
  dirty_ = std::exchange(uploading_, {});
}

void WriteBuffer::MarkLogged(uint64_t end, wal::Sequence sequence, size_t metadata_bytes) {
  CHECK(logged_.empty() || logged_.back().first <= sequence);
  logged_.emplace_back(sequence, uploading_.ExtractPrefix(end));
  logged_memory_bytes_ += logged_.back().second.GetMemoryUsage();
  pending_metadata_bytes_ += metadata_bytes;
  // The earlier records of an upload only stage its appends.
  if (!uploading_.IsEmpty()) return;
  metadata_bytes_ = pending_metadata_bytes_;
  for (TrackedWrite& write : tracked_writes_) {
    if (write.is_uploading && !write.sequence) write.sequence = sequence;
  }
}

void WriteBuffer::ReleaseLogged(wal::Sequence sequence) {
  for (; !logged_.empty() && logged_.front().first <= sequence; logged_.pop_front()) {
    logged_memory_bytes_ -= logged_.front().second.GetMemoryUsage();
  }
  for (TrackedWrite& write : tracked_writes_) {
    write.is_durable = write.sequence && *write.sequence <= sequence;
  }
  tracked_writes_.remove_if([](const TrackedWrite& write) { return write.is_durable; });
}

void WriteBuffer::DropUncommitted() {
  dirty_ = {};
  uploading_ = {};
  dirty_page_count_ = 0;
  tracked_writes_.remove_if([](const TrackedWrite& write) { return !write.sequence; });
}

void WriteBuffer::RollBack() {
  ByteRanges all_data;
  for (const auto& [sequence, data] : std::exchange(logged_, {})) all_data.InsertFrom(data);
  CancelUpload();
  all_data.InsertFrom(dirty_);
  dirty_ = std::move(all_data);
  logged_memory_bytes_ = 0;
  for (TrackedWrite& write : tracked_writes_) write.sequence.reset();
}

ByteRanges WriteBuffer::CopyUncommitted(uint64_t begin, uint64_t end) const {
  ByteRanges data;
  data.InsertFrom(uploading_, begin, end);
  data.InsertFrom(dirty_, begin, end);
  return data;
}

size_t WriteBuffer::EstimateDiskUsage() const {
  return GetUncommittedBytes() +
         (Buffer::kPageSize * (dirty_.GetPieceCount() + uploading_.GetPieceCount()));
}

DirtyLevel WriteBuffer::GetDirtyLevel(size_t max_memory_bytes) const {
  const size_t upload_bytes =
      std::max(kMinUploadBytes, kUploadBytesPerMetadataByte * metadata_bytes_);
  if (dirty_.GetMemoryUsage() > std::min(max_memory_bytes, kMaxWaitingUploadCount * upload_bytes) ||
      dirty_.GetPieceCount() >= kMaxDirtyPieceCount || dirty_page_count_ > kMaxDirtyPageCount) {
    return DirtyLevel::kFull;
  }
  return dirty_.GetByteCount() >= upload_bytes ? DirtyLevel::kUploadDue : DirtyLevel::kLow;
}

}  // namespace wutong::fs
