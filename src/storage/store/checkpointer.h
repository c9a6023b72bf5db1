#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "runtime/sync.h"
#include "runtime/task_scope.h"
#include "store/index_writer.h"
#include "store/journal.h"
#include "store/store_state.h"

namespace wutong::store {

// Loads the bitmaps of `regions` into the allocator. The index must not be changing.
Task<Result<>> LoadRegions(StoreState& state, std::vector<uint32_t> regions);

// Moves generations from the memtable to the index, and then reclaims journal and data space. A
// generation ages while the next one fills, so that short-lived blocks never reach the index.
class Checkpointer {
 public:
  // Runs one transaction on another thread, and returns whether to call it again.
  using IndexStep = std::function<Result<bool>(IndexWriter&)>;

  Checkpointer(StoreState& state, Journal& journal, const IndexState& index_state);

  // Call after each change to the memtable.
  void NoteChange();
  // Returns after the next checkpoint. For a writer that found the journal or memtable full.
  Task<Result<>> WaitForCapacity();
  // Checkpoints every record appended so far, with `step` as part of it.
  Task<Result<>> CheckpointAll(IndexStep step = nullptr);
  // Like CheckpointAll, and then `page_count` pages can be allocated if that many are free.
  Task<Result<>> RefillAllocator(uint64_t page_count);
  // Whether every record is checkpointed, and all its space reclaimed.
  bool IsClean() const { return journal_.GetUsedBytes() == 0 && !is_running_; }
  // Whether a checkpoint is due or running because the journal or the memtable is filling up.
  bool IsUnderPressure() const;

 private:
  // In percent of the most used of the journal, the memtable and the unreclaimed data space.
  uint64_t GetFillLevel() const;
  Task<> WaitForFillLevel(uint64_t level);
  Task<> RunCheckpoints();
  Task<Result<>> RunCheckpoint(std::vector<IndexStep> steps);
  Task<Result<>> Destage(Generation& generation);
  Task<Result<>> MergeGeneration(std::shared_ptr<const Generation> generation);
  Task<Result<>> RunSteps(IndexStep step);
  Task<Result<>> WriteMarker(CheckpointMarker marker);
  Task<Result<>> WaitForCheckpoint(uint64_t number);

  StoreState& state_;
  Journal& journal_;
  std::shared_ptr<IndexWriter> writer_;
  uint64_t max_direct_bytes_;
  uint64_t completed_number_;
  bool is_running_ = false;
  bool is_idle_ = false;
  bool has_stopped_ = false;
  bool has_backlog_ = false;
  uint64_t awaited_level_ = 0;

  bool is_requested_ = false;
  std::vector<IndexStep> requested_steps_;
  uint64_t needed_page_count_ = 0;

  // The effects of the running checkpoint that the event loop has not applied yet.
  IndexedGroups changed_groups_;
  RegionUsage changed_usage_;

  Condition changed_;
  Condition finished_;
  TaskScope scope_;
};

}  // namespace wutong::store
