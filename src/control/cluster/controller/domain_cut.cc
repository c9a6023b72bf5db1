#include "cluster/controller/domain_cut.h"

#include <ranges>
#include <set>

namespace wutong::cluster {
namespace {

bool HasTwoOtherDomains(const ClusterMap& map, const std::string& domain) {
  std::set<std::string_view> domains;
  for (const DiskRecord& disk : map.disks | std::views::values) {
    if (disk.state == DiskState::kOnline) domains.insert(map.nodes.at(disk.node).failure_domain);
  }
  domains.erase(domain);
  return domains.size() >= 2;
}

}  // namespace

std::optional<std::string> FindCutDomain(const ClusterMap& map,
                                         const std::vector<Link>& failed_links,
                                         const std::string& preferred) {
  if (failed_links.empty()) return std::nullopt;
  const auto get_domain = [&map](NodeId node) -> const std::string& {
    return map.nodes.at(node).failure_domain;
  };
  std::vector domains{get_domain(failed_links.front().first),
                      get_domain(failed_links.front().second)};
  std::erase_if(domains, [&](const std::string& domain) {
    const auto crosses_boundary = [&](const Link& link) {
      return (get_domain(link.first) == domain) != (get_domain(link.second) == domain);
    };
    return !std::ranges::all_of(failed_links, crosses_boundary) || !HasTwoOtherDomains(map, domain);
  });
  if (domains.empty()) return std::nullopt;
  return std::ranges::min(domains, {}, [&](const std::string& domain) {
    std::tuple cost(domain != preferred, 0, 0);
    for (const NodeRecord& node : map.nodes | std::views::values) {
      if (node.failure_domain != domain) continue;
      std::get<1>(cost) += node.is_controller;
      ++std::get<2>(cost);
    }
    return cost;
  });
}

}  // namespace wutong::cluster
