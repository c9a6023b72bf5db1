#pragma once

#include "fsck/inventory.h"

namespace wutong::fsck {

// Tells which inode owns each stripe, time range and map range. Their blocks do not say.
class RangeTable {
 public:
  // Adds the ranges that have two owners, or are unavailable, to `inventory.findings`.
  RangeTable(std::vector<RangeOwner> owners, Inventory& inventory);

  // Divides `range` by owner.
  void AppendItems(BlockRange range, std::vector<OwnedRangeItem>& items) const;
  // `mapped_bytes` is as in ScanRangesResponse.
  std::vector<IncompleteMap> FindIncompleteMaps(
      const std::map<fs::InodeNumber, uint64_t>& mapped_bytes, const Inventory& inventory) const;
  // Returns the owner of each selected stripe and map range.
  std::vector<fs::InodeNumber> ListOwners(const std::function<bool(BlockRange)>& is_selected) const;

 private:
  struct OwnedRange {
    BlockNumber first = 0;
    uint32_t count = 0;
    uint32_t owner_index = 0;
    uint16_t stripe_index = 0;
    RangeKind kind = RangeKind::kUnowned;

    BlockNumber GetEnd() const { return first + count; }
  };

  void AddOwner(uint32_t owner_index, Inventory& inventory);
  OwnedRangeItem MakeItem(const OwnedRange& owned, BlockRange part) const;

  std::vector<RangeOwner> owners_;
  std::vector<OwnedRange> ranges_;  // Ascending and disjoint.
};

}  // namespace wutong::fsck
