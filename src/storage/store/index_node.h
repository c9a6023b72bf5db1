// The nodes of the index, which is one copy-on-write B+tree for each group.
#pragma once

#include <span>
#include <string_view>

#include "store/format.h"

namespace wutong::store {

// Locates a node, and summarizes the rows in and below it.
struct Subtree {
  BlockNumber first = 0;
  BlockNumber last = 0;
  Version oldest_tombstone = std::numeric_limits<Version>::max();
  Version newest_version = 0;
  uint64_t digest = 0;
  uint64_t data_page_count = 0;
  uint32_t node_count = 1;
  uint32_t level = 0;  // 0 for a leaf.
  // A Bloom filter, so that the lookup of a new name in a large directory reads no leaf.
  std::array<uint64_t, 4> filter{};
  PagePointer pointer;

  BlockRange GetRange() const { return {first, last - first + 1}; }
  bool MayContain(BlockNumber number) const;
  bool HasTombstones() const { return oldest_tombstone < std::numeric_limits<Version>::max(); }
};

// In a leaf, a block or tombstone. In an inner node, a child and its first number. The value
// belongs to the node or buffer that it came from.
struct IndexRow {
  static constexpr size_t kOverhead = sizeof(BlockNumber) + sizeof(uint16_t);

  BlockNumber number = 0;
  std::string_view value;

  size_t GetStoredSize() const { return kOverhead + value.size(); }

  Subtree GetChild() const { return LoadFixed<Subtree>(&value.front()); }

  Version GetVersion() const { return LoadFixed<Version>(&value.front()); }
  bool IsTombstone() const { return value.size() == sizeof(Version); }
  // Leaves `data` empty, also for an inline block.
  Entry GetEntryWithoutData() const;
};

// An upper bound, also for an entry whose data pages are still to be allocated.
size_t GetMaxLeafValueSize(const Entry& entry);
inline size_t GetMaxRowSize(const Entry& entry) {
  return IndexRow::kOverhead + GetMaxLeafValueSize(entry);
}
// Returns the end of the output. An entry above kMaxInlineSize must have its extents.
char* EncodeLeafValue(const Entry& entry, char* output);

// Rows in ascending order, in the layout that they have on the disk. Copies share their storage.
class IndexNode {
 public:
  static constexpr size_t kHeaderSize = 8;
  // For the stored sizes of the rows. Every row takes less than half of it.
  static constexpr size_t kCapacity = kPageSize - kHeaderSize;

  // `rows` must not be empty.
  IndexNode(uint32_t level, std::span<const IndexRow> rows);
  // Fails with kCorrupt unless `page` is well-formed, and agrees with `subtree`.
  static Result<IndexNode> Decode(const Buffer& page, const Subtree& subtree,
                                  uint64_t data_page_count);

  std::string_view GetBytes() const { return bytes_.GetView(); }
  uint32_t GetLevel() const { return LoadFixed<uint32_t>(bytes_.data()); }
  size_t GetRowCount() const { return LoadFixed<uint32_t>(bytes_.data() + sizeof(uint32_t)); }
  BlockNumber GetNumber(size_t index) const {
    return LoadFixed<BlockNumber>(bytes_.data() + kHeaderSize + index * sizeof(BlockNumber));
  }
  IndexRow GetRow(size_t index) const {
    const size_t start = GetValueStart(index);
    return {GetNumber(index), {bytes_.data() + start, GetValueStart(index + 1) - start}};
  }
  // Of a leaf.
  Entry GetEntry(size_t index) const;

  // The index of the first row whose number is at least `number`, or the row count.
  size_t FindLowerBound(BlockNumber number) const;
  // The index of the last row whose number is at most `number`, or 0.
  size_t FindFloor(BlockNumber number) const;

  // Leaves the pointer unset.
  Subtree Summarize() const;

 private:
  explicit IndexNode(Buffer bytes) : bytes_(std::move(bytes)) {}

  // With the row count as `index`, returns the end of the last value.
  size_t GetValueStart(size_t index) const {
    const size_t row_count = GetRowCount();
    if (index == 0) return kHeaderSize + row_count * IndexRow::kOverhead;
    return LoadFixed<uint16_t>(bytes_.data() + kHeaderSize + row_count * sizeof(BlockNumber) +
                               (index - 1) * sizeof(uint16_t));
  }
  bool IsValid(const Subtree& subtree, uint64_t data_page_count) const;

  Buffer bytes_;
};

}  // namespace wutong::store
