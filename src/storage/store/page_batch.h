#pragma once

#include <array>

#include "store/store_disk.h"

namespace wutong::store {

// The pages that one transaction writes. They are allocated together, so that each copy of the
// batch takes few disk requests.
class PageBatch {
 public:
  explicit PageBatch(StoreDisk& disk) : disk_(disk) {}

  uint64_t GetCapacity() const { return pages_[0].size(); }
  // Adds capacity. Every copy has the same number of pages.
  void AddExtents(const std::array<Extents, kPageCopyCount>& copies);

  // Takes the next page for `contents`, which are padded with zeros.
  PagePointer AddPage(std::string_view contents);
  // Writes the added pages if they are enough for a large request.
  Task<Result<>> WriteIfLarge();
  // Writes the remaining pages and flushes the disk. The whole capacity must be in use.
  Task<Result<>> Finish();

 private:
  Task<Result<>> WriteBufferedPages(bool is_durable);

  StoreDisk& disk_;
  std::array<std::vector<uint64_t>, kPageCopyCount> pages_;
  size_t written_count_ = 0;
  size_t added_count_ = 0;
  std::vector<Buffer> segments_;  // Hold the pages from `written_count_` on.
};

}  // namespace wutong::store
