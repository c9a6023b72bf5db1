#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/protocol.h"

namespace wutong::cluster {

// Nodes persist each epoch within seconds and the tick within an hour; this many ticks are 12 days.
inline constexpr uint64_t kCounterJump = uint64_t{1} << 20;

// Raises `map.tick` to `tick`, although no time has passed. A maintenance keeps its remaining time.
void SkipToTick(ClusterMap& map, uint64_t tick);

// The number of groups that a map needs to describe everything on a disk, or on the online ones of
// `disks`.
size_t CountRequiredGroups(const DiskStatus& disk);
size_t CountRequiredGroups(const std::vector<DiskDeclaration>& disks);

// Finds out whether the consensus store has lost committed epochs, by comparing its map with those
// that the nodes have persisted. The controller changes no map that is not verified.
class MapVerifier {
 public:
  // `stored` is the committed map. It and `keyring`, which may be null, must outlive this object.
  MapVerifier(const ClusterMap& stored, const LocalKeyring* keyring, uint64_t term_id)
      : stored_(stored),
        keyring_(keyring),
        term_id_(term_id),
        initial_epoch_(stored.epoch),
        initial_tick_(stored.tick),
        is_verified_(stored.groups.empty()) {}

  // Fails with kInvalidArgument if the node belongs to another cluster, or offers a map whose
  // feature level it or this program lacks.
  Result<> RecordJoin(const JoinRequest& request, TimePoint now);
  // Records a heartbeat of a live incarnation that has installed no epoch after the stored one.
  void RecordRunningNode() {
    has_running_node_ = true;
    is_verified_ = !newer_map_;
  }

  // Returns the map to restore, once, when enough nodes have asked to join and every lease has
  // expired. Its epoch, tick and incarnation counters exceed any that the lost epochs used.
  std::optional<ClusterMap> Update(TimePoint now);

  bool IsVerified() const { return is_verified_ && !HasDivergedNode(); }
  // Whether a node asks to join with a map of another history, and both may have data on the disks.
  bool HasDivergedNode() const { return !diverged_nodes_.empty(); }
  bool MayRenewLeases() const { return !newer_map_ && !HasDivergedNode(); }
  // An empty store may be that of a takeover. It is that of a new cluster once every node of the
  // keyring has asked to join, without a map and without data.
  bool IsAwaitingFirstMap() const;
  // A takeover with a new key restores a map alone, because the other nodes need that map to get
  // their keys. The wait for later maps therefore begins again when the first of them asks to join.
  bool IsAwaitingRekeyedNodes(TimePoint now) const {
    return !rekeyed_nodes_.empty() && rekeyed_nodes_deadline_ && now < *rekeyed_nodes_deadline_;
  }
  MapProblems GetProblems() const;

 private:
  struct Request {
    TimePoint time;
    size_t required_group_count = 0;
  };

  const ClusterMap& GetNewestMap() const { return newer_map_ ? *newer_map_ : stored_; }
  // Whether a disk without a later map is below its write counter in `map`.
  bool HasOldDisk(const ClusterMap& map) const;
  // Whether disks of `map` have asked to join, and each was below its write counter there.
  bool HasOnlyOldDisks(const ClusterMap& map) const;
  // Returns the latest map of the store or of a node with data, if `map` has only old disks and
  // that map may replace it. Otherwise returns nullptr.
  const ClusterMap* FindReplacementMap(const ClusterMap& map) const;
  // Whether `map` has a replacement, all of whose disks have asked to join.
  bool IsAheadOfAllDisks(const ClusterMap& map) const;
  // Whether the absent disks decide if `map`, which a node without data has offered, is abandoned.
  // They do if it shows an old disk, or if none of its disks has appeared.
  bool MayBeAbandoned(const ClusterMap& map) const;
  // Whether no disk with data shows an epoch after the stored map, although `map` has attached
  // every one since, or has a higher write counter for one. The whole cluster has then been
  // restored from a backup, and `map` does not describe its disks.
  bool IsAbandoned(const ClusterMap& map) const;
  // Replaces `newer_map_` by the latest offer of a node with data, if there is one.
  void DiscardNewerMap();
  void ConsiderMap(const JoinRequest& request, TimePoint now);
  // The nodes of the keyring that the newest map lacks, and that have not asked to join.
  std::vector<std::string> ListAbsentNewNodes() const;
  std::vector<std::string> ListAwaitedFounders() const;
  std::vector<std::string> ListNodesBeyondMap() const;
  bool HasEnoughJoinRequests() const;
  // The nodes that run in `map` and have not asked to join, if only this node has, with a key that
  // `map` lacks.
  std::set<std::string> ListNodesNeedingKeys(const ClusterMap& map) const;

  const ClusterMap& stored_;
  const LocalKeyring* keyring_;
  uint64_t term_id_;
  Epoch initial_epoch_;  // This and the next are of the stored map, at the start of the term.
  uint64_t initial_tick_;
  bool is_verified_;
  bool has_running_node_ = false;
  // The write counters, by uuid, of the disks whose node's map and counter show no later
  // attachment.
  std::map<uint64_t, uint64_t> unchanged_disks_;
  std::map<uint64_t, uint64_t> initial_counters_;    // In each disk's first request, by uuid.
  std::map<std::string, Request> requests_;          // The latest of each node.
  std::map<std::string, TimePoint> diverged_nodes_;  // With the time of the latest request.
  // The nodes without data whose latest request has a map that outranks `stored_`.
  std::map<std::string, TimePoint> diskless_offers_;
  std::optional<ClusterMap> storage_node_map_;  // The latest such map of any other node.
  std::optional<TimePoint> first_request_time_;
  std::optional<ClusterMap> newer_map_;
  bool is_newer_map_from_storage_node_ = false;
  Epoch highest_offered_epoch_ = 0;
  TimePoint lease_expiry_time_;
  std::set<std::string> rekeyed_nodes_;  // Those that have not asked to join since the restore.
  std::optional<TimePoint> rekeyed_nodes_deadline_;
};

}  // namespace wutong::cluster
