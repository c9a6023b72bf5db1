#pragma once

#include <deque>
#include <map>

#include "cluster/protocol.h"
#include "runtime/sync.h"

namespace wutong::cluster {

// Passes empty reports from lock clients to new lock masters, at the active controller, so that a
// change of master does not need a connection from every node. It may lose reports.
class ReportRelay {
 public:
  // `map` is the committed map, and must outlive this object.
  ReportRelay(EventLoop& loop, const ClusterMap& map) : loop_(loop), map_(map) {}

  Result<> AddReport(Incarnation client, EmptyReport report);
  // Waits, for a bounded time, until every live incarnation has reported on the request's epoch.
  // Returns early when the reports stop arriving, so that the master learns who is silent.
  Task<CollectedEmptyReports> CollectReports(CollectEmptyReportsRequest request);
  // Drops the reports that no master waits for any more.
  void RemoveExpiredReports();

 private:
  struct Client {
    std::deque<std::pair<TimePoint, EmptyReport>> reports;  // With their expiry times.
    Epoch last_epoch = 0;
    Condition changed;
  };

  EventLoop& loop_;
  const ClusterMap& map_;
  std::map<Incarnation, Client> clients_;
  TimePoint last_report_time_;
};

}  // namespace wutong::cluster
