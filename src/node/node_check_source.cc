#include "node/node_check_source.h"

#include "cluster/operator_client.h"

namespace wutong {

Task<Result<ClusterState>> NodeCheckSource::Synchronize() {
  return node_.RunInIncarnation<ClusterState>(
      [](IncarnationComponents& components) -> Task<Result<ClusterState>> {
        PendingWork work = CO_TRY(co_await CollectPendingWork(*components.membership));
        co_return ClusterState{components.membership->GetMap(), std::move(work)};
      });
}

Task<Result<ClusterMap>> NodeCheckSource::GetMap() {
  const IncarnationComponents* components = node_.GetIncarnation();
  if (components == nullptr || !components->membership->HasLease()) {
    co_return MakeError(ErrorCode::kUnavailable, "node {:?} has no lease; see 'wutong status'",
                        node_.GetOptions().name);
  }
  co_return components->membership->GetMap();
}

Task<Result<>> NodeCheckSource::ChangeMap(OperatorChange change) {
  return RequestOperatorChange(node_.GetRpcEndpoint(), node_.GetControllers(), std::move(change));
}

Task<Result<>> NodeCheckSource::ApplyRepairs(std::vector<Repair> repairs) {
  return node_.GetFileSystem().ApplyRepairs(std::move(repairs));
}

}  // namespace wutong
