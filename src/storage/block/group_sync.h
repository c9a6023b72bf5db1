// The procedure that brings a disk's copy of a group up to date from another disk's.
#pragma once

#include <map>

#include "block/listing_difference.h"
#include "block/resync_meter.h"
#include "block/server_context.h"

namespace wutong::block {

// Shared by all groups that one disk is copying.
struct SyncResources {
  // Bounds the memory of the blocks in transit.
  Semaphore transfer_slots{12};
  // Consecutive groups often share a source, which would take every slot while the others idle.
  struct SourceSlots {
    Semaphore semaphore{4};
  };
  std::map<cluster::DiskId, SourceSlots> source_slots;
  // A drain of the store waits for these. With two, one writes its pieces while the other flushes.
  Semaphore paced_write_slots{2};
  // The number of running syncs of groups that have at most one complete replica. Others wait.
  int urgent_sync_count = 0;
  Condition urgent_syncs_finished;
};

// From then on this disk refuses writes below the source's floor, which can be above this node's
// horizon. No tombstone below the floor is copied, so a late write would revive a deleted block.
rpc::ResponseTask<BeginSyncRequest> BeginSync(ServerContext& server, SyncContext context);

// Copies what `context.source` has of `range`. Returns whether the source has no damage there.
Task<Result<bool>> CopyRange(ServerContext& server, SyncResources& resources, SyncContext context,
                             SyncPolicy policy, BlockRange range, SyncProgress& progress);

// Each makes this disk's copy of `context.group` complete, durably, or fails at the first error.
// The cost is in proportion to the difference between the copies, so a retry resumes the work.

// Copies from `context.source`, a complete replica, while this disk is in the write set.
Task<Result<>> ResyncGroup(ServerContext& server, SyncResources& resources, SyncContext context,
                           SyncProgress& progress);
// Copies from the group's other merge disks, while the group accepts no write.
Task<Result<>> MergeGroup(ServerContext& server, SyncResources& resources, SyncContext context,
                          SyncProgress& progress);

// Copies this complete replica's damaged ranges from `context.source`, another one. Leaves what
// is damaged there too, and the ranges that the horizon has not passed yet.
Task<Result<>> RefillDamagedRanges(ServerContext& server, SyncContext context);

// Copies from `context.source` to this disk, a substitute, the writes that a failed replica may
// lack if its disk is restored. Returns the version from which this disk durably has every write.
Task<Result<Version>> CopyRecentWrites(ServerContext& server, SyncResources& resources,
                                       SyncContext context, SyncProgress& progress);

}  // namespace wutong::block
