#pragma once

#include <memory>

#include "monitor/activity.h"
#include "monitor/cached_value.h"
#include "monitor/health_warnings.h"
#include "node/node.h"

namespace wutong::monitor {

// Answers questions about one node and its cluster. It does nothing until it is asked.
//
// One node of the cluster, the collector, polls all nodes for their activity and shares the result,
// so the load does not depend on the number of viewers. These calls bypass Membership::Call: a
// missing report must not count toward fencing a node.
class NodeObserver {
 public:
  NodeObserver(EventLoop& loop, node::Node& node,
               std::shared_ptr<fuse::RequestStatistics> statistics);

  // Null while the node is not a member. Valid until the next suspension.
  const cluster::ClusterMap* GetMap();
  // Updates the metrics of the process, its lease and its disk first.
  const Metrics& SampleMetrics();
  const fuse::OperationLatencies& GetLatencies() const { return statistics_->latencies; }
  // An argument for SubtractTotals.
  ActivityReport SampleTotals();

  Task<Result<cluster::ClusterStatus>> QueryStatus();
  // Asks each controller why QueryStatus has failed with `error`.
  Task<HealthWarning> DiagnoseControllers(Error error);
  // The result of QueryStatus, up to a second old.
  Task<Result<cluster::ClusterStatus>> GetRecentStatus();
  // Takes more than 1 s if there was no call in the last 10 s.
  Task<Result<ClusterActivity>> GetRecentActivity();

 private:
  Task<Result<ActivityReport>> TakeReport();
  std::vector<fuse::TopInodeSketch::Item> TakeBusiestDirectories();
  Task<Result<ClusterActivity>> QueryCollector();
  Task<Result<ClusterActivity>> CollectActivity();
  Task<ClusterActivity> PollNodes();
  Task<Result<ActivityReport>> PollNode(Address address);

  EventLoop& loop_;
  node::Node& node_;
  std::shared_ptr<fuse::RequestStatistics> statistics_;
  CachedValue<Result<cluster::ClusterStatus>> recent_status_{1s};
  CachedValue<Result<ClusterActivity>> recent_activity_{500ms};
  CachedValue<Result<ClusterActivity>> collected_activity_{1500ms};

  ActivityReport reported_totals_;
  TimePoint poll_time_;

  TaskScope scope_;
  std::shared_ptr<void> report_registration_;
  std::shared_ptr<void> collector_registration_;
};

}  // namespace wutong::monitor
