#include "cli/controller_promotion.h"

#include "cluster/voter_admission.h"
#include "daemon/node_keys.h"
#include "security/cluster_client.h"

namespace wutong::cli {

Result<> PromoteForTakeover(const config::NodeConfig& config) {
  const security::KeyFiles files = daemon::GetKeyFiles(config);
  const std::unique_ptr<security::KeyStore> keys = TRY(files.LoadKeyStore());
  const cluster::KeyRecord* own_record = keys->FindByKey(keys->GetOwnLinkKey());
  if (own_record == nullptr || own_record->is_controller) return {};

  // A controller cancels its takeover if it finds a quorum, but etcd would refuse this node's key.
  std::vector<Address> addresses;
  for (const cluster::KeyRecord& controller : keys->ListControllers()) {
    addresses.push_back(controller.address);
  }
  real_runtime::RealEventLoop loop({.max_poll_duration = 0ns});
  const security::ClusterClient client(loop, *keys);
  const std::vector<cluster::VoterReport> reports =
      loop.RunTask(cluster::CollectVoterReports(client.GetEndpoint(), std::move(addresses)));
  if (!reports.empty()) {
    return MakeError(
        ErrorCode::kConflict,
        "node {:?} did not join as a controller, and controller {:?} is running; take over there",
        config.name, reports.front().name);
  }

  const security::Credentials& credentials = keys->GetCredentials();
  cluster::Keyring keyring = keys->GetKeyring();
  keyring.records[config.name] =
      credentials.MakeKeyRecord(config.address.ToString(), /*is_controller=*/true);
  ++keyring.version;
  return files.WriteKeyring(credentials.cluster_id, keyring);
}

}  // namespace wutong::cli
