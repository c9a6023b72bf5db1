#include "store/space_map.h"

#include <algorithm>

#include "runtime/combinators.h"

namespace wutong::store {
namespace {

constexpr size_t kMaxConcurrentLoadCount = 16;
// Between the copies of a page, so that one run of bad sectors spares one of them.
constexpr uint64_t kCopyDistance = 16 * kMiB / kPageSize;

using BitmapWords = std::array<uint64_t, kPageSize / sizeof(uint64_t)>;

template <typename T>
std::string_view GetBytes(std::span<T> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

}  // namespace

uint64_t SpaceMap::CountMaxPages(uint64_t data_page_count) {
  const uint64_t region_count = CountRegions(data_page_count);
  return kPageCopyCount * (region_count + region_count / kRecordsPerPage + 1);
}

SpaceMap::SpaceMap(StoreDisk& disk, SpaceAllocator& allocator)
    : disk_(disk), allocator_(allocator) {
  Clear();
}

void SpaceMap::Clear() {
  allocator_.Clear();
  records_.assign(CountRegions(disk_.GetLayout().data_page_count), {});
  root_ = {};
  root_.table_pages.resize((records_.size() + kRecordsPerPage - 1) / kRecordsPerPage);
}

std::span<SpaceMap::RegionRecord> SpaceMap::GetRecords(size_t table_index) {
  const auto records = std::span(records_).subspan(table_index * kRecordsPerPage);
  return records.first(std::min(records.size(), kRecordsPerPage));
}

Task<Result<>> SpaceMap::LoadTablePage(size_t table_index) {
  const Buffer page =
      CO_TRY(co_await disk_.ReadPage(*root_.table_pages[table_index], CopySelection::kFirstValid));
  for (size_t index = 0; RegionRecord & record : GetRecords(table_index)) {
    record = LoadFixed<RegionRecord>(page.data() + index * sizeof(RegionRecord));
    const uint32_t region = table_index * kRecordsPerPage + index++;
    allocator_.SetRecordedCount(region,
                                std::min(record.recorded_count, allocator_.GetRegionSize(region)));
  }
  co_return {};
}

Task<Result<>> SpaceMap::Load(SpaceMapRoot root) {
  root.has_leaked_pages |= root.table_pages.size() != root_.table_pages.size();
  root_ = std::move(root);
  for (size_t index = 0; index < root_.table_pages.size() && !root_.has_leaked_pages; ++index) {
    if (root_.table_pages[index] && !co_await LoadTablePage(index)) RecordLeak();
  }
  if (!root_.has_leaked_pages) CO_TRY(co_await Refill(0));
  co_return disk_.GetStatus();
}

Task<Result<>> SpaceMap::LoadRegion(uint32_t region) {
  const Result<Buffer> page =
      co_await disk_.ReadPage(records_[region].bitmap, CopySelection::kFirstValid);
  CO_TRY(disk_.GetStatus());
  if (page) {
    const auto words = LoadFixed<BitmapWords>(page->data());
    allocator_.AddRegion(region, RegionBitmap(words.begin(), words.end()));
    co_return {};
  }
  // Any page of the region may be in use.
  allocator_.AddRegion(region, RegionBitmap(kRegionPageCount).set());
  allocator_.Record({uint64_t{region} * kRegionPageCount, allocator_.GetRegionSize(region)});
  RecordLeak();
  co_return {};
}

Task<Result<>> SpaceMap::LoadRegions(std::vector<uint32_t> regions) {
  while (!regions.empty()) {
    std::vector<Task<Result<>>> loads;
    for (; !regions.empty() && loads.size() < kMaxConcurrentLoadCount; regions.pop_back()) {
      loads.push_back(LoadRegion(regions.back()));
    }
    CO_TRY(co_await WhenAllSucceed(std::move(loads)));
  }
  co_return {};
}

Task<Result<>> SpaceMap::Refill(uint64_t page_count) {
  return LoadRegions(allocator_.PlanRefill(page_count));
}

Task<Result<Extents>> SpaceMap::Allocate(uint64_t page_count, uint64_t preferred_page) {
  std::optional<Extents> extents;
  if (preferred_page > 0) extents = allocator_.Allocate(page_count, preferred_page);
  while (!extents && !(extents = allocator_.Allocate(page_count))) {
    std::vector<uint32_t> regions = allocator_.PlanRefill(page_count);
    if (allocator_.GetUsedPageCount() + page_count > disk_.GetLayout().data_page_count) {
      co_return MakeError(ErrorCode::kNoSpace, "a checkpoint needs {} pages, but {} of {} are used",
                          page_count, allocator_.GetUsedPageCount(),
                          disk_.GetLayout().data_page_count);
    }
    CO_TRY(co_await LoadRegions(std::move(regions)));
  }
  co_return *std::move(extents);
}

Task<Result<>> SpaceMap::UpdateExtents(Extents extents, void (SpaceAllocator::*update)(Extent)) {
  std::set<uint32_t> regions;
  for (const Extent& extent : extents) {
    if (allocator_.NeedsBitmap(extent.GetRegion())) regions.insert(extent.GetRegion());
  }
  CO_TRY(co_await LoadRegions({regions.begin(), regions.end()}));
  for (const Extent& extent : extents) (allocator_.*update)(extent);
  co_return {};
}

Task<Result<>> SpaceMap::MarkAllocated(Extents extents) {
  return UpdateExtents(std::move(extents), &SpaceAllocator::MarkAllocated);
}

Task<Result<>> SpaceMap::Record(Extents extents) {
  return UpdateExtents(std::move(extents), &SpaceAllocator::Record);
}

Task<Result<>> SpaceMap::DeferRelease(Extents extents) {
  return UpdateExtents(std::move(extents), &SpaceAllocator::DeferRelease);
}

Task<Result<>> SpaceMap::Unrecord(Extents extents) {
  const uint64_t page_count = disk_.GetLayout().data_page_count;
  for (const Extent& extent : disk_.TakeUnreadableExtents()) {
    for (uint32_t i = 0; i < extent.page_count && unreadable_pages_.size() < page_count / 64; ++i) {
      unreadable_pages_.insert(extent.first_page + i);
    }
  }
  // The pointer of a lost page has passed no check.
  const auto is_outside = [&](const Extent& extent) { return extent.first_page >= page_count; };
  extents.erase(std::remove_if(extents.begin(), extents.end(), is_outside), extents.end());
  CO_TRY(co_await UpdateExtents(extents, &SpaceAllocator::Unrecord));
  for (const Extent& extent : extents) {
    for (auto page = unreadable_pages_.lower_bound(extent.first_page);
         page != unreadable_pages_.end() && *page < extent.first_page + extent.page_count; ++page) {
      allocator_.Record({*page, 1});
    }
  }
  co_return {};
}

Task<Result<>> SpaceMap::AllocateBatch(uint64_t page_count, PageBatch& batch) {
  const uint64_t distance = std::min(kCopyDistance, disk_.GetLayout().data_page_count / 8);
  std::set<uint32_t> regions;
  std::set<size_t> table_indexes;
  // Freeing the map's old pages and allocating its new ones can change further regions.
  while (true) {
    Extents replaced_pages;
    for (const uint32_t region : allocator_.GetChangedRegions()) {
      if (!regions.insert(region).second) continue;
      const RegionRecord& record = records_[region];
      if (record.bitmap_page_count > 0) AppendExtents(replaced_pages, record.bitmap);
      const size_t table_index = region / kRecordsPerPage;
      if (table_indexes.insert(table_index).second && root_.table_pages[table_index]) {
        AppendExtents(replaced_pages, *root_.table_pages[table_index]);
      }
    }
    if (!replaced_pages.empty()) {
      CO_TRY(co_await Unrecord(std::move(replaced_pages)));
      continue;
    }
    const uint64_t missing_count =
        page_count + regions.size() + table_indexes.size() - batch.GetCapacity();
    if (missing_count == 0) co_return {};
    std::array<Extents, kPageCopyCount> copies;
    for (uint64_t preferred_page = 0; Extents & extents : copies) {
      extents = CO_TRY(co_await Allocate(missing_count, preferred_page));
      for (const Extent& extent : extents) {
        allocator_.Record(extent);
        preferred_page = std::max(preferred_page, extent.first_page + distance);
      }
    }
    batch.AddExtents(copies);
  }
}

Task<Result<>> SpaceMap::WriteChanges(PageBatch& batch) {
  std::set<size_t> table_indexes;
  for (const uint32_t region : allocator_.GetChangedRegions()) {
    const RegionBitmap& bitmap = allocator_.GetRecordedPages(region);
    BitmapWords words{};
    boost::to_block_range(bitmap, words.begin());
    records_[region] = {batch.AddPage(GetBytes<uint64_t>(words)),
                        static_cast<uint32_t>(bitmap.count()), 1};
    table_indexes.insert(region / kRecordsPerPage);
    CO_TRY(co_await batch.WriteIfLarge());
  }
  for (const size_t index : table_indexes) {
    root_.table_pages[index] = batch.AddPage(GetBytes(GetRecords(index)));
    CO_TRY(co_await batch.WriteIfLarge());
  }
  co_return {};
}

}  // namespace wutong::store
