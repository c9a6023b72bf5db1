#include "daemon/node_keys.h"

namespace wutong::daemon {

Result<config::NodeConfig> SeparateCredentials(config::NodeConfig config) {
  const security::Credentials shared = TRY(security::ReadCredentials(config.credentials_file));
  if (!shared.shared_key) return config;
  // A symbolic link is created atomically with its contents, so exactly one node gets the file.
  const host::Path owner_path = config.credentials_file.string() + ".owner";
  if (symlink(config.name.c_str(), owner_path.c_str()) != 0 && errno != EEXIST) {
    return host::MakeSystemError("create", owner_path);
  }
  if (std::error_code error; std::filesystem::read_symlink(owner_path, error) == config.name)
    return config;
  security::Credentials credentials = security::GenerateCredentials(shared.cluster_id);
  credentials.shared_key = shared.shared_key;
  credentials.shared_key->expiry_time.reset();
  config.credentials_file = config.data_directory / config::kSeparateCredentialsFile;
  TRY(host::CreateDirectories(config.data_directory, 0700));
  TRY(security::WriteCredentials(config.credentials_file, credentials));
  return config;
}

Result<std::unique_ptr<security::KeyStore>> OpenKeyStore(const config::NodeConfig& config) {
  std::unique_ptr<security::KeyStore> keys = TRY(GetKeyFiles(config).LoadKeyStore());
  if (keys->GetCredentials().shared_key) {
    TRY(security::WriteCredentials(config.credentials_file, keys->GetCredentials()));
  }
  return keys;
}

Result<security::JoinToken> IssueJoinToken(const config::NodeConfig& config,
                                           std::chrono::seconds lifetime, bool is_ephemeral) {
  const std::unique_ptr<security::KeyStore> keys = TRY(GetKeyFiles(config).LoadKeyStore());
  security::JoinToken token =
      TRY(security::IssueJoinToken(*keys, security::GetUnixTime() + lifetime, is_ephemeral));
  token.uses_tls = config.uses_tls;
  return token;
}

}  // namespace wutong::daemon
