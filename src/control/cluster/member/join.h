#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/membership.h"

namespace wutong::cluster {

class LocalDisks;

// A few small named files of a node. The node keeps its copy of the map in
// them, from which the controller restores a consensus store that has lost its latest state.
class MapStorage {
 public:
  virtual ~MapStorage() = default;

  // Fails with kNotFound if `name` was never saved.
  virtual Task<Result<Buffer>> Load(std::string name) = 0;
  // Replaces the contents of `name`, atomically and durably. A cancelled call may take effect.
  virtual Task<Result<>> Save(std::string name, Buffer contents) = 0;
  // Writes the start of `name` durably, but not atomically. The file has reserved space after its
  // contents, so that later calls succeed on a full disk.
  virtual Task<Result<>> Overwrite(std::string name, Buffer contents) {
    return Save(std::move(name), std::move(contents));
  }
};

struct JoinOptions {
  std::string name;
  std::string failure_domain;  // Empty means `name`.
  std::vector<Address> controllers;
  bool is_controller = false;  // Whether this node runs a member of the consensus store.
  bool is_ephemeral = false;   // As in NodeRecord.
  // Whether the store's member has caught up and votes. Called for each heartbeat; unset means
  // always.
  std::function<bool()> is_voting;
  // Optional. Whether that member cannot reach a running voter. Heartbeats then report no vote.
  std::function<bool()> has_broken_voter_link;
  // Whether a stop or restart is in progress. Otherwise each heartbeat ends a granted departure.
  std::function<bool()> is_departing = [] { return false; };
  // Optional. As Controller::AvoidLeadership; called for each heartbeat while its cause lasts.
  std::function<void(bool drops_large_packets)> avoid_leadership;
  // Optional. As from ListUnverifiedNodes, when that member began to vote. Read for each request.
  const std::vector<std::string>* unverified_nodes = nullptr;

  // Keeps a foreground connection to every storage node, and opens those gradually.
  bool connects_in_advance = false;

  LocalDisks* disks = nullptr;        // Required, even if empty. Must outlive the Membership.
  MapStorage* map_storage = nullptr;  // Optional. Must outlive the Membership.
  LocalKeyring* keyring = nullptr;    // As in ControllerOptions.

  // The last map of this process's previous incarnation, if any. The stored copy may lag behind it.
  std::shared_ptr<const ClusterMap> previous_map;
  // The latest tick that this process has received, or that the floors of its disks show.
  uint64_t known_tick = 0;

  ProcessToken process = ProcessToken::kNone;  // Set if its exit may be reported.
  // Optional. The total time for which the machine has been paused while its clock stood still.
  std::function<Duration()> get_paused_time;

  // The map keeps the last sequence numbers of this node's incarnations from this one on, for
  // Membership::WaitForLastSequence. 0 keeps none of the earlier incarnations'.
  Incarnation oldest_awaited_incarnation = 0;
};

// Joins as a new incarnation at `rpc.GetAddress()`, and returns with a map and a lease; the map has
// no groups until the cluster has formed. Retries while no controller is active, and waits until
// the node's previous incarnation is fenced. Fails with kConflict if another running process has
// the name, or if the cluster has lost the history of the previous incarnation. Fails with
// kInvalidArgument if the options are invalid or the disk belongs to another cluster.
//
// `rpc` must outlive the result. Destroy the previous Membership of `rpc` first.
Task<Result<std::unique_ptr<Membership>>> JoinCluster(rpc::RpcEndpoint& rpc, JoinOptions options);

}  // namespace wutong::cluster
