#pragma once

#include <map>
#include <string>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Deletes the ephemeral nodes that have gone, with their keys, and the ephemeral keys whose nodes
// never start. It counts time instead of ticks, which each fence advances. A new term starts anew.
class EphemeralExpiry {
 public:
  // `retention` counts from the recovery of a node's last log.
  explicit EphemeralExpiry(Duration retention) : retention_(retention) {}

  void RemoveExpiredNodes(ClusterMap& map, TimePoint now);
  // Restarts the retention of `name`, whose new key is for a node that is about to start.
  void RecordRegistration(const std::string& name) { absences_.erase(name); }

 private:
  struct Absence {
    Epoch join_epoch = 0;  // Of the node's last incarnation; 0 if it has had none.
    TimePoint deadline;
  };

  Duration retention_;
  TimePoint next_check_time_ = TimePoint::min();
  std::map<std::string, Absence> absences_;  // By name.
};

}  // namespace wutong::cluster
