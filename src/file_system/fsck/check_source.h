#pragma once

#include "cluster/map/map_change.h"
#include "fs/pending_work.h"
#include "fs/repair.h"

namespace wutong::fsck {

struct ClusterState {
  cluster::ClusterMap map;
  fs::PendingWork pending_work;
};

// The checker's access to a cluster. The checker may run in another process than the node.
class CheckSource {
 public:
  virtual ~CheckSource() = default;

  // As CollectPendingWork, with the map.
  virtual Task<Result<ClusterState>> Synchronize() = 0;
  virtual Task<Result<cluster::ClusterMap>> GetMap() = 0;
  // Reaches the CheckService of each storage node.
  virtual rpc::RpcEndpoint& GetRpcEndpoint() = 0;

  // Only AcceptLoss uses these.
  virtual Task<Result<>> ChangeMap(cluster::OperatorChange change) = 0;
  virtual Task<Result<>> ApplyRepairs(std::vector<fs::Repair> repairs) = 0;
};

}  // namespace wutong::fsck
