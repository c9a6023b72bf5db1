#include "cluster/controller/ephemeral_expiry.h"

#include <set>

#include "cluster/edits/keyring_edits.h"

namespace wutong::cluster {
namespace {

// Every node saves each change of the keyring, so removals share an epoch.
constexpr Duration kCheckInterval = 5s;
// A machine may install other software between `wutong join` and the start of its node.
constexpr Duration kUnusedKeyLifetime = 1h;

}  // namespace

void EphemeralExpiry::RemoveExpiredNodes(ClusterMap& map, TimePoint now) {
  if (now < next_check_time_) return;
  next_check_time_ = now + std::min(kCheckInterval, retention_);

  const std::map<std::string, Absence> previous_absences = std::exchange(absences_, {});
  const auto has_expired = [&](const std::string& name, Epoch join_epoch, Duration lifetime) {
    const auto previous = previous_absences.find(name);
    const bool has_lasted =
        previous != previous_absences.end() && previous->second.join_epoch == join_epoch;
    const TimePoint deadline = has_lasted ? previous->second.deadline : now + lifetime;
    if (now < deadline) absences_[name] = {join_epoch, deadline};
    return now >= deadline;
  };

  // A name has disks if a storage node had it before.
  std::set<NodeId> referenced_nodes;
  for (const auto& [incarnation, record] : map.incarnations) referenced_nodes.insert(record.node);
  for (const auto& [id, disk] : map.disks) referenced_nodes.insert(disk.node);
  std::set<std::string> unused_keys;
  for (const auto& [name, key] : map.keyring.records) {
    if (key.is_ephemeral) unused_keys.insert(name);
  }
  std::vector<std::string> expired_names;
  std::erase_if(map.nodes, [&](const auto& entry) {
    const auto& [id, node] = entry;
    unused_keys.erase(node.name);
    if (!node.is_ephemeral || referenced_nodes.contains(id) ||
        !has_expired(node.name, node.join_epoch, retention_)) {
      return false;
    }
    expired_names.push_back(node.name);
    return true;
  });
  for (const std::string& name : unused_keys) {
    if (has_expired(name, 0, kUnusedKeyLifetime)) expired_names.push_back(name);
  }
  for (const std::string& name : expired_names) {
    Log(LogLevel::kInfo, "deleting ephemeral node {:?} in epoch {}", name, map.epoch);
    // A permanent machine may have joined under the name, and be about to start.
    const auto key = map.keyring.records.find(name);
    if (key != map.keyring.records.end() && key->second.is_ephemeral)
      RevokeNodeKey(map.keyring, name);
  }
}

}  // namespace wutong::cluster
