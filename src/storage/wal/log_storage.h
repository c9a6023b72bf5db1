#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "block/block_client.h"
#include "wal/log_format.h"
#include "wal/record_groups.h"

namespace wutong::wal {

// The stored copy of this incarnation's log: chooses its group, writes to it, and moves it.
// All writes must be cancelled before Relocate is called.
class LogStorage {
 public:
  LogStorage(cluster::Membership& membership, block::BlockClient& client);

  // Opens the log, or copies it to the write set of the best group and names that group in the map.
  // `records` are the durable ones after the checkpoint, encoded. While `requires_move` returns
  // true, the log's own group is no candidate. Returns whether it has left all its groups, so that
  // no recoverer reads a record that was sent to them.
  Task<bool> Relocate(std::vector<Buffer> records, std::function<bool()> requires_move);
  // Returns when a write set has lost a member, or a better group exists.
  Task<> WaitUntilRelocationIsNeeded();

  // Returns when the record and `attachments` are on the whole write sets of their groups. Never
  // returns once one of the log's write sets has lost a member.
  Task<> WriteRecord(Sequence sequence, Buffer encoded, std::vector<Block> attachments);
  // If `blocks_are_home` completes first, starts again without `checkpoint.blocks`, for which a
  // full disk may have no room.
  Task<> WriteCheckpoint(LogCheckpoint checkpoint, store::Durability durability,
                         Task<> blocks_are_home);
  // Discards the records up to `sequence`.
  Task<> Trim(Sequence sequence, store::Durability durability);

  // How many bytes of records the log's disks have room for. Less if one is nearly full.
  size_t GetMaxRecordBytes() const;

  // As in WriteAheadLog.
  Task<> SwitchGroup(GroupId group);
  std::optional<GroupId> GetGroup() const {
    return record_groups_.GetCurrent() ? record_groups_.GetCurrent() : group_;
  }
  const LogCheckpoint& GetCheckpoint() const { return checkpoint_; }
  Sequence GetTrimmedSequence() const { return trimmed_sequence_; }

 private:
  LogLocation GetLocation(GroupId group) const { return {membership_.GetIncarnation(), group}; }
  Version IssueVersion() { return membership_.GetVersionClock().IssueVersion(); }
  void AdvanceCheckpointSlot() {
    next_checkpoint_slot_ = (next_checkpoint_slot_ + 1) % kCheckpointSlotCount;
  }
  bool HasLostAnyMember() const;
  std::optional<GroupId> ChooseNextRecordGroup() const;
  Task<> WriteCopy(GroupId target, const std::vector<Buffer>& records);
  Task<> WriteCheckpointSlot(GroupId group, LogCheckpoint& checkpoint,
                             store::Durability durability);
  Task<> WaitForLostMember(GroupId group, std::vector<cluster::Replica> write_set);
  Task<> SetGroups(GroupId group, std::optional<GroupId> spare_group);
  Task<> DiscardRetiredCopy(GroupId group);

  cluster::Membership& membership_;
  block::BlockClient& client_;
  Condition map_changed_;

  std::optional<GroupId> group_;             // The map names it, and it holds the checkpoint.
  std::vector<cluster::Replica> write_set_;  // Each of these has all that is in `group_`.
  RecordGroups record_groups_;
  std::optional<GroupId> requested_group_;
  Condition request_handled_;
  // Groups with an unused copy, and the version of the latest tombstone that was sent for it.
  std::map<GroupId, Version> retired_groups_;
  LogCheckpoint checkpoint_;  // The durable one.
  uint64_t next_checkpoint_slot_ = 0;
  Sequence trimmed_sequence_ = 0;
};

}  // namespace wutong::wal
