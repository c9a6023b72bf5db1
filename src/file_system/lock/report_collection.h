#pragma once

#include <map>
#include <memory>

#include "lock/group_master.h"

namespace wutong::lock {

using GroupMasters = std::map<GroupId, std::shared_ptr<GroupMaster>>;

// Direct reports cost a connection from every node to every new master, which would overload a
// cluster that restarts. So the timeout grows with the groups that are changing their master.
Duration ComputeRelayTimeout(const cluster::ClusterMap& map, Epoch primary_epoch);

// Fetches the empty reports for `masters`, which share `primary_epoch`, from the controller. Then
// asks the clients whose reports are still missing, until none of them is live.
Task<> CollectReports(cluster::Membership& membership, Epoch primary_epoch, GroupMasters masters);

}  // namespace wutong::lock
