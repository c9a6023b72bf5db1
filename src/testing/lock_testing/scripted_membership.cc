#include "lock_testing/scripted_membership.h"

namespace wutong::lock {

ScriptedMembership::ScriptedMembership(TaskScope& scope, rpc::RpcEndpoint& rpc,
                                       const cluster::ClusterMap& latest_map, NodeId node)
    : cluster::Membership(rpc),
      scope_(scope),
      latest_map_(latest_map),
      node_(node),
      incarnation_(latest_map.nodes.at(node).incarnation) {
  InstallLatestMap();
}

void ScriptedMembership::SetLease(bool has_lease) {
  has_lease_ = has_lease;
  changed_.NotifyAll();
}

Task<> ScriptedMembership::WaitForEpoch(Epoch epoch) {
  if (map_.epoch < epoch) InstallLatestMap();
  while (map_.epoch < epoch) co_await changed_.Wait();
}

Task<> ScriptedMembership::InstallAfter(Duration delay) {
  co_await Sleep(delay);
  InstallLatestMap();
}

// A fenced incarnation keeps running on its old map.
void ScriptedMembership::InstallLatestMap() {
  if (latest_map_.epoch == map_.epoch || !latest_map_.IsLive(incarnation_)) return;
  const cluster::ClusterMap previous = std::exchange(map_, latest_map_);
  version_clock_.Observe(GetFirstVersion(map_.tick));
  peers_.resize(map_.nodes.size());
  for (const auto& [node, record] : map_.nodes) {
    peers_[node].record = record.incarnation != 0 ? &record : nullptr;
    peers_[node].address = &addresses_.try_emplace(node, record.address).first->second;
  }
  for (const auto& [node, record] : previous.nodes) {
    if (record.incarnation != 0 && !map_.IsLive(record.incarnation)) {
      rpc_.Disconnect(record.address);
    }
  }
  std::vector<GroupId> changed_groups;
  for (size_t group = 0; group < previous.groups.size(); ++group) {
    if (map_.groups[group] != previous.groups[group]) changed_groups.push_back(group);
  }
  for (const auto& observer : observers_) observer(changed_groups);
  changed_.NotifyAll();
}

}  // namespace wutong::lock
