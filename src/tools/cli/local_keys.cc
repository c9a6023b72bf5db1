#include "cli/local_keys.h"

#include "cli/key_registration.h"
#include "daemon/node_keys.h"

namespace wutong::cli {
namespace {

constexpr std::chrono::seconds kTokenLifetime{120};

}  // namespace

LocalKeyRegistrar::LocalKeyRegistrar(const std::vector<NodeProcess>& nodes) {
  for (const NodeProcess& node : nodes) {
    if (!node.GetConfig().is_controller) continue;
    const auto keys = daemon::GetKeyFiles(node.GetConfig()).LoadKeyStore();
    if (!keys || (*keys)->GetKeyring().version <= keyring_.version) continue;
    const cluster::KeyRecord* record = (*keys)->FindByKey((*keys)->GetOwnLinkKey());
    if (record == nullptr || !record->is_controller) continue;
    keyring_ = (*keys)->GetKeyring();
    controller_ = &node;
  }
}

bool LocalKeyRegistrar::NeedsNewKey(const NodeProcess& node) const {
  if (controller_ == nullptr) return false;
  const config::NodeConfig& config = node.GetConfig();
  const auto entry = keyring_.records.find(config.name);
  if (entry == keyring_.records.end()) return !host::IsPathPresent(config.data_directory);
  return config.is_controller && !entry->second.is_controller;
}

Result<> LocalKeyRegistrar::RegisterKeyIfNeeded(const NodeProcess& node) const {
  if (!NeedsNewKey(node)) return {};
  return ReplaceNodeKey(node.GetConfig(),
                        TRY(daemon::IssueJoinToken(controller_->GetConfig(), kTokenLifetime)));
}

Result<> SeparateSharedCredentials(const host::Path& config_path) {
  config::NodeConfig config = TRY(config::ReadConfigFile(config_path));
  if (config.credentials_file != "../../credentials") return {};
  const auto get_path = [&] { return config::ResolvePaths(config, config_path).credentials_file; };
  const security::Credentials credentials = TRY(security::ReadCredentials(get_path()));
  if (!credentials.shared_key) return {};
  config.credentials_file = config::NodeConfig().credentials_file;
  TRY(security::WriteCredentials(get_path(), credentials));
  return config::WriteConfigFile(config_path, config);
}

}  // namespace wutong::cli
