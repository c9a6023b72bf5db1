#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "runtime/task_scope.h"
#include "store/block_store.h"
#include "store/checkpointer.h"
#include "store/journal.h"
#include "store/store_state.h"

namespace wutong::store {

// Implements the calls of BlockStore that append journal records, and the admission of writes.
class StoreWriter {
 public:
  StoreWriter(StoreState& state, Journal& journal, Checkpointer& checkpointer);

  Task<Result<>> Write(std::vector<Block> blocks, StoreWriteOptions options);
  Task<Result<>> WriteFloors(std::vector<std::pair<GroupId, Version>> floors);
  // Returns when every earlier Write that is not suspended has been applied or has failed.
  Task<> WaitForEarlierWrites() { return writes_.WaitForEarlierOperations(); }

  // Later writes to a suspended group wait until it is resumed.
  void SuspendGroup(GroupId group) { suspended_groups_.insert(group); }
  void ResumeGroup(GroupId group);
  bool IsGroupSuspended(GroupId group) const { return suspended_groups_.contains(group); }
  Task<> WaitUntilResumed(GroupId group);
  Task<> WaitForSuspendedWrites() { return suspended_writes_.WaitForEarlierOperations(); }

  StoreUsage GetUsage() const;

 private:
  struct PreparedWrite {
    JournalRecord record;
    // The data that bypasses the journal, by index in `record.entries`.
    std::vector<std::pair<size_t, Buffer>> direct_blocks;
    size_t record_size = 0;  // An upper bound.
    uint64_t direct_page_count = 0;
    uint64_t journaled_page_count = 0;  // What destaging will allocate.
    PendingRows rows;
    size_t max_group_count = 0;
    bool has_blocks = false;  // Besides tombstones.
    bool adds_pages = true;   // False if each block is known to replace one of at least its size.
    // The last batch that superseded one of the blocks.
    uint64_t superseding_sequence = 0;
    std::shared_ptr<WritePacer> pacer;
  };
  struct LargeWriteOutcome {
    Result<uint64_t> sequence;
    Event finished;
  };

  size_t SelectMinDirectSize(bool is_file_data) const;
  Result<PreparedWrite> Prepare(std::vector<Block> blocks, const StoreWriteOptions& options) const;
  bool HasCapacity(size_t record_size) const;
  uint64_t GetUsedPageCount() const;
  // Reads the index to find the rows of `write` that are new or may grow. Sets `adds_pages`.
  Task<Result<PendingRows>> FindGrowingRows(PreparedWrite& write);
  // `index_growth` is in pages.
  bool HasSpace(const PreparedWrite& write, const StoreWriteOptions& options,
                uint64_t index_growth) const;
  uint64_t GetMaxPageCount(const PreparedWrite& write, const StoreWriteOptions& options) const;
  // Sets the extents of all direct blocks, or of none.
  bool AllocateExtents(PreparedWrite& write);
  // Waits for journal capacity and allocates the extents. The caller must not suspend before using
  // them.
  Task<Result<>> Admit(PreparedWrite& write, const StoreWriteOptions& options);
  std::vector<DiskWrite> TakeDataWrites(PreparedWrite& write) const;
  uint64_t Append(PreparedWrite write, std::vector<DiskWrite> data_writes);
  Task<Result<>> WritePacedData(std::vector<DiskWrite> writes, WritePacer& pacer);
  Task<Result<uint64_t>> WriteDataAndAppend(PreparedWrite write);
  Task<> RunLargeWrite(PreparedWrite write, OperationTracker::Operation operation,
                       std::shared_ptr<LargeWriteOutcome> outcome);

  StoreState& state_;
  Journal& journal_;
  Checkpointer& checkpointer_;
  SpaceLimits limits_;
  uint64_t unappended_page_count_ = 0;  // The `journaled_page_count` of running large writes.
  OperationTracker writes_;
  OperationTracker suspended_writes_;
  std::set<GroupId> suspended_groups_;
  Condition group_resumed_;
  TaskScope scope_;
};

}  // namespace wutong::store
