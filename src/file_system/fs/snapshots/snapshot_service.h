#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Makes this incarnation follow the map's snapshots, and answer its peers' requests about them.
void ServeSnapshots(Session& session);

// Takes an encoded SnapshotRequest, and returns its encoded response. It can be repeated.
Task<Result<Buffer>> HandleSnapshotRequest(Session& session, Buffer request);

}  // namespace wutong::fs
