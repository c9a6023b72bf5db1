#include "wal/log_storage.h"

#include <algorithm>
#include <iterator>

#include "base/safety_rules.h"
#include "runtime/combinators.h"
#include "wal/block_io.h"
#include "wal/log_placement.h"

namespace wutong::wal {
namespace {

constexpr Duration kMapChangeRetryDelay = 1s;

bool HasFencedIncarnation(const cluster::ClusterMap& map) {
  return std::ranges::any_of(map.incarnations, [](const auto& entry) {
    return entry.second.state == cluster::IncarnationState::kFenced;
  });
}

}  // namespace

LogStorage::LogStorage(cluster::Membership& membership, block::BlockClient& client)
    : membership_(membership), client_(client), checkpoint_{membership.GetIncarnation()} {
  membership_.AddMapObserver([this](const std::vector<GroupId>&) { map_changed_.NotifyAll(); });
}

Task<bool> LogStorage::Relocate(std::vector<Buffer> records, std::function<bool()> requires_move) {
  const cluster::ClusterMap& map = membership_.GetMap();
  while (!IsRuleEnabled("log_opens_before_recovery") && HasFencedIncarnation(map)) {
    co_await map_changed_.Wait();
  }
  for (bool has_spare_group = false;;) {
    // A target is discarded if the move is abandoned, so it must hold no records.
    std::vector<GroupId> excluded_groups = record_groups_.ListGroups();
    const bool may_stay = group_ && !requires_move();
    if (group_ && !may_stay) excluded_groups.push_back(*group_);
    std::optional<GroupId> target = ChooseLogGroup(map, membership_.GetNodeId(), excluded_groups);
    if (!target) {
      co_await map_changed_.Wait();
      continue;
    }
    if (may_stay && !HasBetterLogGroup(map, membership_.GetNodeId(), *group_)) target = group_;
    const bool is_move = group_ && target != group_;
    const std::vector<cluster::Replica> write_set = map.groups[*target].write_set;

    if (is_move) co_await SetGroups(*group_, target);
    has_spare_group |= is_move;
    if (group_ &&
        !co_await RunUntil(WriteCopy(*target, records), WaitForLostMember(*target, write_set))) {
      if (is_move) membership_.GetScope().Spawn(DiscardRetiredCopy(*target));
      continue;
    }
    if (!IsRuleEnabled("log_is_named_before_append")) {
      membership_.GetScope().Spawn(SetGroups(*target, std::nullopt));
    } else if (target != group_ || has_spare_group) {
      co_await SetGroups(*target, std::nullopt);
    }
    if (is_move) {
      Log(LogLevel::kInfo, "moved the log from group {} to group {}", *group_, *target);
      ++membership_.GetLoop().GetMetrics().GetValue("wal_moves_total");
      trimmed_sequence_ = checkpoint_.sequence;
      AdvanceCheckpointSlot();
      membership_.GetScope().Spawn(DiscardRetiredCopy(*group_));
    }
    for (const GroupId group : std::exchange(record_groups_, {}).ListGroups()) {
      membership_.GetScope().Spawn(DiscardRetiredCopy(group));
    }
    group_ = target;
    write_set_ = write_set;
    co_return is_move;
  }
}

bool LogStorage::HasLostAnyMember() const {
  const cluster::ClusterMap& map = membership_.GetMap();
  return HasLostMember(map, *group_, write_set_) || record_groups_.HasLostMember(map);
}

Task<> LogStorage::WaitUntilRelocationIsNeeded() {
  const cluster::ClusterMap& map = membership_.GetMap();
  while (!HasLostAnyMember() && !HasBetterLogGroup(map, membership_.GetNodeId(), *group_)) {
    co_await map_changed_.Wait();
  }
}

Task<> LogStorage::WriteRecord(Sequence sequence, Buffer encoded, std::vector<Block> attachments) {
  CHECK(group_.has_value() && !encoded.empty());
  // Attachments may have got their numbers before the log changed its group.
  std::optional<GroupId> preferred;
  if (!attachments.empty()) preferred = GetGroupId(attachments.front().range.first);
  const GroupId group = preferred == group_
                            ? *group_
                            : record_groups_.AddRecord(sequence, preferred).value_or(*group_);
  std::vector<Block> earlier_blocks;
  std::vector<Block> blocks =
      SplitIntoBlocks(GetLocation(group).GetRecordSlot(sequence), IssueVersion(), encoded);
  for (Block& block : attachments) {
    (GetGroupId(block.range.first) == group ? blocks : earlier_blocks).push_back(std::move(block));
  }

  const cluster::ClusterMap& map = membership_.GetMap();
  Epoch earlier_epoch = 0;
  if (!earlier_blocks.empty()) {
    membership_.GetLoop().GetMetrics().GetValue("wal_separate_attachments_total") +=
        std::ssize(earlier_blocks);
    earlier_epoch = co_await WriteAtomically(client_, earlier_blocks);
  }
  co_await WriteAtomically(client_, std::move(blocks));
  // Under a valid lease, no recoverer can have read the log before this record arrived.
  if (!membership_.HasLease()) co_await membership_.WaitForLease();
  while (std::ranges::any_of(earlier_blocks, [&](const Block& block) {
    return map.groups[GetGroupId(block.range.first)].write_set_epoch > earlier_epoch;
  })) {
    earlier_epoch = co_await WriteAtomically(client_, earlier_blocks);
  }
  while (HasLostAnyMember()) co_await map_changed_.Wait();
}

size_t LogStorage::GetMaxRecordBytes() const {
  constexpr double kNearlyFullUtilization = 0.99;
  // Several logs, and the checkpoints that replace them, then fit in the store's reserve of 1/32.
  constexpr uint64_t kCapacityDivisor = 512;
  constexpr uint64_t kReserveDivisor = 32;
  const cluster::ClusterMap& map = membership_.GetMap();
  size_t max_bytes = SIZE_MAX;
  for (const std::optional<GroupId> group : {group_, GetGroup()}) {
    if (!group) continue;
    for (const cluster::Replica& replica : map.groups[*group].write_set) {
      const bool is_nearly_full =
          membership_.GetDiskUtilization(replica.disk) >= kNearlyFullUtilization;
      max_bytes =
          std::min<size_t>(max_bytes, map.disks.at(replica.disk).capacity_bytes /
                                          (is_nearly_full ? kCapacityDivisor : kReserveDivisor));
    }
  }
  return max_bytes;
}

Task<> LogStorage::SwitchGroup(GroupId group) {
  for (requested_group_ = group; requested_group_;) co_await request_handled_.Wait();
}

std::optional<GroupId> LogStorage::ChooseNextRecordGroup() const {
  if (!requested_group_ || !membership_.GetMap().IsHealthy(*requested_group_) ||
      retired_groups_.contains(*requested_group_)) {
    return record_groups_.GetCurrent();
  }
  return requested_group_ == group_ ? std::nullopt : requested_group_;
}

Task<> LogStorage::WriteCheckpoint(LogCheckpoint checkpoint, store::Durability durability,
                                   Task<> blocks_are_home) {
  CHECK(checkpoint.sequence >= checkpoint_.sequence);
  const std::optional<GroupId> request = requested_group_;
  const std::optional<GroupId> next = ChooseNextRecordGroup();
  checkpoint.record_groups =
      record_groups_.BeginCheckpoint(membership_.GetMap(), checkpoint.sequence, next);
  if (checkpoint.blocks.empty() ||
      !co_await RunUntil(WriteCheckpointSlot(*group_, checkpoint, durability),
                         std::move(blocks_are_home))) {
    checkpoint.blocks.clear();
    co_await WriteCheckpointSlot(*group_, checkpoint, durability);
  }
  checkpoint_ = std::move(checkpoint);
  for (const GroupId group : record_groups_.EndCheckpoint(next)) {
    membership_.GetScope().Spawn(DiscardRetiredCopy(group));
  }
  if (requested_group_ == request) requested_group_.reset();
  request_handled_.NotifyAll();
}

Task<> LogStorage::Trim(Sequence sequence, store::Durability durability) {
  CHECK(sequence >= trimmed_sequence_);
  CHECK(sequence <= checkpoint_.sequence || !IsRuleEnabled("checkpoint_before_trim"));
  std::vector<GroupId> groups = record_groups_.ListGroups(trimmed_sequence_ + 1);
  groups.push_back(*group_);
  std::vector<Block> tombstones;
  for (const GroupId group : groups) {
    for (const BlockRange range :
         GetLocation(group).GetRecordSlots(trimmed_sequence_ + 1, sequence - trimmed_sequence_)) {
      tombstones.push_back(MakeTombstone(range, IssueVersion()));
    }
  }
  co_await WriteInBatches(client_, std::move(tombstones), durability);
  trimmed_sequence_ = sequence;
}

Task<> LogStorage::WriteCopy(GroupId target, const std::vector<Buffer>& records) {
  const LogLocation location = GetLocation(target);
  if (target != group_ && retired_groups_.contains(target)) co_await DiscardRetiredCopy(target);
  std::vector<Block> blocks;
  Sequence sequence = checkpoint_.sequence;
  for (const Buffer& record : records) {
    std::ranges::move(SplitIntoBlocks(location.GetRecordSlot(++sequence), IssueVersion(), record),
                      std::back_inserter(blocks));
  }
  std::vector<Task<>> writes;
  writes.push_back(WriteInBatches(client_, std::move(blocks), store::Durability::kImmediate));
  // In the group that the map names, a recoverer can find the new checkpoint at once.
  if (target == group_ && !record_groups_.ListGroups().empty()) {
    co_await WhenAll(std::exchange(writes, {}));
  }
  checkpoint_.record_groups.clear();
  writes.push_back(WriteCheckpointSlot(target, checkpoint_, store::Durability::kImmediate));
  co_await WhenAll(std::move(writes));
}

Task<> LogStorage::WriteCheckpointSlot(GroupId group, LogCheckpoint& checkpoint,
                                       store::Durability durability) {
  checkpoint.retired_groups = record_groups_.ListGroups();
  for (const auto& [retired, version] : retired_groups_) {
    checkpoint.retired_groups.push_back(retired);
  }
  if (group != group_) checkpoint.retired_groups.push_back(*group_);
  const BlockRange slot = GetLocation(group).GetCheckpointSlot(next_checkpoint_slot_);
  co_await WriteInBatches(client_, SplitIntoBlocks(slot, IssueVersion(), EncodeSlot(checkpoint)),
                          durability);
  // A copy that is abandoned must not make the next write overwrite the durable checkpoint.
  if (group == group_) AdvanceCheckpointSlot();
}

Task<> LogStorage::WaitForLostMember(GroupId group, std::vector<cluster::Replica> write_set) {
  while (!HasLostMember(membership_.GetMap(), group, write_set)) co_await map_changed_.Wait();
}

Task<> LogStorage::SetGroups(GroupId group, std::optional<GroupId> spare_group) {
  while (true) {
    const Result<> result =
        co_await membership_.ChangeMap(cluster::SetLogGroups{group, spare_group});
    if (result) co_return;
    Log(LogLevel::kWarning, "cannot name log group {} in the map: {}", group,
        result.error().message);
    co_await Sleep(kMapChangeRetryDelay);
  }
}

Task<> LogStorage::DiscardRetiredCopy(GroupId group) {
  const Version version = retired_groups_[group] = IssueVersion();
  co_await WriteInBatches(client_, {MakeTombstone(GetLocation(group).GetRange(), version)},
                          store::Durability::kDeferred);
  const auto retired = retired_groups_.find(group);
  if (retired != retired_groups_.end() && retired->second == version) {
    retired_groups_.erase(retired);
  }
}

}  // namespace wutong::wal
