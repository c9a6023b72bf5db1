#include "wal/recovery.h"

#include <set>

#include "base/safety_rules.h"
#include "block/block_regions.h"
#include "block/local_replicas.h"
#include "block/partial_scan.h"
#include "runtime/combinators.h"
#include "wal/block_io.h"
#include "wal/block_state_map.h"
#include "wal/log_reader.h"

namespace wutong::wal {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 1s;
// Keeps each transaction of a takeover within the log's size limit.
constexpr size_t kMaxTakeoverItemCount = 32768;

std::vector<Block> TakeLatestStates(StoredLog& log) {
  BlockStateMap blocks;
  for (Block& block : log.checkpoint.blocks) blocks.Insert(std::move(block));
  for (LogRecord& record : log.records) {
    for (Block& block : record.blocks) blocks.Insert(std::move(block));
  }
  return blocks.CopyBlocks();
}

// Removes the tombstones of file data from `blocks`. No file refers to those numbers and none is
// used again, so they can be discarded after the locks have been released, with any later version.
std::vector<BlockRange> TakeDataDiscards(std::vector<Block>& blocks) {
  std::vector<BlockRange> discards;
  std::erase_if(blocks, [&discards](const Block& block) {
    const uint64_t index = GetBlockIndex(block.range.first);
    const bool is_data_discard = !block.IsPresent() && index >= block::kFirstFileDataIndex &&
                                 index + block.range.count <= kFirstLogIndex;
    if (is_data_discard) discards.push_back(block.range);
    return is_data_discard;
  });
  return discards;
}

bool IsSpilledAttachment(const Block& block) {
  return block.IsPresent() && GetBlockIndex(block.range.first) >= block::kFirstFileDataIndex;
}

// Recovers one fenced incarnation. Every step may be repeated by a later recoverer.
class Recovery {
 public:
  Recovery(cluster::Membership& membership, block::BlockClient& client, WriteAheadLog& own_log,
           Incarnation fenced)
      : membership_(membership), client_(client), own_log_(own_log), fenced_(fenced) {}

  // `attempt_index` selects the replicas to read. Fails with kNotFound if records have been lost.
  Task<Result<RecoveredLog>> ReplayAndTakeOver(size_t attempt_index) {
    const cluster::IncarnationRecord record = membership_.GetMap().incarnations.at(fenced_);
    StoredLog log;
    if (record.log_group) {
      log = CO_TRY(co_await ReadStoredLog(std::bind_front(&Recovery::ScanBlocks, this),
                                          attempt_index, CorruptAttachmentPolicy::kFail));
    }
    CO_TRY(CheckLogIsInMap());
    if (HasLostRecordGroup(log.checkpoint)) {
      CO_TRY(co_await membership_.ChangeMap(cluster::MarkRecovered{fenced_, /*is_lost=*/true}));
      ++membership_.GetLoop().GetMetrics().GetValue("wal_lost_logs_total");
      co_return MakeError(ErrorCode::kNotFound, "a group with its records was declared lost");
    }
    // A log that is discarded during the read looks truncated, and would list live data as
    // unclaimed.
    if (record.IsReplayed() && log.GetLastSequence() != 0 &&
        log.GetLastSequence() != record.last_sequence) {
      co_return MakeError(ErrorCode::kCorrupt, "the log ends at record {}, expected {}",
                          log.GetLastSequence(), *record.last_sequence);
    }
    CO_TRY(ValidateLog(log));
    FinishStep("read");
    std::vector<Block> blocks = TakeLatestStates(log);
    std::vector<BlockRange> discards = TakeDataDiscards(blocks);
    if (!record.IsReplayed()) {
      const bool rewrites_first = IsRuleEnabled("recovery_rewrites_first");
      if (rewrites_first) CO_TRY(co_await RewriteUnconfirmedRecords(log));
      CO_TRY(CheckLogIsInMap());
      CO_TRY(co_await Replay(std::move(blocks), log.records.size()));
      if (!rewrites_first) CO_TRY(co_await RewriteUnconfirmedRecords(log));
      CO_TRY(co_await MarkLogReplayed(log));
    }

    LogState& state = log.checkpoint.state;
    for (const LogRecord& stored : log.records) state.Apply(stored.changes);
    std::vector<GroupId>& groups = log.checkpoint.retired_groups;
    groups.insert(groups.end(), record.spare_log_groups.begin(), record.spare_log_groups.end());
    if (record.log_group) {
      groups.push_back(*record.log_group);
      for (const GroupId group : groups) discards.push_back(LogLocation{fenced_, group}.GetRange());
      co_await TakeOver(state, std::move(discards));
    }
    co_return RecoveredLog{.node = record.node,
                           .incarnation = fenced_,
                           .orphans = {state.orphans.begin(), state.orphans.end()},
                           .open_files = {state.open_files.begin(), state.open_files.end()}};
  }

  // Writes home the records before the first corrupt one, as a recoverer would that then fails. An
  // operator who gives up the log loses only the others.
  Task<Result<>> ReplayReadablePrefix(size_t attempt_index) {
    CO_TRY(CheckLogIsInMap());
    if (membership_.GetMap().incarnations.at(fenced_).IsReplayed()) co_return {};
    StoredLog log =
        CO_TRY(co_await ReadStoredLog(std::bind_front(&Recovery::ScanReadableBlocks, this),
                                      attempt_index, CorruptAttachmentPolicy::kEndBeforeRecord));
    if (HasLostRecordGroup(log.checkpoint)) co_return {};
    CO_TRY(ValidateLog(log));
    CO_TRY(CheckLogIsInMap());
    CO_TRY(co_await RewriteUnconfirmedRecords(log));
    CO_TRY(CheckLogIsInMap());
    std::vector<Block> blocks = TakeLatestStates(log);
    TakeDataDiscards(blocks);
    co_return co_await Replay(std::move(blocks), log.records.size());
  }

  // Records the time since the previous step.
  void FinishStep(std::string_view name) {
    const TimePoint now = membership_.GetLoop().GetTime();
    step_times_ += fmt::format(" {}_ms={}", name, (now - std::exchange(step_start_, now)) / 1ms);
  }
  const std::string& GetStepTimes() const { return step_times_; }

 private:
  Task<Result<StoredLog>> ReadStoredLog(RangeScanner scan_range, size_t attempt_index,
                                        CorruptAttachmentPolicy policy) {
    const cluster::IncarnationRecord& record = membership_.GetMap().incarnations.at(fenced_);
    return ReadLog(
        std::move(scan_range), {fenced_, *record.log_group},
        [=, this](GroupId group) { return WaitForReplica(group, attempt_index); },
        record.last_sequence, policy);
  }

  // The unrecovered log holds the horizon below the tombstone of a discarded attachment. One
  // without a tombstone was lost with a range of the index, which was refilled from a disk that
  // never received the record.
  Task<Result<std::vector<Block>>> ScanBlocks(BlockRange range, NodeId replica) {
    std::vector<Block> blocks = CO_TRY(co_await ScanRange(client_, range, replica));
    if (!blocks.empty() || GetBlockIndex(range.first) >= kFirstLogIndex) co_return blocks;
    const block::ReadBlockRequest version_request{{.number = range.first, .chunk_count = 0}};
    if (CO_TRY(co_await membership_.Call(replica, version_request)).version != 0) co_return blocks;
    co_return MakeError(
        ErrorCode::kCorrupt,
        "node {} has a log record, but neither its attachment {:#x} nor a tombstone", replica,
        range.first);
  }

  // Omits corrupt log blocks. A corrupt attachment is an error, since its record must not go home.
  Task<Result<std::vector<Block>>> ScanReadableBlocks(BlockRange range, NodeId replica) {
    if (GetBlockIndex(range.first) < kFirstLogIndex) co_return co_await ScanBlocks(range, replica);
    std::vector<Block> blocks;
    while (range.count > 0) {
      ScanPage page =
          CO_TRY(co_await block::ScanValidBlocks(membership_, client_, {range}, replica)).page;
      std::ranges::move(page.blocks, std::back_inserter(blocks));
      range = page.remainder;
    }
    co_return blocks;
  }

  // While this recovery waits for a group, an operator can give up the log, which ends its locks.
  Result<> CheckLogIsInMap() const {
    if (membership_.GetMap().incarnations.contains(fenced_)) return {};
    return MakeError(ErrorCode::kConflict, "the map no longer has the incarnation");
  }

  // A write that the block layer refuses would crash one recoverer after another.
  Result<> ValidateLog(const StoredLog& log) const {
    const auto is_valid_group = [this](GroupId group) {
      return group < membership_.GetMap().groups.size();
    };
    const auto is_valid_range = [&](BlockRange range) {
      return is_valid_group(GetGroupId(range.first)) && ValidateRange(range);
    };
    const auto is_valid_block = [&](const Block& block) {
      return is_valid_group(GetGroupId(block.range.first)) && block.version != 0 &&
             ValidateBlock(block);
    };
    LogState state = log.checkpoint.state;
    bool is_valid = std::ranges::all_of(log.checkpoint.blocks, is_valid_block) &&
                    std::ranges::all_of(log.checkpoint.retired_groups, is_valid_group);
    for (const LogRecord& record : log.records) {
      is_valid &= std::ranges::all_of(record.blocks, is_valid_block);
      state.Apply(record.changes);
    }
    if (is_valid && std::ranges::all_of(state.GetUnclaimedRanges(), is_valid_range)) return {};
    return MakeError(ErrorCode::kCorrupt, "the log has a malformed block or range");
  }

  // The remaining records may be older than blocks that have gone home.
  bool HasLostRecordGroup(const LogCheckpoint& checkpoint) const {
    return std::ranges::any_of(checkpoint.record_groups, [this](const RecordGroup& named) {
      return membership_.GetMap().groups[named.group].loss_count > named.loss_count;
    });
  }

  Task<Result<NodeId>> WaitForReplica(GroupId group, size_t attempt_index) {
    if (group >= membership_.GetMap().groups.size()) {
      co_return MakeError(ErrorCode::kCorrupt, "the log names the unknown group {}", group);
    }
    while (true) {
      std::vector<NodeId> nodes;
      for (const cluster::Replica& replica : membership_.GetMap().groups[group].write_set) {
        if (replica.is_complete) nodes.push_back(replica.node);
      }
      if (!nodes.empty()) co_return nodes[attempt_index % nodes.size()];
      co_await membership_.GetChangeCondition().Wait();
    }
  }

  // Afterwards every recoverer finds at least these records, whichever replica it reads. The blocks
  // keep their versions, so that an attachment that has been discarded meanwhile stays discarded.
  Task<Result<>> RewriteUnconfirmedRecords(StoredLog& log) {
    std::vector<Task<Result<>>> writes;
    writes.reserve(log.unconfirmed_writes.size());
    for (RecordRewrite& rewrite : log.unconfirmed_writes) {
      writes.push_back(RewriteRecord(std::move(rewrite)));
    }
    CO_TRY(co_await WhenAllSucceed(std::move(writes)));
    FinishStep("rewrite");
    co_return {};
  }

  // Once the incarnation has left the map, the horizon passes its versions and disks refuse them.
  Task<Result<>> RewriteRecord(RecordRewrite rewrite) {
    CO_TRY(co_await TryWriteInBatches(client_, std::move(rewrite.earlier_blocks),
                                      store::Durability::kImmediate));
    std::ignore = CO_TRY(co_await client_.Write(std::move(rewrite.blocks)));
    co_return {};
  }

  // Releases the locks, and makes every later recoverer ignore any further records.
  Task<Result<>> MarkLogReplayed(const StoredLog& log) {
    CO_TRY(co_await membership_.ChangeMap(cluster::MarkReplayed{fenced_, log.GetLastSequence()}));
    FinishStep("release_locks");
    const auto& incarnations = membership_.GetMap().incarnations;
    const auto record = incarnations.find(fenced_);
    if (record != incarnations.end() && record->second.last_sequence == log.GetLastSequence()) {
      co_return {};
    }
    co_return MakeError(ErrorCode::kConflict, "another recoverer set a last sequence other than {}",
                        log.GetLastSequence());
  }

  Task<Result<>> Replay(std::vector<Block> blocks, size_t record_count) {
    membership_.GetLoop().GetMetrics().GetValue("wal_replayed_records_total") += record_count;
    // The reader of a snapshot takes no lock, and follows a reference as soon as it is home.
    std::vector<Block> attachments;
    std::ranges::copy_if(blocks, std::back_inserter(attachments), IsSpilledAttachment);
    if (!attachments.empty() && IsRuleEnabled("attachment_precedes_reference")) {
      CO_TRY(co_await TryWriteInBatches(client_, std::move(attachments),
                                        store::Durability::kImmediate));
      CO_TRY(CheckLogIsInMap());
      std::erase_if(blocks, IsSpilledAttachment);
    }
    CO_TRY(co_await TryWriteInBatches(client_, std::move(blocks), store::Durability::kImmediate));
    FinishStep("replay");
    co_return {};
  }

  // Logs the clean-up in this incarnation's log, so that it is completed even if this node dies,
  // and a stalled group does not delay the recovery. The fence advanced the tick, so
  // the discards have higher versions than any write of the fenced incarnation.
  Task<> TakeOver(const LogState& state, std::vector<BlockRange> discards) {
    // The orphans of successive recoveries must not outgrow a checkpoint. The margin is for the
    // files that are still open.
    const size_t max_count = 2 * own_log_.GetOrphanLimit();
    co_await own_log_.WaitUntilOrphansAtMost(max_count - std::min(max_count, state.orphans.size()) +
                                             (max_count / 16));
    Transaction transaction;
    const auto append_if_full = [&] {
      if (transaction.discards.size() + transaction.added_orphans.size() >= kMaxTakeoverItemCount) {
        own_log_.Append(std::exchange(transaction, {}));
      }
    };
    for (const BlockNumber orphan : state.orphans) {
      transaction.added_orphans.push_back(orphan);
      append_if_full();
    }
    for (const BlockRange range : state.GetUnclaimedRanges()) {
      if (IsRuleEnabled("discard_unclaimed_ranges")) transaction.discards.push_back(range);
      append_if_full();
    }
    for (const BlockRange range : discards) {
      append_if_full();
      transaction.discards.push_back(range);
    }
    co_await own_log_.WaitUntilDurable(own_log_.Append(std::move(transaction)).sequence);
  }

  cluster::Membership& membership_;
  block::BlockClient& client_;
  WriteAheadLog& own_log_;
  const Incarnation fenced_;
  TimePoint step_start_ = membership_.GetLoop().GetTime();
  std::string step_times_;
};

class RecoveryService {
 public:
  RecoveryService(cluster::Membership& membership, block::BlockClient& client, WriteAheadLog& log,
                  std::function<Task<>(RecoveredLog)> on_replayed)
      : membership_(membership), client_(client), log_(log), on_replayed_(std::move(on_replayed)) {}

  // Starts a task in `scope` for each newly assigned incarnation.
  void StartRecoveries(TaskScope& scope) {
    std::vector<Incarnation> assigned;
    for (const auto& [incarnation, record] : membership_.GetMap().incarnations) {
      if (IsAssigned(record) && active_.insert(incarnation).second) assigned.push_back(incarnation);
    }
    for (const Incarnation fenced : assigned) scope.Spawn(RecoverWhileAssigned(fenced));
  }

 private:
  bool IsAssigned(const cluster::IncarnationRecord& record) const {
    return record.state == cluster::IncarnationState::kFenced &&
           record.recoverer == membership_.GetIncarnation();
  }

  Task<> RecoverWhileAssigned(Incarnation fenced) {
    const auto& incarnations = membership_.GetMap().incarnations;
    Duration delay = kMinRetryDelay;
    bool is_prefix_replayed = false;
    for (size_t attempt_index = 0;
         incarnations.contains(fenced) && IsAssigned(incarnations.at(fenced)); ++attempt_index) {
      const Result<> result = co_await Recover(fenced, attempt_index);
      if (result) break;
      if (!incarnations.contains(fenced) && result.error().code == ErrorCode::kNotFound) {
        Log(LogLevel::kError, "gave up the log of incarnation {}: {}", fenced,
            result.error().message);
        break;
      }
      Log(delay == kMaxRetryDelay ? LogLevel::kError : LogLevel::kInfo,
          "recovery of incarnation {} failed and will be retried: {}", fenced,
          result.error().message);
      // By now, every replica has been tried.
      if (delay == kMaxRetryDelay && block::IsCorrupt(result) && !is_prefix_replayed) {
        Recovery recovery(membership_, client_, log_, fenced);
        is_prefix_replayed = (co_await recovery.ReplayReadablePrefix(attempt_index)).has_value();
      }
      co_await Sleep(delay);
      delay = std::min(2 * delay, kMaxRetryDelay);
    }
    active_.erase(fenced);
  }

  Task<Result<>> Recover(Incarnation fenced, size_t attempt_index) {
    Recovery recovery(membership_, client_, log_, fenced);
    RecoveredLog recovered = CO_TRY(co_await recovery.ReplayAndTakeOver(attempt_index));
    co_await on_replayed_(std::move(recovered));
    ++membership_.GetLoop().GetMetrics().GetValue("wal_recoveries_total");
    recovery.FinishStep("takeover");
    CO_TRY(co_await membership_.ChangeMap(cluster::MarkRecovered{fenced}));
    recovery.FinishStep("mark_recovered");
    Log(LogLevel::kInfo, "recovered incarnation {}:{}", fenced, recovery.GetStepTimes());
    co_return {};
  }

  cluster::Membership& membership_;
  block::BlockClient& client_;
  WriteAheadLog& log_;
  std::function<Task<>(RecoveredLog)> on_replayed_;
  std::set<Incarnation> active_;
};

Task<> RunRecoveryService(cluster::Membership& membership, RecoveryService service) {
  TaskScope recoveries(membership.GetLoop());
  while (true) {
    const Epoch epoch = membership.GetMap().epoch;
    service.StartRecoveries(recoveries);
    while (membership.GetMap().epoch == epoch) co_await membership.GetChangeCondition().Wait();
  }
}

}  // namespace

void StartRecoveryService(cluster::Membership& membership, block::BlockClient& blocks,
                          WriteAheadLog& log, std::function<Task<>(RecoveredLog)> on_replayed) {
  membership.GetScope().Spawn(
      RunRecoveryService(membership, {membership, blocks, log, std::move(on_replayed)}));
}

}  // namespace wutong::wal
