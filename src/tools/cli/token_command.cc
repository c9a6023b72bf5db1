#include <fmt/core.h>

#include "cli/command.h"
#include "config/credentials.h"

namespace wutong::cli {
namespace {

Result<> PrintToken(const host::Path& config_path) {
  const config::NodeConfig config = TRY(config::LoadConfig(config_path));
  config::JoinToken token{TRY(config::ReadCredentials(config.credentials_file)), config.uses_tls};
  const monitor::Json state = TRY(daemon::CallNode(config.runtime_directory, "ping"));
  for (const std::string controller : state.at("controllers")) {
    token.controllers.push_back(TRY(host::ParseSocketAddress(controller)));
  }
  fmt::print("{}\n", config::FormatJoinToken(token));
  return {};
}

}  // namespace

void AddTokenCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("token", "Print the secret token for 'wutong join'");
  auto& config_path = CreateArguments<std::string>(command);
  AddConfigOption(command, config_path);
  command.footer("Example:\n  wutong token | ssh render02 wutong join --mount /farm");
  SetAction(command, [&config_path] { return PrintToken(config_path); });
}

}  // namespace wutong::cli
