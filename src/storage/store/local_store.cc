#include "store/local_store.h"

#include <algorithm>

namespace wutong::store {
namespace {

// Bounds how long dropping a group delays the reclaiming of journal space.
constexpr int kMaxDropStepCount = 32;

}  // namespace

LocalStore::LocalStore(std::unique_ptr<StoreState> state, const IndexState& index_state,
                       JournalPosition journal_head)
    : state_(std::move(state)),
      journal_(state_->loop, state_->disk, index_state.header.replay_position, journal_head),
      checkpointer_(*state_, journal_, index_state),
      reader_(*state_, journal_),
      writer_(*state_, journal_, checkpointer_),
      write_counter_offset_(index_state.header.write_counter_offset),
      scope_(state_->loop) {
  state_->inline_bytes = index_state.header.inline_bytes;
}

Task<Result<>> LocalStore::FinishRecovery() {
  CO_TRY(co_await checkpointer_.CheckpointAll());
  for (const GroupId group : ListGroups()) {
    if (state_->memtable.FindIndexedGroup(group)->is_partly_dropped) {
      CO_TRY(co_await DropGroup(group));
    }
  }
  co_return {};
}

Task<Result<>> LocalStore::Drain() {
  co_await writer_.WaitForSuspendedWrites();
  co_await writer_.WaitForEarlierWrites();
  CO_TRY(state_->disk.GetStatus());
  co_return co_await journal_.WaitUntilDurable(journal_.GetLastSequence());
}

Task<Result<>> LocalStore::RefreshDigests() {
  CO_TRY(co_await Drain());
  if (!checkpointer_.IsClean()) CO_TRY(co_await checkpointer_.CheckpointAll());
  // Digests cover unswept rows, so a replica that still has those blocks would look the same.
  while (state_->memtable.HasUnsweptRanges()) CO_TRY(co_await checkpointer_.CheckpointAll());
  co_return state_->disk.GetStatus();
}

Task<Result<>> LocalStore::Prune(std::vector<BlockSummary> summaries) {
  if (summaries.empty()) co_return {};
  for (const BlockSummary& summary : summaries) CO_TRY(ValidateRange(summary.range));
  Checkpointer::IndexStep prune = [summaries = std::move(summaries)](IndexWriter& writer) mutable {
    return writer.Prune(summaries);
  };
  co_return co_await checkpointer_.CheckpointAll(std::move(prune));
}

Task<> LocalStore::RunDrop(GroupId group) {
  co_await writer_.WaitForEarlierWrites();
  raised_floors_.erase(group);
  const auto range = std::make_shared<BlockRange>(GetGroupRange(group));
  for (Result<> result; result && range->count > 0;) {
    Checkpointer::IndexStep drop = [range, count = 0](IndexWriter& writer) mutable -> Result<bool> {
      return TRY(writer.DropGroup(*range)) && ++count < kMaxDropStepCount;
    };
    result = co_await checkpointer_.CheckpointAll(std::move(drop));
  }
  writer_.ResumeGroup(group);
}

Task<Result<>> LocalStore::DropGroup(GroupId group) {
  co_await writer_.WaitUntilResumed(group);
  writer_.SuspendGroup(group);
  scope_.Spawn(RunDrop(group));
  co_await writer_.WaitUntilResumed(group);
  co_return state_->disk.GetStatus();
}

Task<Result<>> LocalStore::RaiseFloor(std::vector<GroupId> groups, Version floor) {
  for (const GroupId group : groups) co_await writer_.WaitUntilResumed(group);
  std::vector<std::pair<GroupId, Version>> floors;
  for (const GroupId group : groups) {
    if (floor <= GetIndexedFloor(group)) continue;
    raised_floors_[group] = std::max(raised_floors_[group], floor);
    floors.emplace_back(group, floor);
  }
  if (floors.empty()) co_return {};
  co_return co_await writer_.WriteFloors(std::move(floors));
}

Task<Result<>> LocalStore::RaiseWriteCounter(uint64_t minimum) {
  if (minimum <= GetWriteCounter()) co_return {};
  const uint64_t offset = minimum - journal_.GetDurableSequence();
  Checkpointer::IndexStep raise = [offset](IndexWriter& writer) -> Result<bool> {
    writer.RaiseWriteCounterOffset(offset);
    return false;
  };
  CO_TRY(co_await checkpointer_.CheckpointAll(std::move(raise)));
  write_counter_offset_ = std::max(write_counter_offset_, offset);
  co_return {};
}

Version LocalStore::GetIndexedFloor(GroupId group) const {
  const IndexedGroup* indexed = state_->memtable.FindIndexedGroup(group);
  return indexed == nullptr ? 0 : indexed->floor;
}

Version LocalStore::GetFloor(GroupId group) const {
  const auto raised = raised_floors_.find(group);
  return std::max(GetIndexedFloor(group), raised == raised_floors_.end() ? 0 : raised->second);
}

}  // namespace wutong::store
