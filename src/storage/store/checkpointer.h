#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "runtime/sync.h"
#include "runtime/task_scope.h"
#include "store/index_transaction.h"
#include "store/journal.h"

namespace wutong::store {

// Moves generations from the memtable to the index, and then reclaims journal and data space. A
// generation ages while the next one fills, so that short-lived blocks never reach the index.
class Checkpointer {
 public:
  using IndexStep = std::function<Task<Result<>>(IndexTransaction&)>;

  // The next checkpoint stores `write_counter_offset` together with its replay position.
  Checkpointer(StoreState& state, Journal& journal, int64_t write_counter_offset);

  // Call after each change to the memtable.
  void NoteChange();
  // Returns after the next checkpoint. For a writer that found the journal or memtable full.
  Task<Result<>> WaitForCapacity();
  // Checkpoints every record appended so far, with `step` as part of it.
  Task<Result<>> CheckpointAll(IndexStep step = nullptr);
  // Like CheckpointAll, and then `page_count` pages can be allocated if that many are free.
  Task<Result<>> RefillAllocator(uint64_t page_count);
  // Like CheckpointAll, and then the superblock has at least this offset.
  Task<Result<>> RaiseWriteCounterOffset(int64_t offset);
  // Whether every record is checkpointed, and all its space reclaimed.
  bool IsClean() const { return journal_.GetUsedBytes() == 0 && !is_running_; }
  // Whether a checkpoint is due or running because the journal or the memtable is filling up.
  bool IsUnderPressure() const;

 private:
  // In percent of the most used of the journal, the memtable and the unreclaimed data space.
  uint64_t GetFillLevel() const;
  Task<> WaitForFillLevel(uint64_t level);
  Task<> RunCheckpoints();
  // A checkpoint replaces the damaged copies of the superblock, the manifest and the nodes.
  Task<> CheckpointAfterDamage();
  Task<Result<>> RunCheckpoint(std::vector<IndexStep> steps);
  Task<Result<>> Destage(Generation& generation);
  Task<Result<>> Commit();
  Task<Result<>> WaitForCheckpoint(uint64_t number);

  StoreState& state_;
  Journal& journal_;
  IndexTransaction transaction_;
  uint64_t max_direct_bytes_;
  int64_t write_counter_offset_;
  uint64_t completed_number_ = 0;
  bool is_running_ = false;
  bool is_idle_ = false;
  bool has_stopped_ = false;
  bool has_backlog_ = false;
  bool is_upgrading_ = false;  // To kFormatVersionWithStamps.
  uint64_t awaited_level_ = 0;

  bool is_requested_ = false;
  std::vector<IndexStep> requested_steps_;
  uint64_t needed_page_count_ = 0;

  uint64_t frozen_sequence_ = 0;  // The last batch when the running checkpoint started.
  // The end of the frozen generations, from when the transaction has all of them until it commits.
  std::optional<JournalPosition> merged_position_;

  Condition changed_;
  Condition finished_;
  TaskScope scope_;
};

}  // namespace wutong::store
