#pragma once

#include <span>

#include "fs/files/byte_ranges.h"
#include "fs/layout.h"

namespace wutong::fs {

// Decides when a commit rewrites a whole window as one block, instead of adding a block to it. See
// journal/202-write-amplification.md.
class CompactionPolicy {
 public:
  // The commit writes `runs_per_page` runs to each map page that it touches, on average.
  CompactionPolicy(size_t log_slot_bytes, size_t runs_per_page);

  // The most extents that a commit leaves in a window. A map page then fits in a block, and in a
  // tenth of a log slot.
  size_t GetMaxExtentCount() const { return max_extent_count_; }
  // `kept` are the window's extents without the bytes of the new `runs`.
  bool NeedsCompaction(std::span<const Extent> kept, std::span<const ByteRange> runs) const;
  // Whether a compaction must store zeros in the holes between `run_count` runs.
  bool MustFillHoles(size_t run_count) const { return run_count > max_extent_count_ / 4 * 3; }

 private:
  size_t max_extent_count_;
  size_t max_joinable_count_;  // Of the extents that begin where another one ends.
};

}  // namespace wutong::fs
