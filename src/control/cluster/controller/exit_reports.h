// A process that has exited needs no lease wait. See docs/failover.md.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "cluster/cluster_map.h"
#include "rpc/rpc_endpoint.h"
#include "runtime/sync.h"

namespace wutong::cluster {

// While the map has room, ReportedFiles::lost_inodes can exceed its usual limit up to this count.
inline constexpr size_t kMaxLostInodeCount = 2048;

// Tells every controller that every thread of the process has exited, and that its machine's kernel
// answers nothing from caches. If the report fails, the lease applies. One that has `files` is
// repeated for a few seconds, and a further report can add more.
Task<> ReportProcessExit(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                         ProcessToken process, ReportedFiles files = {});

// Reports only the `files` of a process whose kernel may still have caches.
Task<> ReportCrashedFiles(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                          ProcessToken process, ReportedFiles files);

// The active controller answers once each live node has installed a map in which these reported
// files have lost writes. It fails the call if that takes a few seconds.
struct AwaitLossesRequest {
  static constexpr rpc::MethodId kMethod = 14;
  using Response = rpc::EmptyResponse;
  static constexpr Duration kMaxWait = 5s;

  bool IsContainedIn(const ClusterMap& map) const;

  ProcessToken process = ProcessToken::kNone;
  std::set<BlockNumber> lost_inodes;
};

// Returns true once a controller has answered `request`, or none accepts a connection, as after
// the stop of a whole cluster. Returns false after a timeout.
Task<bool> AwaitReportedLosses(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                               AwaitLossesRequest request);

// The latest exits that were reported to this controller, whether or not it was active.
class ExitReports {
 public:
  ExitReports(EventLoop& loop, rpc::RpcEndpoint& rpc);

  bool HasExited(ProcessToken process) const;
  // Gives the FenceRecords of `map` the reported files. Returns whether it has changed any.
  bool CopyFiles(ClusterMap& map) const;
  Condition& GetReportCondition() { return report_added_; }

 private:
  struct Report {
    bool is_exit_confirmed = false;
    ReportedFiles files;
  };

  Task<Result<rpc::EmptyResponse>> AddReport(ProcessToken process, Report added);

  std::map<ProcessToken, Report> processes_;
  std::deque<ProcessToken> report_order_;
  Condition report_added_;
  TaskScope scope_;
  std::shared_ptr<void> registration_;
};

}  // namespace wutong::cluster
