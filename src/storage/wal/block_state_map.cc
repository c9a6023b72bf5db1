#include "wal/block_state_map.h"

#include <algorithm>

#include "base/log.h"

namespace wutong::wal {
namespace {

constexpr size_t kEntryOverheadBytes = 160;

}  // namespace

void BlockStateMap::Insert(Block block) {
  const BlockRange range = block.range;
  auto next = FindFirst(range.first);
  while (next != entries_.end() && next->first < range.GetEnd()) {
    const BlockRange old_range = next->second.block.range;
    const Version old_version = next->second.block.version;
    next = EraseEntry(next);
    if (old_range.first < range.first) {
      AddEntry(next,
               {MakeTombstone({old_range.first, range.first - old_range.first}, old_version)});
    }
    if (old_range.GetEnd() > range.GetEnd()) {
      const BlockRange suffix = old_range.GetSuffix(range.GetEnd());
      next = AddEntry(next, {MakeTombstone(suffix, old_version)});
    }
  }
  AddEntry(next, {std::move(block)});
}

void BlockStateMap::InsertJoinedTombstone(Block tombstone) {
  BlockNumber first = tombstone.range.first;
  BlockNumber end = tombstone.range.GetEnd();
  for (const BlockNumber neighbor : {first - 1, end}) {
    const auto entry = FindFirst(neighbor);
    if (entry == entries_.end() || GetGroupId(neighbor) != GetGroupId(first)) continue;
    const Block& block = entry->second.block;
    if (block.IsPresent() || !block.range.Contains(neighbor)) continue;
    first = std::min(first, block.range.first);
    end = std::max(end, block.range.GetEnd());
  }
  Insert(MakeTombstone({first, end - first}, tombstone.version));
}

void BlockStateMap::Remove(BlockRange range, Version version) {
  auto entry = FindFirst(range.first);
  while (entry != entries_.end() && entry->first < range.GetEnd()) {
    entry = entry->second.block.version <= version ? EraseEntry(entry) : std::next(entry);
  }
}

bool BlockStateMap::Intersects(BlockRange range) const {
  const auto entry = FindFirst(range.first);
  return range.count > 0 && entry != entries_.end() && entry->first < range.GetEnd();
}

void BlockStateMap::CopyRange(BlockRange range, std::vector<Block>& blocks) const {
  if (range.count == 0) return;
  for (auto entry = FindFirst(range.first);
       entry != entries_.end() && entry->first < range.GetEnd(); ++entry) {
    Block& block = blocks.emplace_back(entry->second.block);
    const BlockNumber first = std::max(block.range.first, range.first);
    block.range = {first, std::min(block.range.GetEnd(), range.GetEnd()) - first};
  }
}

void BlockStateMap::ForEachEntry(const std::function<void(Entry&)>& visitor) {
  for (auto& [first, entry] : entries_) visitor(entry);
}

std::vector<Block> BlockStateMap::CopyBlocks(Version max_version) const {
  std::vector<Block> blocks;
  for (const auto& [first, entry] : entries_) {
    if (entry.block.version <= max_version) blocks.push_back(entry.block);
  }
  return blocks;
}

bool BlockStateMap::HasVersionUpTo(Version max_version) const {
  return std::ranges::any_of(
      entries_, [&](const auto& entry) { return entry.second.block.version <= max_version; });
}

BlockStateMap::Entries::const_iterator BlockStateMap::FindFirst(BlockNumber number) const {
  const auto next = entries_.upper_bound(number);
  if (next == entries_.begin()) return next;
  const auto previous = std::prev(next);
  return previous->second.block.range.Contains(number) ? previous : next;
}

BlockStateMap::Entries::const_iterator BlockStateMap::EraseEntry(Entries::const_iterator entry) {
  CHECK(memory_bytes_ >= kEntryOverheadBytes + entry->second.block.data.size());
  memory_bytes_ -= kEntryOverheadBytes + entry->second.block.data.size();
  return entries_.erase(entry);
}

BlockStateMap::Entries::const_iterator BlockStateMap::AddEntry(Entries::const_iterator next,
                                                               Entry entry) {
  memory_bytes_ += kEntryOverheadBytes + entry.block.data.size();
  const BlockNumber first = entry.block.range.first;
  CHECK(next == entries_.end() || entry.block.range.GetEnd() <= next->first);
  return entries_.emplace_hint(next, first, std::move(entry));
}

}  // namespace wutong::wal
