#pragma once

#include <deque>
#include <map>

#include "block/block_client.h"
#include "sim_runtime/simulator.h"
#include "store/range_tombstones.h"

namespace wutong::sim {

// The first attempt to write a log record.
struct RecordWrite {
  Duration start_time{};
  std::vector<std::string> replica_names;  // The nodes of the write set in the writer's map.
  std::map<BlockNumber, Version> blocks;   // The record's, and its attachments.
};

// Checks that no store deletes the last valid copy of a block whose write was acknowledged, unless
// a client has discarded it. It reads copies of the disks in simulators of their own, so it relies
// on no node's state and does not change the execution.
class LastCopyChecker {
 public:
  LastCopyChecker(sim_runtime::Simulator& simulator, uint64_t cluster_id)
      : simulator_(simulator), cluster_id_(cluster_id) {}

  // The results forward every call, and must not outlive this object.
  std::unique_ptr<block::BlockClient> WrapClient(const cluster::Membership& membership,
                                                 std::unique_ptr<block::BlockClient> client);
  std::unique_ptr<store::BlockStore> WrapStore(std::string disk_name,
                                               const sim_runtime::SimulatedDisk& device,
                                               std::unique_ptr<store::BlockStore> store);

  const std::vector<std::string>& GetViolations() const { return violations_; }
  // The writes that were never acknowledged, and had a block of which no disk has a valid copy, by
  // the number of their last log block.
  std::map<BlockNumber, RecordWrite> ListInvalidUnacknowledgedRecords() const;

 private:
  class CheckedClient;
  class CheckedStore;
  using BlockVersions = std::map<BlockNumber, Version>;

  // A store call in progress. Its blocks no longer count as copies.
  struct Deletion : IntrusiveListHook {
    BlockVersions blocks;
  };

  struct CheckedDisk {
    std::string name;
    const sim_runtime::SimulatedDisk* device = nullptr;
    std::set<GroupId> written_groups;
    IntrusiveList<Deletion> deletions;
  };

  void RecordDiscard(const store::RangeTombstone& tombstone);
  void RecordAcknowledgement(BlockNumber number, Version version);
  BlockVersions ListAcknowledgedBlocks(BlockRange range, Version max_version) const;
  // Returns those of `blocks` that `disk` cannot supply at the listed or a later version.
  BlockVersions ListMissingBlocks(const CheckedDisk& disk, BlockVersions blocks) const;
  void CheckDeletion(const CheckedDisk& disk, std::string_view call_name, BlockVersions blocks);

  sim_runtime::Simulator& simulator_;
  uint64_t cluster_id_;
  BlockVersions acknowledged_blocks_;                          // Without the discarded ones.
  std::map<BlockNumber, RecordWrite> unacknowledged_records_;  // By their last block.
  std::map<GroupId, store::RangeTombstones> discards_;
  std::deque<CheckedDisk> disks_;
  std::vector<std::string> violations_;
};

}  // namespace wutong::sim
