#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/key_registration.h"
#include "cli/machine_setup.h"

namespace wutong::cli {
namespace {

// Two nodes of one machine in different failure domains could hold all replicas of a block.
Result<> CheckFailureDomain(const config::NodeConfig& config,
                            const cluster::ClusterStatus& status) {
  const auto is_on_this_host = [&](const cluster::NodeStatus& node) {
    return node.record.address.starts_with(config.address.host + ":");
  };
  // A cluster on one loopback address can never have a second machine.
  if (std::ranges::all_of(status.nodes, is_on_this_host) &&
      TRY(host::FindSourceHost(config.address)).starts_with("127.")) {
    return {};
  }
  const std::string& domain = config.failure_domain.empty() ? config.name : config.failure_domain;
  for (const cluster::NodeStatus& node : status.nodes) {
    const cluster::NodeRecord& other = node.record;
    const bool is_replaced =
        other.name == config.name || other.address == config.address.ToString();
    if (is_replaced || !config.has_disk || other.failure_domain == domain ||
        !is_on_this_host(node)) {
      continue;
    }
    return MakeError(ErrorCode::kConflict,
                     "host {} already has node {:?}; give that node the disk with 'wutong disk "
                     "add', or join with --set failure_domain={:?}",
                     config.address.host, other.name, other.failure_domain);
  }
  return {};
}

Result<config::NodeConfig> MakeDefaultConfig(const MachineArguments& arguments,
                                             const security::JoinToken& token,
                                             const cluster::ClusterStatus& status) {
  config::NodeConfig config{.uses_tls = token.uses_tls, .replica_count = status.replica_count};
  for (const auto& [name, record] : status.keyring.records) {
    if (!record.is_controller || record.address.empty()) continue;
    config.controllers.push_back(TRY(host::ParseSocketAddress(record.address)));
  }
  const host::SocketAddress active = TRY(host::ParseSocketAddress(status.active_controller));
  // The map of a new cluster has no keys until its first node has joined.
  if (config.controllers.empty()) config.controllers = {active};
  if (arguments.address.empty()) config.address = {TRY(host::FindSourceHost(active)), kDefaultPort};
  return config;
}

// A new cluster has feature level 0 until its first node joins, just after its controller's start.
Result<cluster::ClusterStatus> QueryStatusAfterFirstJoin(security::TokenClient& client) {
  constexpr int kMaxAttemptCount = 50;
  for (int attempt_count = 1;; ++attempt_count) {
    cluster::ClusterStatus status = TRY(client.QueryStatus());
    if (!status.nodes.empty() || status.feature_level > 0 || attempt_count == kMaxAttemptCount)
      return status;
    std::this_thread::sleep_for(100ms);
  }
}

Result<> ConfigureMachine(const MachineArguments& arguments, const std::string& token_argument,
                          bool is_ephemeral) {
  const security::JoinToken token = TRY(ReadJoinToken(token_argument));
  security::TokenClient client(token);
  const cluster::ClusterStatus status = TRY(QueryStatusAfterFirstJoin(client));
  config::NodeConfig defaults = TRY(MakeDefaultConfig(arguments, token, status));
  defaults.is_ephemeral = is_ephemeral;
  defaults.has_disk = !is_ephemeral;
  config::NodeConfig config = TRY(ApplyMachineArguments(defaults, arguments));
  TRY(CheckMachineConfig(arguments.config_path, config));
  TRY(CheckFailureDomain(config, status));

  // Unless a setting names the role, the controller chooses it, as joins may be concurrent.
  defaults.is_controller = true;
  const bool has_default_role =
      !config.is_ephemeral && TRY(ApplyMachineArguments(defaults, arguments)) != config;
  const security::Credentials credentials = security::GenerateCredentials(token.cluster_id);
  cluster::KeyRegistration registration = MakeKeyRegistration(config, credentials);
  registration.has_default_role = has_default_role;
  const cluster::Keyring keyring = TRY(client.RegisterKey(std::move(registration)));
  config.is_controller = keyring.records.at(config.name).is_controller;
  IgnoreTerminationSignals();
  TRY(WriteMachineFiles(arguments.config_path, config, credentials, keyring));
  fmt::print("Configured {} {} at {} in {}.\nNext, run {}.\n",
             config.is_controller ? "controller" : "node", config.name, config.address.ToString(),
             arguments.config_path, FormatStartCommand(arguments.config_path));
  return {};
}

}  // namespace

void AddJoinCommand(CLI::App& app) {
  struct Arguments {
    MachineArguments machine;
    std::string token;
    bool is_ephemeral = false;
  };
  CLI::App& command = *app.add_subcommand("join", "Add this machine to a cluster");
  auto& arguments = CreateArguments<Arguments>(command);
  AddTokenArgument(command, arguments.token);
  arguments.machine.AddOptions(command);
  command
      .add_flag("--ephemeral", arguments.is_ephemeral,
                "Join without a disk, and be deleted from the cluster soon after stopping")
      ->excludes("--disk");
  command.footer(
      "The first three machines become controllers.\n"
      "Example:\n  wutong join --disk /dev/nvme1n1 --mount /farm < token.txt");
  SetAction(command, [&arguments] {
    return ConfigureMachine(arguments.machine, arguments.token, arguments.is_ephemeral);
  });
}

}  // namespace wutong::cli
