#include <fmt/format.h>

#include "cli/command.h"
#include "cli/doctor_checks.h"

namespace wutong::cli {
namespace {

struct DoctorArguments {
  NodeSelector node;
  bool prints_json = false;
};

// A node of a local cluster keeps its configuration file in its runtime directory.
Result<std::pair<host::Path, config::NodeConfig>> FindConfig(const NodeSelector& selector) {
  host::Path path = selector.config_path;
  if (selector.mount_point.empty()) return std::pair(path, TRY(config::LoadConfig(path)));
  const host::Path runtime_directory = TRY(selector.FindRuntimeDirectory());
  if (const host::Path local_path = runtime_directory / path.filename();
      host::IsPathPresent(local_path)) {
    path = local_path;
  }
  const config::NodeConfig config = TRY(config::LoadConfig(path));
  if (config.runtime_directory == runtime_directory) return std::pair(path, config);
  return MakeError(ErrorCode::kNotFound, "{:?} does not belong to the node of {:?}", path.string(),
                   selector.mount_point);
}

std::vector<DoctorCheck> RunChecks(const NodeSelector& selector) {
  const auto found = FindConfig(selector);
  if (!found) {
    return {{"configuration", CheckOutcome::kFailed, found.error().message,
             found.error().code == ErrorCode::kNotFound
                 ? "name the node's file with --config, or create one with 'wutong init' or "
                   "'wutong join'"
                 : "correct the file or its permissions"}};
  }
  const auto& [path, config] = *found;
  std::vector<DoctorCheck> checks = {{"configuration", CheckOutcome::kOk, path}};
  std::ranges::move(CheckMachine(config), std::back_inserter(checks));
  std::ranges::move(CheckNode(config, path), std::back_inserter(checks));
  return checks;
}

Result<> RunDoctor(const DoctorArguments& arguments) {
  constexpr std::pair<std::string_view, Color> kOutcomes[] = {{"ok", Color::kGreen},
                                                              {"skipped", Color::kYellow},
                                                              {"warning", Color::kYellow},
                                                              {"failed", Color::kRed}};
  const std::vector<DoctorCheck> checks = RunChecks(arguments.node);
  monitor::Json report = monitor::Json::array();
  for (const DoctorCheck& check : checks) {
    const auto [outcome, color] = kOutcomes[std::to_underlying(check.outcome)];
    report.push_back(
        {{"check", check.name},
         {"outcome", outcome},
         {"detail", check.detail},
         {"remedy", check.remedy.empty() ? monitor::Json() : monitor::Json(check.remedy)}});
    if (arguments.prints_json) continue;
    fmt::print("{} {:<18} {}\n", Colorize(fmt::format("{:<7}", outcome), color), check.name,
               check.detail);
    if (!check.remedy.empty()) fmt::print("{:<26} remedy: {}\n", "", check.remedy);
  }
  if (arguments.prints_json) fmt::print("{}\n", monitor::FormatJson(report, 2));
  std::fflush(stdout);
  const auto failed_count =
      std::ranges::count(checks, CheckOutcome::kFailed, &DoctorCheck::outcome);
  if (failed_count == 0) return {};
  return MakeError(ErrorCode::kUnavailable, "{} of {} checks failed", failed_count, checks.size());
}

}  // namespace

void AddDoctorCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "doctor", "Check this machine, its node and the cluster, and name a remedy for each problem");
  auto& arguments = CreateArguments<DoctorArguments>(command);
  arguments.node.AddOptions(command);
  AddJsonFlag(command, arguments.prints_json);
  command.footer(
      "The node need not be running. Exits with 1 if a check fails.\n\n"
      "Examples:\n  sudo wutong doctor\n  wutong doctor /farm --json");
  SetAction(command, [&arguments] { return RunDoctor(arguments); });
}

}  // namespace wutong::cli
