#pragma once

#include <functional>
#include <map>

#include "cluster/member/space_ledger.h"
#include "cluster/protocol.h"

namespace wutong::cluster {

// What joins and heartbeats tell the active controller, apart from liveness and disks.
class NodeReports {
 public:
  // `incarnation` has been added to `map`.
  void RecordJoin(const ClusterMap& map, Incarnation incarnation);
  void RecordHeartbeat(const ClusterMap& map, const rpc::CallHeader& header,
                       const HeartbeatRequest& request);

  // The lowest version that an incarnation of `map` may still send; 0 if one has not reported.
  Version ComputeLowestBound(const ClusterMap& map) const;
  Epoch GetInstalledEpoch(NodeId node) const;
  // False until the node's first heartbeat.
  bool IsVoting(NodeId node) const;

  // Recomputes the values of the next two functions, and drops the reports that `map` has outlived.
  void Summarize(const ClusterMap& map, const PlacementInputs& inputs);
  // Zero while an online disk has not reported to this controller.
  ClusterSpace GetSpace() const { return space_; }
  // Returns HeartbeatResponse::utilization for a node whose copy has `checksum`.
  Buffer GetUtilization(uint32_t checksum) const {
    return checksum == utilization_checksum_ ? Buffer() : utilization_;
  }

  ClusterStatus MakeStatus(const ClusterMap& map, const PlacementInputs& inputs,
                           size_t voter_count = 0) const;

 private:
  struct Report {
    Epoch installed_epoch = 0;
    ResyncProgress resync;
    bool is_voting = false;
    uint64_t preallocated_bytes = 0;
  };

  std::map<NodeId, Report> reports_;
  std::map<Incarnation, Version> bounds_;
  ClusterSpace space_;
  Buffer utilization_;
  uint32_t utilization_checksum_ = 0;
};

}  // namespace wutong::cluster
