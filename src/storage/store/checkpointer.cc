#include "store/checkpointer.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "store/index_writer.h"
#include "store/reserved_group.h"

namespace wutong::store {
namespace {

// A generation ends at the first fill level and is checkpointed at the second, or each after
// kGenerationDuration.
constexpr uint64_t kAgingLevel = 33;
constexpr uint64_t kCheckpointLevel = 66;
constexpr Duration kGenerationDuration = 2500ms;
constexpr Duration kBacklogGenerationDuration = 100ms;
constexpr uint64_t kDestagePageCount = kMiB / kPageSize;
// During a deletion, thousands of tombstones lie between the entries that have data.
constexpr size_t kEntriesPerTurn = 512;

// Frees the entries in steps, so that the event loop stays responsive.
Task<> DestroyEntries(Generation& generation) {
  for (size_t count = 1; !generation.entries.empty(); ++count) {
    generation.entries.erase(generation.entries.begin());
    if (count % kEntriesPerTurn == 0) co_await YieldToOtherTasks();
  }
}

}  // namespace

Checkpointer::Checkpointer(StoreState& state, Journal& journal, int64_t write_counter_offset)
    : state_(state),
      journal_(journal),
      transaction_(state, [this] { return Commit(); }),
      max_direct_bytes_(std::min(state.disk.GetLayout().data_page_count * kPageSize / 8, 4 * kGiB)),
      write_counter_offset_(write_counter_offset),
      scope_(state.loop) {
  scope_.Spawn(RunCheckpoints());
  scope_.Spawn(CheckpointAfterDamage());
}

uint64_t Checkpointer::GetFillLevel() const {
  return std::max({100 * journal_.GetUsedBytes() / journal_.GetCapacity(),
                   100 * state_.memtable.Sum(&Generation::memory_bytes) / state_.max_memtable_bytes,
                   100 * state_.memtable.Sum(&Generation::direct_bytes) / max_direct_bytes_});
}

bool Checkpointer::IsUnderPressure() const { return GetFillLevel() >= kCheckpointLevel; }

void Checkpointer::NoteChange() {
  if (state_.disk.GetLayout().format_version < kFormatVersionWithStamps && !is_upgrading_ &&
      state_.may_stamp_batches()) {
    is_upgrading_ = is_requested_ = true;
  }
  if (is_idle_ || is_requested_ || GetFillLevel() >= awaited_level_) changed_.NotifyAll();
}

Task<Result<>> Checkpointer::WaitForCheckpoint(uint64_t number) {
  changed_.NotifyAll();
  while (completed_number_ < number && !has_stopped_) co_await finished_.Wait();
  co_return state_.disk.GetStatus();
}

Task<Result<>> Checkpointer::WaitForCapacity() { return WaitForCheckpoint(completed_number_ + 1); }

Task<Result<>> Checkpointer::CheckpointAll(IndexStep step) {
  is_requested_ = true;
  if (step) requested_steps_.push_back(std::move(step));
  return WaitForCheckpoint(completed_number_ + (is_running_ ? 2 : 1));
}

Task<Result<>> Checkpointer::RefillAllocator(uint64_t page_count) {
  needed_page_count_ += page_count;
  return CheckpointAll();
}

Task<Result<>> Checkpointer::RaiseWriteCounterOffset(int64_t offset) {
  write_counter_offset_ = std::max(write_counter_offset_, offset);
  return CheckpointAll();
}

Task<> Checkpointer::WaitForFillLevel(uint64_t level) {
  awaited_level_ = level;
  const Duration duration = has_backlog_ ? kBacklogGenerationDuration : kGenerationDuration;
  TimePoint deadline = TimePoint::max();
  while (!is_requested_ && GetFillLevel() < level && state_.loop.GetTime() < deadline) {
    is_idle_ = !has_backlog_ && !state_.memtable.NeedsCheckpoint();
    if (!is_idle_) deadline = std::min(deadline, state_.loop.GetTime() + duration);
    co_await changed_.WaitUntil(deadline);
  }
  is_idle_ = false;
}

Task<> Checkpointer::RunCheckpoints() {
  while (!has_stopped_) {
    co_await WaitForFillLevel(kAgingLevel);
    state_.memtable.StartGeneration(journal_.Seal());
    co_await WaitForFillLevel(kCheckpointLevel);
    if (std::exchange(is_requested_, false)) state_.memtable.StartGeneration(journal_.Seal());

    is_running_ = true;
    const Result<> result = co_await RunCheckpoint(std::exchange(requested_steps_, {}));
    if (!result) state_.disk.SetFailed(result.error());
    has_stopped_ = !result;
    is_running_ = false;
    ++completed_number_;
    ++state_.loop.GetMetrics().GetValue("store_checkpoints_total");
    finished_.NotifyAll();
  }
}

Task<> Checkpointer::CheckpointAfterDamage() {
  for (uint64_t damage_count = 0;; co_await Sleep(kGenerationDuration)) {
    damage_count = co_await state_.disk.WaitForDamage(damage_count);
    if (!co_await CheckpointAll()) co_return;
  }
}

Task<Result<>> Checkpointer::RunCheckpoint(std::vector<IndexStep> steps) {
  std::vector<std::shared_ptr<Generation>> generations = state_.memtable.GetGenerations();
  generations.pop_back();
  for (const auto& generation : generations) generation->is_frozen = true;
  frozen_sequence_ = journal_.GetLastSequence();
  const uint64_t needed_page_count = std::exchange(needed_page_count_, 0);

  // Writing the superblock would make a disk that has been erased look intact.
  CO_TRY(co_await state_.disk.VerifySuperblock());
  for (const auto& generation : generations) CO_TRY(co_await Destage(*generation));
  for (const auto& generation : generations) {
    state_.loop.GetMetrics().GetValue("store_checkpointed_entries_total") +=
        generation->entries.size();
    CO_TRY(co_await MergeEntries(transaction_, *generation));
  }
  for (const auto& generation : generations) {
    MergeFloorsAndRanges(transaction_, *generation);
    CO_TRY(co_await state_.space_map.DeferRelease(std::move(generation->extents)));
  }
  merged_position_ = generations.back()->end;

  // A row may be all that hides an older entry of the journal, so removals follow the merge.
  const std::set<BlockNumber> degraded_nodes = state_.nodes.TakeDegradedNodes();
  const std::vector<BlockNumber> rewritten_paths(degraded_nodes.begin(), degraded_nodes.end());
  CO_TRY(co_await transaction_.EditRows(rewritten_paths, nullptr));
  for (const IndexStep& step : steps) CO_TRY(co_await step(transaction_));
  has_backlog_ = CO_TRY(co_await SweepRanges(transaction_));
  has_backlog_ |= CO_TRY(co_await ExpireTombstones(transaction_));
  CO_TRY(co_await Commit());

  for (const auto& generation : generations) co_await DestroyEntries(*generation);
  if (needed_page_count == 0) co_return {};
  co_return co_await state_.space_map.Refill(needed_page_count);
}

Task<Result<>> Checkpointer::Commit() {
  Superblock superblock = state_.disk.GetSuperblock();
  // Later records have erased entries of the frozen generations, so they must be durable too.
  if (IsRuleEnabled("store_flushes_before_checkpoint")) {
    CO_TRY(co_await journal_.WaitUntilDurable(frozen_sequence_));
  }
  superblock.manifest = CO_TRY(co_await transaction_.Prepare());  // Also flushes destaged pages.
  if (transaction_.GetGroups().contains(kReservedGroup)) {
    superblock.layout.format_version =
        std::max(superblock.layout.format_version, kFormatVersionWithMap);
  }
  if (is_upgrading_) superblock.layout.format_version = kFormatVersionWithStamps;
  superblock.durable_sequence =
      std::max(superblock.durable_sequence, journal_.GetDurableSequence());
  if (merged_position_) {
    superblock.replay_position = *merged_position_;
    superblock.durable_sequence = journal_.GetDurableSequence();
    superblock.write_counter_offset = write_counter_offset_;
  }
  CO_TRY(co_await state_.disk.WriteSuperblock(superblock));
  transaction_.Publish();
  if (std::exchange(merged_position_, std::nullopt)) {
    state_.memtable.DropFrozenGenerations();
    journal_.Trim(superblock.replay_position);
  }
  co_return co_await transaction_.Finish();
}

Task<Result<>> Checkpointer::Destage(Generation& generation) {
  auto position = generation.entries.begin();
  size_t visited_count = 0;
  while (generation.reserved_page_count > 0) {
    std::vector<Entry*> entries;
    uint64_t page_count = 0;
    for (; position != generation.entries.end() && page_count < kDestagePageCount; ++position) {
      if (++visited_count % kEntriesPerTurn == 0) co_await Sleep(0ns);
      Entry& entry = position->second.entry;
      if (entry.data.size() <= kMaxInlineSize) continue;
      entries.push_back(&entry);
      page_count += CountPages(entry.size);
    }

    const Extents extents = CO_TRY(co_await state_.space_map.Allocate(page_count));
    generation.reserved_page_count -= page_count;
    AppendExtents(generation.extents, extents);

    Buffer pages = Buffer::AllocateAligned(page_count * kPageSize);
    uint64_t first_page = 0;
    for (Entry* entry : entries) {
      const uint64_t count = CountPages(entry->size);
      char* output = pages.GetMutableData() + first_page * kPageSize;
      std::fill(std::copy_n(entry->data.data(), entry->size, output), output + count * kPageSize,
                0);
      entry->extents = SliceExtents(extents, first_page, count);
      first_page += count;
    }
    std::vector<DiskWrite> writes;
    state_.disk.AddDataWrites(writes, extents, pages);
    state_.loop.GetMetrics().GetValue("store_destaged_bytes_total") += pages.size();
    CO_TRY(co_await state_.disk.Write(std::move(writes), /*is_durable=*/false));
  }
  co_return {};
}

}  // namespace wutong::store
