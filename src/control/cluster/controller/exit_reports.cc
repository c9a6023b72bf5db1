#include "cluster/controller/exit_reports.h"

#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

constexpr Duration kReportTimeout = 1s;
// Nothing replaces the report of a file. This exceeds the search for a relay.
constexpr Duration kFileReportTimeout = 5s;
constexpr Duration kRetryInterval = 100ms;
// These bound the size of the map. The lock masters store the files long before that age.
constexpr size_t kMaxMapInodeCount = 16384;
// From this count on, a few large reports would displace those of later crashes.
constexpr size_t kMaxMapInodeCountForLargeReports = 4096;
constexpr uint64_t kMaxRecordAgeTicks = 600;

struct ReportExitRequest {
  static constexpr rpc::MethodId kMethod = 13;
  static constexpr size_t kBaseFieldCount = 1;
  using Response = rpc::EmptyResponse;

  ProcessToken process = ProcessToken::kNone;
  ReportedFiles files;
  // Replaces `process` if the exit must not end its lease. An earlier release ignores it.
  ProcessToken unconfirmed_process = ProcessToken::kNone;
};

void AddInodes(const std::set<BlockNumber>& added, std::set<BlockNumber>& inodes,
               size_t max_count) {
  for (const BlockNumber inode : added) {
    if (inodes.size() < max_count) inodes.insert(inode);
  }
}

void AddFiles(const ReportedFiles& added, ReportedFiles& files, bool may_be_large) {
  AddInodes(added.lost_inodes, files.lost_inodes,
            may_be_large ? kMaxLostInodeCount : ReportedFiles::kMaxInodeCount);
  AddInodes(added.unused_mark_inodes, files.unused_mark_inodes, ReportedFiles::kMaxInodeCount);
}

Task<> CallController(rpc::RpcEndpoint& rpc, Address controller, ReportExitRequest request) {
  while (!co_await rpc.Call(controller, {}, request, {rpc::Channel::kControl, kReportTimeout}) &&
         request.files.CountInodes() > 0) {
    co_await Sleep(kRetryInterval);
  }
}

Task<> SendReport(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                  ReportExitRequest request) {
  std::vector<Task<>> calls;
  calls.reserve(controllers.size());
  for (const Address& controller : controllers) {
    calls.push_back(CallController(rpc, controller, request));
  }
  co_await RunWithTimeout(WhenAll(std::move(calls)), kFileReportTimeout);
}

}  // namespace

Task<> ReportProcessExit(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                         ProcessToken process, ReportedFiles files) {
  return SendReport(rpc, std::move(controllers), {process, std::move(files)});
}

Task<> ReportCrashedFiles(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                          ProcessToken process, ReportedFiles files) {
  return SendReport(rpc, std::move(controllers),
                    {.files = std::move(files), .unconfirmed_process = process});
}

bool AwaitLossesRequest::IsContainedIn(const ClusterMap& map) const {
  return std::ranges::any_of(map.nodes, [this](const auto& entry) {
    const FenceRecord& fence = entry.second.fence;
    return fence.process == process && std::ranges::includes(fence.files.lost_inodes, lost_inodes);
  });
}

Task<bool> AwaitReportedLosses(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                               AwaitLossesRequest request) {
  Event completion;
  std::vector<bool> is_reachable(controllers.size(), true);
  const auto call_controller = [&](size_t index) -> Task<> {
    for (;; co_await Sleep(kRetryInterval)) {
      const auto response =
          co_await rpc.Call(controllers[index], {}, request, {rpc::Channel::kControl});
      is_reachable[index] = rpc.GetConnectDelay(controllers[index]) == 0ns;
      if (response || std::ranges::count(is_reachable, true) == 0) co_return completion.Set();
    }
  };
  std::vector<Task<>> calls;
  calls.reserve(controllers.size());
  for (size_t index = 0; index < controllers.size(); ++index) {
    calls.push_back(call_controller(index));
  }
  co_await RunWithTimeout(RunUntil(WhenAll(std::move(calls)), completion.Wait()),
                          AwaitLossesRequest::kMaxWait);
  co_return completion.IsSet();
}

ExitReports::ExitReports(EventLoop& loop, rpc::RpcEndpoint& rpc)
    : scope_(loop),
      registration_(
          rpc.Serve<ReportExitRequest>(scope_, [this](rpc::CallHeader, ReportExitRequest request) {
            const bool is_confirmed = request.process != ProcessToken::kNone;
            return AddReport(is_confirmed ? request.process : request.unconfirmed_process,
                             {is_confirmed, std::move(request.files)});
          })) {}

bool ExitReports::HasExited(ProcessToken process) const {
  const auto report = processes_.find(process);
  return report != processes_.end() && report->second.is_exit_confirmed;
}

bool ExitReports::CopyFiles(ClusterMap& map) const {
  bool has_changed = false;
  size_t inode_count = 0;
  for (auto& [id, node] : map.nodes) {
    if (node.fence.files.CountInodes() > 0 && map.tick > node.fence_tick + kMaxRecordAgeTicks) {
      node.fence = {};
      has_changed = true;
    }
    inode_count += node.fence.files.CountInodes();
  }
  for (auto& [id, node] : map.nodes) {
    const auto report = processes_.find(node.fence.process);
    if (report == processes_.end() || inode_count >= kMaxMapInodeCount) continue;
    const size_t previous_count = node.fence.files.CountInodes();
    AddFiles(report->second.files, node.fence.files,
             /*may_be_large=*/inode_count - previous_count < kMaxMapInodeCountForLargeReports);
    inode_count += node.fence.files.CountInodes() - previous_count;
    has_changed |= node.fence.files.CountInodes() > previous_count;
  }
  return has_changed;
}

Task<Result<rpc::EmptyResponse>> ExitReports::AddReport(ProcessToken process, Report added) {
  if (process == ProcessToken::kNone) co_return rpc::EmptyResponse{};
  const auto [report, is_new] = processes_.try_emplace(process);
  if (is_new) report_order_.push_back(process);
  report->second.is_exit_confirmed |= added.is_exit_confirmed;
  AddFiles(added.files, report->second.files, /*may_be_large=*/true);
  report_added_.NotifyAll();
  if (report_order_.size() > kMaxNodeCount) {
    processes_.erase(report_order_.front());
    report_order_.pop_front();
  }
  co_return rpc::EmptyResponse{};
}

}  // namespace wutong::cluster
