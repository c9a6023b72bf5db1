#include <fmt/core.h>

#include "cli/command.h"
#include "config/credentials.h"

namespace wutong {
namespace {

Result<> PrintToken(const Path& config_path) {
  const NodeConfig config = TRY(LoadConfig(config_path));
  JoinToken token{TRY(ReadCredentials(config.credentials_file)), config.uses_tls};
  const Json state = TRY(CallNode(config.runtime_directory, "ping"));
  for (const std::string controller : state.at("controllers")) {
    token.controllers.push_back(TRY(ParseSocketAddress(controller)));
  }
  fmt::print("{}\n", FormatJoinToken(token));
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

}  // namespace wutong
