#include "store/space_allocator.h"

#include <algorithm>
#include <bit>

namespace wutong::store {
namespace {

// Unless space is short, a region with fewer free pages is not worth caching.
constexpr uint32_t kMinUsefulFreeCount = kRegionPageCount / 32;
constexpr uint64_t kMinCachedFreeCount = 64 * kMiB / kPageSize;

void SetPages(RegionBitmap& bitmap, Extent extent, bool value) {
  bitmap.set(extent.first_page % kRegionPageCount, extent.page_count, value);
}

}  // namespace

SpaceAllocator::SpaceAllocator(uint64_t page_count, size_t memory_budget_bytes)
    : page_count_(page_count),
      max_cached_count_(std::max<size_t>(memory_budget_bytes / (3 * kPageSize), 1)),
      recorded_counts_(CountRegions(page_count)) {}

uint32_t SpaceAllocator::GetRegionSize(uint32_t region) const {
  return std::min<uint64_t>(page_count_ - uint64_t{region} * kRegionPageCount, kRegionPageCount);
}

void SpaceAllocator::Clear() {
  std::ranges::fill(recorded_counts_, 0);
  cache_.clear();
  changed_regions_.clear();
  first_empty_region_ = 0;
  used_page_count_ = 0;
}

void SpaceAllocator::SetRecordedCount(uint32_t region, uint32_t page_count) {
  CHECK(!cache_.contains(region));
  used_page_count_ = used_page_count_ + page_count - recorded_counts_[region];
  recorded_counts_[region] = page_count;
}

void SpaceAllocator::AddRegion(uint32_t region, RegionBitmap recorded_pages) {
  recorded_pages.resize(GetRegionSize(region));
  SetRecordedCount(region, recorded_pages.count());
  Region& state = cache_[region];
  state.free_pages = ~recorded_pages;
  state.free_count = GetRegionSize(region) - recorded_counts_[region];
  state.recorded_pages = std::move(recorded_pages);
}

SpaceAllocator::Region& SpaceAllocator::GetCachedOrEmptyRegion(uint32_t region) {
  if (const auto position = cache_.find(region); position != cache_.end()) return position->second;
  CHECK(!NeedsBitmap(region));
  AddRegion(region, {});
  return cache_.at(region);
}

void SpaceAllocator::SetFreeCount(Region& state, uint32_t free_count) {
  if (free_count > state.free_count) state.search_starts.fill(0);
  used_page_count_ = used_page_count_ + state.free_count - free_count;
  state.free_count = free_count;
}

void SpaceAllocator::TakeRuns(uint32_t region, int size_class, Allocation& allocation) {
  Region& state = GetCachedOrEmptyRegion(region);
  RegionBitmap& free_pages = state.free_pages;
  const uint64_t first_page = uint64_t{region} * kRegionPageCount;
  uint32_t min_start = std::max(allocation.min_page, first_page) - first_page;
  uint32_t& search_start = state.search_starts[size_class];
  uint32_t& start = min_start > search_start ? min_start : search_start;
  const uint32_t min_count = 1U << size_class;
  while (allocation.missing_count > 0 && state.free_count >= min_count &&
         start < free_pages.size()) {
    if (!free_pages[start]) {
      start = std::min(free_pages.find_next(start), free_pages.size());
      continue;
    }
    const uint64_t max_count = std::min(std::max<uint64_t>(allocation.missing_count, min_count),
                                        free_pages.size() - start);
    uint32_t count = 1;
    while (count < max_count && free_pages[start + count]) ++count;
    if (count >= min_count) {
      count = std::min<uint64_t>(count, allocation.missing_count);
      free_pages.reset(start, count);
      SetFreeCount(state, state.free_count - count);
      allocation.extents.push_back({first_page + start, count});
      allocation.missing_count -= count;
    }
    start += count;
  }
}

std::optional<Extents> SpaceAllocator::Allocate(uint64_t page_count, uint64_t min_page) {
  Allocation allocation{page_count, min_page};
  const uint32_t min_region = min_page / kRegionPageCount;
  const int size_class = std::min<int>(std::bit_width(page_count), kSizeClassCount) - 1;
  const auto take_from_cache = [&](int taken_class) {
    for (auto region = cache_.lower_bound(min_region);
         region != cache_.end() && allocation.missing_count > 0; ++region) {
      if (region->second.free_count > 0) TakeRuns(region->first, taken_class, allocation);
    }
  };
  take_from_cache(size_class);
  for (uint32_t region = std::max(first_empty_region_, min_region);
       allocation.missing_count > 0 && region < recorded_counts_.size(); ++region) {
    if (recorded_counts_[region] == 0 && !cache_.contains(region)) {
      TakeRuns(region, size_class, allocation);
    }
    if (region == first_empty_region_) ++first_empty_region_;
  }
  for (int smaller_class = size_class - 1; smaller_class >= 0; --smaller_class) {
    take_from_cache(smaller_class);
  }
  if (allocation.missing_count == 0) return std::move(allocation.extents);
  Release(allocation.extents);
  return std::nullopt;
}

void SpaceAllocator::Release(const Extents& extents) {
  for (const Extent& extent : extents) {
    Region& state = cache_.at(extent.GetRegion());
    SetPages(state.free_pages, extent, true);
    SetFreeCount(state, state.free_count + extent.page_count);
  }
}

void SpaceAllocator::MarkAllocated(Extent extent) {
  Region& state = GetCachedOrEmptyRegion(extent.GetRegion());
  uint32_t free_count = state.free_count;
  for (uint32_t i = 0; i < extent.page_count; ++i) {
    free_count -= state.free_pages.test_set(extent.first_page % kRegionPageCount + i, false);
  }
  SetFreeCount(state, free_count);
}

void SpaceAllocator::Record(Extent extent) {
  SetPages(GetCachedOrEmptyRegion(extent.GetRegion()).recorded_pages, extent, true);
  changed_regions_.insert(extent.GetRegion());
}

void SpaceAllocator::Unrecord(Extent extent) {
  SetPages(GetCachedOrEmptyRegion(extent.GetRegion()).recorded_pages, extent, false);
  changed_regions_.insert(extent.GetRegion());
  DeferRelease(extent);
}

void SpaceAllocator::DeferRelease(Extent extent) {
  Region& state = GetCachedOrEmptyRegion(extent.GetRegion());
  state.deferred_pages.resize(state.free_pages.size());
  SetPages(state.deferred_pages, extent, true);
}

void SpaceAllocator::FinishTransaction() {
  for (const uint32_t region : std::exchange(changed_regions_, {})) {
    recorded_counts_[region] = GetRecordedPages(region).count();
  }
  for (auto& [region, state] : cache_) {
    if (state.deferred_pages.empty()) continue;
    state.free_pages |= std::exchange(state.deferred_pages, {}) -= state.recorded_pages;
    SetFreeCount(state, state.free_pages.count());
  }
  first_empty_region_ = 0;
}

void SpaceAllocator::EvictRegions() {
  if (recorded_counts_.size() <= max_cached_count_) return;
  // A region that differs from its bitmap on the disk cannot be reloaded.
  std::vector<std::pair<uint32_t, uint32_t>> clean_regions;
  for (const auto& [region, state] : cache_) {
    if (!changed_regions_.contains(region) &&
        state.free_count + recorded_counts_[region] == GetRegionSize(region)) {
      clean_regions.emplace_back(state.free_count, region);
    }
  }
  std::ranges::sort(clean_regions);
  for (const auto& [free_count, region] : clean_regions) {
    if (cache_.size() > max_cached_count_ || free_count < kMinUsefulFreeCount) cache_.erase(region);
  }
  first_empty_region_ = 0;
}

std::vector<uint32_t> SpaceAllocator::PlanRefill(uint64_t needed_page_count) {
  EvictRegions();
  uint64_t cached_free_count = 0;
  for (const auto& [region, state] : cache_) cached_free_count += state.free_count;

  std::vector<std::pair<uint32_t, uint32_t>> candidates;
  for (uint32_t region = 0; region < recorded_counts_.size(); ++region) {
    const uint32_t free_count = GetRegionSize(region) - recorded_counts_[region];
    if (free_count > 0 && NeedsBitmap(region)) candidates.emplace_back(free_count, region);
  }
  std::vector<uint32_t> regions;
  for (std::ranges::make_heap(candidates); !candidates.empty(); candidates.pop_back()) {
    std::ranges::pop_heap(candidates);
    const auto [free_count, region] = candidates.back();
    const bool is_useful =
        cache_.size() + regions.size() < max_cached_count_ && free_count >= kMinUsefulFreeCount;
    if (!is_useful && cached_free_count >= std::max(needed_page_count, kMinCachedFreeCount)) break;
    regions.push_back(region);
    cached_free_count += free_count;
  }
  return regions;
}

}  // namespace wutong::store
