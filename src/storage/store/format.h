// The structures stored on the disk and in the index. docs/store-format.md describes them.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/block.h"
#include "base/codec.h"
#include "store/index.h"

namespace wutong::store {

inline constexpr uint32_t kFormatVersion = 1;
inline constexpr size_t kPageSize = Buffer::kPageSize;
inline constexpr uint64_t kSuperblockOffset = 0;
inline constexpr uint64_t kMarkerOffset = kPageSize;
inline constexpr uint64_t kJournalOffset = 2 * kPageSize;
// Blocks up to this size are stored in the index; larger ones in data pages.
inline constexpr size_t kMaxInlineSize = 512;
// Free space is tracked with one bitmap per region of this many data pages.
inline constexpr uint32_t kRegionPageCount = 32768;

constexpr uint64_t CountPages(uint64_t size) { return (size + kPageSize - 1) / kPageSize; }
constexpr uint64_t CountDataPages(uint64_t block_size) {
  return block_size > kMaxInlineSize ? CountPages(block_size) : 0;
}

// A frame is an 8-byte magic, the payload's size and CRC32C, the payload, and zeros up to a page
// boundary.
inline constexpr size_t kFrameHeaderSize = 16;
inline constexpr std::string_view kSuperblockMagic = "WUTONGSB";
inline constexpr std::string_view kMarkerMagic = "WUTONGCM";
inline constexpr std::string_view kBatchMagic = "WUTONGJB";

Buffer EncodeFrame(std::string_view magic, std::span<const Buffer> payload);
// The size of the frame that `first_page` starts, or nullopt if it does not start with `magic`.
std::optional<uint64_t> GetFrameSize(std::string_view magic, const Buffer& first_page);
// Returns the payload, or nullopt if the frame is incomplete or damaged.
std::optional<Buffer> DecodeFrame(std::string_view magic, const Buffer& frame);

struct Superblock {
  uint32_t format_version = kFormatVersion;  // First in every format version.
  uint64_t cluster_id = 0;
  uint64_t disk_id = 0;
  uint64_t journal_bytes = 0;
  uint64_t data_page_count = 0;

  uint64_t GetDataOffset() const { return kJournalOffset + journal_bytes; }
};

// Bounds the `checkpoint_number` of an index that matches the disk.
struct CheckpointMarker {
  uint64_t completed_number = 0;
  uint64_t started_number = 0;
};

// Consecutive data pages of one region.
struct Extent {
  uint64_t first_page = 0;
  uint32_t page_count = 0;

  friend bool operator==(const Extent&, const Extent&) = default;
};
using Extents = boost::container::small_vector<Extent, 1>;

// Returns the pages [skipped_count, skipped_count + page_count) of the concatenated `extents`.
Extents SliceExtents(const Extents& extents, uint64_t skipped_count, uint64_t page_count);

// A block, whose bytes are in `data` or else in `extents`, or a tombstone if `size` is 0.
struct Entry {
  Version version = 0;
  uint32_t size = 0;
  ChunkChecksums checksums;
  Extents extents;
  Buffer data;

  bool Supersedes(Version stored_version, bool is_repair) const {
    return version > stored_version || (is_repair && version == stored_version);
  }
};

// Whether the parts of `entry` agree with its size, and its pages are among `data_page_count`.
bool IsValidEntry(const Entry& entry, uint64_t data_page_count);
// Decodes a row of kBlockTable, and fails with kCorrupt unless it is valid. An absent row has
// version 0.
Result<Entry> DecodeEntry(Result<Buffer> row, uint64_t data_page_count);

// One atomic change.
struct JournalRecord {
  std::vector<std::pair<BlockRange, Entry>> entries;
  bool is_repair = false;
  std::vector<std::pair<GroupId, Version>> floors;
};

// Starts the payload of a batch; the records follow.
struct BatchHeader {
  uint64_t disk_id = 0;
  uint64_t sequence = 0;
  uint32_t record_count = 0;
};

// The point between the batch `sequence` and the next. `offset` does not wrap around.
struct JournalPosition {
  uint64_t sequence = 0;
  uint64_t offset = 0;
};

struct IndexHeader {
  uint64_t disk_id = 0;
  uint64_t checkpoint_number = 0;
  JournalPosition replay_position;
  uint64_t write_counter_offset = 0;  // Added to the journal's sequence number.
  uint64_t inline_bytes = 0;          // Of the rows that hold their block's data.
};

enum IndexTable : uint8_t {
  kHeaderTable,
  kGroupTable,
  kRegionUsageTable,
  kRegionBitmapTable,
  kDigestTable,
  kExpiryTable,
  kBlockTable,
};

inline constexpr IndexKey kHeaderKey{kHeaderTable};

constexpr IndexKey MakeBlockKey(BlockNumber number) { return {kBlockTable, 0, number}; }

// Names the digest of the aligned range of 2^`bit_count` numbers that contains `number`.
constexpr IndexKey MakeDigestKey(int bit_count, BlockNumber number) {
  return {kDigestTable, static_cast<uint64_t>(bit_count), number >> bit_count << bit_count};
}

// Orders single-block tombstones by group, then version, then number.
constexpr IndexKey MakeExpiryKey(BlockNumber number, Version version) {
  return {kExpiryTable, MakeBlockNumber(GetGroupId(number), version >> 16),
          (version << kBlockIndexBitCount) | GetBlockIndex(number)};
}

// The contribution of a block or tombstone to the digests that contain `range.first`.
uint64_t ComputeDigestTerm(BlockRange range, Version version);

// Decodes an index value; an absent one decodes as the default T.
template <typename T>
Result<T> DecodeRow(Result<Buffer> value) {
  Buffer bytes = TRY(std::move(value));
  return bytes.empty() ? T{} : Decode<T>(std::move(bytes));
}

}  // namespace wutong::store
