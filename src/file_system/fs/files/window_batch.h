#pragma once

#include "fs/files/compaction_policy.h"
#include "fs/files/file_map.h"

namespace wutong::fs {

// One window's new block.
struct WindowWrite {
  uint64_t GetEnd() const { return offset + kWindowSize; }

  uint64_t offset = 0;
  ByteRanges data;             // The new bytes.
  bool is_compaction = false;  // The block also takes the window's stored bytes.
  bool is_compaction_optional = false;
  bool is_unreserved = false;     // See OpenFile::unreserved_windows.
  bool is_preallocation = false;  // `data` is only the zeros of fallocate(2).
  size_t fill_budget_bytes = 0;   // Free space for zeros in holes, beyond what `data` has reserved.

  // WindowBatch sets the rest.
  std::vector<Extent> kept_extents;  // The stored bytes that `data` does not replace.
  std::vector<ByteRange> runs;       // The block's contents, in order.
  std::optional<GroupId> preferred_group;
  BlockNumber block = 0;
  Buffer bytes;  // Cleared once it is stored; otherwise it is attached to the log record.
  ChunkChecksums checksums;  // Of `bytes`, if they were computed with it.
  Epoch epoch{};
};

// The windows of one transaction. Call the functions in the order of their declarations.
class WindowBatch {
 public:
  WindowBatch(Session& session, CachedInode& cached, FileMap& map, const CompactionPolicy& policy,
              DiskLimit disk_limit)
      : session_(session), cached_(cached), map_(map), policy_(policy), disk_limit_(disk_limit) {}

  // Takes as many of the ascending `windows` as fit in a transaction, and at least one. From
  // `compaction_deadline` on, it compacts only those that the policy requires.
  Task<Result<>> PlanWindows(std::vector<WindowWrite> windows, TimePoint compaction_deadline);
  const WindowWrite& GetLastWindow() const { return windows_.back(); }
  // Writes the blocks. Those of a small last batch are attached to the log record instead.
  Task<Result<>> StoreWindows(bool is_last_batch);
  // Enters the blocks in the map, in `change` and in `unflushed_blocks`.
  void ApplyWindows(Change& change, UnflushedBlocks& unflushed_blocks);
  // Frees the blocks instead.
  void DiscardWindows() { DiscardBlocks(windows_); }

 private:
  Task<Result<>> LoadPages();
  Task<Result<>> BuildBlock(WindowWrite& window);
  // Writes the blocks of `windows` with one request per replica.
  Task<Result<>> UploadWindows(std::span<WindowWrite> windows, size_t memory_bytes);
  Task<Result<>> WriteBlocks(std::span<WindowWrite> windows);
  void DiscardBlocks(std::span<WindowWrite> windows);

  Session& session_;
  CachedInode& cached_;
  FileMap& map_;
  const CompactionPolicy& policy_;
  const DiskLimit disk_limit_;
  std::vector<WindowWrite> windows_;
  bool may_attach_ = false;
};

}  // namespace wutong::fs
