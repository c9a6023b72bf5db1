// The file system's stored structures and their addresses. See docs/file-system.md.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/block.h"
#include "fs/file_system.h"
#include "fs/space/regions.h"

namespace wutong::fs {

// Each present block is an InterruptedWrites.
inline constexpr BlockRange kInterruptedWriteRange{uint64_t{1} << 27, uint64_t{1} << 27};
// Names a lock only. It is held to move a directory to another parent.
inline constexpr BlockNumber kRenameLock = 2;
// Names a lock only. See fs/files/loss_index.h.
inline constexpr BlockNumber kLossIndexLock = 4;

// A data block holds bytes of one aligned window of one file. A map page lists the extents of 64.
inline constexpr uint64_t kWindowSize = kMaxBlockSize;
inline constexpr uint64_t kPageSpan = 64 * kWindowSize;
inline constexpr uint32_t kMaxPageCount = kMaxFileSize / kPageSpan;
// Few files exceed 256 GiB, so the others take only this many block numbers.
inline constexpr uint32_t kSmallMapPageCount = 1 << 12;

inline constexpr uint8_t kMaxBucketBitCount = 24;

inline constexpr size_t kMaxInlineDataSize = 8 * kKiB;
inline constexpr size_t kMaxInlineEntryCount = 64;
inline constexpr size_t kMaxExtendedAttributeBytes = 128 * kKiB;  // Per inode, names included.
inline constexpr uint32_t kMaxLinkCount = 65000;

struct GroupHeader {
  static constexpr uint8_t kFormatTag = 0x40;
  static constexpr size_t kBaseFieldCount = 2;
  uint64_t next_range_index = kFirstMetadataIndex;
  uint64_t next_data_index = kFirstDataIndex;
  uint64_t next_inode_index = kFirstInodeIndex;
  uint32_t lost_log_count = 0;  // At the last SkipLostReservations.
  uint32_t merge_count = 0;     // At the last SkipRevertedReservations.

  uint64_t& GetNextIndex(Region region);
  // A lost log may have advanced the counters of any group. `loss_count` is that of `group`, and
  // `new_lost_log_count` is the size of ClusterMap::lost_logs.
  void SkipLostReservations(GroupId group, uint32_t loss_count, uint32_t new_lost_log_count);
  // A merge may have followed the restore of a snapshot. A node that was suspended seconds after
  // the snapshot does not notice that, and still has the inodes of those seconds.
  void SkipRevertedReservations(GroupId group, uint32_t loss_count, uint32_t new_merge_count);
};

// A block of the serial table. The inodes of its chunk have the serial numbers of the unused inode
// numbers from `first_inode` on.
struct SerialChunk {
  static constexpr uint8_t kFormatTag = 0x48;
  InodeNumber first_inode = 0;
};

// A file whose create a fence has dropped, so that its inode is absent.
struct DroppedCreate {
  InodeNumber parent = 0;
  std::string name;
  uint32_t uid = 0;
};

// Files whose writers on one node ended without a successful close.
struct InterruptedWrites {
  static constexpr uint8_t kFormatTag = 0x45;
  static constexpr size_t kBaseFieldCount = 4;
  std::string node_name;
  Timestamp recovery_time;
  std::vector<std::pair<InodeNumber, std::string>> paths;
  uint64_t omitted_count = 0;  // Of files that did not fit in the block.
  // No `data_version` that these writers have stored is higher. 0 if that is unknown.
  Version max_data_version = 0;
  std::map<InodeNumber, DroppedCreate> dropped_creates;  // Each is also in `paths`.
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

// The data block `number` holds what an inode, bucket or map page was in some generations.
struct PreImage {
  uint64_t first_generation = 0;
  uint64_t last_generation = 0;
  BlockNumber number = 0;
  uint32_t size = 0;

  friend bool operator==(const PreImage&, const PreImage&) = default;
};

// What snapshots add to a block. See docs/snapshot-format.md.
struct BlockHistory {
  uint64_t generation = 0;           // Of the last change while a snapshot existed.
  std::vector<PreImage> pre_images;  // The oldest first.
  // If there are pre-images: the data blocks that this block refers to, and none of them.
  // Ascending.
  std::vector<BlockNumber> unshared_blocks;
  InodeNumber owner = 0;  // Of a bucket or map page whose `generation` is not 0.

  // These are for inodes.
  bool is_stub = false;           // It has been freed, except for its pre-images and its ranges.
  bool is_excluded = false;       // No snapshot contains it.
  bool excludes_entries = false;  // The directory is empty in snapshots. New inodes are excluded.
};

struct MapPage {
  static constexpr uint8_t kFormatTag = 0x41;
  static constexpr size_t kBaseFieldCount = 1;
  std::vector<Extent> extents;  // Disjoint and ascending.
  BlockHistory history;         // In an inode, that of the inode.
};

// A MapPage from a damaged index range, which may be out of date. No file can use it until a repair
// has marked its inode. See Inode::is_salvaged.
struct SalvagedMapPage {
  static constexpr uint8_t kFormatTag = 0x49;
  MapPage page;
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
  static constexpr size_t kBaseFieldCount = 1;
  std::vector<StoredEntry> entries;
  BlockHistory history;  // Unused in an inode.

  const StoredEntry* FindEntry(std::string_view name) const;
};

// When one node last changed a shared directory, or what its master knows of the directory's time.
// See names/directory_times.h.
struct DirectoryTime {
  static constexpr uint8_t kFormatTag = 0x43;
  static constexpr size_t kBaseFieldCount = 1;
  // The master shares the block of the highest node id, whose changes therefore have kPermits.
  static constexpr NodeId kMasterIndex = kMaxNodeCount - 1;
  enum class Kind : uint8_t {
    kUntracked,  // From below feature level 3. It does not make the directory unsettled.
    kChange,
    kPermits,  // From the master: nodes may have permits to estimate the time.
    kSettled,  // From the master: `time` replaces those of all blocks with a lower version.
  };

  Timestamp time;
  Kind kind = Kind::kUntracked;
};

// A link of a file that is below a quota.
struct QuotaLink {
  uint64_t name_hash = 0;  // Of its name, with the number of its directory as the seed.
  uint64_t quota_id = 0;

  friend bool operator==(const QuotaLink&, const QuotaLink&) = default;
};

// The quota toward which an inode counts. See docs/quotas.md#how-it-works.
struct QuotaTag {
  static constexpr size_t kBaseFieldCount = 1;
  uint64_t id = 0;  // That of a removed quota is equivalent to 0.
  // Not 0 while the entries of a directory may have another id. It differs for each change of `id`.
  Version retag_version = 0;
  bool is_root = false;  // The directory has the quota itself, and inherits none.
  // Of a file that has or had several links: all those below a quota. `id` is that of the last. If
  // it is empty although `id` is active, a sole link is the inode's own entry, and several links
  // are unknown: there were too many, or an earlier release has written the inode.
  std::vector<QuotaLink> links;
};

// Whether a file lacks writes that a node has accepted. See fs/files/lost_writes.h.
struct WriteLoss {
  static constexpr size_t kBaseFieldCount = 1;
  Incarnation buffering_incarnation = 0;  // Not 0 while its write buffer may have data of the file.
  bool is_buffer_reported = false;        // An fsync on another node has failed because of it.
  bool has_dropped_writes = false;
  bool is_drop_reported = false;  // An fsync has failed since the latest drop.
  Version release_version = 0;    // Of the latest release by an operator.
  // Not 0 if `has_dropped_writes` stands only for its mark, which a later writer has replaced.
  Incarnation replaced_incarnation = 0;
  Version crash_version = 0;  // Of the latest fence whose reported loss has been stored.
};

struct Inode {
  static constexpr uint8_t kFormatTag = 0x44;
  static constexpr size_t kBaseFieldCount = 13;

  InodeStatus status;
  std::map<std::string, std::string> extended_attributes;

  // Files and symbolic links. Contents are `inline_data` or extents, never both.
  Version data_version = 0;
  Buffer inline_data;
  MapPage first_page;
  BlockNumber map_range = 0;  // Of kMaxPageCount blocks; see GetPageNumber. 0 until it is needed.
  // Pages that were truncated or punched away. They read as empty until they have been freed. The
  // ranges are ascending, and neither overlap nor touch.
  std::vector<PageRange> stale_pages;

  // The inode's own entry. Unless it is a directory, this is the latest link and serves only to
  // report its path; `parent` is 0 once that link is gone, and in disk format 1.
  InodeNumber parent = 0;
  std::string name;

  // Directories.
  uint64_t hash_seed = 0;
  Bucket inline_bucket;              // All entries, until the directory is striped.
  std::vector<BlockNumber> stripes;  // The first block of each; a power of two of them.
  BlockNumber time_range = 0;        // Node N's DirectoryTime is block `time_range + N`.
  uint8_t bucket_bit_count = kMaxBucketBitCount;  // Of each stripe.

  // Files. Holds the first kSmallMapPageCount pages in place of `map_range`, unless it is 0.
  BlockNumber small_map_range = 0;

  uint32_t naming_count = 0;     // See Attributes.
  Epoch reattachment_epoch = 0;  // When a repair last moved it to /lost+found.
  // Of a directory: no entry has changed since a call set `modify_time`. The next change needs X.
  bool has_explicit_time = false;

  // Files. The bytes from the size up to `staged_end` are mapped, but belong to an append that is
  // not complete. See fs/files/staged_appends.h.
  uint64_t staged_end = 0;
  Version staging_id = 0;
  Version emptied_version = 0;  // The `data_version` of the last truncation to size 0.
  bool was_executable = false;  // It has lost its last execute bit, and so may still be running.
  // The extents from GetWrittenEnd up to this offset hold the zeros of a preallocation.
  uint64_t preallocated_end = 0;
  // This block or a map page is from a damaged index range, and no repair has moved the file yet.
  bool is_salvaged = false;
  QuotaTag quota;
  WriteLoss write_loss;

  bool IsDirectory() const;
  // It is in a nested structure, so that it adds no byte to an inode that has other added fields.
  BlockHistory& GetHistory() { return first_page.history; }
  const BlockHistory& GetHistory() const { return first_page.history; }
  uint64_t GetWrittenEnd() const { return std::max(status.size, staged_end); }
  // No byte from this offset on is mapped.
  uint64_t GetMappedEnd() const { return std::max(GetWrittenEnd(), preallocated_end); }
  uint64_t GetStripeSize() const { return uint64_t{1} << bucket_bit_count; }
  bool HasMapPages() const { return GetPageCount() > 1; }
  // The pages below this index have block numbers, except page 0, which is in the inode.
  uint32_t GetPageCount() const;
  BlockNumber GetPageNumber(uint32_t index) const;
  // The blocks of the longest prefix of `pages` that has consecutive numbers. It may be empty.
  BlockRange GetPageBlocks(PageRange pages) const;
  bool IsStriped() const { return !stripes.empty(); }
  bool IsPageStale(uint32_t index) const { return ContainsPage(stale_pages, index); }
  BlockRange GetTimeRange() const { return {time_range, kMaxNodeCount}; }
  // The ranges that belong to this inode: its stripes, time range and map ranges.
  std::vector<BlockRange> GetRanges() const;
};

// A name's position is a 62-bit keyed hash. It orders listings, and its top bits select the bucket.
inline constexpr int kPositionBitCount = 62;
uint64_t HashName(uint64_t hash_seed, std::string_view name);
inline uint64_t GetNamePosition(const Inode& directory, std::string_view name) {
  return HashName(directory.hash_seed, name);
}
// Counts through the buckets of all 2^`stripe_bit_count` stripes.
inline uint64_t GetBucketIndex(uint64_t position, int stripe_bit_count, int bucket_bit_count) {
  return position >> (kPositionBitCount - stripe_bit_count - bucket_bit_count);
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
