#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Bytes of file data, counted once however many replicas they have.
struct ClusterSpace {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
};

inline constexpr uint8_t kMaxEncodedUtilization = 250;

// Returns the used fraction of a disk, scaled to kMaxEncodedUtilization.
inline uint8_t EncodeUtilization(uint64_t used_bytes, uint64_t capacity_bytes) {
  if (used_bytes >= capacity_bytes) return kMaxEncodedUtilization;
  return used_bytes * kMaxEncodedUtilization / capacity_bytes;
}

// Of the replicas that one node is bringing up to date.
struct ResyncProgress {
  uint64_t copied_bytes = 0;
  uint64_t remaining_bytes = 0;  // An estimate.
  uint64_t bytes_per_second = 0;
};

enum class ClusterHealth : uint8_t {
  kOk,           // Every group has `replica_count` complete replicas, and no recovery is pending.
  kDegraded,     // Every group can be read and written.
  kUnavailable,  // Some group cannot, or the cluster has not formed.
};

// Returns "ok", "degraded" or "unavailable".
std::string_view GetHealthName(ClusterHealth health);
ClusterHealth ComputeHealth(const ClusterMap& map);

struct DiskSummary {
  static constexpr size_t kBaseFieldCount = 5;

  DiskId id{};
  DiskRecord record;
  std::optional<uint64_t> used_bytes;  // As last reported to the active controller.
  uint32_t replica_count = 0;
  uint32_t incomplete_replica_count = 0;
  uint32_t damaged_replica_count = 0;
  uint32_t idle_substitute_count = 0;  // Incomplete replicas that only take new writes.
};

struct NodeStatus {
  NodeId id = 0;
  NodeRecord record;
  bool has_reported = true;        // False while a new controller has yet to hear from it.
  bool is_responsive = false;      // It is live and its heartbeats arrive.
  std::vector<DiskSummary> disks;  // Without the removed ones.
  ResyncProgress resync;
  bool is_voting = false;  // It is live, and its member of the consensus store votes.
};

struct PendingRecovery {
  Incarnation incarnation = 0;
  IncarnationRecord record;
};

// The names of the nodes because of which the controller cannot trust its map.
struct MapProblems {
  std::vector<std::string> awaited_nodes;     // The store is empty, and they may have a map.
  std::vector<std::string> nodes_beyond_map;  // Their disks have groups that the map lacks.
  std::vector<std::string> diverged_nodes;    // Their disks may have another history's writes.

  friend bool operator==(const MapProblems&, const MapProblems&) = default;
};

struct ClusterStatus {
  static constexpr size_t kBaseFieldCount = 17;

  // As ComputeHealth, but at best kDegraded while a live node's heartbeats are overdue, while
  // IsVoterMissing, or while the failure domains give less protection than they could. It is
  // kUnavailable while a node is diverged.
  ClusterHealth health = ClusterHealth::kUnavailable;
  Epoch epoch = 0;
  Address active_controller;
  uint32_t replica_count = 0;
  ClusterSpace space;
  bool has_all_group_sizes = true;  // Otherwise, `space.used_bytes` is too low.
  // The replicas that no disk can take, and the raw bytes that the disks lack.
  uint32_t unplaced_replica_count = 0;
  uint64_t missing_bytes = 0;
  uint32_t moving_group_count = 0;  // Healthy groups that are gaining or losing a disk.
  std::vector<NodeStatus> nodes;
  uint32_t group_count = 0;
  uint32_t degraded_group_count = 0;        // Not counting the unavailable ones.
  std::vector<GroupId> unavailable_groups;  // They cannot be read, or cannot be written.
  std::vector<PendingRecovery> pending_recoveries;
  ResyncProgress resync;  // The sum over all nodes.
  uint32_t feature_level = 0;
  Keyring keyring;
  MapProblems map_problems;
  uint32_t voter_count = 0;  // The consensus store's voting members, running or not; 0 if unknown.
  // The groups whose `replica_count` complete replicas are in fewer failure domains.
  uint32_t shared_domain_group_count = 0;
  // Drains have left fewer than three failure domains, so that none can take substitutes.
  bool is_spare_domain_drained = false;
  QuotaTable quotas;
};

// The number of members on which the consensus store's majority is based, once it has grown.
size_t CountConsensusMembers(const ClusterStatus& status);
size_t CountConsensusMembers(size_t controller_count, size_t voter_count);

// Whether a running controller has yet to vote, so that the quorum tolerates fewer failures than it
// appears to. With an even number of controllers, one may be no member.
bool IsVoterMissing(const ClusterStatus& status);

}  // namespace wutong::cluster
