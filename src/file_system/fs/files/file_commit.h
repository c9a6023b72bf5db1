#pragma once

#include "fs/files/compaction_policy.h"
#include "fs/files/window_batch.h"
#include "fs/session.h"

namespace wutong::fs {

struct CommittedBatch {
  uint64_t end = 0;           // It has the data below this offset.
  size_t metadata_bytes = 0;  // Of the inode and the map pages in its transaction.
};

// Writes data of one file to new blocks, in batches. A batch is one transaction of bounded size and
// CPU time, and covers whole windows in ascending order, so a crash leaves a prefix of the batches.
// The node holds X on the inode, and the caller its `content_mutex`.
class FileCommit {
 public:
  FileCommit(Session& session, CachedInode& cached, OpenFile& file,
             DiskLimit disk_limit = DiskLimit::kExhausted);

  // Commits a prefix of `data`. Stages what is beyond `max_size`. The batch that empties the buffer
  // removes the buffer mark, unless KeepsBufferMark(scope).
  Task<Result<CommittedBatch>> CommitBatch(const ByteRanges& data, uint64_t max_size,
                                           UploadScope scope);
  // Commits `data`, which is within one window and not in the buffer, with
  // Visibility::kWhenDurable, if `precondition` still holds after the last suspension. Returns
  // whether it has.
  Task<bool> CommitProvisionally(const ByteRanges& data, std::function<bool()> precondition);
  // Rewrites some of the windows from `offset` on that use `blocks` within the ascending `ranges`,
  // and returns the offset at which to continue.
  Task<Result<uint64_t>> RewriteBatch(const WrittenBlocks& blocks,
                                      std::span<const ByteRange> ranges, uint64_t offset);
  // Logs the inode and the next map page from `offset` on again, and returns likewise.
  Task<Result<uint64_t>> RewriteMetadata(uint64_t offset);
  // Stores a prefix of `zeros`, which lie in holes, and returns likewise.
  Task<Result<uint64_t>> StoreZeros(const ByteRanges& zeros);
  // Compacts the windows that would exceed the extent limit after a punch of `hole`, for which
  // `map` has been prepared.
  Task<Result<>> PrepareHole(const FileMap& map, ByteRange hole);

 private:
  bool FitsInInode(const ByteRanges& data) const;
  // Commits `change`, which affects the map within `offsets`. Returns the size of the logged
  // blocks.
  size_t AppendTransaction(Change& change, FileMap& map, ByteRange offsets, bool changes_contents);
  // Stores a prefix of `windows`, which change no contents, in one transaction, and returns its end
  // offset.
  Task<Result<uint64_t>> RewriteWindows(std::vector<WindowWrite> windows);
  // Reduces the window to under 3/4 of the extent limit. Fails with ENOSPC if it may not fit.
  Task<Result<>> CompactWindow(uint64_t offset);

  Session& session_;
  CachedInode& cached_;
  OpenFile& file_;
  const DiskLimit disk_limit_;
  const Timestamp write_time_;
  const Timestamp modify_time_;
  const CompactionPolicy policy_;
  const TimePoint compaction_deadline_;
  std::function<bool()> precondition_;  // Set only by CommitProvisionally.
  // The size of a map page is known only once it has been read, so this grows while all fit.
  size_t max_page_count_ = 2;
};

}  // namespace wutong::fs
