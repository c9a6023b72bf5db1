// The addresses and stored structures of a log. docs/log-format.md describes them.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/block.h"
#include "base/codec.h"
#include "wal/write_ahead_log.h"

namespace wutong::wal {

inline constexpr uint64_t kCheckpointSlotCount = 2;
inline constexpr uint64_t kCheckpointSlotBlockCount = 127;
inline constexpr uint64_t kRecordSlotCount = uint64_t{1} << 18;
inline constexpr uint64_t kRecordSlotBlockCount = kMaxSlotBytes / kMaxBlockSize;

// The addresses of one incarnation's log in one group.
struct LogLocation {
  Incarnation incarnation = 0;
  GroupId group = 0;

  BlockRange GetRange() const;
  BlockRange GetCheckpointSlot(uint64_t slot_index) const;
  BlockRange GetRing() const;  // All record slots.
  BlockRange GetRecordSlot(Sequence sequence) const;
  // The slots of `count` (at most kRecordSlotCount) records from `first`, in sequence order: two
  // ranges if the ring wraps.
  std::vector<BlockRange> GetRecordSlots(Sequence first, uint64_t count) const;
};

// What the transactions of one record change besides blocks, in transaction order.
struct LogStateChanges {
  std::vector<BlockRange> reserved;
  std::vector<BlockNumber> claimed;
  std::vector<std::pair<BlockNumber, bool>> orphans;  // True adds, false removes.
  std::vector<std::pair<BlockNumber, std::string>> open_files;

  // Moves the corresponding fields out of `transaction`.
  static LogStateChanges TakeFrom(Transaction& transaction);
  void Append(LogStateChanges later);
};

// What a recoverer takes over.
struct LogState {
  std::map<BlockNumber, BlockNumber> unclaimed;  // From the first number of a range to its end.
  OrphanSet orphans;
  std::map<BlockNumber, std::string> open_files;

  void Apply(const LogStateChanges& changes);
  std::vector<BlockRange> GetUnclaimedRanges() const;
};

struct LogRecord {
  static constexpr uint8_t kFormatTag = 60;

  Incarnation incarnation = 0;
  Sequence sequence = 0;
  Sequence durable_sequence = 0;  // The records up to this one were durable when it was sent.
  std::vector<Block> blocks;
  std::vector<BlockNumber> attachments;
  LogStateChanges changes;
};

// A group that may hold records of a log.
struct RecordGroup {
  GroupId group = 0;
  uint32_t loss_count = 0;  // If the map has a higher one, the records have been lost.
};

// Replaces the records up to `sequence`.
struct LogCheckpoint {
  static constexpr uint8_t kFormatTag = 61;
  static constexpr size_t kBaseFieldCount = 5;

  Incarnation incarnation = 0;
  Sequence sequence = 0;
  LogState state;
  std::vector<Block> blocks;            // Those that are not home, because their group is stalled.
  std::vector<GroupId> retired_groups;  // May hold unused copies of the log.
  // Each later record is in one of these groups, or in that of the checkpoint.
  std::vector<RecordGroup> record_groups;
};

// A slot holds a block count in one byte, then a tagged structure.
Buffer SetSlotBlockCount(Buffer encoded);
template <typename T>
Buffer EncodeSlot(const T& value) {
  return SetSlotBlockCount(Encode(uint8_t{0}, T::kFormatTag, value));
}

std::vector<Block> SplitIntoBlocks(BlockRange slot, Version version, const Buffer& encoded);

// Returns the blocks of `slot` among the ascending `blocks`, or none if one is missing. A record
// never changes and its slot is empty beforehand, so its blocks may come from different copies.
std::span<const Block> FindSlotBlocks(BlockRange slot, std::span<const Block> blocks);
// Like FindSlotBlocks, for a slot that is overwritten: the blocks must come from one write.
std::span<const Block> FindCheckpointBlocks(BlockRange slot, std::span<const Block> blocks);
// Returns the tagged structure in the non-empty result of either function.
Buffer JoinSlotBlocks(std::span<const Block> blocks);

}  // namespace wutong::wal
