// The keys of the node that a resolved configuration describes.
#pragma once

#include "config/node_config.h"
#include "security/join_token.h"
#include "security/key_files.h"

namespace wutong::daemon {

inline security::KeyFiles GetKeyFiles(const config::NodeConfig& config) {
  return {config.credentials_file, config.data_directory};
}

// For the node's own process. Gives a node of release 0.1 its own key.
Result<std::unique_ptr<security::KeyStore>> OpenKeyStore(const config::NodeConfig& config);
// Works whether or not the node is running. See TokenClaim for `is_ephemeral`.
Result<security::JoinToken> IssueJoinToken(const config::NodeConfig& config,
                                           std::chrono::seconds lifetime,
                                           bool is_ephemeral = false);

// Nodes of release 0.1 can share a credentials file, but each now needs its own key. Every node
// but the first gets new credentials, which the returned configuration names.
Result<config::NodeConfig> SeparateCredentials(config::NodeConfig config);

}  // namespace wutong::daemon
