#include <fmt/format.h>

#include <set>

#include "cli/command.h"
#include "cli/controller_promotion.h"
#include "cli/key_registration.h"
#include "cli/local_keys.h"
#include "cli/node_process.h"
#include "cli/node_set_commands.h"
#include "cli/node_stop.h"
#include "cli/restart_command.h"
#include "daemon/daemon.h"
#include "daemon/exit_reporter.h"
#include "daemon/node_keys.h"
#include "etcd/etcd_directory.h"
#include "etcd/etcd_launcher.h"

namespace wutong::cli {
namespace {

Result<> RunNode(NodeProcess& node) {
  TRY(SeparateSharedCredentials(node.GetConfigPath()));
  const bool are_writes_saved =
      TRY(daemon::RunDaemon(TRY(config::LoadConfig(node.GetConfigPath())), node.GetConfigPath()));
  if (!are_writes_saved) ExitWithUnsavedWrites(node.GetConfig().name);
  return {};
}

Result<> StartNode(NodeProcess& node) {
  TRY(node.Start());
  // A refused disk or name ends the process within moments.
  WaitUntil([&] { return !node.IsRunning() || node.IsReady(); }, 2s);
  TRY(node.CheckStartedChild());
  fmt::print("Node {} is running, and logs to {}.\n", node.GetConfig().name,
             (node.GetConfig().runtime_directory / daemon::kLogFile).string());
  return {};
}

// A write needs two failure domains, so a third must work before a machine stops.
Result<> CheckSpareDomain(const monitor::Json& status) {
  std::set<std::string> domains;
  std::set<std::string> working_domains;
  for (const monitor::Json& node : status.at("nodes")) {
    for (const monitor::Json& disk : node.at("disks")) {
      domains.insert(node.at("failure_domain"));
      if (disk.at("state") == "up") working_domains.insert(node.at("failure_domain"));
    }
  }
  if (domains.size() < 3 || working_domains.size() >= 3) return {};
  return MakeError(
      ErrorCode::kTimeout,
      "all copies are complete, but only {} of {} failure domains have a working disk, "
      "so another stop could stall writes; run 'wutong status'",
      working_domains.size(), domains.size());
}

Result<> CheckSpareController(const monitor::Json& status) {
  std::set<std::string> codes;
  for (const monitor::Json& warning : status.at("warnings")) codes.insert(warning.at("code"));
  if (!codes.contains("CONTROLLER_DOWN") || !codes.contains("MAJORITY_AT_RISK")) return {};
  return MakeError(ErrorCode::kTimeout,
                   "all copies are complete, but a controller is down, so another stop could end "
                   "the majority; run 'wutong status'");
}

Result<> CheckVoterRecords(const host::Path& runtime_directory) {
  const monitor::Json state =
      TRY(daemon::CallNode(runtime_directory, "ping", {{"checks_voter_records", "true"}}));
  if (!state.value("has_stale_voter_record", false)) return {};
  return MakeError(ErrorCode::kTimeout,
                   "all copies are complete, but a controller has not recorded the last change of "
                   "etcd's members; read the controllers' logs");
}

Result<> CheckNodeIsHealthy(const host::Path& runtime_directory, bool& has_printed_cause) {
  const monitor::Json state = TRY(daemon::CallNode(runtime_directory, "ping"));
  const std::string name = state.at("name");
  const bool has_joined = state.at("has_joined");
  const monitor::Json status = TRY(daemon::CallNode(runtime_directory, "status"));
  // A full cluster can still be restarted node by node.
  const std::string health = status.value("data_health", status.value("health", ""));
  if (has_joined && health == "ok") {
    if (const Result<> spare = CheckSpareDomain(status); !spare) {
      // Release 0.2.0 documents this command as the wait before a failed disk is replaced.
      if (!std::exchange(has_printed_cause, true)) {
        fmt::print(stderr, "Waiting: {}\n", spare.error().message);
      }
      return spare;
    }
    TRY(CheckSpareController(status));
    TRY(CheckVoterRecords(runtime_directory));
    if (!state.value("is_restoring_mounts", false)) return {};
    return MakeError(ErrorCode::kTimeout, "node {:?} has not restored its nested mounts", name);
  }
  return MakeError(ErrorCode::kTimeout,
                   "node {:?} has {}joined and health is {}; run 'wutong status'", name,
                   has_joined ? "" : "not ", health);
}

Result<> TakeOverConsensus(NodeProcess& node) {
  if (node.IsRunning()) {
    return MakeError(ErrorCode::kConflict, "node {:?} is running; run 'wutong node stop' first",
                     node.GetConfig().name);
  }
  if (!node.GetConfig().is_controller) {
    return MakeError(ErrorCode::kInvalidArgument, "node {:?} is not a controller",
                     node.GetConfig().name);
  }
  TRY(PromoteForTakeover(node.GetConfig()));
  return etcd::EtcdDirectory(daemon::GetEtcdDirectory(node.GetConfig())).PrepareTakeover();
}

Result<> TrustEtcdData(NodeProcess& node) {
  TRY(node.Call("trust-disk", 10s));
  return {};
}

void AddWaitCommand(CLI::App& parent) {
  struct Arguments {
    NodeSelector node;
    uint32_t timeout_seconds = 600;
  };
  CLI::App& command = *parent.add_subcommand(
      "wait", "Wait until this node has joined and health is ok; another may then stop");
  auto& arguments = CreateArguments<Arguments>(command);
  arguments.node.AddOptions(command);
  command.add_option("--timeout", arguments.timeout_seconds, "Fail after this many seconds")
      ->capture_default_str();
  command.footer("Example:\n  systemctl restart wutong && wutong node wait");
  SetAction(command, [&arguments]() -> Result<> {
    const host::Path directory = TRY(arguments.node.FindRuntimeDirectory());
    Result<> result;
    bool has_printed_cause = false;
    WaitUntil(
        [&] { return (result = CheckNodeIsHealthy(directory, has_printed_cause)).has_value(); },
        std::chrono::seconds(arguments.timeout_seconds), /*interval=*/250ms);
    return result;
  });
}

CLI::App& AddProcessCommand(CLI::App& parent, const char* name, const char* description,
                            std::function<Result<>(NodeProcess&)> action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  auto& config_path = CreateArguments<std::string>(command);
  AddConfigOption(command, config_path);
  command.footer(fmt::format("Example:\n  sudo wutong node {}", name));
  SetAction(command, [&config_path, action = std::move(action)]() -> Result<> {
    NodeProcess node = TRY(NodeProcess::Load(config_path));
    return action(node);
  });
  return command;
}

void PrintNodes(const monitor::Json& nodes) {
  constexpr std::string_view kRow = "{:<20} {:<21} {:<12} {:<20} {:>8} {:>10} {:>10} {:>10}  {}\n";
  fmt::print(kRow, "NAME", "ADDRESS", "STATE", "ROLES", "REPLICAS", "INCOMPLETE", "USED",
             "CAPACITY", "RELEASE");
  for (const monitor::Json& node : nodes) {
    std::string roles = node.at("is_draining") ? "draining"
                        : node.at("has_disk")  ? "storage"
                                               : "client";
    if (node.value("is_ephemeral", false)) roles = "ephemeral";
    if (node.value("is_in_maintenance", false)) roles = "maintenance";
    if (node.at("is_controller")) roles += ",controller";
    const monitor::Json release = node.value("release", monitor::Json());
    fmt::print(kRow, node.value("name", ""), node.value("address", ""), node.value("state", ""),
               roles, node.value("replica_count", 0), node.value("incomplete_replica_count", 0),
               FormatReportedBytes(node.at("used_bytes")),
               config::FormatApproximateBytes(node.at("capacity_bytes")),
               release.is_null() ? "unknown" : release.get<std::string>());
  }
}

}  // namespace

void AddNodeCommands(CLI::App& app) {
  // The empty group hides these commands, which only a node runs.
  SetAction(*app.add_subcommand(daemon::kExitReporterCommand)->group(""), daemon::RunExitReporter);
  CLI::App& launcher = *app.add_subcommand(etcd::kEtcdLauncherCommand)->group("");
  auto& etcd_arguments = CreateArguments<std::vector<std::string>>(launcher);
  launcher.add_option("ARGUMENTS", etcd_arguments)->required();
  SetAction(launcher, [&etcd_arguments] { return etcd::RunEtcdLauncher(etcd_arguments); });

  CLI::App& node = *app.add_subcommand("node", "Run this machine's node, or manage any node");
  node.require_subcommand(1);
  AddProcessCommand(node, "run", "Run the node in the foreground, until SIGTERM or SIGINT",
                    RunNode);
  AddProcessCommand(node, "start", "Run the node in the background", StartNode);
  auto& is_stop_forced = CreateArguments<bool>(node);
  AddProcessCommand(
      node, "stop", "Copy any last replica, save all data and leave the cluster",
      [&is_stop_forced](NodeProcess& process) { return StopNode(process, is_stop_forced); })
      .add_flag("--force", is_stop_forced, "Copy no replica, even if groups become unavailable");
  AddQueryCommand(node, "list", "List the nodes of the cluster", "nodes", PrintNodes)
      .footer("Example:\n  wutong node list /farm");
  AddWaitCommand(node);
  AddNodeSetCommands(node);
  AddProcessCommand(node, "trust-disk",
                    "Confirm that this controller's disk is not an old copy, so that it votes",
                    TrustEtcdData);
  AddRekeyCommand(node);
  AddProcessCommand(node, "take-over", "Make this stopped controller the only etcd member",
                    TakeOverConsensus)
      .footer("Example:\n  sudo wutong node take-over --other-controllers-are-lost")
      ->add_flag("--other-controllers-are-lost")
      ->description(
          "Confirms that they are not running; nodes that still reach only them lose what they "
          "write")
      ->required();
  AddRestartCommands(app);
}

}  // namespace wutong::cli
