#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "base/release.h"
#include "bench/bench_commands.h"
#include "cli/command.h"
#include "cli/quota_command.h"
#include "cli/snapshot_command.h"

namespace {

// The self-contained archive has its etcd in this directory.
void AddBundledProgramsToPath() {
  const char* path = std::getenv("PATH");
  setenv("PATH", fmt::format("/usr/libexec/wutong:{}", path ? path : "/usr/bin:/bin").c_str(), 1);
}

// CLI11 would read "010" as octal, and an empty value as 0 or as an omitted option.
void ParseIntegersAsDecimal(CLI::App& command) {
  const auto normalize = [](std::string text) {
    if (text.empty()) throw CLI::ValidationError("an empty value is not a number");
    while (text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1])) text.erase(0, 1);
    return text;
  };
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    const std::string type = type_name.substr(0, type_name.find(':'));
    if (type == "INT" || type == "UINT" || type == "N") option->transform(normalize);
  }
  for (CLI::App* subcommand : command.get_subcommands({})) ParseIntegersAsDecimal(*subcommand);
}

}  // namespace

int main(int argc, char** argv) {
  AddBundledProgramsToPath();
  constexpr int kUsageExitCode = 2;
  CLI::App app("Wutong, a shared-disk cluster file system", "wutong");
  app.set_version_flag("--version", "wutong " + wutong::GetRelease());
  app.require_subcommand(1);
  app.footer("Try it on one machine:\n  wutong local up /var/tmp/farm --nodes 3");
  int exit_code = 0;
  wutong::cli::AddLocalCommands(app);
  wutong::cli::AddInitCommand(app);
  wutong::cli::AddTokenCommand(app);
  wutong::cli::AddJoinCommand(app);
  wutong::cli::AddNodeCommands(app);
  wutong::cli::AddDiskCommands(app);
  wutong::cli::AddReplicaCountCommand(app);
  wutong::cli::AddMountCommands(app);
  wutong::cli::AddStatusCommand(app);
  wutong::cli::AddStatsCommand(app);
  wutong::cli::AddTopCommand(app);
  wutong::cli::AddRemoveCommand(app);
  wutong::cli::AddDfCommand(app);
  wutong::cli::AddDuCommand(app);
  wutong::cli::AddQuotaCommands(app);
  wutong::cli::AddInfoCommand(app);
  wutong::cli::AddDoctorCommand(app);
  wutong::cli::AddSnapshotCommands(app);
  wutong::cli::AddFsckCommand(app);
  wutong::cli::AddAcceptLossCommand(app);
  wutong::cli::AddInterruptedCommand(app);
  wutong::bench::AddBenchCommands(app, exit_code);
  ParseIntegersAsDecimal(app);
  // CLI11 would take "++" as the end of a subcommand. Only a path can have that value.
  std::string escaped_path = "./++";
  std::replace_if(
      argv, argv + argc, [](std::string_view argument) { return argument == "++"; },
      escaped_path.data());
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    // CLI11 reports an unknown command as a missing one.
    const std::vector<std::string> unknown_arguments = app.remaining(/*recurse=*/true);
    if (dynamic_cast<const CLI::RequiredError*>(&error) != nullptr && !unknown_arguments.empty()) {
      app.exit(CLI::ExtrasError({unknown_arguments.front()}));
      return kUsageExitCode;
    }
    return app.exit(error) == 0 ? 0 : kUsageExitCode;
  } catch (const std::exception& error) {
    fmt::print(stderr, "wutong: {}\n", error.what());
    return 1;
  }
  if (std::fflush(stdout) != 0) {
    std::perror("wutong: cannot write to standard output");
    return 1;
  }
  return exit_code;
}
