#pragma once

#include <map>
#include <vector>

#include "block/background_throttle.h"
#include "block/coalesced_operation.h"
#include "block/messages.h"
#include "block/staged_blocks.h"
#include "cluster/membership.h"

namespace wutong::block {

// Returns the member of `group`'s write set that is on `disk`, or nullptr.
const cluster::Replica* FindReplica(const cluster::ClusterMap& map, GroupId group,
                                    cluster::DiskId disk);

template <typename T>
bool IsCorrupt(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::kCorrupt;
}

// What a replica must be to serve a request.
enum class ServingRole : uint8_t { kComplete, kPrimary };

// Applies client requests to one disk's store, under the rules of the cluster map.
class LocalReplicas {
 public:
  LocalReplicas(cluster::Membership& membership, cluster::DiskId disk, store::BlockStore& store,
                BackgroundThrottle& throttle);

  // Call it as part of installing each epoch.
  void HandleMapChange();
  // As for Membership::SetOldestWriteEpochSource.
  Epoch GetOldestWriteEpoch() const {
    return pending_writes_.empty() ? membership_.GetMap().epoch : pending_writes_.front().epoch;
  }

  // Stages the blocks if `request.durability` is kVisible. Fails with kFenced, kStaleEpoch,
  // kUnavailable, or kConflict for a version below the floor, having applied nothing.
  Task<Result<>> Write(Incarnation writer, WriteBlocksRequest request);
  Task<Result<>> PersistStaged(GroupId group);
  Task<Result<std::vector<Block>>> ListStaged(GroupId group, size_t max_bytes) {
    return staged_blocks_.ListGroup(group, max_bytes);
  }
  Task<Result<Block>> Read(BlockSlice slice, ServingRole role);
  Task<Result<ScanPage>> Scan(ScanRequest request, ServingRole role);

  // Replaces the corrupt local copy of block `number` with another replica's, or with that of a
  // past member that has the same version.
  Task<Result<>> RepairBlock(BlockNumber number);

  // Returns when every change to `group` that the store accepted before the call, by this
  // incarnation or the previous one, is visible and durable.
  Task<Result<>> DrainGroup(GroupId group);

  // Refuses the later writes to `group` below `floor`, until the incarnation ends.
  void RaiseSyncFloor(GroupId group, Version floor);

  // Notes the tombstones among `blocks`, which are being written to the store.
  void RecordTombstones(const std::vector<Block>& blocks);
  // The highest version of a recorded tombstone in each group. The reader removes entries.
  std::map<GroupId, Version>& GetTombstoneVersions() { return tombstone_versions_; }
  // Notified when GetTombstoneVersions() gains an entry.
  Condition& GetTombstoneCondition() { return tombstone_added_; }
  // The total length of the recorded tombstones of file data.
  uint64_t GetDiscardedDataBlockCount() const { return discarded_data_block_count_; }

 private:
  struct PendingWrite : IntrusiveListHook {
    Incarnation writer = 0;
    Epoch epoch = 0;
  };

  void RecordTombstone(GroupId group, Version version);
  Task<Result<>> WriteAtomically(Incarnation writer, WriteBlocksRequest request);
  Version GetFloor(GroupId group) const;
  Result<> CheckWrite(Incarnation writer, WriteBlocksRequest& request);
  Result<> CheckRole(GroupId group, ServingRole role) const;
  bool IsReadyToRead() const { return membership_.HasLease() && drained_count_ == fence_count_; }
  Task<Result<>> WaitUntilReadyToRead();
  Task<Result<>> RepairScanRange(ScanRequest request);
  // Waits briefly for the repair of `damage`. Fails with kUnavailable if another complete replica
  // can read block `number`, and otherwise with kCorrupt.
  Task<Result<>> WaitForRangeRepair(store::DamagedRanges damage, BlockNumber number);

  cluster::Membership& membership_;
  cluster::DiskId disk_;
  store::BlockStore& store_;
  BackgroundThrottle& throttle_;
  IntrusiveList<PendingWrite> pending_writes_;
  StagedBlocks staged_blocks_;
  CoalescedOperation drain_;
  // Counts the epochs that found a fenced incarnation's write in progress. The initial 1 stands for
  // the writes that the store accepted before this object existed.
  uint64_t fence_count_ = 1;
  uint64_t drained_count_ = 0;
  std::map<GroupId, Version> sync_floors_;
  std::map<GroupId, Version> tombstone_versions_;
  Condition tombstone_added_;
  uint64_t discarded_data_block_count_ = 0;
  int64_t& stale_epoch_count_;
  int64_t& read_bytes_;
  int64_t& written_bytes_;
};

}  // namespace wutong::block
