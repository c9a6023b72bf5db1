#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/buffer.h"

namespace wutong::fs {

// Disjoint pieces of a file's contents in memory, by offset.
class ByteRanges {
 public:
  // Replaces whatever `data` overlaps.
  void Insert(uint64_t offset, Buffer data);
  // Inserts the parts of `other` that lie in [begin, end).
  void InsertFrom(const ByteRanges& other, uint64_t begin = 0, uint64_t end = UINT64_MAX);
  // Removes and returns everything below `offset`.
  ByteRanges ExtractPrefix(uint64_t offset);
  // Returns [begin, end) as consecutive buffers, with zeros in the gaps.
  std::vector<Buffer> GetBytes(uint64_t begin, uint64_t end) const;

  const std::map<uint64_t, Buffer>& GetPieces() const { return pieces_; }
  bool IsEmpty() const { return pieces_.empty(); }
  uint64_t GetBegin() const { return IsEmpty() ? 0 : pieces_.begin()->first; }
  uint64_t GetEnd() const {
    return IsEmpty() ? 0 : pieces_.rbegin()->first + pieces_.rbegin()->second.size();
  }
  size_t GetByteCount() const { return byte_count_; }
  size_t GetMemoryUsage() const { return byte_count_ + (128 * pieces_.size()); }

 private:
  // Makes `offset` a boundary between pieces.
  void SplitAt(uint64_t offset);

  std::map<uint64_t, Buffer> pieces_;
  size_t byte_count_ = 0;
};

}  // namespace wutong::fs
