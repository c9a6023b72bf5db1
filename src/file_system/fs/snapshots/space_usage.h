// Measures the space that only snapshots hold.
#pragma once

#include "fs/session.h"
#include "fs/snapshots/messages.h"

namespace wutong::fs {

// Measures a prefix of `range` on the node that is asked, which should store it.
struct MeasureHistoryRequest {
  static constexpr rpc::MethodId kMethod = 105;
  using Response = SnapshotUsagePage;
  BlockRange range;
};

Task<Result<SnapshotUsagePage>> MeasureHistory(Session& session, MeasureHistoryRequest request);
Task<Result<SnapshotUsagePage>> MeasureSnapshots(Session& session, SnapshotUsageRequest request);

}  // namespace wutong::fs
