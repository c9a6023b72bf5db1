#include "cluster/map/format1_map.h"

namespace wutong::cluster {
namespace {

// These declarations define a released format. The other structures of a delta are encoded today as
// they were then, with disk numbers in place of node numbers.
struct Format1Node {
  std::string name;
  Address address;
  std::string failure_domain;
  uint64_t disk_uuid = 0;
  Incarnation incarnation = 0;
  bool is_controller = false;
  bool is_draining = false;
  Epoch join_epoch = 0;
  uint64_t fence_tick = 0;
  CountedWrites counted_writes;
  std::map<Incarnation, uint64_t> last_sequences;
};

struct Format1Replica {
  DiskId disk{};
  Epoch join_epoch = 0;
  bool is_complete = false;
  ReplicaRole role = ReplicaRole::kMember;
  Epoch retire_epoch = 0;
  bool needs_recent_writes = false;
};

struct Format1Group {
  NodeId home_node = 0;
  std::vector<Format1Replica> write_set;
  Epoch write_set_epoch = 0;
  Epoch primary_epoch = 0;
  Epoch creation_epoch = 0;
  DiskList assigned_disks;
  std::vector<PastWriteSet> past_write_sets;
  std::vector<DiskId> merge_disks;
  Epoch merge_epoch = 0;
  bool is_merge_target_full = false;
  bool may_have_old_disk = false;
  uint32_t loss_count = 0;
  Epoch loss_epoch = 0;
};

struct Format1Delta {
  static constexpr uint8_t kFormatTag = 0x11;

  Epoch base_epoch = 0;
  Epoch epoch = 0;
  uint32_t replica_count = 0;
  uint64_t cluster_id = 0;
  uint64_t tick = 0;
  Incarnation last_incarnation = 0;
  uint32_t group_count = 0;
  std::vector<std::pair<NodeId, std::optional<Format1Node>>> nodes;
  std::vector<std::pair<Incarnation, std::optional<IncarnationRecord>>> incarnations;
  std::vector<std::pair<GroupId, Format1Group>> groups;
};

NodeRecord ConvertNode(const Format1Node& node) {
  return {.name = node.name,
          .address = node.address,
          .failure_domain = node.failure_domain,
          .incarnation = node.incarnation,
          .is_controller = node.is_controller,
          .is_draining = node.is_draining,
          .join_epoch = node.join_epoch,
          .fence_tick = node.fence_tick,
          .last_sequences = node.last_sequences};
}

// The node's next join supplies the path and the capacity.
std::optional<DiskRecord> ExtractDisk(NodeId id, const std::optional<Format1Node>& node) {
  if (!node || node->disk_uuid == 0) return std::nullopt;
  return DiskRecord{.node = id,
                    .uuid = node->disk_uuid,
                    .state = node->incarnation != 0 ? DiskState::kOnline : DiskState::kOffline,
                    .attach_epoch = node->join_epoch,
                    .detach_tick = node->fence_tick,
                    .counted_writes = node->counted_writes};
}

GroupRecord ConvertGroup(const Format1Group& group) {
  GroupRecord record{.home_node = group.home_node,
                     .write_set_epoch = group.write_set_epoch,
                     .primary_epoch = group.primary_epoch,
                     .creation_epoch = group.creation_epoch,
                     .assigned_disks = group.assigned_disks,
                     .past_write_sets = group.past_write_sets,
                     .merge_disks = group.merge_disks,
                     .merge_epoch = group.merge_epoch,
                     .is_merge_target_full = group.is_merge_target_full,
                     .may_have_old_disk = group.may_have_old_disk,
                     .loss_count = group.loss_count,
                     .loss_epoch = group.loss_epoch};
  for (const Format1Replica& replica : group.write_set) {
    record.write_set.push_back({std::to_underlying(replica.disk), replica.disk, replica.join_epoch,
                                replica.is_complete, replica.role, replica.retire_epoch,
                                replica.needs_recent_writes});
  }
  return record;
}

}  // namespace

bool IsFormat1Delta(const Buffer& encoded) {
  return encoded.GetView().starts_with(char{Format1Delta::kFormatTag});
}

Result<MapDelta> DecodeFormat1Delta(Buffer encoded) {
  Format1Delta old = TRY(DecodeTagged<Format1Delta>(std::move(encoded)));
  MapDelta delta{.base_epoch = old.base_epoch,
                 .epoch = old.epoch,
                 .replica_count = old.replica_count,
                 .cluster_id = old.cluster_id,
                 .tick = old.tick,
                 .last_incarnation = old.last_incarnation,
                 .group_count = old.group_count,
                 .incarnations = std::move(old.incarnations)};
  for (const auto& [id, node] : old.nodes) {
    delta.nodes.emplace_back(id, node.transform(ConvertNode));
    delta.disks.emplace_back(static_cast<DiskId>(id), ExtractDisk(id, node));
  }
  for (const auto& [id, group] : old.groups) delta.groups.emplace_back(id, ConvertGroup(group));
  return delta;
}

}  // namespace wutong::cluster
