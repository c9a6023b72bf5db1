#pragma once

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Numbers the failure domains from 1. The nodes of one host get the domain of the first that is
// live, or else of the one that joined last, except in a trial cluster on one machine.
class DomainNumbering {
 public:
  explicit DomainNumbering(const ClusterMap& map)
      : has_one_host_(std::ranges::all_of(map.disks, [&](const auto& entry) {
          return GetHost(map.nodes.at(entry.second.node)) ==
                 GetHost(map.nodes.at(map.disks.begin()->second.node));
        })) {
    // A machine may have taken over the address of a node that is down.
    std::vector<const NodeRecord*> down_nodes;
    for (const auto& [id, disk] : map.disks) {
      if (const NodeRecord& node = map.nodes.at(disk.node); node.incarnation != 0) {
        GetNumber(node);
      } else {
        down_nodes.push_back(&node);
      }
    }
    std::ranges::sort(down_nodes, std::greater(), &NodeRecord::join_epoch);
    for (const NodeRecord* node : down_nodes) GetNumber(*node);
  }

  uint32_t GetNumber(const NodeRecord& node) {
    const uint32_t number =
        by_name_.emplace(node.failure_domain, by_name_.size() + 1).first->second;
    if (IsTrialNode(node)) return number;
    return by_host_.emplace(GetHost(node), number).first->second;
  }
  bool ShareMachine(const NodeRecord& first, const NodeRecord& second) const {
    return !IsTrialNode(first) && GetHost(first) == GetHost(second);
  }

 private:
  bool IsTrialNode(const NodeRecord& node) const {
    return has_one_host_ || node.address.starts_with("127.");
  }
  static std::string_view GetHost(const NodeRecord& node) {
    return std::string_view(node.address).substr(0, node.address.rfind(':'));
  }

  bool has_one_host_;
  std::map<std::string_view, uint32_t> by_name_;
  std::map<std::string_view, uint32_t> by_host_;
};

}  // namespace wutong::cluster
