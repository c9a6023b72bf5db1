#include <fmt/format.h>

#include "cli/command.h"
#include "cli/local_cluster.h"

namespace wutong::cli {
namespace {

struct Arguments {
  std::string directory;
  uint32_t node_index = 0;
  LocalClusterOptions options;
};

Result<> RunUp(const Arguments& arguments) {
  const std::vector<std::string> mount_points =
      TRY(StartLocalCluster(arguments.directory, arguments.options));
  fmt::print("The cluster is ready. Stop it with 'wutong local down {}'. Its mounts are:\n{}\n",
             arguments.directory, fmt::join(mount_points, ","));
  return {};
}

Result<> RunDown(const Arguments& arguments) {
  const std::vector<std::string> names = TRY(StopLocalCluster(arguments.directory));
  if (!names.empty()) ExitWithUnsavedWrites(fmt::format("{}", fmt::join(names, ", ")));
  return {};
}

}  // namespace

void AddLocalCommands(CLI::App& app) {
  CLI::App& local = *app.add_subcommand("local", "Run a whole cluster on this machine");
  local.require_subcommand(1);
  auto& arguments = CreateArguments<Arguments>(local);
  const auto add_command = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *local.add_subcommand(name, description);
    command.add_option("DIRECTORY", arguments.directory, "Holds the cluster's data and mounts")
        ->check(CheckNotEmpty)
        ->required();
    command.footer(fmt::format("Example:\n  wutong local {} /var/tmp/farm", name));
    return command;
  };

  CLI::App& up = add_command("up", "Create or restart a cluster, and wait until it is healthy");
  up.add_option("--nodes", arguments.options.node_count, "The number of nodes")->type_name("N");
  up.add_option("--disk-size", arguments.options.disk_size, "Of each node's sparse disk file")
      ->type_name("SIZE")
      ->capture_default_str();
  AddSettingsOption(up, arguments.options.settings);
  up.footer(
      "Examples:\n  wutong local up /var/tmp/farm --nodes 3\n"
      "  wutong local up /var/tmp/farm --nodes 16 --set replica_count=3 --set 15:has_disk=false");
  SetAction(up, [&arguments] { return RunUp(arguments); });

  CLI::App& start = add_command("start", "Restart one node, also with old or missing data");
  start.footer("Example:\n  wutong local start /var/tmp/farm 2");
  start.add_option("INDEX", arguments.node_index, "The node, from 0")->required();
  SetAction(start,
            [&arguments] { return StartLocalNode(arguments.directory, arguments.node_index); });

  CLI::App& restart = add_command("restart", "Restart one running node, and keep its open files");
  restart.footer("Example:\n  wutong local restart /var/tmp/farm 2");
  restart.add_option("INDEX", arguments.node_index, "The node, from 0")->required();
  SetAction(restart,
            [&arguments] { return RestartLocalNode(arguments.directory, arguments.node_index); });

  SetAction(add_command("down", "Unmount and stop every node; keep the data"),
            [&arguments] { return RunDown(arguments); });
}

}  // namespace wutong::cli
