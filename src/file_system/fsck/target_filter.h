// A target is a block that others refer to: an inode, a data block, or the first block of a range.
// Each scan of a check narrows down the targets whose references may be wrong.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "fs/file_system.h"

namespace wutong::fsck {

inline constexpr uint8_t kMaxCellBitCount = 23;
// With the levels of the filter, they must fit in a request.
inline constexpr size_t kMaxExtraInodeCount = 1'000'000;

// Hashes targets to 2^`bit_count` cells. Targets that differ only in their low `shift` bits share
// a cell.
struct CellMapping {
  uint8_t seed = 0;
  uint8_t shift = 0;
  uint8_t bit_count = 0;

  bool IsValid() const { return shift < 64 && bit_count <= kMaxCellBitCount; }
  size_t GetCellCount() const { return size_t{1} << bit_count; }
  uint32_t GetCell(BlockNumber target) const;
};

struct FilterLevel {
  CellMapping mapping;
  Buffer bitmap;  // One bit for each cell.
};

// Selects the targets whose bit is set in every level, `extra_inodes`, and the inodes of
// `extra_groups`.
struct TargetFilter {
  static constexpr size_t kBaseFieldCount = 2;

  std::vector<FilterLevel> levels;
  std::vector<fs::InodeNumber> extra_inodes;  // Ascending. May also have data blocks.
  std::vector<GroupId> extra_groups;          // Ascending.

  bool IsValid() const;
  bool IsSelected(BlockNumber target) const;
  // Adds a level of the cells whose sum is not 0, and returns their number.
  size_t AddLevel(CellMapping mapping, const std::vector<uint64_t>& sums);
};

}  // namespace wutong::fsck
