#include "node/node_check_source.h"

#include "cluster/member/operator_client.h"

namespace wutong::node {

Task<Result<fsck::ClusterState>> NodeCheckSource::Synchronize() {
  return node_.RunInIncarnation<fsck::ClusterState>(
      [](IncarnationComponents& components) -> Task<Result<fsck::ClusterState>> {
        fs::PendingWork work = CO_TRY(co_await fs::CollectPendingWork(*components.membership));
        co_return fsck::ClusterState{components.membership->GetMap(), std::move(work)};
      });
}

Task<Result<cluster::ClusterMap>> NodeCheckSource::GetMap() {
  const IncarnationComponents* components = node_.GetIncarnation();
  if (components == nullptr || !components->membership->HasLease()) {
    co_return MakeError(ErrorCode::kUnavailable, "node {:?} has no lease; see 'wutong status'",
                        node_.GetOptions().name);
  }
  co_return components->membership->GetMap();
}

Task<Result<>> NodeCheckSource::ChangeMap(cluster::OperatorChange change) {
  return cluster::RequestOperatorChange(node_.GetRpcEndpoint(), node_.GetControllers(),
                                        std::move(change));
}

Task<Result<>> NodeCheckSource::ApplyRepairs(std::vector<fs::Repair> repairs) {
  return node_.GetFileSystem().ApplyRepairs(std::move(repairs));
}

}  // namespace wutong::node
