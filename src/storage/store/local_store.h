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
  // `state` holds the replayed batches between the index's replay position and `journal_head`.
  LocalStore(std::unique_ptr<StoreState> state, const IndexState& index_state,
             JournalPosition journal_head);

  // Completes the checkpoint and the DropGroup calls that a crash interrupted.
  Task<Result<>> FinishRecovery();

  Task<Result<>> Write(std::vector<Block> blocks, StoreWriteOptions options) override {
    return writer_.Write(std::move(blocks), options);
  }
  Task<Result<>> Drain() override;

  Task<Result<Block>> Read(BlockSlice slice) override { return reader_.Read(slice); }
  Task<Result<ScanPage>> Scan(ScanRequest request) override { return reader_.Scan(request); }
  Task<Result<SummaryPage>> ListSummaries(BlockRange range, uint32_t max_count) override {
    return reader_.ListSummaries(range, max_count);
  }
  Task<Result<>> RefreshDigests() override;
  Task<Result<std::vector<RangeDigest>>> ListDigests(BlockRange parent) override {
    return reader_.ListDigests(parent);
  }

  Task<Result<>> Prune(std::vector<BlockSummary> summaries) override;
  Task<Result<>> DropGroup(GroupId group) override;
  std::vector<GroupId> ListGroups() const override { return state_->memtable.ListGroups(); }
  Task<Result<>> RaiseFloor(std::vector<GroupId> groups, Version floor) override;
  Version GetFloor(GroupId group) const override;

  uint64_t GetDiskId() const override { return state_->disk.GetSuperblock().disk_id; }
  uint64_t GetWriteCounter() const override {
    return write_counter_offset_ + journal_.GetDurableSequence();
  }
  Task<Result<>> RaiseWriteCounter(uint64_t minimum) override;
  StoreUsage GetUsage() const override { return writer_.GetUsage(); }
  bool IsMakingProgress() const override {
    return state_->disk.IsMakingProgress() && state_->index_monitor.IsMakingProgress();
  }

 private:
  Version GetIndexedFloor(GroupId group) const;
  Task<> RunDrop(GroupId group);

  std::unique_ptr<StoreState> state_;
  Journal journal_;
  Checkpointer checkpointer_;
  StoreReader reader_;
  StoreWriter writer_;
  std::map<GroupId, Version> raised_floors_;
  uint64_t write_counter_offset_;
  TaskScope scope_;
};

}  // namespace wutong::store
