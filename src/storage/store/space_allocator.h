#pragma once

#include <array>
#include <boost/dynamic_bitset.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "store/format.h"

namespace wutong::store {

// One bit per page of a region.
using RegionBitmap = boost::dynamic_bitset<uint64_t>;

constexpr uint32_t CountRegions(uint64_t page_count) {
  return (page_count + kRegionPageCount - 1) / kRegionPageCount;
}

// Allocates data pages, lowest address first, from the regions that it has in memory. A page is
// *recorded* if the bitmaps on the disk, or those of the open transaction, show it as used. The
// pages that only the journal refers to are allocated, but not recorded.
class SpaceAllocator {
 public:
  SpaceAllocator(uint64_t page_count, size_t memory_budget_bytes);

  uint64_t GetUsedPageCount() const { return used_page_count_; }

  // Uses few extents if it can, and any free pages from `min_page` on otherwise. Returns nullopt if
  // the cached and the empty regions have too few.
  std::optional<Extents> Allocate(uint64_t page_count, uint64_t min_page = 0);
  // Frees pages that nothing on the disk has referenced.
  void Release(const Extents& extents);

  // These require that the region of `extent` is cached or empty. All are idempotent.
  void MarkAllocated(Extent extent);
  void Record(Extent extent);
  // Frees the pages when the transaction has committed.
  void Unrecord(Extent extent);
  // Likewise for pages that the journal referred to, unless they are recorded by then.
  void DeferRelease(Extent extent);

  // The regions whose recorded pages the open transaction has changed.
  const std::set<uint32_t>& GetChangedRegions() const { return changed_regions_; }
  const RegionBitmap& GetRecordedPages(uint32_t region) const {
    return cache_.at(region).recorded_pages;
  }
  void FinishTransaction();

  void Clear();
  // For a region that is not cached.
  void SetRecordedCount(uint32_t region, uint32_t page_count);
  uint32_t GetRegionSize(uint32_t region) const;
  bool NeedsBitmap(uint32_t region) const {
    return recorded_counts_[region] > 0 && !cache_.contains(region);
  }
  void AddRegion(uint32_t region, RegionBitmap recorded_pages);
  // Evicts nearly full regions, and selects others to cache so that `needed_page_count` pages can
  // be allocated.
  std::vector<uint32_t> PlanRefill(uint64_t needed_page_count);

 private:
  // Size class n takes free runs of at least 2^n pages.
  static constexpr int kSizeClassCount = 6;

  struct Region {
    RegionBitmap recorded_pages;
    RegionBitmap free_pages;
    RegionBitmap deferred_pages;  // Empty if there are none.
    uint32_t free_count = 0;
    // No run of the size class starts below this page.
    std::array<uint32_t, kSizeClassCount> search_starts{};
  };
  struct Allocation {
    uint64_t missing_count = 0;
    uint64_t min_page = 0;
    Extents extents;
  };

  Region& GetCachedOrEmptyRegion(uint32_t region);
  void SetFreeCount(Region& state, uint32_t free_count);
  void TakeRuns(uint32_t region, int size_class, Allocation& allocation);
  void EvictRegions();

  uint64_t page_count_;
  size_t max_cached_count_;
  std::vector<uint32_t> recorded_counts_;  // As of the last commit.
  std::map<uint32_t, Region> cache_;
  std::set<uint32_t> changed_regions_;
  uint32_t first_empty_region_ = 0;  // A lower bound.
  uint64_t used_page_count_ = 0;
};

}  // namespace wutong::store
