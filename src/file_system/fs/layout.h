// The file system's stored structures and their addresses. See docs/file-system.md.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/block.h"
#include "fs/file_system.h"

namespace wutong::fs {

// Index 0 of each group is its GroupHeader. Metadata and file data have a region each; logs follow.
inline constexpr uint64_t kFirstMetadataIndex = uint64_t{1} << 28;
inline constexpr uint64_t kFirstDataIndex = uint64_t{1} << 47;
// Each present block is an InterruptedWrites.
inline constexpr BlockRange kInterruptedWriteRange{uint64_t{1} << 27, uint64_t{1} << 27};
// Names a lock only. It is held to move a directory to another parent.
inline constexpr BlockNumber kRenameLock = 2;

// The block count of a directory stripe and of a file's map range.
inline constexpr int kRangeBitCount = 24;
inline constexpr uint64_t kRangeSize = uint64_t{1} << kRangeBitCount;

// A data block holds bytes of one aligned window of one file. A map page lists the extents of 64.
inline constexpr uint64_t kWindowSize = kMaxBlockSize;
inline constexpr uint64_t kPageSpan = 64 * kWindowSize;
static_assert(kMaxFileSize == kPageSpan * kRangeSize);

inline constexpr size_t kMaxInlineDataSize = 8 * kKiB;
inline constexpr size_t kMaxInlineEntryCount = 64;
inline constexpr size_t kMaxExtendedAttributeBytes = 128 * kKiB;  // Per inode, names included.
inline constexpr uint32_t kMaxLinkCount = 65000;

struct GroupHeader {
  static constexpr uint8_t kFormatTag = 0x40;
  uint64_t next_metadata_index = kFirstMetadataIndex;
  uint64_t next_data_index = kFirstDataIndex;
};

// The indexes [first, end) that a group may hand out after `loss_count` losses of its contents.
// Each loss takes the header with it, so allocation continues in the untouched half of what
// remains.
struct IndexRange {
  uint64_t first = 0;
  uint64_t end = 0;
};
IndexRange GetAllocatableIndexes(bool is_for_data, uint32_t loss_count);

// Files whose writers on one node ended without a successful close.
struct InterruptedWrites {
  static constexpr uint8_t kFormatTag = 0x45;
  std::string node_name;
  Timestamp recovery_time;
  std::vector<std::pair<InodeNumber, std::string>> paths;
  uint64_t omitted_count = 0;  // Of files that did not fit in the block.
};

// File bytes [offset, offset + size) are at `block_offset` in `block`, which has `block_size`
// bytes.
struct Extent {
  uint64_t offset = 0;
  uint32_t size = 0;
  BlockNumber block = 0;
  uint32_t block_offset = 0;
  uint32_t block_size = 0;

  uint64_t GetEnd() const { return offset + size; }
};

struct MapPage {
  static constexpr uint8_t kFormatTag = 0x41;
  std::vector<Extent> extents;  // Disjoint and ascending.
};

// The map pages [first, end) of a file.
struct PageRange {
  uint32_t first = 0;
  uint32_t end = 0;
};
// `ranges` are ascending and disjoint.
bool ContainsPage(const std::vector<PageRange>& ranges, uint32_t index);

struct StoredEntry {
  std::string name;
  InodeNumber inode = 0;
  uint32_t type = 0;  // The S_IFMT bits.
};

struct Bucket {
  static constexpr uint8_t kFormatTag = 0x42;
  std::vector<StoredEntry> entries;

  const StoredEntry* FindEntry(std::string_view name) const;
};

// When one node last changed a shared directory.
struct DirectoryTime {
  static constexpr uint8_t kFormatTag = 0x43;
  Timestamp time;
};

struct Inode {
  static constexpr uint8_t kFormatTag = 0x44;

  InodeStatus status;
  std::map<std::string, std::string> extended_attributes;

  // Files and symbolic links. Contents are `inline_data` or extents, never both.
  Version data_version = 0;
  Buffer inline_data;
  MapPage first_page;
  BlockNumber map_range = 0;  // Page I > 0 is block `map_range + I`. 0 until one is needed.
  // Pages that were truncated or punched away. They read as empty until they have been freed. The
  // ranges are ascending, and neither overlap nor touch.
  std::vector<PageRange> stale_pages;

  // Directories. `parent` and `name` locate the directory's own entry.
  InodeNumber parent = 0;
  std::string name;
  uint64_t hash_seed = 0;
  Bucket inline_bucket;              // All entries, until the directory is striped.
  std::vector<BlockNumber> stripes;  // The first block of each; a power of two of them.
  BlockNumber time_range = 0;        // Node N's DirectoryTime is block `time_range + N`.

  bool IsDirectory() const;
  bool IsStriped() const { return !stripes.empty(); }
  bool IsPageStale(uint32_t index) const { return ContainsPage(stale_pages, index); }
  BlockRange GetTimeRange() const { return {time_range, kMaxNodeCount}; }
  // The ranges that belong to this inode: its stripes, time range and map range.
  std::vector<BlockRange> GetRanges() const;
};

// A name's position is a 62-bit keyed hash. It orders listings, and its top bits select the bucket.
inline constexpr int kPositionBitCount = 62;
uint64_t HashName(uint64_t hash_seed, std::string_view name);
inline uint64_t GetNamePosition(const Inode& directory, std::string_view name) {
  return HashName(directory.hash_seed, name);
}
// Counts through the buckets of all 2^`stripe_bit_count` stripes.
inline uint64_t GetBucketIndex(uint64_t position, int stripe_bit_count) {
  return position >> (kPositionBitCount - kRangeBitCount - stripe_bit_count);
}

struct BucketAddress {
  size_t stripe_index = 0;
  BlockNumber number = 0;
};
BucketAddress GetBucketAddress(const Inode& directory, uint64_t position);
// The block that holds `name` in the striped `directory`.
inline BlockNumber GetBucketNumber(const Inode& directory, std::string_view name) {
  return GetBucketAddress(directory, GetNamePosition(directory, name)).number;
}

}  // namespace wutong::fs
