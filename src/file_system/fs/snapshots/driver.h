// Takes snapshots through their phases, and follows the schedule. The live permanent node with the
// lowest id does that. Each step may be repeated, also by two nodes at once.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Answered once the receiver has done what `phase` requires of it. Like any request, it waits until
// the receiver has installed the sender's map.
struct SnapshotBarrierRequest {
  static constexpr rpc::MethodId kMethod = 102;
  using Response = rpc::EmptyResponse;
  cluster::SnapshotPhase phase = cluster::SnapshotPhase::kPreparing;
};

rpc::ResponseTask<SnapshotBarrierRequest> PassBarrier(Session& session,
                                                      SnapshotBarrierRequest request);

// Sends one request at a time, because the controller takes one that was overtaken for a duplicate.
Task<Result<>> RequestSnapshotChange(Session& session, cluster::SnapshotChange change);

// Never returns.
Task<> RunSnapshotDriver(Session& session);

}  // namespace wutong::fs
