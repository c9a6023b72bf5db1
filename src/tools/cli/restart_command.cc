#include "cli/restart_command.h"

#include "cli/command.h"
#include "cli/node_process.h"
#include "daemon/daemon.h"
#include "daemon/successor.h"

namespace wutong::cli {
namespace {

struct Arguments {
  std::string config_path;
  std::string handover_request;
  int saved_state_fd = -1;
};

Result<> RestartNode(const Arguments& arguments) {
  return TRY(NodeProcess::Load(arguments.config_path)).Restart();
}

Result<> ContinueNode(const Arguments& arguments) {
  const config::NodeConfig config = TRY(config::LoadConfig(arguments.config_path));
  if (!TRY(daemon::RunDaemon(config, arguments.config_path, arguments.saved_state_fd)))
    ExitWithUnsavedWrites(config.name);
  return {};
}

}  // namespace

void AddRestartCommands(CLI::App& app) {
  CLI::App& restart = *app.get_subcommand("node")->add_subcommand(
      "restart", "Switch to this program, and keep the mount and its open files");
  auto& arguments = CreateArguments<Arguments>(restart);
  AddConfigOption(restart, arguments.config_path);
  restart.footer("Example:\n  sudo wutong node restart && wutong node wait");
  SetAction(restart, [&arguments] { return RestartNode(arguments); });

  // The empty group hides these commands.
  CLI::App& check = *app.add_subcommand(daemon::kHandoverCheckCommand)->group("");
  check.add_option("CONFIG", arguments.config_path)->required();
  check.add_option("REQUEST", arguments.handover_request)->required();
  SetAction(check, [&arguments] {
    return daemon::ConfirmHandover(arguments.config_path, arguments.handover_request);
  });
  CLI::App& successor = *app.add_subcommand(daemon::kContinueCommand)->group("");
  successor.add_option("CONFIG", arguments.config_path)->required();
  successor.add_option("DESCRIPTOR", arguments.saved_state_fd)->required();
  SetAction(successor, [&arguments] { return ContinueNode(arguments); });
}

}  // namespace wutong::cli
