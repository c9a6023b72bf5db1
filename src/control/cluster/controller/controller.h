#pragma once

#include <memory>

#include "cluster/controller/consensus_store.h"
#include "cluster/map/keyring.h"
#include "cluster/process_token.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::cluster {

struct ControllerOptions {
  // 2 or 3. Used only when the cluster is created.
  uint32_t replica_count = 2;
  // The first groups are formed when this many storage nodes, in at least two failure domains, are
  // live. Later storage nodes get their groups as they join.
  uint32_t initial_storage_node_count = 3;
  // How long a node stays down before its substitutes are backfilled.
  Duration backfill_delay = 10min;
  // How long an ephemeral node stays in the map after its log has been recovered.
  Duration ephemeral_retention = 2min;
  LocalKeyring* keyring = nullptr;             // Null in a simulation, whose nodes have no keys.
  ProcessToken process = ProcessToken::kNone;  // As in JoinOptions.
};

// A candidate for the active controller. It runs until it is destroyed.
class Controller {
 public:
  virtual ~Controller() = default;
  virtual bool IsActive() const = 0;
  // If this controller is active, releases its term, and competes again after 2 s. Returns within
  // about a second.
  virtual Task<> HandOver() = 0;
  // For a node that is slow, or can send no large message: starts to move the store's leadership to
  // another member, and in the latter case the term too.
  virtual void AvoidLeadership(bool drops_large_packets) = 0;
  // Stops permanently. If this controller is active, a standby takes over without waiting for a
  // timeout. Returns within about a second. Call it after Membership::Leave.
  virtual Task<> Resign() = 0;
};

// `rpc` and `store` must outlive the result. The active controller commits at least five small
// transactions a second, so `store` must compact its history.
std::unique_ptr<Controller> StartController(EventLoop& loop, rpc::RpcEndpoint& rpc,
                                            ConsensusStore& store, ControllerOptions options);

}  // namespace wutong::cluster
