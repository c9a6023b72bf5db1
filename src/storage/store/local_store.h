#pragma once

#include <map>
#include <memory>

#include "store/block_store.h"
#include "store/checkpointer.h"
#include "store/journal.h"
#include "store/store_reader.h"
#include "store/store_state.h"
#include "store/store_writer.h"

namespace wutong::store {

// Composes the journal, the checkpointer, the reader and the writer of one disk.
class LocalStore final : public BlockStore {
 public:
  // `state` holds the replayed batches between the superblock's replay position and `journal_head`.
  LocalStore(std::unique_ptr<StoreState> state, JournalPosition journal_head,
             int64_t write_counter_offset);

  // Checkpoints the replayed batches, which must precede any write, and completes the DropGroup
  // calls that a crash interrupted.
  Task<Result<>> FinishRecovery();

  Task<Result<>> Write(std::vector<Block> blocks, StoreWriteOptions options) override {
    return writer_.Write(std::move(blocks), options);
  }
  Task<Result<>> Drain() override;

  Task<Result<Block>> Read(BlockSlice slice) override { return reader_.Read(slice); }
  Task<Result<Block>> ReadHiddenBlock(BlockNumber number) override {
    return reader_.Read({number}, /*ignores_damage=*/true);
  }
  Task<Result<ScanPage>> Scan(ScanRequest request) override { return reader_.Scan(request); }
  Task<Result<SummaryPage>> ListSummariesSince(BlockRange range, uint32_t max_count,
                                               Version first_version) override {
    return reader_.ListSummaries(range, max_count, first_version);
  }
  Task<Result<>> RefreshDigests() override;
  Task<Result<std::vector<RangeDigest>>> ListDigests(BlockRange parent) override {
    return reader_.ListDigests(parent);
  }

  Task<Result<>> Prune(std::vector<BlockSummary> summaries) override;
  Task<Result<>> RevertBlock(Block block, Version later_version) override;
  Task<Result<>> DropGroup(GroupId group) override;
  std::vector<GroupId> ListGroups() const override;
  Task<Result<>> RaiseFloor(std::vector<GroupId> groups, Version floor) override;
  Version GetFloor(GroupId group) const override;

  DamagedRanges ListDamagedRanges(GroupId group) const override {
    return state_->ListDamagedRanges(GetGroupRange(group));
  }
  Task<Result<>> MarkDamaged(DamagedRange damaged) override;
  Task<Result<>> MarkRepaired(DamagedRanges repaired, uint64_t lost_page_count) override;
  Task<Result<>> RetryLostNodes(GroupId group) override;
  Task<Result<>> AbandonLostNodes(GroupId group) override;
  std::vector<BlockNumber> ListPlaceholders(GroupId group) const override;
  uint64_t GetLostPageCount() const override { return state_->nodes.GetLossCount(); }
  Task<Result<IndexVerification>> VerifyIndex(BlockRange range) override;
  std::set<BlockNumber> ListUnreadableBlocks() const override {
    return state_->disk.ListUnreadableBlocks();
  }
  Task<uint64_t> WaitForDamage(uint64_t known_count) override {
    return state_->disk.WaitForDamage(known_count);
  }

  uint64_t GetDiskId() const override { return state_->disk.GetLayout().disk_id; }
  uint64_t GetWriteCounter() const override {
    return write_counter_offset_ + journal_.GetDurableSequence();
  }
  Task<Result<>> RaiseWriteCounter(uint64_t minimum) override;
  StoreUsage GetUsage() const override { return writer_.GetUsage(); }
  std::vector<std::pair<GroupId, uint64_t>> ListGroupUsage() const override;
  std::optional<Error> GetFailure() const override;
  bool IsMakingProgress() const override { return state_->disk.IsMakingProgress(); }
  Duration GetWriteLatency() const override { return state_->disk.GetWriteLatency(); }

 private:
  Version GetIndexedFloor(GroupId group) const;
  Task<> RunDrop(GroupId group);
  Task<Result<>> ReplaceRow(Block block, Version later_version,
                            IndexTransaction& transaction) const;
  // Replaces every lost node by a damaged range.
  Task<Result<>> RemoveLostNodes(IndexTransaction& transaction) const;

  std::unique_ptr<StoreState> state_;
  Journal journal_;
  Checkpointer checkpointer_;
  StoreReader reader_;
  StoreWriter writer_;
  std::map<GroupId, Version> raised_floors_;
  OperationTracker floor_writes_;
  Semaphore revert_mutex_;
  int64_t write_counter_offset_;
  TaskScope scope_;
};

}  // namespace wutong::store
