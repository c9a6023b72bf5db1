// The messages and timeouts between nodes and controllers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_status.h"
#include "cluster/empty_report.h"
#include "cluster/map/map_change.h"
#include "cluster/node_latencies.h"
#include "rpc/rpc_endpoint.h"
#include "rpc/versions.h"

namespace wutong::cluster {

inline constexpr Duration kLeaseDuration = 3s;
inline constexpr Duration kHeartbeatInterval = 500ms;
// The longest time between two commits of the active controller.
inline constexpr Duration kRoundInterval = 200ms;
// A node is evicted when consecutive heartbeats over this time have listed one peer as silent.
inline constexpr Duration kEvictionReportAge = 2250ms;

// Converts a duration on another machine's clock to an upper bound on this one's. adjtimex(2) can
// slow one clock and speed up the other, by 10% each.
constexpr Duration AddDriftMargin(Duration duration) { return duration * 11 / 9; }
// The part of a granted lease that its holder uses. A later fence would delay every failover.
constexpr Duration GetUsableLease(Duration granted) { return granted * 5 / 6; }
// From the start of a lease until its holder may be fenced, on the controller's clock.
inline constexpr Duration kFenceDelay = 3150ms;
// The remainder covers a pause of a virtual machine that is too short to be detected.
static_assert(AddDriftMargin(GetUsableLease(kLeaseDuration)) + 90ms < kFenceDelay);

struct NodeIdentity {
  static constexpr size_t kBaseFieldCount = 6;

  std::string name;
  Address address;
  std::string failure_domain;
  bool is_controller = false;
  std::string link_key;
  rpc::VersionRange feature_levels = rpc::SupportedVersions::feature_levels;
  bool is_ephemeral = false;
  std::string release;
};

struct JoinResponse {
  Incarnation incarnation = 0;  // 0 if the node must send a new request.
  NodeId node = 0;
  Epoch epoch = 0;
  uint64_t tick = 0;  // Above that of every earlier admission of the node.
  // The node was evicted, and has to reach these peers before it sends the new request.
  std::vector<Address> peers_to_probe;
  // The request has waited, and its process may have ended. A repetition will be admitted.
  bool needs_repetition = false;
};

struct JoinRequest {
  static constexpr rpc::MethodId kMethod = 1;
  using Response = JoinResponse;
  static constexpr size_t kBaseFieldCount = 9;

  NodeIdentity identity;
  uint64_t join_id = 0;
  // Of a map that was fetched before `disks` were read. A request that is older than the node's
  // latest join is ignored, because its write counter would suggest an old disk.
  Epoch fetched_epoch = 0;
  std::vector<DiskDeclaration> disks;
  Incarnation oldest_awaited_incarnation = 0;
  // The node's persisted map, unless the fetched one descends from it.
  std::optional<ClusterMap> persisted_map;
  bool has_reached_peers = false;  // The `peers_to_probe` of the previous response.
  ProcessToken process = ProcessToken::kNone;
  Duration wait_time{};          // For how long the process has been asking to join.
  uint64_t known_tick = 0;       // As in JoinOptions.
  uint64_t fetched_term_id = 0;  // The term that committed `fetched_epoch`, or 0 if it is unknown.
  DiskCounters witnessed_counters;            // See counter_witness.h.
  std::vector<std::string> unverified_nodes;  // As in JoinOptions.
};

struct HeartbeatResponse {
  static constexpr size_t kBaseFieldCount = 6;

  Duration lease_duration{};  // From when the heartbeat was sent; 0 if it is not renewed.
  Epoch epoch = 0;            // The renewal is usable once this epoch is installed.
  uint64_t tick = 0;
  Version horizon = 0;
  ClusterSpace space;
  // One byte per DiskId, as from EncodeUtilization. Empty if the node has the current value.
  Buffer utilization;
  // The receiver probes these, to show which end of a failed link is faulty.
  std::vector<NodeId> nodes_to_probe;
  DiskCounters write_counters;  // A few, for a storage node to witness.
  // From the request's arrival to this answer. The default accounts for any delay.
  Duration hold_time = kLeaseDuration;
  // For a controller, whose own heartbeats may use no network: those of other nodes are late.
  bool requests_measurement = false;
};

struct HeartbeatRequest {
  static constexpr size_t kBaseFieldCount = 9;
  static constexpr rpc::MethodId kMethod = 2;
  using Response = HeartbeatResponse;

  // Of the answers whose epoch the node has installed in time, from its first renewal on.
  uint64_t renewal_count = 0;
  Version lower_bound = 0;
  std::vector<DiskStatus> disks;
  ResyncProgress resync;
  // Those that have left calls unanswered since the previous heartbeat, and sent no response.
  std::vector<Incarnation> silent_peers;
  uint32_t utilization_checksum = 0;
  bool is_voting = false;                  // In the consensus store.
  CountedWrites counted_writes;            // By the write counters of `disks`.
  uint64_t accepted_connection_count = 0;  // Since the process started.
  // These two reveal a consensus store that was restored from a copy. Release 0.2.0 sends 0.
  uint64_t join_id = 0;
  uint64_t known_tick = 0;
  uint64_t preallocated_bytes = 0;
  NodeLatencies latencies;
  Epoch ended_departure_epoch = 0;    // Its `departure_epoch`, if the node is not leaving.
  std::vector<NodeId> relayed_peers;  // Those to which its direct link is broken.
  // For NodeStanding::kLinksUnverified: a sample of its links works in both directions.
  bool has_verified_links = false;
};

// Both parts are empty if no later epoch was committed in time. Each buffer is compressed.
struct WatchMapResponse {
  static constexpr size_t kBaseFieldCount = 2;

  Buffer snapshot;             // A tagged MapDelta from the empty map.
  std::vector<Buffer> deltas;  // Tagged MapDeltas, from the requested epoch on.
  // With `snapshot`: the highest that the controller supports. Releases before 0.3.1 send 0.
  uint32_t max_feature_level = 0;
};

// Answered as soon as an epoch after `epoch` is committed.
struct WatchMapRequest {
  static constexpr rpc::MethodId kMethod = 3;
  using Response = WatchMapResponse;
  static constexpr Duration kMaxWait = 30s;
  static constexpr size_t kBaseFieldCount = 1;

  Epoch epoch = 0;
  uint64_t join_id = 0;  // Set by a node that fetches the map in order to join.
};

struct ChangeMapRequest {
  static constexpr rpc::MethodId kMethod = 4;
  using Response = Epoch;

  uint64_t sequence = 0;  // Increases with each change of an incarnation.
  MapChange change;
  // Their write counters are stored with the change, so they cover the copies that it reports.
  std::vector<DiskStatus> disks;
};

// Answered with whether the sender may leave; see LeaveCoordinator.
struct PrepareLeaveRequest {
  static constexpr rpc::MethodId kMethod = 5;
  using Response = bool;
  static constexpr size_t kBaseFieldCount = 0;

  // The sender waits until its last replicas have been copied, or every node is stopping.
  bool copies_last_replicas = false;
  DepartureKind kind = DepartureKind::kSignal;
};

// The sender has released its lease permanently.
struct LeaveRequest {
  static constexpr rpc::MethodId kMethod = 6;
  using Response = rpc::EmptyResponse;
};

struct ClusterStatusRequest {
  static constexpr rpc::MethodId kMethod = 7;
  using Response = ClusterStatus;
};

struct OperatorChangeRequest {
  static constexpr rpc::MethodId kMethod = 8;
  using Response = rpc::EmptyResponse;

  OperatorChange change;
};

struct PublishEmptyReportRequest {
  static constexpr rpc::MethodId kMethod = 10;
  using Response = rpc::EmptyResponse;

  EmptyReport report;
};

// From the lock master of `groups` since `primary_epoch`.
struct CollectEmptyReportsRequest {
  static constexpr rpc::MethodId kMethod = 11;
  using Response = CollectedEmptyReports;

  Epoch primary_epoch = 0;
  std::vector<GroupId> groups;
};

struct KeyRegistration {
  static constexpr size_t kBaseFieldCount = 3;

  std::string name;
  KeyRecord record;
  // The node becomes a controller if the cluster has fewer than three, whatever `record` says.
  bool has_default_role = false;
  // The link keys whose tokens the forwarding controller accepts. Its keyring may be outdated.
  std::vector<std::string> issuer_keys;
};

// From a controller, for the holder of a join token.
struct RegisterKeyRequest {
  static constexpr rpc::MethodId kMethod = 18;
  using Response = Keyring;

  KeyRegistration registration;
};

// Between nodes.
struct ReachabilityProbeRequest {
  static constexpr rpc::MethodId kMethod = 9;
  using Response = Buffer;  // `padding`.
  Buffer padding;
};

// Asks the receiver to probe its direct path to `node`. From feature level 4 on.
struct CallBackProbeRequest {
  static constexpr rpc::MethodId kMethod = 19;
  using Response = bool;  // Whether `node` has answered.
  NodeId node = 0;
};

}  // namespace wutong::cluster
