#include "cli/command.h"
#include "daemon/mount_lookup.h"

#include <fmt/core.h>

#include <charconv>

namespace wutong::cli {

void SetAction(CLI::App& command, std::function<Result<>()> action) {
  command.callback([action = std::move(action)] {
    const Result<> result = action();
    if (result) return;
    fmt::print(stderr, "wutong: {}\n", DescribeError(result.error()));
    throw CLI::RuntimeError(1);
  });
}

void ExitWithUnsavedWrites(std::string_view node_names) {
  fmt::print(stderr, "wutong: {}\n", DescribeUnsavedWrites(node_names));
  throw CLI::RuntimeError(3);
}

std::string DescribeUnsavedWrites(std::string_view node_names) {
  return fmt::format(
      "node {:?} has stopped, but could not save the writes to its open files; list them with "
      "'wutong interrupted'",
      node_names);
}

std::string CheckNotEmpty(const std::string& path) {
  return path.empty() ? "the path is empty" : "";
}

void AddConfigOption(CLI::App& command, std::string& config_path) {
  config_path = config::kDefaultConfigPath;
  command.add_option("--config", config_path, "The node's configuration file")
      ->type_name("FILE")
      ->capture_default_str();
}

void AddSettingsOption(CLI::App& command, std::vector<std::string>& settings) {
  command.add_option("--set", settings, "Set a configuration key; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

void AddAgeOption(CLI::App& command, const std::string& name, std::optional<double>& seconds,
                  const std::string& description) {
  constexpr double kMaxSeconds = 100 * 365 * 86'400.0;
  std::map<std::string, double> units = {{"sec", 1}, {"min", 60}};
  for (const auto& [unit, factor] : std::map<std::string, double>{
           {"second", 1}, {"minute", 60}, {"hour", 3600}, {"day", 86'400}, {"week", 604'800}}) {
    units[unit] = units[unit + "s"] = units[unit.substr(0, 1)] = factor;
  }
  // An uppercase M could mean months, so the units are case-sensitive.
  const auto parse_age = [units, name, &seconds](const std::string& text) {
    if (const Result<> result = config::CheckDecimalPointIsUnambiguous(text); !result) {
      throw CLI::ValidationError(name, result.error().message);
    }
    double number = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
    const auto unit = units.find(CLI::detail::trim_copy(end));
    if (error != std::errc() || unit == units.end() || !(number >= 0) ||
        number * unit->second > kMaxSeconds) {
      throw CLI::ValidationError(name,
                                 fmt::format("{:?} is not an age such as 30m, 12h or 7d", text));
    }
    seconds = number * unit->second;
  };
  command.add_option_function<std::string>(name, parse_age, description)->type_name("AGE");
}

void AddJsonFlag(CLI::App& command, bool& prints_json) {
  command.add_flag("--json", prints_json, "Print JSON, in raw units");
}

void PrintResult(const monitor::Json& result, bool prints_json,
                 const std::function<void(const monitor::Json&)>& print_text) {
  if (prints_json) {
    fmt::print("{}\n", monitor::FormatJson(result, 2));
  } else {
    print_text(result);
  }
}

std::string Colorize(const std::string& text, Color color) {
  if (isatty(STDOUT_FILENO) == 0 || std::getenv("NO_COLOR") != nullptr) return text;
  return fmt::format("\x1b[{}m{}\x1b[0m", std::to_underlying(color), text);
}

void NodeSelector::AddOptions(CLI::App& command) {
  AddConfigOption(command, config_path);
  command.add_option("MOUNT_POINT", mount_point, "Ask the node that serves this mount")
      ->check(CheckNotEmpty)
      ->excludes("--config");
}

Result<host::Path> NodeSelector::FindRuntimeDirectory() const {
  return mount_point.empty() ? TRY(config::LoadConfig(config_path)).runtime_directory
                             : TRY(daemon::FindServingNode(mount_point));
}

Result<monitor::Json> NodeSelector::Call(std::string_view command, monitor::Json arguments) const {
  return daemon::CallNode(TRY(FindRuntimeDirectory()), command, std::move(arguments));
}

CLI::App& AddQueryCommand(CLI::App& parent, const std::string& name, const std::string& description,
                          std::string request,
                          std::function<void(const monitor::Json&)> print_text) {
  struct Arguments {
    NodeSelector node;
    bool prints_json = false;
  };
  CLI::App& command = *parent.add_subcommand(name, description);
  auto& arguments = CreateArguments<Arguments>(command);
  arguments.node.AddOptions(command);
  AddJsonFlag(command, arguments.prints_json);
  SetAction(command, [&arguments, request, print_text]() -> Result<> {
    PrintResult(TRY(arguments.node.Call(request)), arguments.prints_json, print_text);
    return {};
  });
  return command;
}

std::string FormatReportedBytes(const monitor::Json& byte_count) {
  return byte_count.is_null() ? "unknown" : config::FormatApproximateBytes(byte_count);
}

}  // namespace wutong::cli
