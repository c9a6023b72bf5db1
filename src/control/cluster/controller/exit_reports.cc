#include "cluster/controller/exit_reports.h"

#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

constexpr Duration kReportTimeout = 1s;

struct ReportExitRequest {
  static constexpr rpc::MethodId kMethod = 13;
  using Response = rpc::EmptyResponse;

  ProcessToken process = ProcessToken::kNone;
};

}  // namespace

Task<> ReportProcessExit(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                         ProcessToken process) {
  std::vector<Task<Result<rpc::EmptyResponse>>> calls;
  calls.reserve(controllers.size());
  for (const Address& controller : controllers) {
    calls.push_back(rpc.Call(controller, {}, ReportExitRequest{process},
                             {rpc::Channel::kControl, kReportTimeout}));
  }
  co_await WhenAll(std::move(calls));
}

ExitReports::ExitReports(EventLoop& loop, rpc::RpcEndpoint& rpc)
    : scope_(loop),
      registration_(
          rpc.Serve<ReportExitRequest>(scope_, [this](rpc::CallHeader, ReportExitRequest request) {
            return AddReport(request.process);
          })) {}

Task<Result<rpc::EmptyResponse>> ExitReports::AddReport(ProcessToken process) {
  if (process != ProcessToken::kNone && processes_.insert(process).second) {
    report_order_.push_back(process);
    report_added_.NotifyAll();
  }
  if (report_order_.size() > kMaxNodeCount) {
    processes_.erase(report_order_.front());
    report_order_.pop_front();
  }
  co_return rpc::EmptyResponse{};
}

}  // namespace wutong::cluster
