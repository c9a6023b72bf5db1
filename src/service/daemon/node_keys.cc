#include "daemon/node_keys.h"

namespace wutong::daemon {

Result<std::unique_ptr<security::KeyStore>> OpenKeyStore(const config::NodeConfig& config) {
  std::unique_ptr<security::KeyStore> keys = TRY(GetKeyFiles(config).LoadKeyStore());
  if (keys->GetCredentials().shared_key) {
    TRY(security::WriteCredentials(config.credentials_file, keys->GetCredentials()));
  }
  return keys;
}

Result<security::JoinToken> IssueJoinToken(const config::NodeConfig& config,
                                           std::chrono::seconds lifetime) {
  const std::unique_ptr<security::KeyStore> keys = TRY(GetKeyFiles(config).LoadKeyStore());
  security::JoinToken token =
      TRY(security::IssueJoinToken(*keys, security::GetUnixTime() + lifetime));
  token.uses_tls = config.uses_tls;
  return token;
}

}  // namespace wutong::daemon
