#pragma once

#include <set>
#include <vector>

#include "store/page_batch.h"
#include "store/space_allocator.h"

namespace wutong::store {

// The space map's part of the manifest.
struct SpaceMapRoot {
  // Each page has the records of consecutive regions. Those of an absent page are empty.
  std::vector<std::optional<PagePointer>> table_pages;
  // Set when damage has left pages recorded that nothing refers to.
  bool has_leaked_pages = false;
};

// Keeps the allocator's bitmaps on the disk, and loads them as needed. One task at a time may use
// it.
class SpaceMap {
 public:
  // The most pages that the map of a disk can take, with all copies.
  static uint64_t CountMaxPages(uint64_t data_page_count);

  // The map starts empty.
  SpaceMap(StoreDisk& disk, SpaceAllocator& allocator);

  // Reads the map and the first regions. If that finds damage, the root has `has_leaked_pages` set.
  Task<Result<>> Load(SpaceMapRoot root);
  // Forgets the map on the disk, and makes every page free.
  void Clear();
  const SpaceMapRoot& GetRoot() const { return root_; }
  void RecordLeak() { root_.has_leaked_pages = true; }

  // Loads regions so that `page_count` pages can be allocated, if that many are free.
  Task<Result<>> Refill(uint64_t page_count);
  // Takes pages from `preferred_page` on if it can. Fails with kNoSpace.
  Task<Result<Extents>> Allocate(uint64_t page_count, uint64_t preferred_page = 0);

  // As those of SpaceAllocator.
  Task<Result<>> MarkAllocated(Extents extents);
  Task<Result<>> Record(Extents extents);
  Task<Result<>> DeferRelease(Extents extents);
  // Pages that the device has failed to read stay recorded, so that they are not used again.
  Task<Result<>> Unrecord(Extents extents);

  // Allocates and records `page_count` pages, and those that WriteChanges will add.
  Task<Result<>> AllocateBatch(uint64_t page_count, PageBatch& batch);
  // Adds the changed pages of the map to `batch`, and updates the root.
  Task<Result<>> WriteChanges(PageBatch& batch);

 private:
  struct RegionRecord {
    PagePointer bitmap;
    uint32_t recorded_count = 0;
    uint32_t bitmap_page_count = 0;  // 0 until the region is first used, and then 1.
  };
  static constexpr size_t kRecordsPerPage = kPageSize / sizeof(RegionRecord);

  Task<Result<>> LoadRegion(uint32_t region);
  Task<Result<>> LoadRegions(std::vector<uint32_t> regions);
  Task<Result<>> LoadTablePage(size_t table_index);
  Task<Result<>> UpdateExtents(Extents extents, void (SpaceAllocator::*update)(Extent));
  std::span<RegionRecord> GetRecords(size_t table_index);

  StoreDisk& disk_;
  SpaceAllocator& allocator_;
  SpaceMapRoot root_;
  std::vector<RegionRecord> records_;
  std::set<uint64_t> unreadable_pages_;
};

}  // namespace wutong::store
