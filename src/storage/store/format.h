// The structures stored on a disk, except index nodes. docs/store-format.md describes them.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/block.h"
#include "base/codec.h"

namespace wutong::store {

inline constexpr uint32_t kFormatVersion = 2;
// The same structures, on a disk that holds a cluster map. Release 0.2.0 would ignore that map and
// serve the disk under an older one, so it must refuse the disk.
inline constexpr uint32_t kFormatVersionWithMap = 3;
// The same, and the journal's new batches have stamped frames.
inline constexpr uint32_t kFormatVersionWithStamps = 4;
inline constexpr uint32_t kLatestFormatVersion = kFormatVersionWithStamps;
inline constexpr size_t kPageSize = Buffer::kPageSize;
inline constexpr uint64_t kJournalOffset = 2 * kPageSize;
inline constexpr uint64_t kMaxDataPageCount = uint64_t{1} << 40;
// Blocks up to this size are stored in the index; larger ones in data pages.
inline constexpr size_t kMaxInlineSize = 512;
// Free space is tracked with one bitmap page per region of this many data pages.
inline constexpr uint32_t kRegionPageCount = 8 * kPageSize;

constexpr uint64_t CountPages(uint64_t size) { return (size + kPageSize - 1) / kPageSize; }
constexpr uint64_t CountDataPages(uint64_t block_size) {
  return block_size > kMaxInlineSize ? CountPages(block_size) : 0;
}

// A frame is an 8-byte magic, the payload's size and CRC32C, the payload, and zeros up to a page
// boundary.
inline constexpr size_t kFrameHeaderSize = 16;
inline constexpr std::string_view kSuperblockMagic = "WUTONGSB";
inline constexpr std::string_view kBatchMagic = "WUTONGJB";

Buffer EncodeFrame(std::string_view magic, std::span<const Buffer> payload);
// The size of the frame that `first_page` starts, or nullopt if it does not start with `magic`.
std::optional<uint64_t> GetFrameSize(std::string_view magic, const Buffer& first_page);
// Returns the payload, or nullopt if the frame is incomplete or damaged.
std::optional<Buffer> DecodeFrame(std::string_view magic, const Buffer& frame);

// Every page of the index, of the space map and of the manifest is stored in this many data pages.
inline constexpr size_t kPageCopyCount = 2;

// Locates the copies of such a page.
struct PagePointer {
  std::array<uint64_t, kPageCopyCount> pages{};
  uint64_t checksum = 0;

  friend bool operator==(const PagePointer&, const PagePointer&) = default;
};

uint64_t ComputePageChecksum(std::string_view page);

// The point between the batch `sequence` and the next. `offset` does not wrap around.
struct JournalPosition {
  // The later batches carry it. Each opening draws a new one, so that no replay can continue into
  // batches that an earlier replay has dropped.
  uint64_t journal_id = 0;
  uint64_t sequence = 0;
  uint64_t offset = 0;
};

// Written when a disk is formatted; only the version changes. It starts every format's superblock.
struct DiskLayout {
  uint32_t format_version = kFormatVersion;
  uint64_t cluster_id = 0;
  uint64_t disk_id = 0;
  uint64_t journal_bytes = 0;
  uint64_t data_page_count = 0;

  uint64_t GetPageOffset(uint64_t data_page) const {
    return kJournalOffset + journal_bytes + data_page * kPageSize;
  }
};

// Writing it commits a transaction.
struct Superblock {
  DiskLayout layout;
  uint64_t commit_number = 0;  // The copy with the highest one counts.
  JournalPosition replay_position;
  uint64_t durable_sequence = 0;     // The batches up to this one were durable at the commit.
  int64_t write_counter_offset = 0;  // Added to the journal's sequence number.
  std::optional<PagePointer> manifest;
};

// Consecutive data pages of one region.
struct Extent {
  uint64_t first_page = 0;
  uint32_t page_count = 0;

  uint32_t GetRegion() const { return first_page / kRegionPageCount; }
  friend bool operator==(const Extent&, const Extent&) = default;
};
using Extents = boost::container::small_vector<Extent, 1>;

// Returns the pages [skipped_count, skipped_count + page_count) of the concatenated `extents`.
Extents SliceExtents(const Extents& extents, uint64_t skipped_count, uint64_t page_count);
void AppendExtents(Extents& extents, const Extents& suffix);
void AppendExtents(Extents& extents, const PagePointer& pointer);

// A block, whose bytes are in `data` or else in `extents`, or a tombstone if `size` is 0. Version 0
// stands for neither.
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

constexpr bool IsValidVersion(Version version) {
  return version != 0 && version != std::numeric_limits<Version>::max();
}
// Whether the parts of `entry` agree with its size, and its pages are among `data_page_count`.
bool IsValidEntry(const Entry& entry, uint64_t data_page_count);

// One atomic change.
struct JournalRecord {
  static constexpr size_t kBaseFieldCount = 3;

  std::vector<std::pair<BlockRange, Entry>> entries;
  bool is_repair = false;
  std::vector<std::pair<GroupId, Version>> floors;
  // Of the data of the entries that have extents. Earlier releases wrote none.
  std::optional<uint64_t> data_hash;
};

// Starts the payload of a batch; the records follow.
struct BatchHeader {
  static constexpr size_t kBaseFieldCount = 3;

  uint64_t journal_id = 0;
  uint64_t sequence = 0;
  uint32_t record_count = 0;
  std::optional<uint64_t> records_hash;  // Of the rest of the payload. Earlier releases wrote none.
};

// These detect a torn batch. CRC32C cannot: it is equal for all data of one size that consists of
// records which end with their own CRC32C, so the sectors of an older file can satisfy it.
uint64_t ExtendDataHash(std::optional<uint64_t> hash, const Buffer& data);
uint64_t ComputeRecordsHash(std::span<const Buffer> segments);

// The contribution of a block or tombstone to the digests that contain `range.first`.
uint64_t ComputeDigestTerm(BlockRange range, Version version);

// Fixed-width structures are stored as their little-endian bytes in memory.
template <typename T>
concept FixedWidth = std::has_unique_object_representations_v<T>;

template <FixedWidth T>
T LoadFixed(const char* input) {
  T value;
  std::memcpy(&value, input, sizeof(T));
  return value;
}

// Returns the end of the output.
template <FixedWidth T>
char* StoreFixed(char* output, const T& value) {
  std::memcpy(output, &value, sizeof(T));
  return output + sizeof(T);
}

}  // namespace wutong::store
