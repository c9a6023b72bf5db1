#include <fmt/chrono.h>

#include "cli/command.h"

namespace wutong::cli {
namespace {

using monitor::Json;

struct InterruptedArguments {
  NodeSelector node;
  bool clears_list = false;
  bool prints_json = false;
};

void PrintFailures(const Json& failures) {
  for (const Json& failure : failures) {
    fmt::print("node {:?}, at {:%F %T}:\n", failure.at("node").get<std::string>(),
               fmt::localtime(failure.at("recovery_time").get<time_t>()));
    for (const Json& file : failure.at("files")) {
      fmt::print("  \"{}\"{}\n", file.at("path").get<std::string>(),
                 file.value("is_synced", false)
                     ? " (synced, may be complete: check before deleting)"
                     : "");
    }
    if (const auto count = failure.at("omitted_count").get<uint64_t>(); count > 0) {
      fmt::print("  and {} more that cannot be listed\n", count);
    }
  }
}

// Joins the records, and the parts of records, of one node and second, and sorts them by time.
Json MergeFailures(const std::vector<Json>& parts) {
  std::map<std::pair<int64_t, std::string>, Json> failures;
  for (const Json& part : parts) {
    const auto [entry, is_new] =
        failures.try_emplace({part.at("recovery_time"), part.at("node")}, part);
    if (is_new) continue;
    Json& failure = entry->second;
    for (const Json& file : part.at("files")) failure["files"].push_back(file);
    failure["omitted_count"] =
        failure.at("omitted_count").get<uint64_t>() + part.at("omitted_count").get<uint64_t>();
  }
  Json merged = Json::array();
  for (auto& [key, failure] : failures) merged.push_back(std::move(failure));
  return merged;
}

Result<> ListInterrupted(const InterruptedArguments& arguments) {
  const std::string command = arguments.clears_list ? "clear_interrupted" : "interrupted";
  std::vector<Json> parts;
  for (std::string position = "0"; !position.empty();) {
    const Json page = TRY(arguments.node.Call(command, Json{{"position", position}}));
    for (const Json& part : page.at("failures")) parts.push_back(part);
    position = page.value("next_position", "");
  }
  PrintResult(MergeFailures(parts), arguments.prints_json, PrintFailures);
  return {};
}

}  // namespace

void AddInterruptedCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "interrupted",
      "List the files whose writers ended without closing them; they may be incomplete");
  auto& arguments = CreateArguments<InterruptedArguments>(command);
  arguments.node.AddOptions(command);
  command.add_flag("--clear", arguments.clears_list,
                   "Then empty the list (root only); the files stay");
  AddJsonFlag(command, arguments.prints_json);
  command.footer("Example:\n  wutong interrupted /farm");
  SetAction(command, [&arguments] { return ListInterrupted(arguments); });
}

}  // namespace wutong::cli
