#include "wal/log_reader.h"

#include <algorithm>
#include <iterator>

#include "runtime/combinators.h"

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

Task<Result<LogCheckpoint>> ReadCheckpoint(const RangeScanner& scan_range, LogLocation location,
                                           NodeId replica) {
  const BlockRange range{location.GetCheckpointSlot(0).first,
                         kCheckpointSlotCount * kCheckpointSlotBlockCount};
  const std::vector<Block> blocks = CO_TRY(co_await scan_range(range, replica));
  std::span<const Block> newest;
  for (uint64_t slot_index = 0; slot_index < kCheckpointSlotCount; ++slot_index) {
    const auto slot = FindCheckpointBlocks(location.GetCheckpointSlot(slot_index), blocks);
    if (!slot.empty() && (newest.empty() || slot[0].version > newest[0].version)) newest = slot;
  }
  if (newest.empty()) co_return LogCheckpoint{};
  co_return DecodeSlot<LogCheckpoint>(location, newest);
}

// The blocks in the record slots of one group.
struct StoredRing {
  LogLocation location;
  NodeId replica = 0;
  std::vector<Block> blocks;
};

Task<Result<StoredRing>> ReadRing(const RangeScanner& scan_range, LogLocation location,
                                  NodeId replica) {
  co_return StoredRing{location, replica, CO_TRY(co_await scan_range(location.GetRing(), replica))};
}

// An absent attachment has been discarded since. Those of other groups preceded the record.
Task<Result<>> ReadAttachments(const RangeScanner& scan_range, GroupId group, NodeId replica,
                               const LogRecord& record, std::vector<Block>& blocks) {
  std::vector<Task<Result<std::vector<Block>>>> reads;
  for (const BlockNumber number : record.attachments) {
    if (GetGroupId(number) == group) reads.push_back(scan_range({number}, replica));
  }
  auto results = CO_TRY(co_await WhenAllSucceed(std::move(reads)));
  for (std::vector<Block>& found : results) std::ranges::move(found, std::back_inserter(blocks));
  co_return {};
}

// A later recoverer may read a checkpoint that does not name the group of `ring`.
Task<Result<RecordRewrite>> PlanRewrite(const RangeScanner& scan_range, const StoredRing& ring,
                                        const LogRecord& record, LogLocation target) {
  RecordRewrite rewrite;
  for (Block block : FindSlotBlocks(ring.location.GetRecordSlot(record.sequence), ring.blocks)) {
    block.range.first = MakeBlockNumber(target.group, GetBlockIndex(block.range.first));
    rewrite.blocks.push_back(std::move(block));
  }
  const GroupId group = ring.location.group;
  CO_TRY(co_await ReadAttachments(scan_range, group, ring.replica, record,
                                  group == target.group ? rewrite.blocks : rewrite.earlier_blocks));
  co_return rewrite;
}

// Appends the next record to `log`, and returns the first ring that has it, or null.
Result<const StoredRing*> AppendNextRecord(const std::vector<StoredRing>& rings, StoredLog& log) {
  const Sequence sequence = log.GetLastSequence() + 1;
  for (const StoredRing& ring : rings) {
    const auto slot = FindSlotBlocks(ring.location.GetRecordSlot(sequence), ring.blocks);
    if (slot.empty()) continue;
    LogRecord record = TRY(DecodeSlot<LogRecord>(ring.location, slot));
    if (record.sequence != sequence) continue;
    log.records.push_back(std::move(record));
    return &ring;
  }
  return nullptr;
}

}  // namespace

Task<Result<StoredLog>> ReadLog(RangeScanner scan_range, LogLocation location,
                                ReplicaSource select_replica, std::optional<Sequence> last_sequence,
                                CorruptAttachmentPolicy policy) {
  StoredLog log;
  const NodeId replica = CO_TRY(co_await select_replica(location.group));
  log.checkpoint = CO_TRY(co_await ReadCheckpoint(scan_range, location, replica));
  std::vector<Task<Result<StoredRing>>> reads;
  reads.push_back(ReadRing(scan_range, location, replica));
  for (const RecordGroup& named : log.checkpoint.record_groups) {
    const NodeId node = CO_TRY(co_await select_replica(named.group));
    reads.push_back(ReadRing(scan_range, {location.incarnation, named.group}, node));
  }
  const std::vector<StoredRing> rings = CO_TRY(co_await WhenAllSucceed(std::move(reads)));

  std::vector<const StoredRing*> sources;  // Of each record.
  while (log.GetLastSequence() < last_sequence.value_or(~Sequence{0})) {
    const StoredRing* ring = CO_TRY(AppendNextRecord(rings, log));
    if (ring == nullptr) break;
    sources.push_back(ring);
  }
  for (size_t i = 0; i < log.records.size() && !last_sequence; ++i) {
    if (log.records[i].sequence <= log.records.back().durable_sequence) continue;
    Result<RecordRewrite> rewrite =
        co_await PlanRewrite(scan_range, *sources[i], log.records[i], location);
    if (!rewrite && rewrite.error().code == ErrorCode::kCorrupt &&
        policy == CorruptAttachmentPolicy::kEndBeforeRecord) {
      log.records.resize(i);
      break;
    }
    log.unconfirmed_writes.push_back(CO_TRY(std::move(rewrite)));
  }
  co_return log;
}

}  // namespace wutong::wal
