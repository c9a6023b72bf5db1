#include "wal/write_ahead_log.h"

#include <algorithm>
#include <deque>

#include "base/safety_rules.h"
#include "block/block_regions.h"
#include "cluster/member/footprint_tracker.h"
#include "runtime/combinators.h"
#include "wal/block_state_map.h"
#include "wal/discard_pacing.h"
#include "wal/log_format.h"
#include "wal/log_storage.h"
#include "wal/write_back_queue.h"

namespace wutong::wal {
namespace {

// The stores merge concurrent records into one flush, so a record that waits here only misses a
// batch. More than four gain nothing (journal/090-publish-path.md).
constexpr Sequence kMaxRecordsInFlight = 4;
// Only tests have a memory budget below kMaxSlotBytes.
constexpr size_t kMinSlotBytes = 64 * kKiB;
// A checkpoint waits while more than this is not home. The rest of its slot is for the LogState.
constexpr size_t kMaxCheckpointBlockBytes = kCheckpointSlotBlockCount * kMaxBlockSize / 2;
// Of the records that are not durable. A checkpoint must have room for them if they are spilled.
constexpr size_t kMaxAttachmentBytes = kMaxCheckpointBlockBytes / 2;
constexpr Duration kCommitDelay = 50ms;
constexpr Duration kCheckpointInterval = 1s;
// This many records end the interval early. A checkpoint frees its records in one turn of the event
// loop, on this node and on the log's replicas.
constexpr Sequence kCheckpointRecordCount = 256;
// After this long, a checkpoint includes the blocks that are still not home.
constexpr Duration kWriteBackTimeout = 1s;
// An earlier recoverer may write a block home before the attachment that it refers to.
constexpr uint32_t kSpillFeatureLevel = 4;
constexpr Version kNoVersion = ~Version{0};

// An upper bound on the encoded size.
size_t EstimateSize(const Transaction& transaction) {
  constexpr size_t kNumberBytes = 12;
  constexpr size_t kBlockBytes = 48;
  size_t size = kBlockBytes * (1 + transaction.discards.size() + transaction.reserved.size()) +
                kNumberBytes * (transaction.claimed.size() + transaction.added_orphans.size() +
                                transaction.removed_orphans.size());
  for (const auto& [number, data] : transaction.images) size += kBlockBytes + data.size();
  // The minimum bounds their number, so that the block client never splits a record's write.
  for (const auto& [number, data] : transaction.attachments) {
    size += std::max(kBlockBytes + data.size(), 4 * kKiB);
  }
  for (const auto& [number, path] : transaction.open_files) size += kBlockBytes + path.size();
  return size;
}

// A record, from its first transaction until a checkpoint replaces it.
struct RetainedRecord {
  Version lowest_version = 0;
  Version highest_version = 0;
  size_t memory_bytes = 0;
  size_t attachment_bytes = 0;
  uint64_t footprint_revision = 0;  // It covers the record's transactions.
  LogStateChanges changes;
  Buffer encoded;  // Set when the record is first sent.
  bool is_written = false;
  // Cleared when the record is durable.
  BlockStateMap blocks;
  std::vector<Block> attachments;
  std::vector<BlockNumber> shared_blocks;
  // The images of each transaction that has attachments, by its version.
  std::vector<std::pair<Version, BlockNumber>> dependents;
  std::vector<SpilledAttachment> spilled_attachments;
};

// Makes `attachment` a block of `record`, unless a later transaction there has discarded it.
void SpillAttachment(RetainedRecord& record, const Block& attachment) {
  if (record.blocks.Intersects(attachment.range)) return;
  SpilledAttachment spilled{attachment.range.first, attachment.data.size()};
  for (const auto& [version, number] : record.dependents) {
    if (version == attachment.version && IsRuleEnabled("attachment_precedes_reference")) {
      spilled.dependents.push_back(number);
    }
  }
  record.spilled_attachments.push_back(std::move(spilled));
  record.blocks.Insert(attachment);
}

class WriteAheadLogImpl final : public WriteAheadLog {
 public:
  WriteAheadLogImpl(cluster::Membership& membership, block::BlockClient& blocks, WalOptions options)
      : membership_(membership),
        loop_(membership.GetLoop()),
        memory_budget_bytes_(options.memory_budget_bytes),
        storage_(membership, blocks),
        write_back_(membership, blocks, options.memory_budget_bytes / 8, progress_) {
    membership.GetVersionClock().AddBoundSource([this] { return GetLowestVersion(); });
    membership.GetScope().Spawn(RunLog());
  }

  Task<> WaitForCapacity() override {
    if (admission_time_ > loop_.GetTime()) co_await Sleep(admission_time_ - loop_.GetTime());
    while (pending_attachment_bytes_ > kMaxAttachmentBytes) {
      RequestCommit(GetLastSequence());
      co_await record_written_.Wait();
    }
    // The records that a group's failure has stalled can fill the budget with spilled attachments.
    while (record_bytes_ + write_back_.GetMemoryBytes() >
               memory_budget_bytes_ +
                   std::min(write_back_.GetSpilledBytes(), 2 * memory_budget_bytes_) ||
           record_bytes_ > storage_.GetMaxRecordBytes()) {
      RequestCommit(GetLastSequence());
      RequestCheckpoint(GetLastSequence());
      co_await progress_.Wait();
    }
  }

  bool HasCapacityForGroup(GroupId group) const override {
    return record_bytes_ - durable_bytes_ + write_back_.GetMemoryBytes() <
               memory_budget_bytes_ / 2 ||
           membership_.GetMap().IsWritable(group);
  }

  size_t GetSlotBytes() const override {
    return std::clamp(memory_budget_bytes_, kMinSlotBytes, kMaxSlotBytes);
  }

  AppendResult Append(Transaction transaction) override {
    const size_t size = EstimateSize(transaction);
    CHECK(size <= kMaxSlotBytes);
    max_transaction_bytes_ = std::max<int64_t>(max_transaction_bytes_, size);
    const Version version = membership_.GetVersionClock().IssueVersion();
    if (HasOpenRecord() && records_.back().memory_bytes + size >
                               std::min(GetSlotBytes(), storage_.GetMaxRecordBytes()) / 2) {
      sealed_sequence_ = GetLastSequence();
    }
    if (transaction.is_held && !first_held_sequence_) {
      sealed_sequence_ = GetLastSequence();
      first_held_sequence_ = sealed_sequence_ + 1;
    }
    if (!HasOpenRecord()) {
      records_.push_back({.lowest_version = version});
      commit_deadline_ = loop_.GetTime() + kCommitDelay;
      send_condition_.NotifyAll();
    }

    RetainedRecord& record = records_.back();
    CHECK(record.encoded.empty() && version >= record.highest_version);
    record.highest_version = version;
    SetMemoryBytes(record, record.memory_bytes + size);
    AddToFootprint(transaction);
    record.footprint_revision = footprint_.GetRevision();
    for (const BlockRange range : transaction.discards) {
      if (range.count > 0) record.blocks.InsertJoinedTombstone(MakeTombstone(range, version));
      admission_time_ = std::max(admission_time_, loop_.GetTime()) +
                        GetDiscardDelay(membership_, GetGroupId(range.first));
    }
    for (auto& [number, data] : transaction.images) {
      record.blocks.Insert(MakeBlock(number, version, std::move(data)));
      if (!transaction.attachments.empty()) record.dependents.emplace_back(version, number);
    }
    for (auto& [number, data] : transaction.attachments) {
      record.attachment_bytes += data.size();
      pending_attachment_bytes_ += data.size();
      record.attachments.push_back(MakeBlock(number, version, std::move(data)));
    }
    std::ranges::copy(transaction.shared_blocks, std::back_inserter(record.shared_blocks));
    LogStateChanges changes = LogStateChanges::TakeFrom(transaction);
    state_.Apply(changes);
    record.changes.Append(std::move(changes));
    ++transaction_count_;
    return {GetLastSequence(), version};
  }

  Task<> WaitUntilDurable(Sequence sequence) override {
    CHECK(sequence <= GetLastSequence());
    RequestCommit(sequence);
    while (durable_sequence_ < sequence) {
      if (!IsRuleEnabled("durable_prefix") && GetRecord(sequence).is_written) break;
      co_await record_written_.Wait();
    }
  }

  Sequence GetDurableSequence() const override { return durable_sequence_; }

  void ReleaseHeldRecords() override {
    if (std::exchange(first_held_sequence_, std::nullopt)) send_condition_.NotifyAll();
  }

  Task<std::vector<Block>> CollectBlocks(std::vector<BlockRange> ranges) override {
    Sequence sequence = 0;
    for (const BlockRange range : ranges) sequence = std::max(sequence, FindUncommitted(range));
    if (sequence > 0) co_await WaitUntilDurable(sequence);
    while (std::ranges::any_of(ranges, [this](BlockRange range) {
      return write_back_.GetDependentBlocks().Intersects(range);
    })) {
      co_await progress_.Wait();
    }
    std::vector<Block> blocks;
    for (const BlockRange range : ranges) write_back_.GetBlocks().CopyRange(range, blocks);
    co_return blocks;
  }

  bool HasPendingBlocks(BlockRange range) const override {
    return write_back_.Intersects(range) || FindUncommitted(range) > 0;
  }

  Task<> WriteGroupHome(GroupId group) override {
    return write_back_.WriteHome(GetGroupRange(group), store::Durability::kImmediate);
  }

  std::vector<Block> TakePiggybackedBlocks(NodeId primary) override {
    return write_back_.TakePiggybackedBlocks(primary);
  }
  void FinishPiggybackedWrite(BlockNumber number, Version version, bool is_home) override {
    write_back_.FinishPiggybackedWrite(number, version, is_home);
  }

  Task<> Checkpoint() override {
    const Sequence sequence = GetLastSequence();
    const Version version = membership_.GetVersionClock().GetHighest();
    co_await WaitUntilDurable(sequence);
    co_await write_back_.WriteHome({0, ~uint64_t{0}}, store::Durability::kImmediate);
    RequestCheckpoint(sequence);
    while (storage_.GetTrimmedSequence() < sequence || checkpoint_version_ <= version) {
      co_await progress_.Wait();
    }
  }

  std::optional<GroupId> GetGroup() const override { return storage_.GetGroup(); }
  Task<> SwitchGroup(GroupId group) override { return storage_.SwitchGroup(group); }
  const OrphanSet& GetOrphans() const override { return state_.orphans; }
  Task<> WaitUntilOrphansAtMost(size_t max_count) override {
    while (state_.orphans.size() > max_count) co_await record_written_.Wait();
  }
  std::vector<BlockRange> GetUnclaimedRanges() const override {
    return state_.GetUnclaimedRanges();
  }

 private:
  Sequence GetCheckpointSequence() const { return storage_.GetCheckpoint().sequence; }
  Sequence GetLastSequence() const { return GetCheckpointSequence() + records_.size(); }
  bool HasOpenRecord() const { return sealed_sequence_ < GetLastSequence(); }
  RetainedRecord& GetRecord(Sequence sequence) {
    CHECK(sequence > GetCheckpointSequence() && sequence <= GetLastSequence());
    return records_[sequence - GetCheckpointSequence() - 1];
  }
  Version GetLowestVersion() const {
    return std::min(checkpoint_version_,
                    records_.empty() ? kNoVersion : records_.front().lowest_version);
  }
  int64_t& GetMetric(const std::string& name) { return loop_.GetMetrics().GetValue(name); }

  void SetMemoryBytes(RetainedRecord& record, size_t memory_bytes) {
    record_bytes_ += memory_bytes - std::exchange(record.memory_bytes, memory_bytes);
  }

  // File data has no lock, and is reached only through metadata.
  void AddToFootprint(const Transaction& transaction) {
    const auto add_range = [this](BlockRange range) {
      if (range.count > 0 && GetBlockIndex(range.first) < block::kFirstFileDataIndex)
        footprint_.AddRange(range);
    };
    for (const auto& [number, data] : transaction.images) add_range({number, 1});
    for (const BlockRange range : transaction.discards) add_range(range);
  }

  // Returns the last record that touches `range` and is not durable, or 0.
  Sequence FindUncommitted(BlockRange range) const {
    auto record = records_.rbegin();
    for (Sequence sequence = GetLastSequence(); sequence > durable_sequence_; --sequence) {
      if ((record++)->blocks.Intersects(range)) return sequence;
    }
    return 0;
  }

  void RequestCommit(Sequence sequence) {
    if (sequence <= requested_sequence_) return;
    requested_sequence_ = sequence;
    send_condition_.NotifyAll();
  }

  void RequestCheckpoint(Sequence sequence) {
    write_back_.RequestBatch();
    if (sequence <= requested_checkpoint_sequence_) return;
    requested_checkpoint_sequence_ = sequence;
    progress_.NotifyAll();
  }

  Task<> RunLog() {
    while (true) {
      std::vector<Buffer> durable_records;
      for (Sequence sequence = GetCheckpointSequence() + 1; sequence <= GetLastSequence();
           ++sequence) {
        RetainedRecord& record = GetRecord(sequence);
        if (sequence <= durable_sequence_) durable_records.push_back(record.encoded);
        record.is_written = false;
      }
      // The copies of a record in one group must be equal, so only a move allows a new encoding.
      if (co_await storage_.Relocate(std::move(durable_records),
                                     [this] { return HasStalledRecord(); })) {
        for (RetainedRecord& record : records_) {
          if (IsStalled(record)) record.encoded = {};
        }
        progress_.NotifyAll();  // The move has completed the trim of a cancelled checkpoint.
      }

      TaskScope writers(loop_);
      writers.Spawn(SendRecords(writers));
      writers.Spawn(WriteCheckpoints());
      co_await RunUntil(storage_.WaitUntilRelocationIsNeeded(), WaitForStalledRecord());
    }
  }

  bool ShouldSpill(const Block& attachment) const {
    const cluster::ClusterMap& map = membership_.GetMap();
    return !map.IsWritable(GetGroupId(attachment.range.first)) &&
           map.feature_level >= kSpillFeatureLevel;
  }

  // Whether `record` has been sent, and waits for the group of an attachment.
  bool IsStalled(const RetainedRecord& record) const {
    return !record.encoded.empty() &&
           std::ranges::any_of(record.attachments,
                               [this](const Block& block) { return ShouldSpill(block); });
  }

  bool HasStalledRecord() const {
    return std::ranges::any_of(records_, [this](const auto& record) { return IsStalled(record); });
  }

  Task<> WaitForStalledRecord() {
    while (!HasStalledRecord()) co_await membership_.GetChangeCondition().Wait();
  }

  // A notification resumes this task after those that are ready, so their transactions share a
  // record.
  Task<> SendRecords(TaskScope& writers) {
    for (Sequence next = durable_sequence_ + 1;;) {
      if (next > GetLastSequence() || next == first_held_sequence_ ||
          next > durable_sequence_ + kMaxRecordsInFlight) {
        co_await send_condition_.Wait();
      } else if (next > storage_.GetTrimmedSequence() + kRecordSlotCount ||
                 durable_bytes_ > storage_.GetMaxRecordBytes()) {
        RequestCheckpoint(durable_sequence_);
        co_await progress_.Wait();
      } else if (next > std::max(sealed_sequence_, requested_sequence_) &&
                 loop_.GetTime() < commit_deadline_) {
        co_await send_condition_.WaitUntil(commit_deadline_);
      } else {
        sealed_sequence_ = std::max(sealed_sequence_, next);
        writers.Spawn(SendRecord(next++));
      }
    }
  }

  Task<> SendRecord(Sequence sequence) {
    if (const uint64_t revision = GetRecord(sequence).footprint_revision;
        !footprint_.IsDeclared(revision) && IsRuleEnabled("footprint_before_record")) {
      co_await footprint_.WaitUntilDeclared(revision);
    }
    RetainedRecord& record = GetRecord(sequence);
    CHECK(sequence > durable_sequence_ && sequence <= sealed_sequence_);
    if (record.encoded.empty()) EncodeRecord(sequence, record);
    co_await storage_.WriteRecord(sequence, record.encoded, record.attachments);
    GetRecord(sequence).is_written = true;
    AdvanceDurableSequence();
  }

  void EncodeRecord(Sequence sequence, RetainedRecord& record) {
    std::erase_if(record.attachments, [&](const Block& attachment) {
      if (!ShouldSpill(attachment)) return false;
      SpillAttachment(record, attachment);
      ++GetMetric("wal_spilled_attachments_total");
      return true;
    });
    LogRecord stored{.incarnation = membership_.GetIncarnation(),
                     .sequence = sequence,
                     .durable_sequence = durable_sequence_,
                     .blocks = record.blocks.CopyBlocks(),
                     .changes = std::move(record.changes)};
    for (const Block& block : record.attachments) {
      stored.attachments.push_back(block.range.first);
      attachment_byte_count_ += std::ssize(block.data);
    }
    record.encoded = EncodeSlot(stored);
    record.changes = std::move(stored.changes);
    ++record_count_;
    record_byte_count_ += std::ssize(record.encoded);
  }

  void AdvanceDurableSequence() {
    const bool was_checkpointed = durable_sequence_ == GetCheckpointSequence();
    const bool had_many_records = HasManyRecords();
    while (durable_sequence_ < sealed_sequence_ && GetRecord(durable_sequence_ + 1).is_written) {
      RetainedRecord& record = GetRecord(++durable_sequence_);
      std::ranges::sort(record.shared_blocks);
      write_back_.Add(std::exchange(record.blocks, {}).CopyBlocks(),
                      std::exchange(record.shared_blocks, {}),
                      std::exchange(record.spilled_attachments, {}));
      pending_attachment_bytes_ -= record.attachment_bytes;
      record.attachments = std::vector<Block>();
      record.dependents = decltype(record.dependents)();
      SetMemoryBytes(record, sizeof(record) + record.encoded.size());
      durable_bytes_ += record.memory_bytes;
    }
    record_written_.NotifyAll();
    if (durable_sequence_ < GetLastSequence()) send_condition_.NotifyAll();
    // Otherwise no waiter of `progress_` can proceed, and a commit costs no further wake-up.
    if (was_checkpointed || had_many_records != HasManyRecords() || IsCheckpointUrgent()) {
      progress_.NotifyAll();
    }
  }

  bool HasManyRecords() const {
    return durable_sequence_ >= GetCheckpointSequence() + kCheckpointRecordCount;
  }

  bool IsCheckpointUrgent() const {
    return requested_checkpoint_sequence_ > GetCheckpointSequence() ||
           durable_bytes_ > memory_budget_bytes_ / 2;
  }

  bool CanAdvanceCheckpoint() const {
    if (durable_sequence_ > storage_.GetTrimmedSequence()) return true;
    return checkpoint_version_ != kNoVersion && !write_back_.HasVersionUpTo(checkpoint_version_);
  }

  Task<> WriteCheckpoints() {
    while (true) {
      while (!CanAdvanceCheckpoint()) co_await progress_.Wait();
      const TimePoint deadline = loop_.GetTime() + kCheckpointInterval;
      while (!IsCheckpointUrgent() && !HasManyRecords() && loop_.GetTime() < deadline) {
        co_await progress_.WaitUntil(deadline);
      }
      co_await WriteCheckpoint(durable_sequence_);
    }
  }

  // Takes at least kWriteBackTimeout, so that only a stalled checkpoint is repeated.
  Task<> WaitUntilHome(Version version) {
    co_await Sleep(kWriteBackTimeout);
    while (write_back_.HasVersionUpTo(version)) co_await progress_.Wait();
  }

  Task<> WriteCheckpoint(Sequence sequence) {
    const Version version =
        sequence > GetCheckpointSequence() ? GetRecord(sequence).highest_version : kNoVersion;
    const TimePoint deadline = loop_.GetTime() + kWriteBackTimeout;
    while (write_back_.HasVersionUpTo(version) && loop_.GetTime() < deadline) {
      if (IsCheckpointUrgent()) write_back_.RequestBatch();
      co_await progress_.WaitUntil(deadline);
    }

    while (write_back_.GetMemoryBytes() > kMaxCheckpointBlockBytes) {
      write_back_.RequestBatch();
      co_await progress_.Wait();
    }

    CHECK(sequence >= GetCheckpointSequence() && sequence <= durable_sequence_);
    const size_t record_count = sequence - GetCheckpointSequence();
    LogCheckpoint checkpoint{.incarnation = membership_.GetIncarnation(),
                             .sequence = sequence,
                             .state = storage_.GetCheckpoint().state,
                             .blocks = write_back_.CopyBlocks(version)};
    for (size_t i = 0; i < record_count; ++i) {
      checkpoint.state.Apply(records_[i].changes);
      co_await YieldIfOverdue();
    }
    const store::Durability durability =
        IsCheckpointUrgent() ? store::Durability::kImmediate : store::Durability::kDeferred;
    if (!IsRuleEnabled("checkpoint_before_trim")) co_await storage_.Trim(sequence, durability);
    co_await storage_.WriteCheckpoint(std::move(checkpoint), durability, WaitUntilHome(version));

    for (size_t i = 0; i < record_count; ++i) {
      CHECK(durable_bytes_ >= records_.front().memory_bytes && record_bytes_ >= durable_bytes_);
      durable_bytes_ -= records_.front().memory_bytes;
      SetMemoryBytes(records_.front(), 0);
      records_.pop_front();
    }
    checkpoint_version_ = kNoVersion;
    for (const Block& block : storage_.GetCheckpoint().blocks) {
      checkpoint_version_ = std::min(checkpoint_version_, block.version);
    }
    ++checkpoint_count_;
    progress_.NotifyAll();
    co_await storage_.Trim(sequence, durability);
    progress_.NotifyAll();
  }

  cluster::Membership& membership_;
  EventLoop& loop_;
  cluster::FootprintTracker& footprint_ = membership_.GetFootprint();
  const size_t memory_budget_bytes_;
  int64_t& transaction_count_ = GetMetric("wal_transactions_total");
  int64_t& max_transaction_bytes_ = GetMetric("wal_max_transaction_bytes");
  int64_t& record_count_ = GetMetric("wal_records_total");
  int64_t& record_byte_count_ = GetMetric("wal_record_bytes_total");
  int64_t& attachment_byte_count_ = GetMetric("wal_attachment_bytes_total");
  int64_t& checkpoint_count_ = GetMetric("wal_checkpoints_total");

  Condition send_condition_;
  Condition record_written_;
  Condition progress_;  // Of write-back, checkpoints and requests for them.
  LogStorage storage_;
  WriteBackQueue write_back_;

  LogState state_;                      // After every appended transaction.
  std::deque<RetainedRecord> records_;  // Those after the checkpoint.
  size_t record_bytes_ = 0;
  size_t durable_bytes_ = 0;                 // The part of `record_bytes_` in durable records.
  size_t pending_attachment_bytes_ = 0;      // In the other records.
  Version checkpoint_version_ = kNoVersion;  // The lowest among the checkpoint's blocks.
  Sequence durable_sequence_ = 0;
  Sequence sealed_sequence_ = 0;  // Records up to this one take no more transactions.
  Sequence requested_sequence_ = 0;
  std::optional<Sequence> first_held_sequence_;
  Sequence requested_checkpoint_sequence_ = 0;
  TimePoint commit_deadline_;  // Of the open record.
  TimePoint admission_time_;   // See GetDiscardDelay.
};

}  // namespace

std::unique_ptr<WriteAheadLog> CreateWriteAheadLog(cluster::Membership& membership,
                                                   block::BlockClient& blocks, WalOptions options) {
  return std::make_unique<WriteAheadLogImpl>(membership, blocks, options);
}

}  // namespace wutong::wal
