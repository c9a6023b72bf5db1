#include <fmt/core.h>

#include "cli/command.h"

int main(int argc, char** argv) {
  CLI::App app("Wutong, a shared-disk cluster file system", "wutong");
  app.set_version_flag("--version", "wutong " WUTONG_VERSION);
  app.require_subcommand(1);
  app.footer("Try it on one machine:\n  wutong local up /var/tmp/farm --nodes 3");
  int exit_code = 0;
  wutong::AddLocalCommands(app);
  wutong::AddInitCommand(app);
  wutong::AddTokenCommand(app);
  wutong::AddJoinCommand(app);
  wutong::AddNodeCommands(app);
  wutong::AddMountCommands(app);
  wutong::AddStatusCommand(app);
  wutong::AddStatsCommand(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "wutong: {}\n", error.what());
    return 1;
  }
  return exit_code;
}
