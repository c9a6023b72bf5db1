#include <fmt/format.h>

#include <algorithm>
#include <iostream>

#include "cli/machine_setup.h"
#include "cluster/operator_client.h"
#include "daemon/daemon.h"
#include "node/node_messages.h"

namespace wutong::cli {
namespace {

constexpr size_t kDefaultControllerCount = 3;

Result<cluster::ClusterStatus> QueryStatus(const config::JoinToken& token) {
  real_runtime::RealEventLoop loop;
  const std::unique_ptr<Network> network =
      daemon::CreateClusterNetwork(loop, token.credentials, token.uses_tls);
  const std::unique_ptr<rpc::RpcEndpoint> rpc =
      rpc::CreateRpcClient(loop, *network, token.credentials.GetRpcKey());
  std::vector<Address> controllers = host::FormatSocketAddresses(token.controllers);
  for (const Address& address : std::vector(controllers)) {
    const auto current = loop.RunTask(
        rpc->Call(address, {}, node::ListControllersRequest{}, {.timeout = kConnectTimeout}));
    if (!current) continue;
    controllers = *current;
    break;
  }
  Result<cluster::ClusterStatus> status =
      loop.RunTask(cluster::QueryClusterStatus(*rpc, controllers));
  if (status) return status;
  return MakeError(status.error().code, "no controller at {} accepted the token: {}",
                   fmt::join(controllers, ", "), status.error().message);
}

Result<> CheckIdentityIsFree(const config::NodeConfig& config,
                             const cluster::ClusterStatus& status) {
  for (const cluster::NodeStatus& node : status.nodes) {
    if (node.record.name != config.name && node.record.address != config.address.ToString()) {
      continue;
    }
    return MakeError(ErrorCode::kConflict,
                     "the cluster has node {:?} at {}; choose another --name and --address, or "
                     "run 'wutong node remove {}' on a controller",
                     node.record.name, node.record.address, node.record.name);
  }
  return {};
}

Result<> ConfigureMachine(const MachineArguments& arguments, std::string token_text) {
  if (token_text.empty()) std::getline(std::cin, token_text);
  const config::JoinToken token = TRY(config::ParseJoinToken(token_text));
  const cluster::ClusterStatus status = TRY(QueryStatus(token));

  config::NodeConfig defaults{.uses_tls = token.uses_tls, .replica_count = status.replica_count};
  for (const cluster::NodeStatus& node : status.nodes) {
    if (!node.record.is_controller) continue;
    defaults.controllers.push_back(TRY(host::ParseSocketAddress(node.record.address)));
  }
  defaults.is_controller = defaults.controllers.size() < kDefaultControllerCount;
  if (defaults.controllers.empty()) defaults.controllers = token.controllers;
  if (arguments.address.empty()) {
    defaults.address = {TRY(host::FindSourceHost(defaults.controllers.front())), kDefaultPort};
  }
  const config::NodeConfig config = TRY(ApplyMachineArguments(defaults, arguments));
  TRY(CheckIdentityIsFree(config, status));
  TRY(WriteMachineFiles(arguments.config_path, config, token.credentials));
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
  };
  CLI::App& command = *app.add_subcommand("join", "Add this machine to a cluster");
  auto& arguments = CreateArguments<Arguments>(command);
  command.add_option("TOKEN", arguments.token,
                     "From 'wutong token'. If omitted, it is read from standard input, where "
                     "other users cannot see it");
  arguments.machine.AddOptions(command);
  command.footer(
      "The first three machines become controllers.\n"
      "Example:\n  wutong join --disk /dev/nvme1n1 --mount /farm < token.txt");
  SetAction(command, [&arguments] { return ConfigureMachine(arguments.machine, arguments.token); });
}

}  // namespace wutong::cli
