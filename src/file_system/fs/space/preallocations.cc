#include "fs/space/preallocations.h"

#include <boost/icl/interval_set.hpp>

namespace wutong::fs {

struct Preallocations::File {
  using Range = boost::icl::right_open_interval<uint64_t>;

  Range MakeRange(std::optional<uint64_t> offset, uint64_t size) const {
    const uint64_t begin = offset ? *offset : ranges.begin()->lower();
    return {begin, begin + size};
  }

  boost::icl::interval_set<uint64_t, std::less, Range> ranges;  // Not empty.
};

void Preallocations::AddRange(InodeNumber inode, uint64_t offset, uint64_t size) {
  if (size == 0) return;
  byte_count_ += CountUnreservedBytes(inode, offset, size);
  std::shared_ptr<File>& file = files_[inode];
  if (!file) file = std::make_shared<File>();
  file->ranges.add(file->MakeRange(offset, size));
}

void Preallocations::RemoveRange(InodeNumber inode, std::optional<uint64_t> offset, uint64_t size) {
  // Bounds the memory. Beyond it, bytes that are written within a range stay reserved.
  constexpr size_t kMaxRangeCount = 16384;
  const auto found = files_.find(inode);
  if (found == files_.end()) return;
  auto& ranges = found->second->ranges;
  const File::Range range = found->second->MakeRange(offset, size);
  const uint64_t reserved_bytes = size - CountUnreservedBytes(inode, offset, size);
  const size_t max_count = std::max(ranges.iterative_size(), kMaxRangeCount);
  if (ranges.subtract(range).iterative_size() > max_count) {
    ranges.add(range);
  } else {
    byte_count_ -= reserved_bytes;
  }
  if (ranges.empty()) files_.erase(found);
}

uint64_t Preallocations::CountUnreservedBytes(InodeNumber inode, std::optional<uint64_t> offset,
                                              uint64_t size) const {
  const auto found = files_.find(inode);
  if (found == files_.end()) return size;
  const File& file = *found->second;
  return size - boost::icl::length(file.ranges & file.MakeRange(offset, size));
}

}  // namespace wutong::fs
