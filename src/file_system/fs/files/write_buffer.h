#pragma once

#include <list>

#include "fs/files/byte_ranges.h"
#include "wal/write_ahead_log.h"

namespace wutong::fs {

// How much work a file's dirty data amounts to.
enum class DirtyLevel : uint8_t {
  kLow,
  kUploadDue,
  kFull,  // Writers wait for the upload.
};

enum class UploadScope : uint8_t {
  kAll,
  kCompleteAppends,  // Leaves the end of an append that may be continued, and stages the rest.
  kCompleteWindows,  // Also leaves the window that a large stream is still filling.
  kIncompleteFile,   // Like kCompleteAppends, for a new file that no program has flushed.
};

// Whether more writes are expected, which would have to wait for a new buffer mark.
inline bool KeepsBufferMark(UploadScope scope) {
  return scope == UploadScope::kCompleteWindows || scope == UploadScope::kIncompleteFile;
}

// A crash must not keep part of an append, because a peer's next append would follow that part.
enum class WriteKind : uint8_t { kPositioned, kAppend };

// A buffered write whose call has not returned. It outlasts fences, after which its call must know
// whether the write has been stored. The hook links it into its WriteBuffer until that is decided.
struct TrackedWrite : IntrusiveListHook {
  ByteRange range;
  bool is_uploading = false;              // The current upload has all of it that is not logged.
  std::optional<wal::Sequence> sequence;  // The last record of that upload.
  bool is_durable = false;
};

// The writes to one file that are not durable. Data is *dirty*, then *uploading*, and then *logged*
// until its record is durable. The first two are *uncommitted*: the file's map does not have them,
// and the node holds X on the inode. Only WriteBack changes a buffer.
class WriteBuffer {
 public:
  void Insert(uint64_t offset, Buffer data, WriteKind kind = WriteKind::kPositioned);
  // Call just after the Insert of `write.range`. `write` may be destroyed at any time.
  void TrackWrite(TrackedWrite& write) { tracked_writes_.push_back(write); }
  // Leaves at least the last byte from `incomplete_append_offset` on.
  void BeginUpload(UploadScope scope, uint64_t incomplete_append_offset = UINT64_MAX);
  // Makes the uploading data dirty again.
  void CancelUpload();
  // The uploading data below `end` is in record `sequence`, with `metadata_bytes` of blocks.
  void MarkLogged(uint64_t end, wal::Sequence sequence, size_t metadata_bytes = 0);
  // Drops the data of the records up to `sequence`.
  void ReleaseLogged(wal::Sequence sequence);
  void DropUncommitted();
  // Makes all data dirty again.
  void RollBack();

  bool HasUncommittedData() const { return !dirty_.IsEmpty() || !uploading_.IsEmpty(); }
  bool IsEmpty() const { return !HasUncommittedData() && logged_.empty(); }
  const ByteRanges& GetDirty() const { return dirty_; }
  const ByteRanges& GetUploading() const { return uploading_; }
  ByteRanges CopyUncommitted(uint64_t begin, uint64_t end) const;
  uint64_t GetUncommittedEnd() const { return std::max(dirty_.GetEnd(), uploading_.GetEnd()); }
  size_t GetUncommittedBytes() const { return dirty_.GetByteCount() + uploading_.GetByteCount(); }
  // The disk space that the uncommitted data may take, which is allocated in pages.
  size_t EstimateDiskUsage() const;
  size_t GetMemoryUsage() const {
    return dirty_.GetMemoryUsage() + uploading_.GetMemoryUsage() + logged_memory_bytes_;
  }
  DirtyLevel GetDirtyLevel(size_t max_memory_bytes) const;

 private:
  ByteRanges dirty_;
  ByteRanges uploading_;
  std::list<std::pair<wal::Sequence, ByteRanges>> logged_;
  size_t logged_memory_bytes_ = 0;
  IntrusiveList<TrackedWrite> tracked_writes_;

  uint64_t last_write_end_ = 0;
  WriteKind last_write_kind_ = WriteKind::kPositioned;
  size_t metadata_bytes_ = 0;          // That the last upload logged.
  size_t pending_metadata_bytes_ = 0;  // That the current one has logged so far.
  size_t dirty_page_count_ = 0;        // Of map pages.
};

}  // namespace wutong::fs
