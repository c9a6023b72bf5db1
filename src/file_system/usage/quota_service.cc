#include "usage/quota_service.h"

#include "cluster/edits/quota_edits.h"
#include "fs/quotas/retagging.h"
#include "runtime/combinators.h"
#include "usage/node_counter.h"
#include "usage/quota_collector.h"

namespace wutong::usage {
namespace {

constexpr Duration kChangeTimeout = 10s;
constexpr Duration kListTimeout = 1s;

struct QuotaService {
  NodeCounter counter;
  QuotaCollector collector;
  Semaphore change_mutex;  // See ApplyQuotaChange.
};

Task<> RunService(std::shared_ptr<QuotaService> service) {
  co_await Sleep(0ns);  // The caller is installing a map.
  std::vector<Task<>> tasks;
  tasks.push_back(service->counter.Run());
  tasks.push_back(service->collector.CollectReports());
  tasks.push_back(service->collector.FollowDirectories());
  co_await WhenAll(std::move(tasks));
}

template <typename T>
Task<Result<T>> MakeResponse(T value) {
  co_return value;
}

rpc::ResponseTask<ChangeQuotaRequest> ForwardChange(cluster::Membership& membership,
                                                    Semaphore& mutex, ChangeQuotaRequest request) {
  const Semaphore::Permit permit = co_await mutex.Acquire();
  CO_TRY(co_await membership.ChangeMap(std::move(request.change)));
  co_return rpc::EmptyResponse{};
}

}  // namespace

void ServeQuotas(cluster::Membership& membership, block::BlockClient& blocks,
                 const block::BlockServer& server, fs::NodeFileSystem& file_system) {
  const std::shared_ptr<QuotaService> service(
      new QuotaService{{membership, blocks, server}, {membership, file_system}, Semaphore()});
  membership.Serve<QuotaReportRequest>([service](rpc::CallHeader, auto request) {
    return MakeResponse(service->counter.MakeReport(request));
  });
  membership.Serve<QuotaUsageRequest>(
      [service](rpc::CallHeader, auto) { return MakeResponse(service->collector.ListUsage()); });
  membership.Serve<ChangeQuotaRequest>([&membership, service](rpc::CallHeader, auto request) {
    return ForwardChange(membership, service->change_mutex, std::move(request));
  });
  auto follow_map = [&membership, service,
                     is_running = false](const std::vector<GroupId>&) mutable {
    if (is_running || membership.GetMap().quotas.records.empty()) return;
    is_running = true;
    membership.GetScope().Spawn(RunService(service));
  };
  follow_map({});
  membership.AddMapObserver(std::move(follow_map));
}

Task<Result<>> ChangeQuota(cluster::Membership& membership, cluster::QuotaChange change) {
  CO_TRY(co_await membership.Call(membership.GetNodeId(), ChangeQuotaRequest{change},
                                  {rpc::Channel::kBackground, kChangeTimeout}));
  if (const auto* setting = std::get_if<cluster::SetQuota>(&change)) {
    co_await fs::RequestRetagging(membership, {setting->directory});
  }
  co_return {};
}

Task<Result<std::vector<ListedQuota>>> ListQuotas(cluster::Membership& membership) {
  const cluster::ClusterMap& map = membership.GetMap();
  if (!membership.HasLease()) {
    co_return MakeError(ErrorCode::kUnavailable, "the node has no lease; see 'wutong status'");
  }
  std::vector<ListedQuota> quotas;
  if (map.quotas.records.empty()) co_return quotas;
  const auto usage = co_await membership.Call(ChooseCollector(map), QuotaUsageRequest{},
                                              {rpc::Channel::kForeground, kListTimeout});
  for (const auto& [id, record] : map.quotas.records) {
    quotas.push_back({record});
    if (usage && usage->contains(id)) quotas.back().usage = usage->at(id);
  }
  std::ranges::sort(quotas, {}, [](const ListedQuota& quota) { return quota.record.path; });
  co_return quotas;
}

}  // namespace wutong::usage
