#pragma once

#include <boost/container/flat_set.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/block.h"
#include "block/block_client.h"

namespace wutong::wal {

// The indexes from here to the end of each group are reserved for logs.
inline constexpr uint64_t kFirstLogIndex = block::kFirstCommitRecordIndex;

// The most that one record can hold.
inline constexpr size_t kMaxSlotBytes = 8 * kMaxBlockSize;

// Numbers an incarnation's log records from 1.
using Sequence = uint64_t;

// Contiguous, because each checkpoint copies and encodes it in one step.
using OrphanSet = boost::container::flat_set<BlockNumber>;

// An atomic change.
struct Transaction {
  // New states of blocks, as (number, contents), and ranges to discard. They are logged, then
  // written home. A block is in at most one of them.
  std::vector<std::pair<BlockNumber, Buffer>> images;
  std::vector<BlockRange> discards;

  // New file data, at claimed numbers, that is written once: in the same atomic write as the record
  // if it is in the log's group, and otherwise before it.
  std::vector<std::pair<BlockNumber, Buffer>> attachments;

  // Numbers at which this incarnation may write file data. Recovery discards the unclaimed ones.
  std::vector<BlockRange> reserved;
  // Reserved numbers that are now referenced, or are in `discards`.
  std::vector<BlockNumber> claimed;

  // Inodes whose blocks remain to be freed. Recovery hands them to another incarnation.
  std::vector<BlockNumber> added_orphans;
  std::vector<BlockNumber> removed_orphans;

  // Files that are open for writing, by inode number, with their paths; an empty path removes one.
  std::vector<std::pair<BlockNumber, std::string>> open_files;

  // This and all later transactions are not sent before ReleaseHeldRecords.
  bool is_held = false;

  // Those of `images` and `discards` that peers read only through lock masters, which collect them
  // from this node. Their home write may wait for TakePiggybackedBlocks.
  std::vector<BlockNumber> shared_blocks;
};

struct AppendResult {
  Sequence sequence = 0;
  Version version = 0;  // Of every block that the transaction writes or discards.
};

// One incarnation's log. It group-commits transactions, writes their blocks home in the background
// (lazily, in large batches that share flushes), checkpoints, trims, and moves to another group
// when its own loses a replica. Calls stall while replicas are unreachable.
class WriteAheadLog {
 public:
  virtual ~WriteAheadLog() = default;

  // Returns when the backlog of unwritten records and blocks is within its memory bound.
  virtual Task<> WaitForCapacity() = 0;
  // False while `group` accepts no write and the blocks that are not home fill half of that bound.
  // Further changes to the group would take the memory that other groups need.
  virtual bool HasCapacityForGroup(GroupId group) const = 0;
  // kMaxSlotBytes, or less with a smaller memory budget. Size transactions for half of it.
  virtual size_t GetSlotBytes() const = 0;
  // Adds `transaction`, which must fit in a slot, to the open record, where a later state of a
  // block replaces an earlier one. The record is sent when something waits for it, or after about
  // 50 ms.
  virtual AppendResult Append(Transaction transaction) = 0;
  // Returns when record `sequence` and all earlier ones are durable.
  virtual Task<> WaitUntilDurable(Sequence sequence) = 0;
  virtual Sequence GetDurableSequence() const = 0;
  virtual void ReleaseHeldRecords() = 0;

  // Makes durable every transaction so far that touches `ranges`, and returns the latest durable
  // state, as a block or a tombstone, of everything in them that is not home.
  virtual Task<std::vector<Block>> CollectBlocks(std::vector<BlockRange> ranges) = 0;
  // Whether a logged or appended state of a block in `range` is not home.
  virtual bool HasPendingBlocks(BlockRange range) const = 0;
  // Returns when every block of `group` that was durable in the log at the call is home.
  virtual Task<> WriteGroupHome(GroupId group) = 0;
  // Returns durable blocks that `primary` is to write home, for a call that is about to go there.
  // While such calls are frequent, `shared_blocks` wait several seconds for one.
  virtual std::vector<Block> TakePiggybackedBlocks(NodeId primary) = 0;
  // Reports the outcome for one of those blocks. Without success, the log writes it itself.
  virtual void FinishPiggybackedWrite(BlockNumber number, Version version, bool is_home) = 0;
  // Returns when everything appended so far is home and checkpointed.
  virtual Task<> Checkpoint() = 0;

  // The group that takes new records; unset until the log is open.
  virtual std::optional<GroupId> GetGroup() const = 0;
  // Has `group` take the records that follow the next checkpoint, if it is healthy. Returns after
  // that checkpoint. Delays no commit.
  virtual Task<> SwitchGroup(GroupId group) = 0;
  virtual const OrphanSet& GetOrphans() const = 0;
  // Changes that can add an orphan must wait beyond this count, because a checkpoint holds them
  // all.
  size_t GetOrphanLimit() const { return GetSlotBytes() / 4; }
  virtual Task<> WaitUntilOrphansAtMost(size_t max_count) = 0;
  // The reserved numbers that no transaction has claimed.
  virtual std::vector<BlockRange> GetUnclaimedRanges() const = 0;
};

// Whether `number` is among the log addresses of an incarnation in `map`. The blocks of a recovered
// log remain until its recoverer has written its own log home.
bool IsBlockOfCurrentLog(const cluster::ClusterMap& map, BlockNumber number);

struct WalOptions {
  size_t memory_budget_bytes = 16 * kMiB;
};

// Returns at once; the log opens in the background, without any lock.
std::unique_ptr<WriteAheadLog> CreateWriteAheadLog(cluster::Membership& membership,
                                                   block::BlockClient& blocks, WalOptions options);

}  // namespace wutong::wal
