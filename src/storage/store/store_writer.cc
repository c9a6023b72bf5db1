#include "store/store_writer.h"

#include <algorithm>

#include "runtime/bulk_work.h"

namespace wutong::store {
namespace {

constexpr Duration kDeferredDelay = 20ms;
// Blocks of at least these sizes bypass the journal. Log records stay below the first.
constexpr size_t kMinDirectSize = 48 * kKiB;
constexpr size_t kMinDirectFileDataSize = 16 * kKiB;
// On a lightly loaded disk, the journal halves the latency at the cost of a second write.
constexpr size_t kMinDirectSizeAtLowLoad = 128 * kKiB + 1;
// The blocks of one write beyond this total bypass the journal too.
constexpr uint64_t kMaxJournaledBytes = 512 * kKiB;
// More direct data than this is written before its record, so that it delays no other record.
constexpr uint64_t kMaxBatchedPageCount = 128 * kKiB / kPageSize;

// Upper bounds on encoded sizes.
constexpr size_t kRecordOverhead = 16;
constexpr size_t kDataHashSize = 16;
constexpr size_t kEntryOverhead = 48;
constexpr size_t kChecksumSize = 5;
constexpr size_t kExtentSize = 10;
constexpr size_t kFloorSize = 16;

Result<> ValidateStoredBlock(const Block& block) {
  TRY(ValidateBlockSize(block));
  const size_t chunk_count = (block.data.size() + kChecksumChunkSize - 1) / kChecksumChunkSize;
  if (IsValidVersion(block.version) && block.checksums.size() == chunk_count) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "malformed block: first={:#x} count={} version={:#x} size={} checksum_count={}",
                   block.range.first, block.range.count, block.version, block.data.size(),
                   block.checksums.size());
}

using DirectBlocks = std::vector<std::pair<size_t, Buffer>>;

std::optional<uint64_t> ComputeDataHash(const DirectBlocks& blocks) {
  std::optional<uint64_t> hash;
  for (const auto& [index, data] : blocks) hash = ExtendDataHash(hash, data);
  return hash;
}

// Makes the copy that StoreDisk::AddDataWrites would otherwise make of each block of whole pages.
DirectBlocks AlignBlocks(DirectBlocks blocks) {
  for (auto& [index, data] : blocks) {
    if (data.size() % kPageSize == 0) data = AlignToPages(std::move(data));
  }
  return blocks;
}

}  // namespace

StoreWriter::StoreWriter(StoreState& state, Journal& journal, Checkpointer& checkpointer)
    : state_(state),
      journal_(journal),
      checkpointer_(checkpointer),
      limits_(state.disk.GetLayout().data_page_count),
      scope_(state.loop) {}

size_t StoreWriter::SelectMinDirectSize(bool is_file_data) const {
  if (journal_.IsLightlyLoaded() && !checkpointer_.IsUnderPressure()) {
    return kMinDirectSizeAtLowLoad;
  }
  return is_file_data ? kMinDirectFileDataSize : kMinDirectSize;
}

Result<StoreWriter::PreparedWrite> StoreWriter::Prepare(std::vector<Block> blocks,
                                                        const StoreWriteOptions& options) const {
  PreparedWrite write{.record = {.is_repair = options.is_repair}, .record_size = kRecordOverhead};
  write.record.entries.reserve(blocks.size());
  const size_t min_direct_size = SelectMinDirectSize(options.is_file_data);
  size_t journaled_bytes = 0;
  for (Block& block : blocks) {
    TRY(ValidateStoredBlock(block));
    const size_t size = block.data.size();
    Entry entry{block.version, static_cast<uint32_t>(size), std::move(block.checksums)};
    if (block.range.count == 1) {
      const JournaledEntry* stored = state_.memtable.Find(block.range.first);
      if (stored != nullptr && !entry.Supersedes(stored->entry.version, options.is_repair)) {
        write.superseding_sequence = std::max(write.superseding_sequence, stored->sequence);
        continue;
      }
    }

    if (block.range.count == 1) {
      write.rows = write.rows + PendingRows{1, GetMaxRowSize(entry)};
    } else {
      ++write.rows.range_count;
    }
    write.has_blocks |= size > 0;
    write.max_group_count +=
        write.record.entries.empty() ||
        GetGroupId(write.record.entries.back().first.first) != GetGroupId(block.range.first);
    write.record_size += kEntryOverhead + kChecksumSize * entry.checksums.size();
    const bool is_record_full =
        journaled_bytes + size > std::min(journal_.GetMaxRecordSize() / 2, kMaxJournaledBytes);
    if (size >= min_direct_size || (size > kMaxInlineSize && is_record_full)) {
      write.direct_page_count += CountPages(size);
      write.record_size += kExtentSize * CountPages(size);
      if (write.direct_blocks.empty()) write.record_size += kDataHashSize;
      write.direct_blocks.emplace_back(write.record.entries.size(), std::move(block.data));
    } else {
      journaled_bytes += size;
      write.journaled_page_count += CountDataPages(size);
      // A slice of a large message would keep the whole message in memory.
      const bool may_be_slice = size >= kZeroCopyThreshold && blocks.size() > 1;
      entry.data = may_be_slice ? Buffer::CopyFrom(block.data.GetView()) : std::move(block.data);
    }
    write.record.entries.emplace_back(block.range, std::move(entry));
  }
  write.record_size += journaled_bytes;
  if (write.record_size > journal_.GetMaxRecordSize()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a write of {} blocks needs {} journal bytes; the limit is {}", blocks.size(),
                     write.record_size, journal_.GetMaxRecordSize());
  }
  return write;
}

bool StoreWriter::HasCapacity(size_t record_size) const {
  return journal_.HasCapacity(record_size) &&
         state_.memtable.Sum(&Generation::memory_bytes) < state_.max_memtable_bytes;
}

uint64_t StoreWriter::GetUsedPageCount() const {
  // A commit writes a whole new manifest before it frees this one. SpaceLimits covers one page.
  const uint64_t manifest_page_count = std::max<uint64_t>(state_.manifest_pages.size(), 1) - 1;
  return state_.allocator.GetUsedPageCount() + unappended_page_count_ +
         (kPageCopyCount * manifest_page_count) +
         state_.memtable.Sum(&Generation::reserved_page_count);
}

StoreUsage StoreWriter::GetUsage() const {
  return {limits_.for_file_data * kPageSize,
          (GetUsedPageCount() + state_.memtable.GetPendingRows().EstimatePageCount()) * kPageSize,
          (limits_.for_metadata - limits_.for_file_data) * kPageSize};
}

Task<Result<PendingRows>> StoreWriter::FindGrowingRows(PreparedWrite& write) {
  const OperationTracker::Operation read(state_.reads);
  PendingRows rows{.range_count = write.rows.range_count};
  write.adds_pages = false;
  for (const auto& [range, entry] : write.record.entries) {
    if (range.count > 1) continue;
    Result<Entry> stored;
    if (const std::optional<Subtree> root = state_.memtable.FindRoot(GetGroupId(range.first))) {
      stored = co_await FindEntry(state_.nodes, *root, range.first);
      CO_TRY(state_.disk.GetStatus());
    }
    const bool fits_in_row = stored && stored->version != 0 && entry.size <= stored->data.size();
    write.adds_pages |= CountDataPages(entry.size) > CountDataPages(stored ? stored->size : 0);
    if (!fits_in_row) rows = rows + PendingRows{1, GetMaxRowSize(entry)};
  }
  co_return rows;
}

bool StoreWriter::AllocateExtents(PreparedWrite& write) {
  for (const auto& [index, data] : write.direct_blocks) {
    std::optional<Extents> extents = state_.allocator.Allocate(CountPages(data.size()));
    if (!extents) {
      for (auto& [range, entry] : write.record.entries) {
        state_.allocator.Release(std::exchange(entry.extents, {}));
      }
      return false;
    }
    write.record.entries[index].second.extents = std::move(*extents);
  }
  return true;
}

uint64_t StoreWriter::GetMaxPageCount(const PreparedWrite& write,
                                      const StoreWriteOptions& options) const {
  if (!write.has_blocks) {
    // A few ranges, such as those that trim a log, still fit when no new row does.
    return limits_.for_tombstones + (write.rows.count == 0 ? SpaceLimits::kExcessNodeCount / 2 : 0);
  }
  if (write.direct_page_count + write.journaled_page_count == 0) return limits_.for_index_rows;
  if (options.is_file_data) return limits_.for_file_data;
  if (!write.adds_pages) return limits_.for_index_rows;
  return limits_.for_file_data +
         static_cast<uint64_t>(options.reserve_share *
                               (limits_.for_metadata - limits_.for_file_data));
}

bool StoreWriter::HasSpace(const PreparedWrite& write, const StoreWriteOptions& options,
                           uint64_t index_growth) const {
  const uint64_t page_count = write.direct_page_count + write.journaled_page_count;
  if (page_count + write.rows.count + write.rows.range_count == 0) return true;
  const uint64_t used_count = GetUsedPageCount() + page_count;
  const uint64_t max_count = GetMaxPageCount(write, options);
  return used_count <= max_count &&
         used_count + index_growth <= std::max(max_count, limits_.for_index_rows);
}

Task<Result<>> StoreWriter::Admit(PreparedWrite& write, const StoreWriteOptions& options) {
  const uint64_t page_count = write.direct_page_count + write.journaled_page_count;
  const auto has_space = [&](uint64_t growth) { return HasSpace(write, options, growth); };
  const Memtable& memtable = state_.memtable;
  for (bool has_reclaimed = false;;) {
    if (!HasCapacity(write.record_size)) {
      ++state_.loop.GetMetrics().GetValue("store_write_stalls_total");
      CO_TRY(co_await checkpointer_.WaitForCapacity());
    } else if (has_space(memtable.ComputeMaxIndexGrowth(write.rows, write.max_group_count))) {
      if (AllocateExtents(write)) co_return {};
      CO_TRY(co_await checkpointer_.RefillAllocator(write.direct_page_count));
    } else if (has_space(write.rows.ComputeMaxPageCount(memtable.GetNodeCount(),
                                                        write.max_group_count))) {
      // The earlier writes will probably take far less than their bound.
      CO_TRY(co_await checkpointer_.CheckpointAll());
    } else if (!std::exchange(has_reclaimed, true)) {
      if (!checkpointer_.IsClean()) CO_TRY(co_await checkpointer_.CheckpointAll());
      write.rows = CO_TRY(co_await FindGrowingRows(write));
    } else {
      co_return MakeError(ErrorCode::kNoSpace,
                          "the disk is full: requested_bytes={} new_row_count={} used_bytes={} "
                          "limit_bytes={}",
                          page_count * kPageSize, write.rows.count, GetUsedPageCount() * kPageSize,
                          GetMaxPageCount(write, options) * kPageSize);
    }
  }
}

std::vector<DiskWrite> StoreWriter::TakeDataWrites(PreparedWrite& write) const {
  std::vector<DiskWrite> writes;
  for (const auto& [index, data] : std::exchange(write.direct_blocks, {})) {
    state_.disk.AddDataWrites(writes, write.record.entries[index].second.extents, data);
  }
  return writes;
}

uint64_t StoreWriter::Append(PreparedWrite write, std::vector<DiskWrite> data_writes) {
  const uint64_t sequence =
      journal_.Append(write.record, write.record_size, std::move(data_writes));
  state_.memtable.Apply(std::move(write.record), sequence);
  checkpointer_.NoteChange();
  return sequence;
}

Task<Result<>> StoreWriter::WritePacedData(std::vector<DiskWrite> writes, WritePacer& pacer) {
  for (DiskWrite& write : writes) {
    for (const Buffer& segment : write.segments) {
      for (size_t position = 0; position < segment.size();) {
        const size_t size = std::min(pacer.GetRequestBytes(), segment.size() - position);
        std::vector<DiskWrite> piece;
        AddDiskWrite(piece, write.offset + position, segment.Slice(position, size));
        CO_TRY(co_await pacer.RunWriteRequest(
            state_.disk.Write(std::move(piece), /*is_durable=*/false), size));
        position += size;
      }
      write.offset += segment.size();
    }
  }
  co_return {};
}

Task<Result<uint64_t>> StoreWriter::WriteDataAndAppend(PreparedWrite write) {
  std::tie(write.record.data_hash, write.direct_blocks) = co_await RunBulkWork(
      write.direct_page_count * kPageSize, [blocks = std::move(write.direct_blocks)]() mutable {
        blocks = AlignBlocks(std::move(blocks));
        const std::optional<uint64_t> hash = ComputeDataHash(blocks);
        return std::pair(hash, std::move(blocks));
      });
  auto write_data = write.pacer ? WritePacedData(TakeDataWrites(write), *write.pacer)
                                : state_.disk.Write(TakeDataWrites(write), /*is_durable=*/false);
  CO_TRY(co_await write_data);
  while (!HasCapacity(write.record_size)) CO_TRY(co_await checkpointer_.WaitForCapacity());
  co_return Append(std::move(write), {});
}

Task<> StoreWriter::RunLargeWrite(PreparedWrite write, OperationTracker::Operation operation,
                                  std::shared_ptr<LargeWriteOutcome> outcome) {
  const OperationTracker::Operation running = std::move(operation);
  const uint64_t page_count = write.journaled_page_count;
  unappended_page_count_ += page_count;
  outcome->sequence = co_await WriteDataAndAppend(std::move(write));
  unappended_page_count_ -= page_count;
  outcome->finished.Set();
}

void StoreWriter::ResumeGroup(GroupId group) {
  suspended_groups_.erase(group);
  group_resumed_.NotifyAll();
}

Task<> StoreWriter::WaitUntilResumed(GroupId group) {
  while (suspended_groups_.contains(group)) co_await group_resumed_.Wait();
}

Task<Result<>> StoreWriter::Write(std::vector<Block> blocks, StoreWriteOptions options) {
  const auto is_suspended = [this](const Block& block) {
    return suspended_groups_.contains(GetGroupId(block.range.first));
  };
  if (std::ranges::any_of(blocks, is_suspended)) {
    const OperationTracker::Operation suspended(suspended_writes_);
    while (std::ranges::any_of(blocks, is_suspended)) co_await group_resumed_.Wait();
  }
  std::optional<OperationTracker::Operation> operation(std::in_place, writes_);
  CO_TRY(state_.disk.GetStatus());
  PreparedWrite write = CO_TRY(Prepare(std::move(blocks), options));
  uint64_t sequence = write.superseding_sequence;
  if (!write.record.entries.empty()) {
    CO_TRY(co_await Admit(write, options));
    write.pacer = std::move(options.pacer);
    if (write.direct_page_count <= (write.pacer ? 0 : kMaxBatchedPageCount)) {
      write.record.data_hash = ComputeDataHash(write.direct_blocks);
      std::vector<DiskWrite> data_writes = TakeDataWrites(write);
      sequence = Append(std::move(write), std::move(data_writes));
    } else {
      // A separate task, because cancellation must not free pages that are being written.
      const auto outcome = std::make_shared<LargeWriteOutcome>();
      scope_.Spawn(RunLargeWrite(std::move(write), std::move(*operation), outcome));
      co_await outcome->finished.Wait();
      sequence = CO_TRY(outcome->sequence);
    }
  }
  operation.reset();
  if (options.durability == Durability::kVisible) co_return {};
  co_return co_await journal_.WaitUntilDurable(
      sequence, options.durability == Durability::kDeferred ? kDeferredDelay : 0ms);
}

Task<Result<>> StoreWriter::WriteFloors(std::vector<std::pair<GroupId, Version>> floors) {
  // A write admitted under the old floor still needs the tombstones that the new one drops.
  co_await WaitForEarlierWrites();
  const size_t record_size = kRecordOverhead + kFloorSize * floors.size();
  if (record_size > journal_.GetMaxRecordSize()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{} floors exceed one journal record",
                        floors.size());
  }
  while (!HasCapacity(record_size)) CO_TRY(co_await checkpointer_.WaitForCapacity());
  const uint64_t sequence =
      Append({.record = {.floors = std::move(floors)}, .record_size = record_size}, {});
  co_return co_await journal_.WaitUntilDurable(sequence, kDeferredDelay);
}

}  // namespace wutong::store
