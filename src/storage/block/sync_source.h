#pragma once

#include "block/disk_server.h"

namespace wutong::block {

// Serves the requests with which other disks resync or merge from this node's.
void ServeSyncRequests(cluster::Membership& membership, DiskServers& disks);

}  // namespace wutong::block
