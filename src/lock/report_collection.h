#pragma once

#include <map>
#include <memory>

#include "lock/group_master.h"

namespace wutong::lock_internal {

using GroupMasters = std::map<GroupId, std::shared_ptr<GroupMaster>>;

// Fetches the empty reports for `masters`, which share `primary_epoch`, from the controller. Then
// asks the clients whose reports are still missing, until none of them is live.
Task<> CollectReports(Membership& membership, Epoch primary_epoch, GroupMasters masters);

}  // namespace wutong::lock_internal
