// What a lock client tells new lock masters through the controller, if it has nothing to report.
#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "runtime/event_loop.h"

namespace wutong::cluster {

// The limits on how long a lock master relies on the controller before it asks each client.
inline constexpr Duration kMinRelayTimeout = 1500ms;
inline constexpr Duration kMaxRelayTimeout = 30s;

// Covers each group whose `primary_epoch`, in the map of `last_epoch`, is at least `first_epoch`:
// the sender holds no lock in it, and its logged blocks are home.
struct EmptyReport {
  Epoch first_epoch = 0;
  Epoch last_epoch = 0;
  std::vector<GroupId> excluded_groups;  // Ascending. Reported directly to their masters.
  Version highest_version = 0;
};

// Each listed client has sent an empty report for each of `groups` that it has not excluded.
struct CollectedEmptyReports {
  std::vector<GroupId> groups;
  std::map<Incarnation, std::vector<GroupId>> excluded_groups_by_client;
  Version highest_version = 0;
};

}  // namespace wutong::cluster
