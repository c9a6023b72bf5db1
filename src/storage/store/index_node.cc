#include "store/index_node.h"

#include <algorithm>
#include <ranges>

#include "base/bit_mixing.h"

namespace wutong::store {
namespace {

// The value of a block is its version and size, its checksums, and its data or extents.
constexpr size_t kChecksumsOffset = sizeof(Version) + sizeof(uint32_t);
// An extent is the page count minus 1 in the low byte, and the first page above it.
constexpr size_t kExtentSize = 6;
static_assert(CountPages(kMaxBlockSize) <= 256 && kMaxDataPageCount <= uint64_t{1} << 40);

constexpr size_t GetContentsOffset(uint32_t block_size) {
  const size_t chunk_count = (block_size + kChecksumChunkSize - 1) / kChecksumChunkSize;
  return kChecksumsOffset + chunk_count * sizeof(uint32_t);
}
static_assert(IndexRow::kOverhead + GetContentsOffset(kMaxBlockSize) +
                  CountPages(kMaxBlockSize) * kExtentSize <
              IndexNode::kCapacity / 2);

std::array<uint8_t, 4> ComputeFilterBits(BlockNumber number) {
  return std::bit_cast<std::array<uint8_t, 4>>(static_cast<uint32_t>(MixBits(number)));
}

uint32_t GetBlockSize(const IndexRow& row) {
  return row.IsTombstone() ? 0 : LoadFixed<uint32_t>(row.value.data() + sizeof(Version));
}

bool IsValidLeafRow(const IndexRow& row, uint64_t data_page_count) {
  if (row.IsTombstone()) return true;
  if (row.value.size() < kChecksumsOffset) return false;
  const uint32_t size = GetBlockSize(row);
  if (size == 0 || row.value.size() < GetContentsOffset(size)) return false;
  const size_t contents_size = row.value.size() - GetContentsOffset(size);
  if (size <= kMaxInlineSize) return contents_size == size;
  return contents_size % kExtentSize == 0 &&
         IsValidEntry(row.GetEntryWithoutData(), data_page_count);
}

void AddLeafRow(Subtree& leaf, const IndexRow& row) {
  const Version version = row.GetVersion();
  leaf.last = row.number;
  if (row.IsTombstone()) leaf.oldest_tombstone = std::min(leaf.oldest_tombstone, version);
  leaf.newest_version = std::max(leaf.newest_version, version);
  leaf.digest ^= ComputeDigestTerm({row.number, 1}, version);
  leaf.data_page_count += CountDataPages(GetBlockSize(row));
  for (const uint8_t bit : ComputeFilterBits(row.number))
    leaf.filter[bit / 64] |= uint64_t{1} << bit % 64;
}

void AddChild(Subtree& parent, const Subtree& child) {
  parent.last = child.last;
  parent.oldest_tombstone = std::min(parent.oldest_tombstone, child.oldest_tombstone);
  parent.newest_version = std::max(parent.newest_version, child.newest_version);
  parent.digest ^= child.digest;
  parent.data_page_count += child.data_page_count;
  parent.node_count += child.node_count;
  for (size_t i = 0; i < parent.filter.size(); ++i) parent.filter[i] |= child.filter[i];
}

}  // namespace

bool Subtree::MayContain(BlockNumber number) const {
  const auto is_set = [this](uint8_t bit) { return (filter[bit / 64] >> bit % 64 & 1) != 0; };
  return GetRange().Contains(number) && std::ranges::all_of(ComputeFilterBits(number), is_set);
}

Entry IndexRow::GetEntryWithoutData() const {
  Entry entry{GetVersion(), GetBlockSize(*this)};
  size_t offset = kChecksumsOffset;
  for (; offset < GetContentsOffset(entry.size); offset += sizeof(uint32_t)) {
    entry.checksums.push_back(LoadFixed<uint32_t>(value.data() + offset));
  }
  for (; entry.size > kMaxInlineSize && offset < value.size(); offset += kExtentSize) {
    uint64_t packed = 0;
    std::memcpy(&packed, value.data() + offset, kExtentSize);
    entry.extents.push_back({packed >> 8, static_cast<uint32_t>(packed & 0xff) + 1});
  }
  return entry;
}

size_t GetMaxLeafValueSize(const Entry& entry) {
  if (entry.size == 0) return sizeof(Version);
  return GetContentsOffset(entry.size) +
         (entry.size > kMaxInlineSize ? CountPages(entry.size) * kExtentSize : entry.size);
}

char* EncodeLeafValue(const Entry& entry, char* output) {
  output = StoreFixed(output, entry.version);
  if (entry.size == 0) return output;
  output = StoreFixed(output, entry.size);
  for (const uint32_t checksum : entry.checksums) output = StoreFixed(output, checksum);
  if (entry.size <= kMaxInlineSize) return std::copy_n(entry.data.data(), entry.size, output);
  CHECK(!entry.extents.empty());
  for (const Extent& extent : entry.extents) {
    const uint64_t packed = (extent.first_page << 8) | (extent.page_count - 1);
    std::memcpy(output, &packed, kExtentSize);
    output += kExtentSize;
  }
  return output;
}

IndexNode::IndexNode(uint32_t level, std::span<const IndexRow> rows) {
  size_t size = kHeaderSize;
  for (const IndexRow& row : rows) size += row.GetStoredSize();
  CHECK(!rows.empty() && size <= kPageSize);
  bytes_ = Buffer::Allocate(size);
  char* const start = bytes_.GetMutableData();
  char* numbers = StoreFixed(StoreFixed(start, level), static_cast<uint32_t>(rows.size()));
  char* value_ends = numbers + rows.size() * sizeof(BlockNumber);
  char* values = value_ends + rows.size() * sizeof(uint16_t);
  for (const IndexRow& row : rows) {
    numbers = StoreFixed(numbers, row.number);
    values = std::copy_n(row.value.data(), row.value.size(), values);
    value_ends = StoreFixed(value_ends, static_cast<uint16_t>(values - start));
  }
}

bool IndexNode::IsValid(const Subtree& subtree, uint64_t data_page_count) const {
  if (GetLevel() != subtree.level || GetRowCount() == 0 || GetValueStart(0) > kPageSize ||
      GetNumber(0) != subtree.first) {
    return false;
  }
  BlockNumber last = 0;
  for (size_t index = 0; index < GetRowCount(); ++index) {
    if (GetValueStart(index + 1) < GetValueStart(index) || GetValueStart(index + 1) > kPageSize ||
        (index > 0 && GetNumber(index) <= last)) {
      return false;
    }
    const IndexRow row = GetRow(index);
    if (subtree.level == 0) {
      if (!IsValidLeafRow(row, data_page_count)) return false;
      last = row.number;
      continue;
    }
    if (row.value.size() != sizeof(Subtree)) return false;
    const Subtree child = row.GetChild();
    if (child.first != row.number || child.last < child.first || child.level != subtree.level - 1) {
      return false;
    }
    last = child.last;
  }
  return last == subtree.last;
}

Result<IndexNode> IndexNode::Decode(const Buffer& page, const Subtree& subtree,
                                    uint64_t data_page_count) {
  const IndexNode node(page);
  if (!node.IsValid(subtree, data_page_count)) {
    return MakeError(ErrorCode::kCorrupt, "malformed index node: first={:#x} last={:#x} level={}",
                     subtree.first, subtree.last, subtree.level);
  }
  // An aligned page takes twice its size in memory.
  return IndexNode(
      Buffer::CopyFrom(page.GetView().substr(0, node.GetValueStart(node.GetRowCount()))));
}

Entry IndexNode::GetEntry(size_t index) const {
  const IndexRow row = GetRow(index);
  Entry entry = row.GetEntryWithoutData();
  if (entry.size <= kMaxInlineSize) {
    entry.data = Buffer::CopyFrom(row.value.substr(row.value.size() - entry.size));
  }
  return entry;
}

size_t IndexNode::FindLowerBound(BlockNumber number) const {
  const auto indexes = std::views::iota(size_t{0}, GetRowCount());
  const auto is_below = [&](size_t index) { return GetNumber(index) < number; };
  return std::ranges::partition_point(indexes, is_below) - indexes.begin();
}

size_t IndexNode::FindFloor(BlockNumber number) const {
  const size_t index = FindLowerBound(number);
  return index == 0 || (index < GetRowCount() && GetNumber(index) == number) ? index : index - 1;
}

Subtree IndexNode::Summarize() const {
  Subtree subtree{.first = GetNumber(0), .level = GetLevel()};
  for (size_t index = 0; index < GetRowCount(); ++index) {
    const IndexRow row = GetRow(index);
    subtree.level == 0 ? AddLeafRow(subtree, row) : AddChild(subtree, row.GetChild());
  }
  return subtree;
}

}  // namespace wutong::store
