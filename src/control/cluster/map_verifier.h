#pragma once

#include <optional>
#include <set>
#include <string>

#include "cluster/protocol.h"

namespace wutong::cluster {

// Finds out whether the consensus store has lost committed epochs, by comparing its map with those
// that the nodes have persisted. The controller changes no map that is not verified.
class MapVerifier {
 public:
  // `stored` is the committed map, and must outlive this object.
  explicit MapVerifier(const ClusterMap& stored)
      : stored_(stored), is_verified_(stored.groups.empty()) {}

  // Fails with kInvalidArgument if the node belongs to another cluster.
  Result<> RecordJoin(const JoinRequest& request, TimePoint now);
  // Records a heartbeat of a live incarnation that has installed no epoch after the stored one.
  void RecordRunningNode() { is_verified_ = !newer_map_; }

  // Returns the map to restore, once, when enough nodes have asked to join and every lease has
  // expired. Its epoch, tick and incarnation counters exceed any that the lost epochs used.
  std::optional<ClusterMap> Update(TimePoint now);

  bool IsVerified() const { return is_verified_; }
  // No lease may be renewed while this holds.
  bool IsRestorePending() const { return newer_map_.has_value(); }

 private:
  bool HasEnoughJoinRequests() const;

  const ClusterMap& stored_;
  bool is_verified_;
  std::set<std::string> requesting_names_;
  std::optional<TimePoint> first_request_time_;
  std::optional<ClusterMap> newer_map_;
  TimePoint lease_expiry_time_;
};

}  // namespace wutong::cluster
