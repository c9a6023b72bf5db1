#include <fmt/core.h>

#include "cli/command.h"
#include "daemon/node_keys.h"
#include "security/join_token.h"

namespace wutong::cli {
namespace {

constexpr uint32_t kSecondsPerDay = 24 * 60 * 60;

struct TokenArguments {
  std::string config_path;
  uint32_t lifetime_seconds = kSecondsPerDay;
  bool is_ephemeral = false;
};

Result<> PrintToken(const TokenArguments& arguments) {
  const config::NodeConfig config = TRY(config::LoadConfig(arguments.config_path));
  const security::JoinToken token = TRY(daemon::IssueJoinToken(
      config, std::chrono::seconds(arguments.lifetime_seconds), arguments.is_ephemeral));
  fmt::print("{}\n", security::FormatJoinToken(token));
  return {};
}

}  // namespace

void AddTokenCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("token", "On a controller, print a secret token for 'wutong join'");
  auto& arguments = CreateArguments<TokenArguments>(command);
  command.add_option("--lifetime", arguments.lifetime_seconds, "Seconds until the token expires")
      ->capture_default_str()
      ->check(CLI::Range(uint32_t{1}, 30 * kSecondsPerDay));
  command.add_flag("--ephemeral", arguments.is_ephemeral,
                   "The token adds only ephemeral nodes; give cloud machines no other");
  AddConfigOption(command, arguments.config_path);
  command.footer("Example:\n  wutong token | ssh render02 wutong join --mount /farm");
  SetAction(command, [&arguments] { return PrintToken(arguments); });
}

}  // namespace wutong::cli
