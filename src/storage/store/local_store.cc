#include "store/local_store.h"

#include <algorithm>

#include "store/damaged_ranges.h"
#include "store/detached_subtrees.h"
#include "store/index_writer.h"
#include "store/reserved_group.h"

namespace wutong::store {

LocalStore::LocalStore(std::unique_ptr<StoreState> state, JournalPosition journal_head,
                       int64_t write_counter_offset)
    : state_(std::move(state)),
      journal_(state_->loop, state_->disk, state_->disk.GetSuperblock().replay_position,
               journal_head),
      checkpointer_(*state_, journal_, write_counter_offset),
      reader_(*state_, journal_),
      writer_(*state_, journal_, checkpointer_),
      write_counter_offset_(write_counter_offset),
      scope_(state_->loop) {}

Task<Result<>> LocalStore::FinishRecovery() {
  // So far only a rebuild of the space map has read the index. It frees the pages below lost nodes.
  const bool has_freed_lost_pages = GetLostPageCount() > 0;
  const auto recover_index = [=, this](IndexTransaction& transaction) -> Task<Result<>> {
    CO_TRY(co_await RemoveLostNodes(transaction));
    for (const GroupId group : state_->memtable.ListGroups()) {
      if (has_freed_lost_pages) transaction.ReleaseDetachedSubtrees(group);
      CO_TRY(co_await RestoreDetachedSubtrees(transaction, state_->nodes, group));
    }
    co_return {};
  };
  CO_TRY(co_await checkpointer_.CheckpointAll(recover_index));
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
  Checkpointer::IndexStep prune =
      [summaries = std::move(summaries)](IndexTransaction& transaction) mutable {
        return PruneRows(transaction, std::move(summaries));
      };
  co_return co_await checkpointer_.CheckpointAll(std::move(prune));
}

Task<Result<>> LocalStore::ReplaceRow(Block block, Version later_version,
                                      IndexTransaction& transaction) const {
  Entry entry{block.version, static_cast<uint32_t>(block.data.size()), std::move(block.checksums)};
  if (entry.size <= kMaxInlineSize) {
    entry.data = block.data;
  } else {
    entry.extents = CO_TRY(co_await state_->space_map.Allocate(CountPages(entry.size)));
    std::vector<DiskWrite> writes;
    state_->disk.AddDataWrites(writes, entry.extents, block.data);
    CO_TRY(co_await state_->disk.Write(std::move(writes), /*is_durable=*/true));
  }
  CO_TRY(co_await transaction.EditRows({&block.range.first, 1}, [&](size_t, const Entry& previous) {
    return previous.version == later_version ? &entry : nullptr;
  }));
  co_return co_await state_->space_map.DeferRelease(std::move(entry.extents));
}

Task<Result<>> LocalStore::RevertBlock(Block block, Version later_version) {
  // One at a time, because nothing reserves the pages.
  const Semaphore::Permit permit = co_await revert_mutex_.Acquire();
  const StoreUsage usage = GetUsage();
  if (block.data.size() > kMaxInlineSize &&
      usage.used_bytes + block.data.size() > usage.capacity_bytes + usage.reserved_bytes) {
    co_return MakeError(ErrorCode::kNoSpace, "the disk is full: requested_bytes={} used_bytes={}",
                        block.data.size(), usage.used_bytes);
  }
  co_return co_await checkpointer_.CheckpointAll(
      std::bind_front(&LocalStore::ReplaceRow, this, std::move(block), later_version));
}

Task<> LocalStore::RunDrop(GroupId group) {
  co_await writer_.WaitForEarlierWrites();
  // A floor that followed the drop would declare that the group has no block below it.
  co_await floor_writes_.WaitForEarlierOperations();
  raised_floors_.erase(group);
  bool has_rows = true;
  const auto drop_rows = [&](IndexTransaction& transaction) -> Task<Result<>> {
    has_rows = CO_TRY(co_await DropGroupRows(transaction, group));
    co_return {};
  };
  for (Result<> result; result && has_rows;)
    result = co_await checkpointer_.CheckpointAll(drop_rows);
  writer_.ResumeGroup(group);
}

Task<Result<>> LocalStore::DropGroup(GroupId group) {
  co_await writer_.WaitUntilResumed(group);
  writer_.SuspendGroup(group);
  scope_.Spawn(RunDrop(group));
  co_await writer_.WaitUntilResumed(group);
  co_return state_->disk.GetStatus();
}

std::vector<GroupId> LocalStore::ListGroups() const {
  std::vector<GroupId> groups = state_->memtable.ListGroups();
  std::erase(groups, kReservedGroup);
  return groups;
}

Task<Result<>> LocalStore::RaiseFloor(std::vector<GroupId> groups, Version floor) {
  std::vector<std::pair<GroupId, Version>> floors;
  for (const GroupId group : groups) {
    if (floor <= GetIndexedFloor(group) || writer_.IsGroupSuspended(group)) continue;
    raised_floors_[group] = std::max(raised_floors_[group], floor);
    floors.emplace_back(group, floor);
  }
  if (!floors.empty()) {
    const OperationTracker::Operation write(floor_writes_);
    CO_TRY(co_await writer_.WriteFloors(std::move(floors)));
  }
  for (const GroupId group : groups) co_await writer_.WaitUntilResumed(group);
  co_return {};
}

Task<Result<>> LocalStore::RaiseWriteCounter(uint64_t minimum) {
  if (minimum <= GetWriteCounter()) co_return {};
  const auto offset = static_cast<int64_t>(minimum - journal_.GetDurableSequence());
  CO_TRY(co_await checkpointer_.RaiseWriteCounterOffset(offset));
  write_counter_offset_ = std::max(write_counter_offset_, offset);
  co_return {};
}

Task<Result<>> LocalStore::RemoveLostNodes(IndexTransaction& transaction) const {
  std::set<BlockNumber> first_numbers;
  for (const auto& [page, lost] : state_->nodes.GetLostNodes()) {
    first_numbers.insert(lost.first);
  }
  const std::vector<BlockNumber> numbers(first_numbers.begin(), first_numbers.end());
  co_return co_await transaction.EditRows(numbers, [](size_t, const Entry&) { return nullptr; });
}

Task<Result<>> LocalStore::MarkDamaged(DamagedRange damaged) {
  if (CO_TRY(co_await HasLostRows(*this, damaged))) co_return {};

  const auto add_range = [damaged](IndexTransaction& transaction) -> Task<Result<>> {
    transaction.EditGroup(GetGroupId(damaged.range.first)).damaged_ranges.insert(damaged);
    co_return {};
  };
  CO_TRY(co_await checkpointer_.CheckpointAll(add_range));
  state_->disk.RecordDamage(fmt::format("its source has lost the range first={:#x} count={}",
                                        damaged.range.first, damaged.range.count));
  co_return {};
}

Task<Result<>> LocalStore::MarkRepaired(DamagedRanges repaired, uint64_t lost_page_count) {
  CO_TRY(co_await Drain());
  const auto remove_ranges = [=, this](IndexTransaction& transaction) -> Task<Result<>> {
    CO_TRY(co_await RemoveLostNodes(transaction));
    for (const DamagedRange& damaged : repaired) {
      const GroupId group = GetGroupId(damaged.range.first);
      if (GetLostPageCount() == lost_page_count && transaction.GetGroups().contains(group)) {
        transaction.EditGroup(group).damaged_ranges.erase(damaged);
      }
    }
    co_return {};
  };
  CO_TRY(co_await checkpointer_.CheckpointAll(remove_ranges));
  if (GetLostPageCount() == lost_page_count) co_return {};
  co_return MakeError(ErrorCode::kConflict, "{} more index pages were lost during the repair",
                      GetLostPageCount() - lost_page_count);
}

Task<Result<>> LocalStore::RetryLostNodes(GroupId group) {
  const auto restore_rows = [=, this](IndexTransaction& transaction) -> Task<Result<>> {
    CO_TRY(co_await RemoveLostNodes(transaction));
    co_return co_await RestoreDetachedSubtrees(transaction, state_->nodes, group);
  };
  co_return co_await checkpointer_.CheckpointAll(restore_rows);
}

Task<Result<>> LocalStore::AbandonLostNodes(GroupId group) {
  if (ListDamagedRanges(group).empty()) co_return {};
  const auto release_nodes = [=, this](IndexTransaction& transaction) -> Task<Result<>> {
    CO_TRY(co_await RemoveLostNodes(transaction));
    transaction.ReleaseDetachedSubtrees(group);
    co_return {};
  };
  co_return co_await checkpointer_.CheckpointAll(release_nodes);
}

std::vector<BlockNumber> LocalStore::ListPlaceholders(GroupId group) const {
  const IndexedGroup* indexed = state_->memtable.FindIndexedGroup(group);
  if (indexed == nullptr) return {};
  return {indexed->placeholders.begin(), indexed->placeholders.end()};
}

Task<Result<IndexVerification>> LocalStore::VerifyIndex(BlockRange range) {
  const uint64_t damage_count = state_->disk.GetDamageCount();
  const IndexVerification verification = CO_TRY(co_await reader_.VerifyIndex(range));
  // The last valid copy of a node may be in the cache.
  if (state_->disk.GetDamageCount() > damage_count) CO_TRY(co_await checkpointer_.CheckpointAll());
  co_return verification;
}

std::vector<std::pair<GroupId, uint64_t>> LocalStore::ListGroupUsage() const {
  std::vector<std::pair<GroupId, uint64_t>> usage;
  for (const GroupId group : ListGroups()) {
    usage.emplace_back(group, state_->memtable.CountUsedPages(group) * kPageSize);
  }
  return usage;
}

std::optional<Error> LocalStore::GetFailure() const {
  state_->disk.VerifySize();
  const Result<>& status = state_->disk.GetStatus();
  return status ? std::nullopt : std::optional(status.error());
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
