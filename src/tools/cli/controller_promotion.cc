#include "cli/controller_promotion.h"

#include "cluster/controller/voter_admission.h"
#include "daemon/node_keys.h"
#include "security/cluster_client.h"

namespace wutong::cli {
namespace {

// Returns the reports of the keyring's controllers. See CollectVoterReports.
std::vector<cluster::VoterReport> QueryControllers(security::KeyStore& keys,
                                                   std::vector<Address>* refusing_addresses) {
  std::vector<Address> addresses;
  for (const cluster::KeyRecord& controller : keys.ListControllers()) {
    addresses.push_back(controller.address);
  }
  real_runtime::RealEventLoop loop({.max_poll_duration = 0ns});
  const security::ClusterClient client(loop, keys);
  return loop.RunTask(cluster::CollectVoterReports(client.GetEndpoint(), std::move(addresses), {},
                                                   refusing_addresses));
}

cluster::Keyring AddOwnController(cluster::Keyring keyring, const config::NodeConfig& config,
                                  const security::Credentials& credentials) {
  keyring.records[config.name] =
      credentials.MakeKeyRecord(config.address.ToString(), /*is_controller=*/true);
  ++keyring.version;
  return keyring;
}

// The node has restored credentials, and has loaded a later keyring from its data disks. Its
// restored key may have leaked, so it stays revoked.
Result<> ReplaceRevokedKey(const config::NodeConfig& config, security::KeyStore& keys) {
  const auto record = keys.GetKeyring().records.find(config.name);
  if (record == keys.GetKeyring().records.end() || !record->second.HasKey()) return {};
  std::vector<Address> refusing_addresses;
  QueryControllers(keys, &refusing_addresses);
  if (!refusing_addresses.empty()) {
    return MakeError(ErrorCode::kConflict,
                     "the controller at {} is running, and refuses the key of node {:?}; run "
                     "'wutong node rekey', or stop every controller first",
                     refusing_addresses.front(), config.name);
  }
  const security::Credentials credentials =
      security::GenerateCredentials(keys.GetCredentials().cluster_id);
  TRY(daemon::GetKeyFiles(config).WriteKeys(
      credentials, AddOwnController(keys.GetKeyring(), config, credentials)));
  fmt::print(
      "Node {:?} had a revoked key, and now has a new one. Start only this node, and once it has "
      "joined, run 'wutong node rekey' on every other, and then start them together.\n",
      config.name);
  return {};
}

}  // namespace

Result<> PromoteForTakeover(const config::NodeConfig& config) {
  const security::KeyFiles files = daemon::GetKeyFiles(config);
  const std::unique_ptr<security::KeyStore> keys = TRY(files.LoadKeyStore());
  const cluster::KeyRecord* own_record = keys->FindByKey(keys->GetOwnLinkKey());
  if (own_record == nullptr) return ReplaceRevokedKey(config, *keys);
  if (own_record->is_controller) return {};

  // A controller cancels its takeover if it finds a quorum, but etcd would refuse this node's key.
  const std::vector<cluster::VoterReport> reports = QueryControllers(*keys, nullptr);
  if (!reports.empty()) {
    return MakeError(
        ErrorCode::kConflict,
        "node {:?} did not join as a controller, and controller {:?} is running; take over there",
        config.name, reports.front().name);
  }

  const security::Credentials& credentials = keys->GetCredentials();
  return files.WriteKeyring(credentials.cluster_id,
                            AddOwnController(keys->GetKeyring(), config, credentials));
}

}  // namespace wutong::cli
