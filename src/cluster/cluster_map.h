#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "rpc/rpc_endpoint.h"

namespace wutong {

inline constexpr int kHomeGroupCount = 16;

struct NodeRecord {
  std::string name;  // Unique; chosen by the operator.
  Address address;
  std::string failure_domain;
  uint64_t disk_id = 0;         // 0 if the node has no disk.
  Incarnation incarnation = 0;  // The live one, or 0 while the node is down.
};

enum class IncarnationState : uint8_t { kLive, kFenced };

// Present from an incarnation's join until its log has been recovered. Numbers are issued in
// increasing order, so an absent one that a message names has been recovered.
struct IncarnationRecord {
  NodeId node = 0;
  IncarnationState state = IncarnationState::kLive;
  Epoch join_epoch = 0;
  std::optional<GroupId> log_group;        // Unset until the incarnation opens its log.
  std::optional<GroupId> spare_log_group;  // May hold an unused copy of the log.
  Incarnation recoverer = 0;               // If fenced: the live incarnation that replays the log.
  std::optional<uint64_t> last_sequence;   // If fenced: the log's last record; set once.
};

struct Replica {
  NodeId node = 0;
  Epoch join_epoch = 0;      // When it joined the write set.
  bool is_complete = false;  // It has every acknowledged write, and may serve reads.
};

struct GroupRecord {
  NodeId home_node = 0;
  // Every write goes to all of these. Their nodes are live. The first complete one is the primary,
  // which is also the group's lock master.
  std::vector<Replica> write_set;
  Epoch write_set_epoch = 0;  // When `write_set` last gained or lost a node.
  Epoch primary_epoch = 0;    // When the primary last changed.
  Epoch creation_epoch = 0;

  std::optional<NodeId> GetPrimary() const {
    for (const Replica& replica : write_set) {
      if (replica.is_complete) return replica.node;
    }
    return std::nullopt;
  }
};

struct ClusterMap {
  Epoch epoch = 0;
  uint32_t replica_count = 2;
  std::map<NodeId, NodeRecord> nodes;
  std::map<Incarnation, IncarnationRecord> incarnations;
  std::vector<GroupRecord> groups;  // Indexed by GroupId. Empty until the cluster has formed.

  bool IsLive(Incarnation incarnation) const {
    const auto record = incarnations.find(incarnation);
    return record != incarnations.end() && record->second.state == IncarnationState::kLive;
  }
  // Whether a write can be durable on enough machines.
  bool IsWritable(GroupId group) const {
    return group < groups.size() && groups[group].write_set.size() >= 2;
  }
  // Whether the group has `replica_count` complete replicas.
  bool IsHealthy(GroupId group) const {
    uint32_t complete_count = 0;
    for (const Replica& replica : groups[group].write_set) complete_count += replica.is_complete;
    return complete_count >= replica_count;
  }
};

}  // namespace wutong
