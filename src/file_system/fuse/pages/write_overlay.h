#pragma once

#include <optional>

#include "base/buffer.h"
#include "fs/file_system.h"
#include "runtime/sync.h"

namespace wutong::fuse {

// Keeps the write-back of a mapped page from undoing a `write`. A mapping can read the old page and
// dirty it while the `write`, which bypasses the page cache, is on its way. Until the node has
// dropped that page, each write-back therefore gets the bytes of the `write` laid over its own.
class WriteOverlay {
 public:
  // A WRITE, a FALLOCATE that zeroes or an OPEN that truncates, in progress. It takes part from
  // BeginWrite until its destruction.
  struct Write : IntrusiveListHook {
    fs::InodeNumber inode = 0;
    bool is_writeback = false;
    bool is_truncation = false;  // Empties each write-back.
    Buffer data;
    uint64_t zero_count = 0;  // Instead of `data`.
    std::optional<uint64_t> applied_offset;
    bool has_ended = false;  // The FileSystem call has returned.
  };

  // Returns whether the caller must first await WaitForEarlierWrites.
  bool BeginWrite(Write& write);
  Task<> WaitForEarlierWrites(const Write& write);
  // Call without suspending before FileSystem::Write. Returns the data to write at `offset`.
  Buffer OverlayWrites(const Write& writeback, uint64_t offset) const;
  // `offset` is unset if the write has failed.
  void EndWrite(Write& write, std::optional<uint64_t> offset);

 private:
  bool HasEarlierWrite(const Write& write) const;

  IntrusiveList<Write> writes_;  // In order of arrival.
  Condition write_ended_;
};

}  // namespace wutong::fuse
