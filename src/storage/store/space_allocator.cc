#include "store/space_allocator.h"

#include <algorithm>
#include <bit>

namespace wutong::store {
namespace {

constexpr size_t kBitmapSize = kRegionPageCount / 8;
// Unless space is short, a region with fewer free pages is not worth caching.
constexpr uint32_t kMinUsefulFreeCount = kRegionPageCount / 32;
constexpr uint64_t kMinCachedFreeCount = 64 * kMiB / kPageSize;

}  // namespace

Buffer EncodeRegionBitmap(const RegionBitmap& bitmap) {
  std::array<uint64_t, kBitmapSize / 8> words{};
  boost::to_block_range(bitmap, words.begin());
  return Buffer::CopyFrom({reinterpret_cast<const char*>(words.data()), kBitmapSize});
}

Result<RegionBitmap> DecodeRegionBitmap(const Buffer& value) {
  if (!value.empty() && value.size() != kBitmapSize) {
    return MakeError(ErrorCode::kCorrupt, "region bitmap has {} bytes, expected {}", value.size(),
                     kBitmapSize);
  }
  std::array<uint64_t, kBitmapSize / 8> words{};
  std::copy_n(value.data(), value.size(), reinterpret_cast<char*>(words.data()));
  return RegionBitmap(words.begin(), words.end());
}

SpaceAllocator::SpaceAllocator(uint64_t page_count, size_t memory_budget_bytes,
                               const RegionUsage& usage)
    : page_count_(page_count),
      max_cached_count_(std::max<size_t>(memory_budget_bytes / (2 * kBitmapSize), 1)),
      indexed_counts_((page_count + kRegionPageCount - 1) / kRegionPageCount) {
  FinishCheckpoint(usage);
}

uint32_t SpaceAllocator::GetRegionSize(uint32_t region) const {
  return std::min<uint64_t>(page_count_ - uint64_t{region} * kRegionPageCount, kRegionPageCount);
}

void SpaceAllocator::AddRegion(uint32_t region, const RegionBitmap& used_pages) {
  Region& state = cache_[region];
  state.free_pages = ~used_pages;
  state.free_pages.resize(GetRegionSize(region));
  state.free_count = state.free_pages.count();
}

SpaceAllocator::Region& SpaceAllocator::GetCachedOrEmptyRegion(uint32_t region) {
  CHECK(!NeedsBitmap(region));
  if (!cache_.contains(region)) AddRegion(region, RegionBitmap(kRegionPageCount));
  return cache_.at(region);
}

void SpaceAllocator::SetFreeCount(Region& state, uint32_t free_count) {
  if (free_count > state.free_count) state.search_starts.fill(0);
  used_page_count_ = used_page_count_ + state.free_count - free_count;
  state.free_count = free_count;
}

void SpaceAllocator::TakeRuns(uint32_t region, int size_class, uint64_t& page_count,
                              Extents& extents) {
  Region& state = GetCachedOrEmptyRegion(region);
  RegionBitmap& free_pages = state.free_pages;
  uint32_t& start = state.search_starts[size_class];
  const uint32_t min_count = 1U << size_class;
  while (page_count > 0 && state.free_count >= min_count && start < free_pages.size()) {
    if (!free_pages[start]) {
      start = std::min(free_pages.find_next(start), free_pages.size());
      continue;
    }
    const uint64_t max_count =
        std::min(std::max<uint64_t>(page_count, min_count), free_pages.size() - start);
    uint32_t count = 1;
    while (count < max_count && free_pages[start + count]) ++count;
    if (count >= min_count) {
      count = std::min<uint64_t>(count, page_count);
      free_pages.reset(start, count);
      SetFreeCount(state, state.free_count - count);
      extents.push_back({uint64_t{region} * kRegionPageCount + start, count});
      page_count -= count;
    }
    start += count;
  }
}

std::optional<Extents> SpaceAllocator::Allocate(uint64_t page_count) {
  Extents extents;
  const int size_class = std::min<int>(std::bit_width(page_count), kSizeClassCount) - 1;
  const auto take_from_cache = [&](int taken_class) {
    for (auto region = cache_.begin(); region != cache_.end() && page_count > 0; ++region) {
      if (region->second.free_count > 0) TakeRuns(region->first, taken_class, page_count, extents);
    }
  };
  take_from_cache(size_class);
  for (; page_count > 0 && first_empty_region_ < indexed_counts_.size(); ++first_empty_region_) {
    if (indexed_counts_[first_empty_region_] == 0 && !cache_.contains(first_empty_region_)) {
      TakeRuns(first_empty_region_, size_class, page_count, extents);
    }
  }
  for (int smaller_class = size_class - 1; smaller_class >= 0; --smaller_class) {
    take_from_cache(smaller_class);
  }
  if (page_count == 0) return extents;
  Release(extents);
  return std::nullopt;
}

void SpaceAllocator::Release(const Extents& extents) {
  for (const Extent& extent : extents) {
    Region& state = cache_.at(extent.first_page / kRegionPageCount);
    state.free_pages.set(extent.first_page % kRegionPageCount, extent.page_count, true);
    SetFreeCount(state, state.free_count + extent.page_count);
  }
}

void SpaceAllocator::MarkAllocated(const Extents& extents) {
  for (const Extent& extent : extents) {
    Region& state = GetCachedOrEmptyRegion(extent.first_page / kRegionPageCount);
    // An interrupted checkpoint may have marked the pages already.
    state.free_pages.reset(extent.first_page % kRegionPageCount, extent.page_count);
    SetFreeCount(state, state.free_pages.count());
  }
}

void SpaceAllocator::DeferRelease(const Extents& extents) {
  for (const Extent& extent : extents) {
    const auto position = cache_.find(extent.first_page / kRegionPageCount);
    if (position == cache_.end()) continue;
    Region& state = position->second;
    state.deferred_pages.resize(state.free_pages.size());
    state.deferred_pages.set(extent.first_page % kRegionPageCount, extent.page_count, true);
  }
}

void SpaceAllocator::FinishCheckpoint(const RegionUsage& changed_usage) {
  for (const auto& [region, count] : changed_usage) {
    const uint32_t previous_count = std::exchange(indexed_counts_.at(region), count);
    if (!cache_.contains(region)) used_page_count_ = used_page_count_ + count - previous_count;
  }
  for (auto& [region, state] : cache_) {
    if (state.deferred_pages.empty()) continue;
    state.free_pages |= std::exchange(state.deferred_pages, {});
    SetFreeCount(state, state.free_pages.count());
  }
  first_empty_region_ = 0;
}

void SpaceAllocator::EvictRegions() {
  if (indexed_counts_.size() <= max_cached_count_) return;
  // A bitmap that differs from the index cannot be reloaded.
  std::vector<std::pair<uint32_t, uint32_t>> clean_regions;
  for (const auto& [region, state] : cache_) {
    if (state.free_count + indexed_counts_[region] == GetRegionSize(region)) {
      clean_regions.emplace_back(state.free_count, region);
    }
  }
  std::ranges::sort(clean_regions);
  for (const auto& [free_count, region] : clean_regions) {
    if (cache_.size() > max_cached_count_ || free_count < kMinUsefulFreeCount) cache_.erase(region);
  }
}

std::vector<uint32_t> SpaceAllocator::PlanRefill(uint64_t needed_page_count) {
  EvictRegions();
  uint64_t cached_free_count = 0;
  for (const auto& [region, state] : cache_) cached_free_count += state.free_count;

  std::vector<std::pair<uint32_t, uint32_t>> candidates;
  for (uint32_t region = 0; region < indexed_counts_.size(); ++region) {
    const uint32_t free_count = GetRegionSize(region) - indexed_counts_[region];
    if (free_count > 0 && NeedsBitmap(region)) candidates.emplace_back(free_count, region);
  }
  std::ranges::sort(candidates, std::greater());
  std::vector<uint32_t> regions;
  for (const auto& [free_count, region] : candidates) {
    const bool is_useful =
        cache_.size() + regions.size() < max_cached_count_ && free_count >= kMinUsefulFreeCount;
    if (!is_useful && cached_free_count >= std::max(needed_page_count, kMinCachedFreeCount)) break;
    regions.push_back(region);
    cached_free_count += free_count;
  }
  return regions;
}

}  // namespace wutong::store
