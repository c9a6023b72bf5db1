#pragma once

#include <set>

#include "block/resync_meter.h"
#include "block/server_context.h"

namespace wutong::block {

// The groups whose records have changed. A map observer only records them, because it may run
// inside a task that they cancel.
struct GroupChanges {
  std::set<GroupId> groups;
  Condition added;
};

// Consumes `changes` until it is cancelled: resyncs and merges the groups for which the map names
// the server's disk, and drops the groups that have left it.
Task<> RunResyncService(ServerContext& server, GroupChanges& changes, ResyncMeter& meter);

}  // namespace wutong::block
