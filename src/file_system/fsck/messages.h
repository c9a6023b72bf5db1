// The requests of the checker to the storage nodes. A node keeps nothing between requests, so one
// may be repeated on any complete replica.
#pragma once

#include <optional>
#include <vector>

#include "fs/layout.h"
#include "fsck/finding.h"
#include "fsck/target_filter.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::fsck {

// A node fails a request that has not completed in this time.
inline constexpr Duration kCheckRequestTimeout = 30s;

inline constexpr uint64_t kOccupiedRangeSize = uint64_t{1} << 24;

struct InodeRecord {
  static constexpr size_t kBaseFieldCount = 7;

  fs::InodeNumber number = 0;
  Version version = 0;
  uint32_t type = 0;  // The S_IFMT bits.
  uint32_t link_count = 0;
  bool has_stale_pages = false;
  fs::InodeNumber parent = 0;  // Only a directory has `parent` and `name`.
  std::string name;
  bool is_stub = false;
};

struct EntryRecord {
  fs::InodeNumber directory = 0;  // 0 if the entry's bucket belongs to no inode.
  fs::StoredEntry entry;
};

struct DataReference {
  static constexpr size_t kBaseFieldCount = 4;

  BlockNumber block = 0;
  fs::InodeNumber file = 0;
  BlockNumber page = 0;  // The inode or the map page that holds the reference.
  bool is_stale = false;
  bool is_retained = false;  // Only the history of `page` refers to the block.
};

// Targets, and the references to them.
struct ReferenceList {
  std::vector<InodeRecord> inodes;
  std::vector<EntryRecord> entries;
  std::vector<BlockNumber> data_blocks;
  std::vector<DataReference> data_references;
};

struct ScanMode {
  TargetFilter filter;
  // If set, the selected targets and their references are summed in these cells, and not listed.
  std::optional<CellMapping> cells;
};

struct ScanOutput {
  // By cell. Over all nodes, a target and its references add up to 0 if they agree.
  std::vector<std::pair<uint32_t, uint64_t>> sums;
  ReferenceList references;
  uint64_t selected_count = 0;    // Of targets and references.
  std::vector<Finding> findings;  // Those that need no block of another group.
};

// Each request has `items`, with a `range` each. A node processes as many as fit in a short time
// and a small response: `item_count` whole ones, and the next one up to `next_number`.
struct ScanProgress {
  uint32_t item_count = 0;
  BlockNumber next_number = 0;  // 0 if the next item has not been started.
};

struct RangeItem {
  BlockRange range;
};

// An inode that has ranges.
struct RangeOwner {
  fs::InodeNumber number = 0;
  Version version = 0;
  // An Inode without contents, whose `allocated_bytes` counts only what the map pages refer to.
  Buffer encoding;
};

// The blocks of `group` of which the log of the fenced `holder` may have a later state.
struct LockedBlocks {
  Incarnation holder = 0;
  GroupId group = 0;
  std::vector<BlockNumber> numbers;
};

struct ScanGroupResponse {
  static constexpr size_t kBaseFieldCount = 7;

  ScanProgress progress;
  ScanOutput output;
  uint64_t inode_count = 0;
  uint64_t data_block_count = 0;
  std::vector<InodeRecord> directories;
  std::vector<RangeOwner> range_owners;
  // These cover the other metadata blocks. Each is within one aligned range of kOccupiedRangeSize.
  std::vector<BlockRange> occupied_ranges;
  bool reports_losses = false;             // Always set. Release 0.3.0 reads it.
  std::vector<fs::InodeNumber> survivors;  // See fs::IsLossSurvivor.
  std::vector<LockedBlocks> locked_blocks;
};

// Visits the inodes and data blocks. An item is within the metadata, or within the rest of a group.
struct ScanGroupRequest {
  static constexpr rpc::MethodId kMethod = 111;
  using Response = ScanGroupResponse;
  Epoch epoch = 0;
  std::vector<RangeItem> items;
  ScanMode mode;
};

enum class RangeKind : uint8_t { kUnowned, kStripe, kTimes, kMap };

// A part of a range, with what the check of its blocks needs of the owner's inode.
struct OwnedRangeItem {
  BlockRange range;
  RangeKind kind = RangeKind::kUnowned;
  fs::InodeNumber owner = 0;
  BlockNumber first_block = 0;  // Of the whole range.
  bool is_unlinked = false;
  uint64_t hash_seed = 0;
  uint16_t stripe_index = 0;
  uint8_t stripe_bit_count = 0;
  uint8_t bucket_bit_count = 0;
  std::vector<fs::PageRange> stale_pages;
};

struct ScanRangesResponse {
  ScanProgress progress;
  ScanOutput output;
  std::map<fs::InodeNumber, uint64_t> mapped_bytes;  // Of the data blocks in each file's map pages.
};

// Visits the buckets, directory times and map pages.
struct ScanRangesRequest {
  static constexpr rpc::MethodId kMethod = 112;
  using Response = ScanRangesResponse;
  Epoch epoch = 0;
  std::vector<OwnedRangeItem> items;
  ScanMode mode;
};

struct CompareReplicasResponse {
  ScanProgress progress;
  std::vector<Finding> findings;
};

struct CompareReplicasRequest {
  static constexpr rpc::MethodId kMethod = 113;
  using Response = CompareReplicasResponse;
  Epoch epoch = 0;
  std::vector<RangeItem> items;
  bool compares_data = false;
};

// Runs block::DiscardLostRanges on the node's replica of each item, and block::CopyLatestVersion on
// that of each of `differing_blocks`.
struct DiscardLostRangesRequest {
  static constexpr rpc::MethodId kMethod = 114;
  static constexpr size_t kBaseFieldCount = 2;
  struct Response {
    static constexpr size_t kBaseFieldCount = 1;
    bool has_damage = false;  // Some remains in the items.
    bool has_copied_block = false;
  };
  Epoch epoch = 0;
  std::vector<RangeItem> items;
  std::vector<BlockNumber> differing_blocks;
};

}  // namespace wutong::fsck
