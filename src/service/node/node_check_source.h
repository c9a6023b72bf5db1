#pragma once

#include "fsck/check_source.h"
#include "node/node.h"

namespace wutong::node {

// Reaches the cluster through whichever incarnation `node` has at each call.
class NodeCheckSource : public fsck::CheckSource {
 public:
  explicit NodeCheckSource(Node& node) : node_(node) {}

  Task<Result<fsck::ClusterState>> Synchronize() override;
  rpc::RpcEndpoint& GetRpcEndpoint() override { return node_.GetRpcEndpoint(); }
  Task<Result<cluster::ClusterMap>> GetMap() override;
  Task<Result<>> ChangeMap(cluster::OperatorChange change) override;
  Task<Result<>> ApplyRepairs(std::vector<fs::Repair> repairs) override;

 private:
  Node& node_;
};

}  // namespace wutong::node
