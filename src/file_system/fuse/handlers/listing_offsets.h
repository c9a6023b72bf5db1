#pragma once

#include <map>
#include <vector>

#include "base/posix_errno.h"

namespace wutong::fuse {

// Numbers the offsets of one listing, because telldir(3) of a 32-bit program returns only 32 bits.
class ListingOffsets {
 public:
  uint64_t AddOffset(uint64_t offset) {
    const auto [entry, is_new] = indexes_.try_emplace(offset, offsets_.size());
    if (is_new) offsets_.push_back(offset);
    return entry->second;
  }
  Result<uint64_t> GetOffset(uint64_t index) const {
    if (index >= offsets_.size()) return MakePosixError(EINVAL);
    return offsets_[index];
  }
  const std::vector<uint64_t>& GetOffsets() const { return offsets_; }

 private:
  std::vector<uint64_t> offsets_{0};
  std::map<uint64_t, uint64_t> indexes_;
};

}  // namespace wutong::fuse
