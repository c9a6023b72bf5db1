#include "cluster/controller/availability_log.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>

namespace wutong::cluster {
namespace {

constexpr size_t kMaxListedGroupCount = 16;

}  // namespace

std::optional<std::string> AvailabilityLog::DescribeChange(const ClusterMap& map) {
  std::vector<GroupId> groups;
  for (size_t id = 0; id < map.groups.size(); ++id) {
    if (!map.IsWritable(id)) groups.push_back(id);
  }
  if (std::exchange(unavailable_groups_, groups) == groups) return std::nullopt;
  if (groups.empty()) return fmt::format("every group is available in epoch {}", map.epoch);

  const auto listed_groups = groups | std::views::take(kMaxListedGroupCount);
  std::set<std::string_view> absent_nodes;
  const auto add_if_absent = [&](DiskId disk) {
    if (!map.IsOnline(disk)) absent_nodes.insert(map.nodes.at(map.disks.at(disk).node).name);
  };
  for (const GroupId id : listed_groups) {
    std::ranges::for_each(map.groups[id].assigned_disks, add_if_absent);
    for (const PastWriteSet& set : map.groups[id].past_write_sets) {
      std::ranges::for_each(set.members, add_if_absent, &PastMember::disk);
    }
  }
  return fmt::format("{} groups are unavailable in epoch {}: groups={}{} absent_nodes={}",
                     groups.size(), map.epoch, fmt::join(listed_groups, ","),
                     groups.size() > kMaxListedGroupCount ? ",..." : "",
                     fmt::join(absent_nodes, ","));
}

}  // namespace wutong::cluster
