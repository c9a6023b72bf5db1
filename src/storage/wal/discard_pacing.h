#pragma once

#include "cluster/membership.h"

namespace wutong::wal {

// How long the log admits no transaction after a discard in `group`. It is zero unless the group
// has a nearly full substitute. That disk can compact only the tombstones below the horizon, so
// those of the last seconds must fit in its reserve.
Duration GetDiscardDelay(const cluster::Membership& membership, GroupId group);

}  // namespace wutong::wal
