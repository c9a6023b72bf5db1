#include "fsck/target_filter.h"

#include <xxhash.h>

#include <algorithm>

#include "fs/space/regions.h"

namespace wutong::fsck {
namespace {

size_t GetBitmapSize(CellMapping mapping) { return (mapping.GetCellCount() + 7) / 8; }

}  // namespace

uint32_t CellMapping::GetCell(BlockNumber target) const {
  const uint64_t key = target >> shift;
  return XXH3_64bits_withSeed(&key, sizeof(key), seed) % GetCellCount();
}

bool TargetFilter::IsValid() const {
  return std::ranges::all_of(levels, [](const FilterLevel& level) {
    return level.mapping.IsValid() && level.bitmap.size() == GetBitmapSize(level.mapping);
  });
}

bool TargetFilter::IsSelected(BlockNumber target) const {
  const auto is_bit_set = [target](const FilterLevel& level) {
    const uint32_t cell = level.mapping.GetCell(target);
    return (level.bitmap.data()[cell / 8] & (1 << (cell % 8))) != 0;
  };
  return std::ranges::all_of(levels, is_bit_set) ||
         std::ranges::binary_search(extra_inodes, target) ||
         (GetBlockIndex(target) < fs::kFirstDataIndex &&
          std::ranges::binary_search(extra_groups, GetGroupId(target)));
}

size_t TargetFilter::AddLevel(CellMapping mapping, const std::vector<uint64_t>& sums) {
  std::string bitmap(GetBitmapSize(mapping), '\0');
  size_t cell_count = 0;
  for (size_t cell = 0; cell < sums.size(); ++cell) {
    if (sums[cell] == 0) continue;
    bitmap[cell / 8] = static_cast<char>(bitmap[cell / 8] | (1 << (cell % 8)));
    ++cell_count;
  }
  levels.push_back({mapping, Buffer::CopyFrom(bitmap)});
  return cell_count;
}

}  // namespace wutong::fsck
