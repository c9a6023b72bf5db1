#include "store/memtable.h"

#include <algorithm>
#include <set>

namespace wutong::store {
namespace {

// Estimates of heap use, allocator overhead included.
constexpr size_t kEntryOverhead = 256;
constexpr size_t kRangeOverhead = 80;

uint64_t CountReservedPages(const Entry& entry) { return CountDataPages(entry.data.size()); }

}  // namespace

void Memtable::Apply(JournalRecord record, uint64_t sequence) {
  Generation& generation = *generations_.back();
  for (auto& [range, entry] : record.entries) {
    generation.has_entries = true;
    if (!entry.extents.empty()) {
      generation.direct_bytes += entry.size;
      generation.memory_bytes += 2 * sizeof(Extent) * entry.extents.size();
      AppendExtents(generation.extents, entry.extents);
    }
    if (range.count > 1) {
      ApplyRangeTombstone({range, entry.version});
    } else {
      ApplyEntry(range.first, {std::move(entry), sequence, record.is_repair});
    }
  }
  for (const auto& [group, floor] : record.floors) {
    generation.floors[group] = std::max(generation.floors[group], floor);
  }
}

void Memtable::ApplyEntry(BlockNumber number, JournaledEntry journaled) {
  Generation& newest = *generations_.back();
  const JournaledEntry* previous = Find(number);
  const Version stored_version =
      std::max(previous != nullptr ? previous->entry.version : 0, GetRangeTombstoneVersion(number));
  if (!journaled.entry.Supersedes(stored_version, journaled.is_repair)) return;
  for (const auto& generation : generations_) {
    if (previous == nullptr || generation->is_frozen) continue;
    const auto position = generation->entries.find(number);
    if (position != generation->entries.end()) Erase(*generation, position);
  }
  newest.memory_bytes += kEntryOverhead + journaled.entry.data.size();
  newest.reserved_page_count += CountReservedPages(journaled.entry);
  newest.row_bytes += GetMaxRowSize(journaled.entry);
  newest.data_page_counts[GetGroupId(number)] += CountDataPages(journaled.entry.size);
  newest.entries.emplace(number, std::move(journaled));
}

void Memtable::ApplyRangeTombstone(const RangeTombstone& tombstone) {
  generations_.back()->range_tombstones[GetGroupId(tombstone.range.first)].Add(tombstone);
  generations_.back()->memory_bytes += kRangeOverhead;
  ++generations_.back()->range_count;
  for (const auto& generation : generations_) {
    if (generation->is_frozen) continue;
    auto position = generation->entries.lower_bound(tombstone.range.first);
    while (position != generation->entries.end() && tombstone.range.Contains(position->first)) {
      const bool is_superseded = position->second.entry.version < tombstone.version;
      position = is_superseded ? Erase(*generation, position) : std::next(position);
    }
  }
}

Memtable::EntryIterator Memtable::Erase(Generation& generation, EntryIterator position) {
  const Entry& entry = position->second.entry;
  generation.memory_bytes -= kEntryOverhead + entry.data.size();
  generation.reserved_page_count -= CountReservedPages(entry);
  generation.row_bytes -= GetMaxRowSize(entry);
  generation.data_page_counts[GetGroupId(position->first)] -= CountDataPages(entry.size);
  return generation.entries.erase(position);
}

const JournaledEntry* Memtable::Find(BlockNumber number) const {
  // An entry is admitted only if it supersedes those of the older generations.
  for (auto generation = generations_.rbegin(); generation != generations_.rend(); ++generation) {
    const auto position = (*generation)->entries.find(number);
    if (position != (*generation)->entries.end()) return &position->second;
  }
  return nullptr;
}

Version Memtable::GetRangeTombstoneVersion(BlockNumber number) const {
  Version version = 0;
  for (const RangeTombstones* tombstones : GetRangeTombstones(GetGroupId(number))) {
    version = std::max(version, tombstones->GetVersion(number));
  }
  return version;
}

boost::container::small_vector<const RangeTombstones*, 4> Memtable::GetRangeTombstones(
    GroupId group) const {
  boost::container::small_vector<const RangeTombstones*, 4> layers;
  if (const IndexedGroup* indexed = FindIndexedGroup(group)) {
    layers.push_back(&indexed->range_tombstones);
  }
  for (const auto& generation : generations_) {
    const auto position = generation->range_tombstones.find(group);
    if (position != generation->range_tombstones.end()) layers.push_back(&position->second);
  }
  return layers;
}

const IndexedGroup* Memtable::FindIndexedGroup(GroupId group) const {
  const auto position = indexed_groups_.find(group);
  return position == indexed_groups_.end() ? nullptr : position->second.get();
}

std::vector<GroupId> Memtable::ListGroups() const {
  std::set<GroupId> groups;
  for (const auto& [group, state] : indexed_groups_) groups.insert(group);
  for (const auto& generation : generations_) {
    for (const auto& [group, floor] : generation->floors) groups.insert(group);
    for (const auto& [group, tombstones] : generation->range_tombstones) groups.insert(group);
    for (const auto& [group, count] : generation->data_page_counts) groups.insert(group);
  }
  return {groups.begin(), groups.end()};
}

std::optional<Subtree> Memtable::FindRoot(GroupId group) const {
  const IndexedGroup* indexed = FindIndexedGroup(group);
  return indexed == nullptr ? std::nullopt : indexed->root;
}

uint64_t Memtable::CountUsedPages(GroupId group) const {
  const std::optional<Subtree> root = FindRoot(group);
  uint64_t page_count = root ? root->data_page_count + kPageCopyCount * root->node_count : 0;
  for (const auto& generation : generations_) {
    const auto position = generation->data_page_counts.find(group);
    if (position != generation->data_page_counts.end()) page_count += position->second;
  }
  return page_count;
}

PendingRows Memtable::GetPendingRows() const {
  PendingRows rows;
  for (const auto& generation : generations_) {
    rows = rows +
           PendingRows{generation->entries.size(), generation->row_bytes, generation->range_count};
  }
  return rows;
}

uint64_t Memtable::ComputeMaxIndexGrowth(PendingRows added_rows, size_t added_group_count) const {
  size_t group_count = added_group_count;
  for (const auto& generation : generations_) group_count += generation->data_page_counts.size();
  return (GetPendingRows() + added_rows).ComputeMaxPageCount(node_count_, group_count);
}

void Memtable::StartGeneration(JournalPosition position) {
  generations_.back()->end = position;
  generations_.push_back(std::make_shared<Generation>());
}

void Memtable::DropFrozenGenerations() {
  std::erase_if(generations_, [](const auto& generation) { return generation->is_frozen; });
}

void Memtable::SetIndexedGroups(IndexedGroups groups) {
  indexed_groups_ = std::move(groups);
  node_count_ = 0;
  for (const auto& [id, group] : indexed_groups_) {
    if (group->root) node_count_ += group->root->node_count;
  }
}

bool Memtable::NeedsCheckpoint() const {
  for (const auto& generation : generations_) {
    if (generation->has_entries) return true;
    for (const auto& [group, floor] : generation->floors) {
      const IndexedGroup* indexed = FindIndexedGroup(group);
      if (indexed == nullptr) continue;
      if (indexed->root && indexed->root->HasTombstones()) return true;
      if (!indexed->range_tombstones.IsEmpty()) return true;
    }
  }
  return false;
}

bool Memtable::HasUnsweptRanges() const {
  return std::ranges::any_of(
      indexed_groups_, [](const auto& entry) { return !entry.second->unswept_ranges.IsEmpty(); });
}

uint64_t Memtable::Sum(uint64_t Generation::* field) const {
  uint64_t sum = 0;
  for (const auto& generation : generations_) sum += (*generation).*field;
  return sum;
}

}  // namespace wutong::store
