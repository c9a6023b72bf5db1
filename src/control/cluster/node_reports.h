#pragma once

#include <functional>
#include <map>

#include "cluster/controller_term.h"
#include "cluster/protocol.h"

namespace wutong::cluster {

// What joins and heartbeats tell the active controller, apart from liveness.
class NodeReports {
 public:
  explicit NodeReports(WriteCounters write_counters) : write_counters_(std::move(write_counters)) {}

  // Whether the joining node's disk is an old copy of one that has reported before.
  bool IsDiskOld(const JoinRequest& request) const;
  // `incarnation` has been added to `map`.
  void RecordJoin(const ClusterMap& map, Incarnation incarnation, const DiskStatus& disk,
                  Version horizon);
  void RecordHeartbeat(const ClusterMap& map, const rpc::CallHeader& header,
                       const HeartbeatRequest& request);
  void RaiseWriteCounter(const NodeRecord& node, WriteCounter counter);

  // The lowest version that an incarnation of `map` may still send; 0 if one has not reported.
  Version ComputeLowestBound(const ClusterMap& map) const;
  Epoch GetInstalledEpoch(NodeId node) const;
  uint64_t GetFreeBytes(NodeId node) const;
  CountedWrites GetCountedWrites(const NodeRecord& node) const;
  // Returns the counters if they have changed since the last call.
  std::optional<WriteCounters> TakeChangedWriteCounters();

  // Recomputes the values of the next two functions, and drops the reports that `map` has outlived.
  void Summarize(const ClusterMap& map);
  // Zero while a live node has not reported to this controller.
  ClusterSpace GetSpace() const { return has_all_reports_ ? space_ : ClusterSpace(); }
  // Returns HeartbeatResponse::utilization for a node whose copy has `checksum`.
  Buffer GetUtilization(uint32_t checksum) const {
    return checksum == utilization_checksum_ ? Buffer() : utilization_;
  }

  ClusterStatus MakeStatus(const ClusterMap& map,
                           const std::function<bool(NodeId)>& is_responsive) const;

 private:
  struct Report {
    Epoch installed_epoch = 0;
    DiskStatus disk;
    ResyncProgress resync;
    bool is_voting = false;
  };

  std::map<NodeId, Report> reports_;
  std::map<Incarnation, Version> bounds_;
  WriteCounters write_counters_;
  bool have_write_counters_changed_ = false;
  ClusterSpace space_;
  bool has_all_reports_ = false;
  Buffer utilization_;
  uint32_t utilization_checksum_ = 0;
};

}  // namespace wutong::cluster
