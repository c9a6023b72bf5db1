#include "cluster_testing/link_invariants.h"

namespace wutong::cluster {

std::optional<std::string> CheckRolesOfImpairedNodes(const ClusterMap& map) {
  const auto can_be_master = [&map](const Replica& replica) {
    return replica.is_complete && map.nodes.at(replica.node).slowness.cause == SlowCause::kNone;
  };
  for (size_t id = 0; id < map.groups.size(); ++id) {
    const GroupRecord& group = map.groups[id];
    for (const Replica& replica : group.write_set) {
      const NodeRecord& node = map.nodes.at(replica.node);
      const bool is_needless_master = node.slowness.cause == SlowCause::kLinks &&
                                      &replica == group.FindPrimaryReplica() &&
                                      std::ranges::any_of(group.write_set, can_be_master);
      const bool is_needless_replica =
          node.stability.standing == NodeStanding::kLinksUnverified && group.merge_count == 0;
      if (is_needless_master || is_needless_replica) {
        return fmt::format("impaired_node_gains_no_role: {} is a {} of group {} in epoch {}",
                           node.name, is_needless_master ? "master" : "replica", id, map.epoch);
      }
    }
  }
  return std::nullopt;
}

}  // namespace wutong::cluster
