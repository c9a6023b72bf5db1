// The requests that block servers answer.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/block.h"
#include "block/block_client.h"
#include "rpc/rpc_endpoint.h"
#include "store/block_store.h"

namespace wutong::block {

struct WriteBlocksResponse {
  // Of the disks that took the write, as from EncodeUtilization.
  boost::container::small_vector<std::pair<cluster::DiskId, uint8_t>, 2> utilizations;
};

struct WriteBlocksRequest {
  static constexpr rpc::MethodId kMethod = 20;
  static constexpr bool kIsAnsweredPromptly = true;
  using Response = WriteBlocksResponse;

  void CountFencedRequest(Metrics& metrics) const {
    ++metrics.GetValue("block_fenced_writes_rejected_total");
    if (is_file_data) {
      ++metrics.GetValue("block_fenced_data_writes_rejected_total");
    } else if (std::ranges::any_of(blocks, [](const Block& block) {
                 const BlockNumber number = block.range.first;
                 return number >= MakeBlockNumber(GetGroupId(number), kFirstCommitRecordIndex);
               })) {
      ++metrics.GetValue("block_fenced_log_writes_rejected_total");
    }
  }

  Epoch epoch = 0;  // Of the map from which the sender took the write sets.
  store::Durability durability = store::Durability::kImmediate;
  bool is_file_data = false;
  std::vector<Block> blocks;
};

struct StageBlocksRequest {
  static constexpr rpc::MethodId kMethod = 21;
  static constexpr bool kIsAnsweredPromptly = true;
  using Response = WriteBlocksResponse;
  std::vector<Block> blocks;
};

struct ReadBlockRequest {
  static constexpr rpc::MethodId kMethod = 22;
  static constexpr bool kIsAnsweredPromptly = true;
  using Response = Block;
  BlockSlice slice;
};

struct ReadOrRedirectRequest {
  static constexpr rpc::MethodId kMethod = 30;
  // The block is immutable and durable, and a replica that has a lease may serve it under any map.
  static constexpr bool kDependsOnlyOnIncarnations = true;
  static constexpr size_t kBaseFieldCount = 2;
  using Response = BlockOrRedirect;
  BlockSlice slice;
  uint32_t size = 0;
  uint64_t stream_size = 0;  // See HotBlockTracker.
};

struct ScanBlocksRequest {
  static constexpr rpc::MethodId kMethod = 23;
  static constexpr size_t kBaseFieldCount = 1;
  using Response = ScanPage;
  ScanRequest scan;
  // Verifies the index pages of a prefix of the range instead, and returns only the remainder.
  bool verifies_index = false;
};

// Reads a disk's copy as it is: it need not be complete, and is not repaired.
struct ReadCopyRequest {
  static constexpr rpc::MethodId kMethod = 24;
  static constexpr size_t kBaseFieldCount = 2;
  using Response = Block;
  BlockNumber number = 0;
  cluster::DiskId disk{};
  bool is_hidden = false;  // Uses BlockStore::ReadHiddenBlock, from feature level 3 on.
};

enum class SyncKind : uint8_t { kResync, kMerge, kRecentWrites };

// What entitles the sender to copy a group. The source checks it against its map for each request.
// With kMerge and its `join_epoch`, a replica that resyncs may copy from any member of a past or
// present write set.
struct SyncContext {
  GroupId group = 0;
  Epoch epoch = 0;  // The target's `join_epoch`, or for a merge the group's `merge_epoch`.
  SyncKind kind = SyncKind::kResync;
  cluster::DiskId target{};
  cluster::DiskId source{};

  friend bool operator==(const SyncContext&, const SyncContext&) = default;
};

struct BeginSyncResponse {
  // The source has the final state of every version below this, and every tombstone from this on.
  Version floor = 0;
  uint64_t group_bytes = 0;
};

// Returns when the source has drained the writes that it accepted before `context.epoch`.
struct BeginSyncRequest {
  static constexpr rpc::MethodId kMethod = 25;
  using Response = BeginSyncResponse;
  SyncContext context;
};

struct RefreshDigestsRequest {
  static constexpr rpc::MethodId kMethod = 26;
  using Response = rpc::EmptyResponse;
  SyncContext context;
};

struct DigestListing {
  std::vector<store::RangeDigest> digests;  // The children of all parents, ascending.
  store::DamagedRanges damaged_ranges;
};

struct ListDigestsRequest {
  static constexpr rpc::MethodId kMethod = 27;
  static constexpr size_t kMaxParentCount = 16;
  using Response = DigestListing;
  SyncContext context;
  std::vector<BlockRange> parents;  // Ascending.
};

struct RangeListing {
  static constexpr size_t kBaseFieldCount = 3;

  std::vector<store::BlockSummary> summaries;
  std::optional<BlockNumber> resume_number;  // If set, the listing covers only lower numbers.
  store::DamagedRanges damaged_ranges;
  Version floor = 0;  // The source's. Tombstones below it may be missing.
};

struct ListRangesRequest {
  static constexpr rpc::MethodId kMethod = 28;
  static constexpr size_t kMaxRangeCount = 256;
  using Response = RangeListing;
  SyncContext context;
  std::vector<BlockRange> ranges;  // Ascending and disjoint.
  Version first_version = 0;       // Lower versions are left out.
};

// Returns the current state of each listed block, which may be later than the listed one. A block
// that is corrupt on the source, and that it cannot repair, is returned as nullopt.
struct FetchBlocksRequest {
  static constexpr rpc::MethodId kMethod = 29;
  static constexpr size_t kMaxBlockCount = 256;
  static constexpr size_t kMaxByteCount = kMaxBlockSize;  // In the sum of GetTransferBytes.
  using Response = std::vector<std::optional<Block>>;
  SyncContext context;
  std::vector<store::BlockSummary> blocks;
};

// Returns a prefix of `slice`, of the size that the source's throttle permits.
struct FetchSliceRequest {
  static constexpr rpc::MethodId kMethod = 32;
  using Response = Block;
  SyncContext context;
  BlockSlice slice;
  uint32_t byte_count = 0;  // From the start of `slice` to the end of the block.
};

// The bytes that a disk transfers for a block of `size` bytes. Very small blocks share index pages.
constexpr size_t GetTransferBytes(size_t size) {
  constexpr size_t kMaxIndexedSize = 512;
  return size <= kMaxIndexedSize ? kMaxIndexedSize : std::max(size, Buffer::kPageSize);
}

}  // namespace wutong::block
