#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "store/block_store.h"
#include "store/format.h"
#include "store/memtable.h"
#include "store/space_allocator.h"

namespace wutong::store {

// What the store loads from the index when it opens.
struct IndexState {
  IndexHeader header;
  IndexedGroups groups;
  RegionUsage region_usage;
  uint64_t data_page_count = 0;  // Of the disk; set by the caller of LoadIndexState.
};

// What a series of transactions changed, for the event loop's copy of the state.
struct IndexEffects {
  std::vector<Extents> freed_extents;
  RegionUsage region_usage;
  IndexedGroups groups;
};

Result<IndexState> LoadIndexState(Index& index);

// The only writer of the index. Each call blocks, does a bounded amount of work, and commits one
// transaction that keeps blocks, digests, bitmaps and expiry keys consistent. Use it from one
// thread at a time.
class IndexWriter {
 public:
  IndexWriter(std::shared_ptr<Index> index, const IndexState& state);

  // These return whether work remains, and advance their cursor or range.

  // Removes the entries that `tombstones` supersede, starting from the last.
  Result<bool> SweepRanges(std::vector<RangeTombstone>& tombstones);
  // Like SweepRanges, for the tombstones that DeferSweep has recorded.
  Result<bool> SweepDeferredRanges();
  // Stores the entries from number `cursor` that supersede the index's. All must be destaged.
  Result<bool> MergeEntries(const Generation& generation, BlockNumber& cursor);
  // Drops single-block tombstones below their group's floor.
  Result<bool> ExpireTombstones();
  // Removes the listed entries and range tombstones, starting from the last.
  Result<bool> Prune(std::vector<BlockSummary>& summaries);
  // Removes the entries of `range`, which extends to the end of its group, and then the group.
  Result<bool> DropGroup(BlockRange& range);

  // Leaves `tombstones` to SweepDeferredRanges. No floor drops them until then.
  Result<> DeferSweep(std::span<const RangeTombstone> tombstones);
  // Stores the floors and range tombstones of `generations`, and moves the replay position past
  // them.
  Result<> FinishGenerations(std::span<const std::shared_ptr<Generation>> generations);
  // Makes everything durable as checkpoint `checkpoint_number`.
  Result<> Sync(uint64_t checkpoint_number);

  // Takes effect with the next transaction.
  void RaiseWriteCounterOffset(uint64_t offset) {
    header_.write_counter_offset = std::max(header_.write_counter_offset, offset);
  }
  uint64_t GetInlineBytes() const { return header_.inline_bytes; }
  IndexEffects TakeEffects() { return std::exchange(effects_, {}); }

 private:
  Version GetFloor(GroupId group) const;
  IndexedGroup& EditGroup(GroupId group);
  Result<Entry> ReadEntry(BlockNumber number);
  // Replaces `previous` by `next`. An entry with version 0 is absent.
  Result<> ReplaceEntry(BlockNumber number, const Entry& previous, const Entry& next);
  Result<> MarkExtents(const Extents& extents, bool is_used);
  // Removes one page of entries below `version` (all if nullopt), and shrinks `range`.
  Result<size_t> RemoveEntries(BlockRange& range, std::optional<Version> version);
  Result<> RemoveSupersededEntries(std::vector<RangeTombstone>& tombstones);
  void DropExpiredRangeTombstones();
  Result<> Commit();

  std::shared_ptr<Index> index_;
  uint64_t data_page_count_;
  IndexHeader header_;
  IndexedGroups groups_;
  IndexEffects effects_;

  // The open transaction.
  IndexChanges changes_;
  std::map<BlockNumber, uint64_t> leaf_digest_deltas_;
  std::map<uint32_t, RegionBitmap> bitmaps_;
  std::map<GroupId, IndexedGroup> edited_groups_;
};

}  // namespace wutong::store
