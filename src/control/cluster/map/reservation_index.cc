#include "cluster/map/reservation_index.h"

#include <utility>

namespace wutong::cluster {

bool ReservationIndex::IsInodeReserved(BlockNumber inode) const {
  return !ListNodesReserving(inode).empty();
}

std::vector<NodeId> ReservationIndex::ListNodesReserving(BlockNumber inode) const {
  std::vector<NodeId> nodes;
  std::ranges::copy_if(ListReservingNodes(), std::back_inserter(nodes), [&](NodeId node) {
    const ReservedFiles& files = map_.nodes.at(node).restart.files;
    return files.covers_all_inodes || std::ranges::binary_search(files.open_inodes, inode);
  });
  return nodes;
}

bool ReservationIndex::HasConflict(NodeId requester, const ReservedRange& range) const {
  const auto conflicts = [&range](const ReservedRange& reserved) {
    return (reserved.is_exclusive || range.is_exclusive) && reserved.first <= range.last &&
           range.first <= reserved.last;
  };
  return std::ranges::any_of(ListReservingNodes(), [&](NodeId node) {
    if (node == requester) return false;
    const ReservedFiles& files = map_.nodes.at(node).restart.files;
    return files.covers_all_ranges ||
           std::ranges::any_of(
               std::ranges::equal_range(files.ranges, range.inode, {}, &ReservedRange::inode),
               conflicts);
  });
}

const std::vector<NodeId>& ReservationIndex::ListReservingNodes() const {
  if (std::exchange(epoch_, map_.epoch) == map_.epoch) return reserving_nodes_;
  reserving_nodes_.clear();
  for (const auto& [id, node] : map_.nodes) {
    if (node.restart.state == RestartReservation::State::kActive) reserving_nodes_.push_back(id);
  }
  return reserving_nodes_;
}

}  // namespace wutong::cluster
