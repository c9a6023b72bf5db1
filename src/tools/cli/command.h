// What the files that define commands share.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "config/node_config.h"
#include "daemon/admin_client.h"

namespace wutong::cli {

void AddInitCommand(CLI::App& app);
void AddJoinCommand(CLI::App& app);
void AddTokenCommand(CLI::App& app);
void AddMountCommands(CLI::App& app);
void AddStatusCommand(CLI::App& app);
void AddStatsCommand(CLI::App& app);
void AddTopCommand(CLI::App& app);
void AddDfCommand(CLI::App& app);
void AddDuCommand(CLI::App& app);
void AddInfoCommand(CLI::App& app);
void AddDoctorCommand(CLI::App& app);
void AddNodeCommands(CLI::App& app);
void AddDiskCommands(CLI::App& app);
void AddReplicaCountCommand(CLI::App& app);
void AddLocalCommands(CLI::App& app);
void AddRemoveCommand(CLI::App& app);
void AddFsckCommand(CLI::App& app);
void AddAcceptLossCommand(CLI::App& app);
void AddInterruptedCommand(CLI::App& app);

// Runs `action` when `command` is chosen. An error is printed, and the exit code is 1.
void SetAction(CLI::App& command, std::function<Result<>()> action);

// Prints DescribeUnsavedWrites, and ends the command with the exit code 3.
[[noreturn]] void ExitWithUnsavedWrites(std::string_view node_names);
std::string DescribeUnsavedWrites(std::string_view node_names);
// A validator for a path whose empty value would select a default.
std::string CheckNotEmpty(const std::string& path);

// Returns a default-constructed T that lives as long as `command`, for its options to fill.
template <typename T>
T& CreateArguments(CLI::App& command) {
  const auto arguments = std::make_shared<T>();
  command.preparse_callback([arguments](size_t /*remaining_count*/) {});
  return *arguments;
}

void AddConfigOption(CLI::App& command, std::string& config_path);
void AddSettingsOption(CLI::App& command, std::vector<std::string>& settings);
// Accepts a number with a unit from seconds to weeks, such as "90m", "1.5 h" or "7 days".
void AddAgeOption(CLI::App& command, const std::string& name, std::optional<double>& seconds,
                  const std::string& description);
void AddJsonFlag(CLI::App& command, bool& prints_json);
void PrintResult(const monitor::Json& result, bool prints_json,
                 const std::function<void(const monitor::Json&)>& print_text);

enum class Color : uint8_t { kRed = 31, kGreen = 32, kYellow = 33 };
// Returns `text` unchanged unless standard output is a terminal and NO_COLOR is unset.
std::string Colorize(const std::string& text, Color color);

// Selects a node of this machine by one of its mounts or by its configuration file.
struct NodeSelector {
  void AddOptions(CLI::App& command);
  Result<host::Path> FindRuntimeDirectory() const;
  Result<monitor::Json> Call(std::string_view command,
                             monitor::Json arguments = monitor::Json::object()) const;

  std::string mount_point;
  std::string config_path;
};

// Waits until the node, or its disk, has no replicas and every group is healthy.
Result<> WaitUntilDrained(const NodeSelector& selector, const std::string& node_name,
                          const std::optional<std::string>& disk_path = {});

// Adds a command that sends `request` to a node, and prints the result with `print_text`, or as
// JSON with --json.
CLI::App& AddQueryCommand(CLI::App& parent, const std::string& name, const std::string& description,
                          std::string request,
                          std::function<void(const monitor::Json&)> print_text);

// Formats a byte count of a node's reply, in which null means unknown.
std::string FormatReportedBytes(const monitor::Json& byte_count);

}  // namespace wutong::cli
