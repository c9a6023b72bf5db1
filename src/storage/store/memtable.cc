#include "store/memtable.h"

#include <algorithm>
#include <set>

namespace wutong::store {
namespace {

// Estimates of heap use, allocator overhead included.
constexpr size_t kEntryOverhead = 256;
constexpr size_t kRangeOverhead = 80;

uint64_t CountReservedPages(const Entry& entry) { return CountDataPages(entry.data.size()); }

void AddObsoleteExtents(Generation& generation, Extents extents) {
  if (extents.empty()) return;
  generation.obsolete_extents.push_back(std::move(extents));
  generation.memory_bytes += kRangeOverhead;
}

}  // namespace

Memtable::Memtable(IndexedGroups groups)
    : generations_{std::make_shared<Generation>()}, indexed_groups_(std::move(groups)) {}

void Memtable::Apply(JournalRecord record, uint64_t sequence) {
  Generation& generation = *generations_.back();
  for (auto& [range, entry] : record.entries) {
    generation.has_entries = true;
    if (!entry.extents.empty()) generation.direct_bytes += entry.size;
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
  if (!journaled.entry.Supersedes(stored_version, journaled.is_repair)) {
    return AddObsoleteExtents(newest, std::move(journaled.entry.extents));
  }
  for (const auto& generation : generations_) {
    if (previous == nullptr || generation->is_frozen) continue;
    const auto position = generation->entries.find(number);
    if (position != generation->entries.end()) Erase(*generation, position);
  }
  newest.memory_bytes += kEntryOverhead + journaled.entry.data.size();
  newest.reserved_page_count += CountReservedPages(journaled.entry);
  newest.entries.emplace(number, std::move(journaled));
}

void Memtable::ApplyRangeTombstone(const RangeTombstone& tombstone) {
  generations_.back()->range_tombstones[GetGroupId(tombstone.range.first)].Add(tombstone);
  generations_.back()->memory_bytes += kRangeOverhead;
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
  Entry& entry = position->second.entry;
  generation.memory_bytes -= kEntryOverhead + entry.data.size();
  generation.reserved_page_count -= CountReservedPages(entry);
  AddObsoleteExtents(generation, std::move(entry.extents));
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
    const auto& entries = generation->entries;
    for (auto position = entries.begin(); position != entries.end();
         position = entries.upper_bound(position->first | (kGroupBlockCount - 1))) {
      groups.insert(GetGroupId(position->first));
    }
  }
  return {groups.begin(), groups.end()};
}

void Memtable::StartGeneration(JournalPosition position) {
  generations_.back()->end = position;
  generations_.push_back(std::make_shared<Generation>());
}

void Memtable::DropFrozenGenerations() {
  std::erase_if(generations_, [](const auto& generation) { return generation->is_frozen; });
}

void Memtable::UpdateIndexedGroups(const IndexedGroups& changed_groups) {
  for (const auto& [group, state] : changed_groups) {
    indexed_groups_[group] = state;
    if (!state) indexed_groups_.erase(group);
  }
}

bool Memtable::NeedsCheckpoint() const {
  for (const auto& generation : generations_) {
    if (generation->has_entries) return true;
    for (const auto& [group, floor] : generation->floors) {
      const IndexedGroup* indexed = FindIndexedGroup(group);
      if (indexed == nullptr) continue;
      if (indexed->first_expiry_key || !indexed->range_tombstones.IsEmpty()) return true;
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
