#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/buffer.h"

namespace wutong::fs {

// The bytes [begin, end) of a file.
struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  friend bool operator==(const ByteRange&, const ByteRange&) = default;
};

// Disjoint pieces of a file's contents in memory, by offset.
class ByteRanges {
 public:
  // Replaces whatever `data` overlaps. Copies no bytes.
  void Insert(uint64_t offset, Buffer data);
  // Like Insert, for data that is kept. Copies where that joins small pieces, or frees a buffer
  // of which less than half is still in use.
  void InsertAndCompact(uint64_t offset, Buffer data);
  // Inserts the parts of `other` that lie in [begin, end).
  void InsertFrom(const ByteRanges& other, uint64_t begin = 0, uint64_t end = UINT64_MAX);
  // Removes and returns everything below `offset`.
  ByteRanges ExtractPrefix(uint64_t offset);

  // Returns [begin, end) as consecutive buffers, with zeros in the gaps.
  std::vector<Buffer> GetBytes(uint64_t begin, uint64_t end) const;
  // Returns the maximal contiguous ranges, ascending.
  std::vector<ByteRange> GetRuns() const;
  // Returns the bytes of all runs, without the gaps.
  Buffer ConcatenateRuns() const;
  // Returns the first offset from `offset` on that has data, or UINT64_MAX.
  uint64_t FindData(uint64_t offset) const;

  bool IsEmpty() const { return pieces_.empty(); }
  uint64_t GetBegin() const { return IsEmpty() ? 0 : pieces_.begin()->first; }
  uint64_t GetEnd() const {
    return IsEmpty() ? 0 : pieces_.rbegin()->first + pieces_.rbegin()->second.data.size();
  }
  size_t GetPieceCount() const { return pieces_.size(); }
  size_t GetByteCount() const { return byte_count_; }
  size_t GetMemoryUsage() const { return byte_count_ + (kBytesPerPiece * pieces_.size()); }

 private:
  static constexpr size_t kBytesPerPiece = 128;

  struct Piece {
    // Copies `data` if that frees more than it takes.
    void ShrinkStorage();

    Buffer data;
    size_t storage_size = 0;  // Of the buffer that `data` is a slice of.
  };

  // Makes `offset` a boundary between pieces.
  void SplitAt(uint64_t offset);

  std::map<uint64_t, Piece> pieces_;
  size_t byte_count_ = 0;
};

}  // namespace wutong::fs
