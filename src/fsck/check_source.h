#pragma once

#include "block/block_client.h"
#include "fs/pending_work.h"

namespace wutong {

struct ClusterState {
  ClusterMap map;
  PendingWork pending_work;
};

// The checker's access to a cluster. The checker may run in another process than the node.
class CheckSource {
 public:
  virtual ~CheckSource() = default;

  // As CollectPendingWork, with the map.
  virtual Task<Result<ClusterState>> Synchronize() = 0;
  virtual Task<Result<ScanPage>> Scan(ScanRequest request, NodeId replica) = 0;
};

// Must be used in the incarnation's scope.
class IncarnationCheckSource final : public CheckSource {
 public:
  IncarnationCheckSource(Membership& membership, BlockClient& blocks)
      : membership_(membership), blocks_(blocks) {}

  Task<Result<ClusterState>> Synchronize() override {
    PendingWork work = CO_TRY(co_await CollectPendingWork(membership_));
    co_return ClusterState{membership_.GetMap(), std::move(work)};
  }
  Task<Result<ScanPage>> Scan(ScanRequest request, NodeId replica) override {
    return blocks_.Scan(request, replica);
  }

 private:
  Membership& membership_;
  BlockClient& blocks_;
};

}  // namespace wutong
