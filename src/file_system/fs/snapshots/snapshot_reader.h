// Reads snapshots. Every stored state of a block gives the same answer for a ready snapshot, so
// this takes no lock and uses any complete replica.
#pragma once

#include "fs/session.h"
#include "fs/snapshots/messages.h"

namespace wutong::fs {

// Compares a prefix of `range` on the node that is asked, which should store it.
struct CompareSnapshotsRequest {
  static constexpr rpc::MethodId kMethod = 104;
  using Response = SnapshotChangePage;
  SnapshotId old_snapshot = 0;
  SnapshotId new_snapshot = 0;
  BlockRange range;
};

Task<Result<std::optional<SnapshotInode>>> ReadSnapshot(Session& session,
                                                        SnapshotLookupRequest request);
Task<Result<SnapshotListingPage>> ReadSnapshot(Session& session, SnapshotListingRequest request);
Task<Result<Buffer>> ReadSnapshot(Session& session, SnapshotReadRequest request);
Task<Result<SnapshotChangePage>> ReadSnapshot(Session& session, SnapshotChangesRequest request);
Task<Result<SnapshotChangePage>> ReadSnapshot(Session& session, CompareSnapshotsRequest request);

}  // namespace wutong::fs
