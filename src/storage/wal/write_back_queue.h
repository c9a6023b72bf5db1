#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "block/block_client.h"
#include "wal/block_state_map.h"
#include "wal/dependent_blocks.h"
#include "wal/piggyback_schedule.h"

namespace wutong::wal {

// The longest time that a durable block waits for others to share its home write.
Duration GetWriteBackDelay(const cluster::ClusterMap& map);

// The block states that are durable in the log and not yet home. Writes them home in the
// background, in batches; a group that stalls a batch is then written separately.
class WriteBackQueue {
 public:
  // A batch starts early once `batch_bytes` have been added. `progress` is notified whenever blocks
  // have reached home.
  WriteBackQueue(cluster::Membership& membership, block::BlockClient& client, size_t batch_bytes,
                 Condition& progress);

  // `blocks` must have higher versions than all that were added before. See Transaction for
  // `shared_blocks`, which is ascending. `spilled_attachments` are among `blocks`.
  void Add(std::vector<Block> blocks, std::span<const BlockNumber> shared_blocks,
           std::span<const SpilledAttachment> spilled_attachments);
  // See WriteAheadLog.
  std::vector<Block> TakePiggybackedBlocks(NodeId primary);
  void FinishPiggybackedWrite(BlockNumber number, Version version, bool is_home);
  // Starts the next batch without delay.
  void RequestBatch();
  // Returns when the states of GetBlocks in `range` are home. Waits for no other block.
  Task<> WriteHome(BlockRange range, store::Durability durability);

  // The states that may go home. Those of GetDependentBlocks are later, and join them once their
  // attachments are home.
  const BlockStateMap& GetBlocks() const { return blocks_; }
  const BlockStateMap& GetDependentBlocks() const { return dependents_.GetBlocks(); }
  size_t GetSpilledBytes() const { return dependents_.GetAttachmentBytes(); }

  // Like those of BlockStateMap, for both kinds. CopyBlocks puts the later state of a block last.
  bool Intersects(BlockRange range) const;
  bool HasVersionUpTo(Version max_version) const;
  std::vector<Block> CopyBlocks(Version max_version) const;
  size_t GetMemoryBytes() const;

 private:
  void ReleaseDependents(BlockRange attachments);
  Task<> RunBatches();
  uint64_t ChooseSkippedBatchCount(GroupId group) const;
  std::vector<Block> TakeBatch();
  // Returns the node that is to write `block` together with those of other logs, if any.
  std::optional<NodeId> ChooseRelay(const Block& block) const;
  PiggybackSchedule::State GetPiggybackState(const Block& block) const;
  Task<> WriteBatch(std::vector<Block> batch, bool is_urgent);
  // Returns when it has written some tombstones of `group` above `last_version`.
  Task<> WriteLaterTombstones(GroupId group, Version last_version);
  Task<> WriteStalledGroup(GroupId group);
  Task<> WriteAndRemove(std::vector<Block> blocks, store::Durability durability,
                        std::optional<NodeId> relay = std::nullopt);

  cluster::Membership& membership_;
  block::BlockClient& client_;
  const size_t batch_bytes_;
  Condition& progress_;
  int64_t& batch_count_;
  int64_t& block_count_;

  BlockStateMap blocks_;
  DependentBlocks dependents_;
  PiggybackSchedule piggybacks_;
  std::set<GroupId> stalled_groups_;
  std::map<GroupId, uint64_t> skipped_batch_counts_;  // Until the unsent blocks of a group are due.
  size_t added_bytes_ = 0;                            // Since the last batch started.
  size_t added_tombstone_count_ = 0;
  Version last_added_version_ = 0;
  bool has_unsent_blocks_ = false;
  bool is_batch_requested_ = false;
  Condition batch_condition_;
};

}  // namespace wutong::wal
