#include "cli/key_registration.h"

#include <fmt/format.h>

#include <iostream>
#include <sstream>

#include "cli/node_process.h"
#include "cli/token_input.h"
#include "daemon/daemon.h"
#include "daemon/node_keys.h"
#include "etcd/etcd_directory.h"

namespace wutong::cli {
namespace {

// A former controller keeps its etcd data, perhaps of a store that a takeover has replaced since.
// Its saved map has stayed current, and would vouch for that data.
Result<> ArchiveDataOfFormerMember(const config::NodeConfig& config) {
  const auto keys = daemon::GetKeyFiles(config).LoadKeyStore();
  const cluster::KeyRecord* record = keys ? (*keys)->FindByKey((*keys)->GetOwnLinkKey()) : nullptr;
  if (record == nullptr || record->is_controller) return {};
  return etcd::EtcdDirectory(daemon::GetEtcdDirectory(config)).ArchiveData();
}

}  // namespace

void AddTokenArgument(CLI::App& command, std::string& token_argument) {
  command.add_option("TOKEN", token_argument,
                     "From 'wutong token'. If omitted, it is read from standard input, where "
                     "other users cannot see it");
}

Result<security::JoinToken> ReadJoinToken(std::string token_argument) {
  if (token_argument.empty()) {
    if (!isatty(STDIN_FILENO)) return ExtractJoinToken(std::cin);
    std::getline(std::cin, token_argument);  // After a damaged token, a terminal sends no EOF.
  }
  std::istringstream input(token_argument);
  return ExtractJoinToken(input);
}

cluster::KeyRegistration MakeKeyRegistration(const config::NodeConfig& config,
                                             const security::Credentials& credentials) {
  cluster::KeyRecord key =
      credentials.MakeKeyRecord(config.address.ToString(), config.is_controller);
  key.is_ephemeral = config.is_ephemeral;
  return {config.name, std::move(key)};
}

Result<> ReplaceNodeKey(const config::NodeConfig& config, const security::JoinToken& token) {
  if (const auto previous = security::ReadCredentials(config.credentials_file);
      previous && previous->cluster_id != token.cluster_id) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the token is of cluster {:016x}, and this node of cluster {:016x}",
                     token.cluster_id, previous->cluster_id);
  }
  // The registration revokes the previous key, so the new one must be storable.
  if (access(config.credentials_file.parent_path().c_str(), W_OK) != 0) {
    return host::MakeSystemError("write to directory", config.credentials_file.parent_path());
  }
  const security::Credentials credentials = security::GenerateCredentials(token.cluster_id);
  const cluster::Keyring keyring =
      TRY(security::TokenClient(token).RegisterKey(MakeKeyRegistration(config, credentials)));
  // The registration has shown that etcd has a quorum without this node.
  TRY(ArchiveDataOfFormerMember(config));
  return daemon::GetKeyFiles(config).WriteKeys(credentials, keyring);
}

void AddRekeyCommand(CLI::App& parent) {
  struct Arguments {
    std::string config_path;
    std::string token;
  };
  CLI::App& command = *parent.add_subcommand(
      "rekey", "Give this stopped node a new key, and revoke its previous one");
  auto& arguments = CreateArguments<Arguments>(command);
  AddTokenArgument(command, arguments.token);
  AddConfigOption(command, arguments.config_path);
  command.footer("Example:\n  sudo wutong node rekey < token.txt");
  SetAction(command, [&arguments]() -> Result<> {
    const NodeProcess node = TRY(NodeProcess::Load(arguments.config_path));
    if (node.IsRunning()) {
      return MakeError(ErrorCode::kConflict, "node {:?} is running; stop it first",
                       node.GetConfig().name);
    }
    return ReplaceNodeKey(node.GetConfig(), TRY(ReadJoinToken(arguments.token)));
  });
}

}  // namespace wutong::cli
