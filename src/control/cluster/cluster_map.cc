#include "cluster/cluster_map.h"

#include <ranges>

namespace wutong::cluster {

std::optional<DiskId> ClusterMap::FindDisk(uint64_t uuid) const {
  for (const auto& [id, disk] : disks) {
    if (uuid != 0 && disk.uuid == uuid) return id;
  }
  return std::nullopt;
}

bool ClusterMap::HasDisk(NodeId node) const {
  return std::ranges::any_of(disks | std::views::values, [node](const DiskRecord& disk) {
    return disk.node == node &&
           (disk.state == DiskState::kOnline || disk.state == DiskState::kOffline);
  });
}

bool ClusterMap::IsLost(GroupId group) const {
  return groups[group].write_set.empty() && groups[group].merge_disks.empty() &&
         std::ranges::any_of(groups[group].past_write_sets,
                             [this](const auto& set) { return CountOnlineNodes(set) == 0; });
}

bool ClusterMap::IsUnverified(GroupId group) const {
  const GroupRecord& record = groups[group];
  const auto may_return = [this](const PastMember& member) {
    return disks.at(member.disk).MayReturn();
  };
  const auto is_unverified = [&](const PastWriteSet& set) {
    return CountOnlineNodes(set) == 1 && std::ranges::any_of(set.members, may_return) &&
           std::ranges::any_of(set.members, [&](const PastMember& member) {
             return IsOnline(member.disk) &&
                    (record.may_have_old_disk || member.verified_version < set.end_version);
           });
  };
  return record.write_set.empty() && record.merge_disks.empty() &&
         (record.may_lack_epochs || std::ranges::any_of(record.past_write_sets, is_unverified));
}

std::optional<DiskId> ClusterMap::FindUnverifiedCopy(GroupId group) const {
  if (!IsUnverified(group) || IsLost(group)) return std::nullopt;
  std::optional<DiskId> disk;
  for (const PastWriteSet& set : groups[group].past_write_sets) {
    for (const PastMember& member : set.members) {
      if (!IsOnline(member.disk)) continue;
      if (disk && disk != member.disk) return std::nullopt;
      disk = member.disk;
    }
  }
  return disk;
}

size_t ClusterMap::CountOnlineNodes(const PastWriteSet& set) const {
  NodeList online_nodes;
  for (const PastMember& member : set.members) {
    const DiskRecord& disk = disks.at(member.disk);
    if (disk.state == DiskState::kOnline && std::ranges::count(online_nodes, disk.node) == 0) {
      online_nodes.push_back(disk.node);
    }
  }
  return online_nodes.size();
}

Version ClusterMap::GetLowestUnverifiedVersion(GroupId group) const {
  Version lowest = kUnboundedVersion;
  for (const PastWriteSet& set : groups[group].past_write_sets) {
    for (const PastMember& member : set.members) {
      Version version = member.verified_version;
      if (!IsOnline(member.disk)) {
        version = std::min(version, disks.at(member.disk).counted_writes.horizon);
      }
      if (version < set.end_version) lowest = std::min(lowest, version);
    }
  }
  return lowest;
}

}  // namespace wutong::cluster
