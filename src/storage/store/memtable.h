#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <memory_resource>
#include <optional>
#include <vector>

#include "store/manifest.h"
#include "store/space_limits.h"

namespace wutong::store {

// An entry that is in the journal and not yet in the index.
struct JournaledEntry {
  Entry entry;
  uint64_t sequence = 0;  // Of its batch.
  bool is_repair = false;
};

// The effect of consecutive journal batches.
struct Generation {
  // Keeps the entries together, so that freeing them leaves no holes between long-lived objects.
  std::pmr::unsynchronized_pool_resource entry_pool{
      std::pmr::pool_options{.max_blocks_per_chunk = 256}};
  std::pmr::map<BlockNumber, JournaledEntry> entries{&entry_pool};
  std::map<GroupId, RangeTombstones> range_tombstones;
  std::map<GroupId, Version> floors;
  // Includes those of superseded entries, because a replay would allocate them too.
  Extents extents;
  std::map<GroupId, uint64_t> data_page_counts;  // Of `entries`, once they are destaged.

  size_t memory_bytes = 0;
  uint64_t reserved_page_count = 0;  // What destaging will allocate.
  uint64_t row_bytes = 0;            // What `entries` take in the index, at most.
  uint64_t range_count = 0;          // Added to `range_tombstones`.
  uint64_t direct_bytes = 0;         // Written straight to data pages.
  bool has_entries = false;          // Even if all have been superseded.
  bool is_frozen = false;            // A checkpoint is reading it.
  JournalPosition end;               // Set when the next generation starts.
};

// All that the store knows without reading the index. The state of a block is the highest version
// here or in the index, so a write never has to read the index.
class Memtable {
 public:
  // Applies a record of batch `sequence`, and takes over its extents.
  void Apply(JournalRecord record, uint64_t sequence);

  // The pointer is valid until the next change.
  const JournaledEntry* Find(BlockNumber number) const;
  // The version of the range tombstone that covers `number`, or 0.
  Version GetRangeTombstoneVersion(BlockNumber number) const;
  // Every layer's range tombstones of `group`.
  boost::container::small_vector<const RangeTombstones*, 4> GetRangeTombstones(GroupId group) const;
  const IndexedGroup* FindIndexedGroup(GroupId group) const;
  std::optional<Subtree> FindRoot(GroupId group) const;
  std::vector<GroupId> ListGroups() const;
  uint64_t CountUsedPages(GroupId group) const;
  // The most pages that the index gains from the entries here and from `added_rows`, which are of
  // up to `added_group_count` groups.
  uint64_t ComputeMaxIndexGrowth(PendingRows added_rows, size_t added_group_count) const;
  PendingRows GetPendingRows() const;
  uint64_t GetNodeCount() const { return node_count_; }

  // Oldest first. The last one takes new records.
  const std::vector<std::shared_ptr<Generation>>& GetGenerations() const { return generations_; }
  void StartGeneration(JournalPosition position);
  // Drops the frozen generations, whose contents the index now holds.
  void DropFrozenGenerations();
  const IndexedGroups& GetIndexedGroups() const { return indexed_groups_; }
  void SetIndexedGroups(IndexedGroups groups);
  // Whether a checkpoint would change blocks or could drop tombstones.
  bool NeedsCheckpoint() const;

  bool HasUnsweptRanges() const;

  uint64_t Sum(uint64_t Generation::* field) const;

 private:
  using EntryIterator = std::pmr::map<BlockNumber, JournaledEntry>::iterator;

  void ApplyEntry(BlockNumber number, JournaledEntry journaled);
  void ApplyRangeTombstone(const RangeTombstone& tombstone);
  static EntryIterator Erase(Generation& generation, EntryIterator position);

  std::vector<std::shared_ptr<Generation>> generations_{std::make_shared<Generation>()};
  IndexedGroups indexed_groups_;
  uint64_t node_count_ = 0;  // Of `indexed_groups_`.
};

}  // namespace wutong::store
