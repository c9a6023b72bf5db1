#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/block.h"
#include "base/result.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace wutong::store {

enum class Durability : uint8_t {
  kImmediate,  // Return when durable; flush now.
  kDeferred,   // Return when durable; wait up to about 20 ms to share another write's flush.
  kVisible,    // Return when reads see the write. It becomes durable with the next flush.
};

// Schedules the disk requests of a background write.
class WritePacer {
 public:
  virtual ~WritePacer() = default;

  // The maximum size of the next request: a multiple of Buffer::kPageSize.
  virtual size_t GetRequestBytes() const = 0;
  // Runs `request` when it is due.
  virtual Task<Result<>> RunWriteRequest(Task<Result<>> request, size_t byte_count) = 0;
};

struct StoreWriteOptions {
  Durability durability = Durability::kImmediate;
  // File data cannot use the space that is reserved for logs and metadata.
  bool is_file_data = false;
  // Also replaces a stored block of the same version, because that copy is corrupt.
  bool is_repair = false;
  // If set, the data of large blocks is written piece by piece. Drain waits for that too.
  std::shared_ptr<WritePacer> pacer;
  // How much of the reserve may be in use after another kind of write, if that adds data pages.
  double reserve_share = 1;
};

// A stored block (`size` > 0) or tombstone, without its data.
struct BlockSummary {
  BlockRange range;
  Version version = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;  // CRC32C of the chunk checksums.

  friend bool operator==(const BlockSummary&, const BlockSummary&) = default;
};

// Every copy of the index page of `range` was lost, and with it blocks and tombstones. Those from
// `end_version` on are intact.
struct DamagedRange {
  BlockRange range;
  Version end_version = 0;
  uint64_t digest = 0;  // Of what was lost.

  bool Overlaps(BlockRange other) const {
    return range.Contains(other.first) || other.Contains(range.first);
  }
  friend auto operator<=>(const DamagedRange&, const DamagedRange&) = default;
};
using DamagedRanges = std::set<DamagedRange>;

struct SummaryPage {
  std::vector<BlockSummary> summaries;  // Ordered by `range.first`.
  BlockRange remainder{0, 0};
  DamagedRanges damaged_ranges;  // Where summaries may be missing or outdated.
};

struct IndexVerification {
  BlockRange remainder{0, 0};
  size_t read_bytes = 0;
};

// The digests of a group form a tree of aligned ranges of 2^48 (the group), 2^39, 2^30, 2^21 and
// 2^12 (a leaf) block numbers.
inline constexpr int kDigestLeafBitCount = 12;
inline constexpr int kDigestFanoutBitCount = 9;

// The XOR of a hash of the range and version of each block and tombstone that starts in `range`.
struct RangeDigest {
  BlockRange range;
  uint64_t digest = 0;

  friend bool operator==(const RangeDigest&, const RangeDigest&) = default;
};

struct StoreUsage {
  uint64_t capacity_bytes = 0;  // Available to file data when the store is empty.
  uint64_t used_bytes = 0;      // Includes the index.
  uint64_t reserved_bytes = 0;  // Beyond `capacity_bytes`, for blocks other than file data.
};

// The versioned blocks of one disk. Knows nothing of replicas or the cluster map. Call it from one
// event loop; it never blocks that loop. Every call may be cancelled.
class BlockStore {
 public:
  virtual ~BlockStore() = default;

  // Applies each block and tombstone wherever the stored version is lower, atomically with respect
  // to crashes. A durable return covers the superseding version of a skipped block too. The caller
  // has verified the checksums. Fails with kNoSpace, having applied nothing, or with kIo.
  virtual Task<Result<>> Write(std::vector<Block> blocks, StoreWriteOptions options) = 0;
  // Returns when every Write that started earlier is visible and durable.
  virtual Task<Result<>> Drain() = 0;

  // An absent block is returned as a tombstone with its version, or version 0 if none is stored.
  // Fails with kCorrupt if the block is unreadable, has wrong checksums or is in a damaged range.
  virtual Task<Result<Block>> Read(BlockSlice slice) = 0;
  // Like Read, but returns what remains in a damaged range, which may be out of date.
  virtual Task<Result<Block>> ReadHiddenBlock(BlockNumber number) = 0;
  // Sees every write that was visible when it started. A page holds at most about 4 MiB. Fails as
  // Read does.
  virtual Task<Result<ScanPage>> Scan(ScanRequest request) = 0;
  // Lists blocks, and the tombstones that intersect `range`, unclipped: a range tombstone may recur
  // on the next page. Sees every write that was visible when it started.
  Task<Result<SummaryPage>> ListSummaries(BlockRange range, uint32_t max_count) {
    return ListSummariesSince(range, max_count, 0);
  }
  // Reads no index node whose versions are all below `first_version`. The caller must ignore the
  // summaries below it, which are incomplete and may be outdated.
  virtual Task<Result<SummaryPage>> ListSummariesSince(BlockRange range, uint32_t max_count,
                                                       Version first_version) = 0;

  // Makes ListDigests and GetUsage cover every Write that started earlier. Costs a checkpoint.
  virtual Task<Result<>> RefreshDigests() = 0;
  // Returns the nonzero digests of the children of `parent`, an inner node of the digest tree, in
  // ascending order. Writes since the last RefreshDigests may or may not be covered.
  virtual Task<Result<std::vector<RangeDigest>>> ListDigests(BlockRange parent) = 0;

  // Removes each listed block or tombstone that still has the listed version, leaving no tombstone.
  // Costs a checkpoint, so pass many at once.
  virtual Task<Result<>> Prune(std::vector<BlockSummary> summaries) = 0;
  // Replaces a stored block that still has `later_version` by `block`, which is present, atomically
  // with respect to crashes. Costs a checkpoint. Fails as Write does.
  virtual Task<Result<>> RevertBlock(Block block, Version later_version) = 0;
  // Removes everything of `group`, including its floor, atomically with respect to crashes and
  // cancellation. Later writes to the group wait for it; concurrent reads may see a part.
  virtual Task<Result<>> DropGroup(GroupId group) = 0;
  // In ascending order: every group that holds anything, and possibly groups that have become empty
  // without a DropGroup.
  virtual std::vector<GroupId> ListGroups() const = 0;

  // Durably raises the floor of each of `groups`, then drops their tombstones below it in the
  // background. Enforcing the floor on writes is the caller's job. It omits a group that is being
  // dropped, and returns after that drop.
  virtual Task<Result<>> RaiseFloor(std::vector<GroupId> groups, Version floor) = 0;
  // Rises when RaiseFloor starts. Never below the version of a tombstone of `group` that has been
  // dropped.
  virtual Version GetFloor(GroupId group) const = 0;

  virtual DamagedRanges ListDamagedRanges(GroupId group) const = 0;
  // Durably adds another replica's damaged range, unless this store has exactly what was lost.
  virtual Task<Result<>> MarkDamaged(DamagedRange damaged) = 0;
  // Durably removes damaged ranges whose contents have been written again. Fails with kConflict
  // unless GetLostPageCount() is still `lost_page_count`, as it was before those writes.
  virtual Task<Result<>> MarkRepaired(DamagedRanges repaired, uint64_t lost_page_count) = 0;
  // Reads the lost index nodes of `group` again, and repairs the damaged ranges of those that are
  // valid now. Opening the store does that too. Costs a checkpoint.
  virtual Task<Result<>> RetryLostNodes(GroupId group) = 0;
  // Durably excludes the present lost nodes from that, because they may have deleted blocks.
  virtual Task<Result<>> AbandonLostNodes(GroupId group) = 0;
  // The blocks of `group` from MakeCorruptBlock, as of the last checkpoint.
  virtual std::vector<BlockNumber> ListPlaceholders(GroupId group) const = 0;
  // The index pages that have been found without a valid copy since the store was opened.
  virtual uint64_t GetLostPageCount() const = 0;
  // Reads every copy of the index pages of a prefix of `range`. The store replaces damaged copies.
  virtual Task<Result<IndexVerification>> VerifyIndex(BlockRange range) = 0;
  // The blocks of recent reads that failed so late that their callers may have been cancelled.
  virtual std::set<BlockNumber> ListUnreadableBlocks() const = 0;
  // Returns a count that grows with each damaged read and range, once it is above `known_count`.
  virtual Task<uint64_t> WaitForDamage(uint64_t known_count) = 0;

  // Random, assigned when the disk is formatted.
  virtual uint64_t GetDiskId() const = 0;
  // Grows with every flush that completes, across restarts; an old copy of the disk has a lower
  // one, and so has a disk that has lost journal batches.
  virtual uint64_t GetWriteCounter() const = 0;
  // Durably raises the write counter to at least `minimum`. Costs a checkpoint.
  virtual Task<Result<>> RaiseWriteCounter(uint64_t minimum) = 0;
  virtual StoreUsage GetUsage() const = 0;
  // The used bytes of each group of ListGroups.
  virtual std::vector<std::pair<GroupId, uint64_t>> ListGroupUsage() const = 0;
  // Set once a write has failed, the disk is truncated, or no copy of the superblock is readable.
  // Every call then fails.
  virtual std::optional<Error> GetFailure() const = 0;
  // False after a failure, while the device does not complete its oldest request, or while the host
  // file system of a sparse disk file is full. Load alone does not make it false.
  virtual bool IsMakingProgress() const = 0;
  // The shortest time that the device took for any of its last few durable writes.
  virtual Duration GetWriteLatency() const = 0;
};

}  // namespace wutong::store
