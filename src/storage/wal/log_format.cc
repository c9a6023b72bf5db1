#include "wal/log_format.h"

#include <algorithm>
#include <iterator>

#include "base/concatenate_buffers.h"
#include "block/block_regions.h"
#include "cluster/edits/map_edits.h"

namespace wutong::wal {
namespace {

using block::kLogBlockCount;
using block::kRingOffset;

constexpr uint64_t kLogCount = (kGroupBlockCount - kFirstLogIndex) / kLogBlockCount;
static_assert(kLogCount == cluster::kLogAddressCount);
static_assert(kCheckpointSlotCount * kCheckpointSlotBlockCount <= kRingOffset);
static_assert(kRingOffset + kRecordSlotCount * kRecordSlotBlockCount <= kLogBlockCount);

// Every log wraps after a few records, so that wrapping is not a rarely executed path.
constexpr Sequence kFirstWrappedSequence = 8;

uint64_t GetSlotIndex(Sequence sequence) {
  return (sequence + kRecordSlotCount - kFirstWrappedSequence) % kRecordSlotCount;
}

template <typename T>
void MoveElements(std::vector<T>& source, std::vector<T>& destination) {
  if (destination.empty()) return destination.swap(source);
  std::ranges::move(source, std::back_inserter(destination));
}

// Moves each element at most twice, however many `changes` there are.
void ApplyOrphanChanges(OrphanSet& orphans,
                        const std::vector<std::pair<BlockNumber, bool>>& changes) {
  if (changes.empty()) return;
  const std::map<BlockNumber, bool> last_changes(changes.rbegin(), changes.rend());
  OrphanSet::sequence_type numbers = orphans.extract_sequence();
  const auto first_changed = std::ranges::lower_bound(numbers, last_changes.begin()->first);
  const std::vector<BlockNumber> suffix(first_changed, numbers.end());
  numbers.erase(first_changed, numbers.end());
  auto unchanged = suffix.begin();
  for (const auto [inode, is_added] : last_changes) {
    const auto [first, last] = std::equal_range(unchanged, suffix.end(), inode);
    numbers.insert(numbers.end(), unchanged, first);
    if (is_added) numbers.push_back(inode);
    unchanged = last;
  }
  numbers.insert(numbers.end(), unchanged, suffix.end());
  orphans.adopt_sequence(boost::container::ordered_unique_range, std::move(numbers));
}

void RemoveNumber(std::map<BlockNumber, BlockNumber>& ranges, BlockNumber number) {
  const auto next = ranges.upper_bound(number);
  if (next == ranges.begin()) return;
  const auto range = std::prev(next);
  const BlockNumber end = range->second;
  if (number >= end) return;
  if (range->first == number) {
    ranges.erase(range);
  } else {
    range->second = number;
  }
  if (number + 1 < end) ranges.emplace_hint(next, number + 1, end);
}

}  // namespace

bool IsBlockOfCurrentLog(const cluster::ClusterMap& map, BlockNumber number) {
  const GroupId group = GetGroupId(number);
  if (number < MakeBlockNumber(group, kFirstLogIndex)) return false;
  return std::ranges::any_of(map.incarnations, [&](const auto& entry) {
    return LogLocation{entry.first, group}.GetRange().Contains(number);
  });
}

BlockRange LogLocation::GetRange() const {
  return {MakeBlockNumber(group, kFirstLogIndex + incarnation % kLogCount * kLogBlockCount),
          kRingOffset + kRecordSlotCount * kRecordSlotBlockCount};
}

BlockRange LogLocation::GetCheckpointSlot(uint64_t slot_index) const {
  return {GetRange().first + slot_index * kCheckpointSlotBlockCount, kCheckpointSlotBlockCount};
}

BlockRange LogLocation::GetRing() const {
  return GetRange().GetSuffix(GetRange().first + kRingOffset);
}

BlockRange LogLocation::GetRecordSlot(Sequence sequence) const {
  return {GetRange().first + kRingOffset + GetSlotIndex(sequence) * kRecordSlotBlockCount,
          kRecordSlotBlockCount};
}

std::vector<BlockRange> LogLocation::GetRecordSlots(Sequence first, uint64_t count) const {
  CHECK(count <= kRecordSlotCount);
  std::vector<BlockRange> ranges;
  while (count > 0) {
    const uint64_t slot_count = std::min(count, kRecordSlotCount - GetSlotIndex(first));
    ranges.push_back({GetRecordSlot(first).first, slot_count * kRecordSlotBlockCount});
    first += slot_count;
    count -= slot_count;
  }
  return ranges;
}

LogStateChanges LogStateChanges::TakeFrom(Transaction& transaction) {
  LogStateChanges changes{.reserved = std::move(transaction.reserved),
                          .claimed = std::move(transaction.claimed),
                          .open_files = std::move(transaction.open_files)};
  for (BlockNumber inode : transaction.added_orphans) changes.orphans.emplace_back(inode, true);
  for (BlockNumber inode : transaction.removed_orphans) changes.orphans.emplace_back(inode, false);
  return changes;
}

void LogStateChanges::Append(LogStateChanges later) {
  MoveElements(later.reserved, reserved);
  MoveElements(later.claimed, claimed);
  MoveElements(later.orphans, orphans);
  MoveElements(later.open_files, open_files);
}

void LogState::Apply(const LogStateChanges& changes) {
  for (const BlockRange& range : changes.reserved) {
    if (range.count > 0) unclaimed[range.first] = range.GetEnd();
  }
  for (BlockNumber number : changes.claimed) RemoveNumber(unclaimed, number);
  ApplyOrphanChanges(orphans, changes.orphans);
  for (const auto& [inode, path] : changes.open_files) {
    if (path.empty()) {
      open_files.erase(inode);
    } else {
      open_files[inode] = path;
    }
  }
}

std::vector<BlockRange> LogState::GetUnclaimedRanges() const {
  std::vector<BlockRange> ranges;
  ranges.reserve(unclaimed.size());
  for (const auto& [first, end] : unclaimed) ranges.push_back({first, end - first});
  return ranges;
}

Buffer SetSlotBlockCount(Buffer encoded) {
  const size_t block_count = (encoded.size() + kMaxBlockSize - 1) / kMaxBlockSize;
  CHECK(block_count <= kCheckpointSlotBlockCount);
  encoded.GetMutableData()[0] = static_cast<char>(block_count);
  return encoded;
}

std::vector<Block> SplitIntoBlocks(BlockRange slot, Version version, const Buffer& encoded) {
  CHECK(encoded.size() <= slot.count * kMaxBlockSize);
  std::vector<Block> blocks;
  for (size_t offset = 0; offset < encoded.size(); offset += kMaxBlockSize) {
    const size_t size = std::min(kMaxBlockSize, encoded.size() - offset);
    blocks.push_back(MakeBlock(slot.first + blocks.size(), version, encoded.Slice(offset, size)));
  }
  return blocks;
}

std::span<const Block> FindSlotBlocks(BlockRange slot, std::span<const Block> blocks) {
  const auto first = std::ranges::lower_bound(blocks, slot.first, {},
                                              [](const Block& block) { return block.range.first; });
  blocks = blocks.subspan(first - blocks.begin());
  if (blocks.empty()) return {};
  const size_t block_count = static_cast<uint8_t>(blocks.front().data.data()[0]);
  if (block_count > std::min<size_t>(blocks.size(), slot.count)) return {};
  for (size_t i = 0; i < block_count; ++i) {
    if (blocks[i].range.first != slot.first + i) return {};
  }
  return blocks.first(block_count);
}

std::span<const Block> FindCheckpointBlocks(BlockRange slot, std::span<const Block> blocks) {
  blocks = FindSlotBlocks(slot, blocks);
  const bool is_torn =
      std::ranges::adjacent_find(blocks, std::not_equal_to(), &Block::version) != blocks.end();
  return is_torn ? std::span<const Block>() : blocks;
}

Buffer JoinSlotBlocks(std::span<const Block> blocks) {
  std::vector<Buffer> pieces;
  for (const Block& block : blocks) pieces.push_back(block.data);
  const Buffer encoded = ConcatenateBuffers(pieces);
  return encoded.Slice(1, encoded.size() - 1);
}

}  // namespace wutong::wal
