#pragma once

#include "fsck/check_source.h"
#include "node/node.h"

namespace wutong {

// Reaches the cluster through whichever incarnation `node` has at each call.
class NodeCheckSource final : public CheckSource {
 public:
  explicit NodeCheckSource(Node& node) : node_(node) {}

  Task<Result<ClusterState>> Synchronize() override;
  RpcEndpoint& GetRpcEndpoint() override { return node_.GetRpcEndpoint(); }
  Task<Result<ClusterMap>> GetMap() override;
  Task<Result<>> ChangeMap(OperatorChange change) override;
  Task<Result<>> ApplyRepairs(std::vector<Repair> repairs) override;

 private:
  Node& node_;
};

}  // namespace wutong
