#include "wal/log_reader.h"

#include <algorithm>
#include <iterator>

#include "runtime/combinators.h"
#include "wal/block_io.h"

namespace wutong::wal {
namespace {

template <typename T>
Result<T> DecodeSlot(LogLocation location, std::span<const Block> blocks) {
  T value = TRY(DecodeTagged<T>(JoinSlotBlocks(blocks)));
  if (value.incarnation != location.incarnation) {
    return MakeError(ErrorCode::kCorrupt, "log block {:#x} belongs to incarnation {}, expected {}",
                     blocks.front().range.first, value.incarnation, location.incarnation);
  }
  return value;
}

Task<Result<LogCheckpoint>> ReadCheckpoint(block::BlockClient& client, LogLocation location,
                                           NodeId replica) {
  const BlockRange range{location.GetCheckpointSlot(0).first,
                         kCheckpointSlotCount * kCheckpointSlotBlockCount};
  const std::vector<Block> blocks = CO_TRY(co_await ScanRange(client, range, replica));
  std::span<const Block> newest;
  for (uint64_t slot_index = 0; slot_index < kCheckpointSlotCount; ++slot_index) {
    const auto slot = FindCheckpointBlocks(location.GetCheckpointSlot(slot_index), blocks);
    if (!slot.empty() && (newest.empty() || slot[0].version > newest[0].version)) newest = slot;
  }
  if (newest.empty()) co_return LogCheckpoint{};
  co_return DecodeSlot<LogCheckpoint>(location, newest);
}

// Appends the records to `log`, and returns the blocks of each.
Task<Result<std::vector<std::vector<Block>>>> ReadRecords(block::BlockClient& client,
                                                          LogLocation location, NodeId replica,
                                                          Sequence max_sequence, StoredLog& log) {
  std::vector<std::vector<Block>> record_blocks;
  for (const BlockRange range :
       location.GetRecordSlots(log.checkpoint.sequence + 1, kRecordSlotCount)) {
    const std::vector<Block> blocks = CO_TRY(co_await ScanRange(client, range, replica));
    for (uint64_t i = 0; i < range.count / kRecordSlotBlockCount; ++i) {
      const Sequence sequence = log.GetLastSequence() + 1;
      const auto slot = FindSlotBlocks(location.GetRecordSlot(sequence), blocks);
      if (slot.empty() || sequence > max_sequence) co_return record_blocks;
      LogRecord record = CO_TRY(DecodeSlot<LogRecord>(location, slot));
      if (record.sequence != sequence) co_return record_blocks;
      log.records.push_back(std::move(record));
      record_blocks.emplace_back(slot.begin(), slot.end());
    }
  }
  co_return record_blocks;
}

// An absent attachment has been discarded since. Those of other groups preceded the record.
Task<Result<>> ReadAttachments(block::BlockClient& client, GroupId group, NodeId replica,
                               const LogRecord& record, std::vector<Block>& blocks) {
  std::vector<Task<Result<std::vector<Block>>>> reads;
  for (const BlockNumber number : record.attachments) {
    if (GetGroupId(number) == group) reads.push_back(ScanRange(client, {number}, replica));
  }
  auto results = CO_TRY(co_await WhenAllSucceed(std::move(reads)));
  for (std::vector<Block>& found : results) std::ranges::move(found, std::back_inserter(blocks));
  co_return {};
}

}  // namespace

Task<Result<StoredLog>> ReadLog(block::BlockClient& client, LogLocation location, NodeId replica,
                                std::optional<Sequence> last_sequence) {
  StoredLog log;
  log.checkpoint = CO_TRY(co_await ReadCheckpoint(client, location, replica));
  std::vector<std::vector<Block>> record_blocks = CO_TRY(
      co_await ReadRecords(client, location, replica, last_sequence.value_or(~Sequence{0}), log));

  if (last_sequence) {
    // A log that is discarded during the read looks truncated, and would list live data as
    // unclaimed.
    if (log.GetLastSequence() == *last_sequence || log.GetLastSequence() == 0) co_return log;
    co_return MakeError(ErrorCode::kCorrupt, "the log ends at record {}, expected {}",
                        log.GetLastSequence(), *last_sequence);
  }

  for (size_t i = 0; i < log.records.size(); ++i) {
    if (log.records[i].sequence <= log.records.back().durable_sequence) continue;
    CO_TRY(co_await ReadAttachments(client, location.group, replica, log.records[i],
                                    record_blocks[i]));
    log.unconfirmed_writes.push_back(std::move(record_blocks[i]));
  }
  co_return log;
}

}  // namespace wutong::wal
