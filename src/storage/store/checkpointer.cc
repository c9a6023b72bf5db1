#include "store/checkpointer.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "runtime/combinators.h"

namespace wutong::store {
namespace {

// A generation ends at the first fill level and is checkpointed at the second, or each after
// kGenerationDuration.
constexpr uint64_t kAgingLevel = 33;
constexpr uint64_t kCheckpointLevel = 66;
constexpr Duration kGenerationDuration = 2500ms;
constexpr uint64_t kDestagePageCount = kMiB / kPageSize;
// During a deletion, thousands of tombstones lie between the entries that have data.
constexpr size_t kDestageEntriesPerTurn = 512;
// A call on another thread costs two wake-ups, and the index waits for the event loop meanwhile.
constexpr int kStepsPerCall = 8;
// Bounds how long dropping tombstones delays the reclaiming of journal space.
constexpr int kMaxExpiryStepCount = 512;
// Likewise for the rows under range tombstones, both those of a generation and the deferred ones.
constexpr int kMaxSweepStepCount = 128;
constexpr Duration kBacklogGenerationDuration = 100ms;

}  // namespace

Task<Result<>> LoadRegions(StoreState& state, std::vector<uint32_t> regions) {
  if (regions.empty()) co_return {};
  auto read_bitmaps = [index = state.index, regions]() -> Result<std::vector<RegionBitmap>> {
    std::vector<RegionBitmap> bitmaps;
    bitmaps.reserve(regions.size());
    for (const uint32_t region : regions) {
      bitmaps.push_back(TRY(DecodeRegionBitmap(TRY(index->Get({kRegionBitmapTable, 0, region})))));
    }
    return bitmaps;
  };
  const auto bitmaps = CO_TRY(co_await state.index_monitor.RunCall(std::move(read_bitmaps)));
  for (size_t i = 0; i < regions.size(); ++i) state.allocator.AddRegion(regions[i], bitmaps[i]);
  co_return {};
}

Checkpointer::Checkpointer(StoreState& state, Journal& journal, const IndexState& index_state)
    : state_(state),
      journal_(journal),
      writer_(std::make_shared<IndexWriter>(state.index, index_state)),
      max_direct_bytes_(
          std::min(state.disk.GetSuperblock().data_page_count * kPageSize / 8, 4 * kGiB)),
      completed_number_(index_state.header.checkpoint_number),
      scope_(state.loop) {
  scope_.Spawn(RunCheckpoints());
}

uint64_t Checkpointer::GetFillLevel() const {
  return std::max({100 * journal_.GetUsedBytes() / journal_.GetCapacity(),
                   100 * state_.memtable.Sum(&Generation::memory_bytes) / state_.max_memtable_bytes,
                   100 * state_.memtable.Sum(&Generation::direct_bytes) / max_direct_bytes_});
}

bool Checkpointer::IsUnderPressure() const { return GetFillLevel() >= kCheckpointLevel; }

void Checkpointer::NoteChange() {
  if (is_idle_ || GetFillLevel() >= awaited_level_) changed_.NotifyAll();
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
    has_stopped_ = !state_.disk.RecordFailure(result);
    is_running_ = false;
    ++completed_number_;
    ++state_.loop.GetMetrics().GetValue("store_checkpoints_total");
    finished_.NotifyAll();
  }
}

Task<Result<>> Checkpointer::RunCheckpoint(std::vector<IndexStep> steps) {
  std::vector<std::shared_ptr<Generation>> generations = state_.memtable.GetGenerations();
  generations.pop_back();
  for (const auto& generation : generations) generation->is_frozen = true;
  const JournalPosition end = generations.back()->end;
  const uint64_t number = completed_number_ + 1;
  const uint64_t needed_page_count = std::exchange(needed_page_count_, 0);

  // Later records have erased entries of these generations, so they must be durable too.
  if (IsRuleEnabled("store_flushes_before_checkpoint")) {
    CO_TRY(co_await journal_.WaitUntilDurable(journal_.GetLastSequence()));
  }
  for (const auto& generation : generations) CO_TRY(co_await Destage(*generation));
  CO_TRY(co_await WriteMarker({completed_number_, number}));  // Also flushes the destaged pages.

  // A read that predates a tombstone may need the index's version, which the tombstone removes.
  co_await state_.reads.WaitForEarlierOperations();
  for (const auto& generation : generations) CO_TRY(co_await MergeGeneration(generation));
  IndexStep finish = [generations](IndexWriter& writer) -> Result<bool> {
    TRY(writer.FinishGenerations(generations));
    return false;
  };
  CO_TRY(co_await RunSteps(std::move(finish)));
  state_.memtable.DropFrozenGenerations();
  state_.memtable.UpdateIndexedGroups(std::exchange(changed_groups_, {}));

  // A read that saw a frozen entry needs the index's higher version to hide it, so removals wait.
  co_await state_.reads.WaitForEarlierOperations();
  for (IndexStep& step : steps) CO_TRY(co_await RunSteps(std::move(step)));
  IndexStep sweep = [count = 0](IndexWriter& writer) mutable -> Result<bool> {
    return TRY(writer.SweepDeferredRanges()) && ++count < kMaxSweepStepCount;
  };
  if (state_.memtable.HasUnsweptRanges()) CO_TRY(co_await RunSteps(std::move(sweep)));
  const auto expiry_step_count = std::make_shared<int>();
  IndexStep expire = [expiry_step_count](IndexWriter& writer) -> Result<bool> {
    return TRY(writer.ExpireTombstones()) && ++*expiry_step_count < kMaxExpiryStepCount;
  };
  CO_TRY(co_await RunSteps(std::move(expire)));
  IndexStep sync =
      [number, generations = std::move(generations)](IndexWriter& writer) mutable -> Result<bool> {
    generations.clear();  // Frees the entries off the event loop.
    TRY(writer.Sync(number));
    return false;
  };
  CO_TRY(co_await RunSteps(std::move(sync)));
  state_.memtable.UpdateIndexedGroups(std::exchange(changed_groups_, {}));
  has_backlog_ = *expiry_step_count == kMaxExpiryStepCount || state_.memtable.HasUnsweptRanges();

  // Space is reused only when neither an older index nor a running read can refer to it.
  CO_TRY(co_await WriteMarker({number, number}));
  journal_.Trim(end);
  co_await state_.reads.WaitForEarlierOperations();
  state_.allocator.FinishCheckpoint(std::exchange(changed_usage_, {}));
  co_return co_await LoadRegions(state_, state_.allocator.PlanRefill(needed_page_count));
}

Task<Result<>> Checkpointer::Destage(Generation& generation) {
  auto position = generation.entries.begin();
  size_t visited_count = 0;
  while (generation.reserved_page_count > 0) {
    std::vector<Entry*> entries;
    uint64_t page_count = 0;
    for (; position != generation.entries.end() && page_count < kDestagePageCount; ++position) {
      if (++visited_count % kDestageEntriesPerTurn == 0) co_await Sleep(0ns);
      Entry& entry = position->second.entry;
      if (entry.data.size() <= kMaxInlineSize) continue;
      entries.push_back(&entry);
      page_count += CountPages(entry.size);
    }

    std::optional<Extents> extents = state_.allocator.Allocate(page_count);
    while (!extents) {
      std::vector<uint32_t> regions = state_.allocator.PlanRefill(page_count);
      if (regions.empty()) {
        co_return MakeError(ErrorCode::kNoSpace, "{} reserved pages are not free", page_count);
      }
      CO_TRY(co_await LoadRegions(state_, std::move(regions)));
      extents = state_.allocator.Allocate(page_count);
    }
    generation.reserved_page_count -= page_count;

    Buffer pages = Buffer::AllocateAligned(page_count * kPageSize);
    uint64_t first_page = 0;
    for (Entry* entry : entries) {
      const uint64_t count = CountPages(entry->size);
      char* output = pages.GetMutableData() + first_page * kPageSize;
      std::fill(std::copy_n(entry->data.data(), entry->size, output), output + count * kPageSize,
                0);
      entry->extents = SliceExtents(*extents, first_page, count);
      first_page += count;
    }
    std::vector<DiskWrite> writes;
    state_.disk.AddDataWrites(writes, *extents, pages);
    state_.loop.GetMetrics().GetValue("store_destaged_bytes_total") += pages.size();
    CO_TRY(co_await state_.disk.Write(std::move(writes), /*is_durable=*/false));
  }
  co_return {};
}

Task<Result<>> Checkpointer::MergeGeneration(std::shared_ptr<const Generation> generation) {
  for (const Extents& extents : generation->obsolete_extents) {
    state_.allocator.DeferRelease(extents);
  }
  std::vector<RangeTombstone> tombstones;
  for (const auto& [group, ranges] : generation->range_tombstones) {
    std::ranges::copy(ranges.ListAll(group), std::back_inserter(tombstones));
  }
  if (!tombstones.empty()) {
    IndexStep sweep = [tombstones = std::move(tombstones),
                       count = 0](IndexWriter& writer) mutable -> Result<bool> {
      if (count++ < kMaxSweepStepCount) return writer.SweepRanges(tombstones);
      TRY(writer.DeferSweep(tombstones));
      return false;
    };
    CO_TRY(co_await RunSteps(std::move(sweep)));
  }
  if (generation->entries.empty()) co_return {};
  state_.loop.GetMetrics().GetValue("store_checkpointed_entries_total") +=
      generation->entries.size();
  IndexStep merge = [generation, cursor = BlockNumber{0}](IndexWriter& writer) mutable {
    return writer.MergeEntries(*generation, cursor);
  };
  co_return co_await RunSteps(std::move(merge));
}

Task<Result<>> Checkpointer::RunSteps(IndexStep step) {
  const auto shared_step = std::make_shared<IndexStep>(std::move(step));
  for (bool has_more = true; has_more;) {
    auto run_steps = [writer = writer_, shared_step]() -> Result<bool> {
      for (int count = 0; count < kStepsPerCall; ++count) {
        if (!TRY((*shared_step)(*writer))) return false;
      }
      return true;
    };
    has_more = CO_TRY(co_await state_.index_monitor.RunCall(std::move(run_steps)));
    state_.inline_bytes = writer_->GetInlineBytes();
    IndexEffects effects = writer_->TakeEffects();
    for (const Extents& extents : effects.freed_extents) state_.allocator.DeferRelease(extents);
    for (const auto& [region, count] : effects.region_usage) changed_usage_[region] = count;
    for (auto& [group, indexed] : effects.groups) changed_groups_[group] = std::move(indexed);
  }
  co_return {};
}

Task<Result<>> Checkpointer::WriteMarker(CheckpointMarker marker) {
  std::vector<DiskWrite> writes;
  AddDiskWrite(writes, kMarkerOffset, EncodeFrame(kMarkerMagic, {{Encode(marker)}}));
  return state_.disk.Write(std::move(writes), /*is_durable=*/true);
}

}  // namespace wutong::store
