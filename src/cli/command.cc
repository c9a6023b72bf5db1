#include "cli/command.h"

#include <fmt/core.h>

namespace wutong {

void SetAction(CLI::App& command, std::function<Result<>()> action) {
  command.callback([action = std::move(action)] {
    const Result<> result = action();
    if (result) return;
    fmt::print(stderr, "wutong: {}\n", result.error().message);
    throw CLI::RuntimeError(1);
  });
}

void AddConfigOption(CLI::App& command, std::string& config_path) {
  config_path = kDefaultConfigPath;
  command.add_option("--config", config_path, "The node's configuration file")
      ->type_name("FILE")
      ->capture_default_str();
}

void AddSettingsOption(CLI::App& command, std::vector<std::string>& settings) {
  command.add_option("--set", settings, "Set a configuration key; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

Result<NodeConfig> LoadConfig(const Path& config_path) {
  return ResolvePaths(TRY(ReadConfigFile(config_path)), config_path);
}

void NodeSelector::AddOptions(CLI::App& command) {
  AddConfigOption(command, config_path);
  command.add_option("MOUNT_POINT", mount_point, "Ask the node that serves this mount")
      ->excludes("--config");
}

Result<Path> NodeSelector::FindRuntimeDirectory() const {
  return mount_point.empty() ? TRY(LoadConfig(config_path)).runtime_directory
                             : TRY(FindMount(mount_point)).runtime_directory;
}

Result<Json> NodeSelector::Call(std::string_view command, Json arguments) const {
  return CallNode(TRY(FindRuntimeDirectory()), command, std::move(arguments));
}

CLI::App& AddQueryCommand(CLI::App& parent, const std::string& name, const std::string& description,
                          std::string request, std::function<void(const Json&)> print_text) {
  struct Arguments {
    NodeSelector node;
    bool prints_json = false;
  };
  CLI::App& command = *parent.add_subcommand(name, description);
  auto& arguments = CreateArguments<Arguments>(command);
  arguments.node.AddOptions(command);
  command.add_flag("--json", arguments.prints_json, "Print JSON, in raw units");
  SetAction(command, [&arguments, request, print_text]() -> Result<> {
    const Json result = TRY(arguments.node.Call(request));
    if (arguments.prints_json) {
      fmt::print("{}\n", FormatJson(result, 2));
    } else {
      print_text(result);
    }
    return {};
  });
  return command;
}

}  // namespace wutong
