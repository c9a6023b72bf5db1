#pragma once

#include <array>
#include <boost/dynamic_bitset.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "store/format.h"

namespace wutong::store {

// One bit per page of a region.
using RegionBitmap = boost::dynamic_bitset<uint64_t>;
// The number of pages that the index uses, by region.
using RegionUsage = std::map<uint32_t, uint32_t>;

Buffer EncodeRegionBitmap(const RegionBitmap& bitmap);
// An empty `value` decodes as all zeros.
Result<RegionBitmap> DecodeRegionBitmap(const Buffer& value);

// Allocates data pages, lowest address first. The index has the bitmaps of the checkpointed blocks;
// this class caches some of them, and adds the pages that are allocated but not checkpointed.
class SpaceAllocator {
 public:
  SpaceAllocator(uint64_t page_count, size_t memory_budget_bytes, const RegionUsage& usage);

  uint64_t GetUsedPageCount() const { return used_page_count_; }

  // Uses few extents if it can, and any free pages otherwise. Returns nullopt if the cached and the
  // empty regions have too few.
  std::optional<Extents> Allocate(uint64_t page_count);
  // Frees pages that no record has referenced.
  void Release(const Extents& extents);
  // For replay. The regions must be cached or empty.
  void MarkAllocated(const Extents& extents);

  // Frees `extents` at the next FinishCheckpoint. Idempotent.
  void DeferRelease(const Extents& extents);
  void FinishCheckpoint(const RegionUsage& changed_usage);

  // Evicts nearly full regions, and selects others to cache so that `needed_page_count` pages can
  // be allocated. Call it, and AddRegion, only while the index is not being changed.
  std::vector<uint32_t> PlanRefill(uint64_t needed_page_count);
  bool NeedsBitmap(uint32_t region) const {
    return indexed_counts_[region] > 0 && !cache_.contains(region);
  }
  void AddRegion(uint32_t region, const RegionBitmap& used_pages);

 private:
  // Size class n takes free runs of at least 2^n pages.
  static constexpr int kSizeClassCount = 6;

  struct Region {
    RegionBitmap free_pages;
    RegionBitmap deferred_pages;  // Empty if there are none.
    uint32_t free_count = 0;
    // No run of the size class starts below this page.
    std::array<uint32_t, kSizeClassCount> search_starts{};
  };

  uint32_t GetRegionSize(uint32_t region) const;
  Region& GetCachedOrEmptyRegion(uint32_t region);
  void SetFreeCount(Region& state, uint32_t free_count);
  void TakeRuns(uint32_t region, int size_class, uint64_t& page_count, Extents& extents);
  void EvictRegions();

  uint64_t page_count_;
  size_t max_cached_count_;
  std::vector<uint32_t> indexed_counts_;
  std::map<uint32_t, Region> cache_;
  uint32_t first_empty_region_ = 0;  // A lower bound.
  uint64_t used_page_count_ = 0;
};

}  // namespace wutong::store
