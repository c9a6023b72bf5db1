#include "store/page_batch.h"

#include <algorithm>

namespace wutong::store {
namespace {

constexpr size_t kSegmentPageCount = 32;
// A larger request would delay the journal's.
constexpr size_t kRequestPageCount = 128;

}  // namespace

void PageBatch::AddExtents(const std::array<Extents, kPageCopyCount>& copies) {
  CHECK(added_count_ == 0);
  for (size_t copy = 0; copy < kPageCopyCount; ++copy) {
    for (const Extent& extent : copies[copy]) {
      for (uint32_t i = 0; i < extent.page_count; ++i)
        pages_[copy].push_back(extent.first_page + i);
    }
    CHECK(pages_[copy].size() == GetCapacity());
  }
}

PagePointer PageBatch::AddPage(std::string_view contents) {
  CHECK(added_count_ < GetCapacity() && contents.size() <= kPageSize);
  const size_t index_in_segment = (added_count_ - written_count_) % kSegmentPageCount;
  if (index_in_segment == 0) {
    const size_t page_count = std::min(kSegmentPageCount, GetCapacity() - added_count_);
    segments_.push_back(Buffer::AllocateAligned(page_count * kPageSize));
  }
  char* const page = segments_.back().GetMutableData() + index_in_segment * kPageSize;
  std::fill(std::ranges::copy(contents, page).out, page + kPageSize, 0);
  PagePointer pointer{.checksum = ComputePageChecksum({page, kPageSize})};
  for (size_t copy = 0; copy < kPageCopyCount; ++copy) {
    pointer.pages[copy] = pages_[copy][added_count_];
  }
  ++added_count_;
  return pointer;
}

Task<Result<>> PageBatch::WriteBufferedPages(bool is_durable) {
  std::vector<DiskWrite> writes;
  for (const std::vector<uint64_t>& pages : pages_) {
    for (size_t first = written_count_, end = first; first < added_count_; first = end) {
      const size_t index = first - written_count_;
      const size_t limit =
          std::min(added_count_, first + kSegmentPageCount - index % kSegmentPageCount);
      while (end < limit && pages[end] == pages[first] + (end - first)) ++end;
      AddDiskWrite(writes, disk_.GetLayout().GetPageOffset(pages[first]),
                   segments_[index / kSegmentPageCount].Slice(index % kSegmentPageCount * kPageSize,
                                                              (end - first) * kPageSize));
    }
  }
  written_count_ = added_count_;
  segments_.clear();
  return disk_.Write(std::move(writes), is_durable);
}

Task<Result<>> PageBatch::WriteIfLarge() {
  if (added_count_ - written_count_ < kRequestPageCount) co_return {};
  co_return co_await WriteBufferedPages(/*is_durable=*/false);
}

Task<Result<>> PageBatch::Finish() {
  CHECK(added_count_ == GetCapacity());
  return WriteBufferedPages(/*is_durable=*/true);
}

}  // namespace wutong::store
