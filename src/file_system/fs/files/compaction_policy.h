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
  // Whether the window would exceed GetMaxExtentCount. `kept` are its extents without the bytes of
  // the new `runs`.
  bool RequiresCompaction(std::span<const Extent> kept, std::span<const ByteRange> runs) const {
    return kept.size() + runs.size() > max_extent_count_;
  }
  // Whether it would have too many blocks, overwritten bytes or extents that a rewrite would join.
  bool PrefersCompaction(std::span<const Extent> kept, std::span<const ByteRange> runs) const;
  // Returns the ranges that a compaction of `runs` stores. Near the extent limit, these include the
  // smallest holes as zeros: as many as the limit requires, or as fit in `budget_bytes`.
  std::vector<ByteRange> FillHoles(std::vector<ByteRange> runs, size_t budget_bytes) const;

 private:
  size_t max_extent_count_;
  size_t max_joinable_count_;  // Of the extents that begin where another one ends.
};

}  // namespace wutong::fs
