#include "cluster/edits/keyring_edits.h"

#include <fmt/format.h>

#include "cluster/edits/map_edits.h"

namespace wutong::cluster {
namespace {

constexpr size_t kKeySize = 32;
constexpr size_t kMaxTextSize = 300;
constexpr ptrdiff_t kDefaultControllerCount = 3;

void SetRecord(Keyring& keyring, const std::string& name, KeyRecord record) {
  if (!record.is_controller) record.etcd_key.clear();
  if (keyring.records[name] == record) return;
  for (auto& [other_name, other] : keyring.records) {
    if (other.address == record.address) other.address.clear();
  }
  keyring.records[name] = std::move(record);
  ++keyring.version;
}

Result<> CheckIdentityIsFree(const ClusterMap& map, const KeyRegistration& registration) {
  for (const auto& [name, record] : map.keyring.records) {
    // A key under two names would have an ambiguous role, and outlast the removal of either name.
    if (record.link_key == registration.record.link_key) {
      return MakeError(ErrorCode::kConflict, "the link key belongs to node {:?}", name);
    }
    const bool has_name = name == registration.name;
    const bool has_address = record.address == registration.record.address;
    if (!has_name && !has_address) continue;
    if (registration.record.is_ephemeral && !record.is_ephemeral &&
        (has_name || record.is_controller)) {
      return MakeError(ErrorCode::kConflict,
                       "the cluster has permanent node {:?} at {}, which an ephemeral node cannot "
                       "replace; choose another --name and --address, or delete that node with "
                       "'wutong node remove'",
                       name, record.address);
    }
    // If the node has never run and both match, this repeats a `wutong join` that failed midway.
    // An ephemeral machine may also have been terminated before its node started.
    const std::optional<NodeId> node = FindNodeByName(map, name);
    if (node ? map.nodes.at(*node).incarnation == 0
             : record.is_ephemeral || (has_name && has_address))
      continue;
    return MakeError(ErrorCode::kConflict,
                     "the cluster has node {:?} at {}; choose another --name and --address, or {}",
                     name, record.address,
                     node ? "stop that node" : "delete that node with 'wutong node remove'");
  }
  return {};
}

Result<> CheckIssuersAreControllers(const Keyring& keyring, const KeyRegistration& registration) {
  for (const std::string& key : registration.issuer_keys) {
    if (std::ranges::none_of(keyring.records, [&key](const auto& entry) {
          return entry.second.is_controller && entry.second.link_key == key;
        })) {
      return MakeError(ErrorCode::kConflict,
                       "the controller that accepted the token still trusted a revoked key; repeat "
                       "this command");
    }
  }
  return {};
}

bool IsControllerNeeded(const Keyring& keyring, const std::string& name) {
  return std::ranges::count_if(keyring.records, [&](const auto& entry) {
           return entry.second.is_controller && entry.first != name;
         }) < kDefaultControllerCount;
}

}  // namespace

bool FillMissingKeys(Keyring& target, const Keyring& source) {
  bool has_changed = false;
  for (auto& [name, record] : target.records) {
    if (record.HasKey()) continue;
    const auto entry = source.records.find(name);
    if (entry == source.records.end() || entry->second.link_key.size() != kKeySize) continue;
    if (record.is_controller) {
      if (entry->second.etcd_key.size() != kKeySize) continue;
      record.etcd_key = entry->second.etcd_key;
    }
    record.link_key = entry->second.link_key;
    has_changed = true;
  }
  return has_changed;
}

void MergeLocalKeyring(ClusterMap& map, const Keyring& local) {
  Keyring& keyring = map.keyring;
  if (local.version > keyring.version) keyring = local;
  const size_t record_count = keyring.records.size();
  for (const auto& [id, node] : map.nodes) {
    keyring.records.try_emplace(node.name, node.address, node.is_controller);
  }
  // A controller may have been configured, but never started, before the upgrade.
  if (keyring.version == 0) {
    for (const auto& entry : local.records) {
      if (entry.second.is_controller) keyring.records.insert(entry);
    }
  }
  if (FillMissingKeys(keyring, local) || keyring.records.size() != record_count) ++keyring.version;
}

Result<> AdmitNodeKey(Keyring& keyring, const NodeIdentity& identity) {
  const auto entry = keyring.records.find(identity.name);
  if (entry == keyring.records.end() || entry->second.link_key != identity.link_key) {
    return MakeError(ErrorCode::kUnauthenticated,
                     "the credentials are not those of node {:?}; run 'wutong node rekey'",
                     identity.name);
  }
  if (identity.is_controller && !entry->second.is_controller) {
    return MakeError(ErrorCode::kUnauthenticated,
                     "node {:?} did not join as a controller; to make it one, run 'wutong node "
                     "rekey'",
                     identity.name);
  }
  if (entry->second.is_ephemeral && !identity.is_ephemeral) {
    return MakeError(
        ErrorCode::kUnauthenticated,
        "node {:?} joined as an ephemeral node; to make it permanent, run 'wutong node "
        "rekey'",
        identity.name);
  }
  SetRecord(keyring, identity.name,
            {identity.address, identity.is_controller, identity.link_key, entry->second.etcd_key,
             identity.is_ephemeral});
  return {};
}

Result<> RegisterNodeKey(ClusterMap& map, KeyRegistration registration) {
  KeyRecord& record = registration.record;
  const auto& records = map.keyring.records;
  if (record.link_key.size() != kKeySize || record.etcd_key.size() != kKeySize ||
      std::max(registration.name.size(), record.address.size()) > kMaxTextSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "expected keys of {} bytes, and a name and an address of at most {}", kKeySize,
                     kMaxTextSize);
  }
  const auto entry = records.find(registration.name);
  if (entry != records.end() && entry->second.link_key == record.link_key) return {};
  if (entry == records.end() && records.size() >= kMaxNodeCount) {
    return MakeError(ErrorCode::kConflict, "the cluster has the maximum of {} nodes",
                     kMaxNodeCount);
  }
  TRY(CheckIssuersAreControllers(map.keyring, registration));
  TRY(CheckIdentityIsFree(map, registration));
  if (registration.has_default_role) {
    // The name's member of the consensus store would otherwise stay down permanently.
    record.is_controller = (entry != records.end() && entry->second.is_controller) ||
                           IsControllerNeeded(map.keyring, registration.name);
  }
  SetRecord(map.keyring, registration.name, std::move(record));
  return {};
}

bool RevokeNodeKey(Keyring& keyring, const std::string& name) {
  if (keyring.records.erase(name) == 0) return false;
  ++keyring.version;
  return true;
}

}  // namespace wutong::cluster
