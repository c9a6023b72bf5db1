#include <fmt/chrono.h>

#include <ranges>

#include "cli/command.h"
#include "daemon/json_codec.h"
#include "daemon/mount_lookup.h"

namespace wutong::cli {
namespace {

using monitor::Json;

struct InterruptedArguments {
  NodeSelector node;
  bool clears_list = false;
  std::vector<std::string> released_paths;
  bool prints_json = false;
};

std::string_view DescribeState(const Json& file) {
  if (file.value("has_lost_writes", false)) return " (lost writes: delete, rewrite or release it)";
  return file.value("is_synced", false) ? " (synced, may be complete: check before deleting)" : "";
}

void PrintFailures(const Json& failures) {
  for (const Json& failure : failures) {
    fmt::print("node {:?}, at {:%F %T}:\n", failure.at("node").get<std::string>(),
               fmt::localtime(failure.at("recovery_time").get<time_t>()));
    for (const Json& file : failure.at("files")) {
      fmt::print("  \"{}\"{}\n", file.at("path").get<std::string>(), DescribeState(file));
    }
    if (const auto count = failure.at("omitted_count").get<uint64_t>(); count > 0) {
      fmt::print("  and {} more that cannot be listed\n", count);
    }
  }
}

using FailureMap = std::map<std::pair<int64_t, std::string>, Json>;  // By time and node.

// One crash can record a file twice: in the log's recovery, and in the node's next process. This
// keeps each node's latest entry for a path, with the worst state of all its entries.
void RemoveRepeatedFiles(FailureMap& failures) {
  std::map<std::pair<std::string, std::string>, Json*> latest_files;  // By node and path.
  for (auto& [key, failure] : failures | std::views::reverse) {
    for (Json& file : failure.at("files")) {
      const auto [entry, is_new] = latest_files.try_emplace({key.second, file.at("path")}, &file);
      if (is_new) continue;
      Json& latest = *entry->second;
      if (!file.value("is_synced", false)) latest["is_synced"] = false;
      if (file.value("has_lost_writes", false)) latest["has_lost_writes"] = true;
      file = nullptr;
    }
  }
  for (auto& [key, failure] : failures) {
    std::erase(failure.at("files").get_ref<Json::array_t&>(), Json());
  }
  std::erase_if(failures, [](const auto& entry) {
    return entry.second.at("files").empty() && entry.second.at("omitted_count") == 0;
  });
}

// Joins the records, and the parts of records, of one node and second, and sorts them by time.
Json MergeFailures(const std::vector<Json>& parts) {
  FailureMap failures;
  for (const Json& part : parts) {
    const auto [entry, is_new] =
        failures.try_emplace({part.at("recovery_time"), part.at("node")}, part);
    if (is_new) continue;
    Json& failure = entry->second;
    for (const Json& file : part.at("files")) failure["files"].push_back(file);
    failure["omitted_count"] =
        failure.at("omitted_count").get<uint64_t>() + part.at("omitted_count").get<uint64_t>();
  }
  RemoveRepeatedFiles(failures);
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

Result<> ReleaseFile(const std::string& given_path) {
  std::error_code error;
  const host::Path path = std::filesystem::canonical(given_path, error);
  if (error || !std::filesystem::is_regular_file(path, error)) {
    return MakeError(ErrorCode::kInvalidArgument, "{}",
                     error ? error.message() : "not a regular file");
  }
  const daemon::MountEntry mount = TRY(daemon::FindMount(path));
  const std::string cluster_path = (mount.root / mount.relative_path).lexically_normal();
  const Json reply = TRY(daemon::CallNode(mount.runtime_directory, "release_lost_writes",
                                          daemon::EncodeAsJson(cluster_path)));
  fmt::print("{:?} {}\n", given_path,
             reply.at("had_lost_writes").get<bool>() ? "is released" : "has no lost writes");
  return {};
}

Result<> ReleaseFiles(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    if (const Result<> result = ReleaseFile(path); !result) {
      return MakeError(result.error().code, "cannot release {:?}: {}", path,
                       DescribeError(result.error()));
    }
  }
  return {};
}

}  // namespace

void AddInterruptedCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "interrupted",
      "List the files whose writers ended without closing them; they may be incomplete");
  auto& arguments = CreateArguments<InterruptedArguments>(command);
  arguments.node.AddOptions(command);
  command.add_flag(
      "--clear", arguments.clears_list,
      "Then empty the list, except for files with lost writes (root only); the files stay");
  AddJsonFlag(command, arguments.prints_json);
  command
      .add_option("--release", arguments.released_paths,
                  "Accept the contents of these files with lost writes, so that they can be "
                  "renamed and linked again (root only)")
      ->type_name("FILE")
      ->excludes("--clear", "--json", "--config", "MOUNT_POINT");
  command.footer(
      "Examples:\n  wutong interrupted /farm\n  wutong interrupted --release "
      "/farm/logs/render.log");
  SetAction(command, [&arguments] {
    return arguments.released_paths.empty() ? ListInterrupted(arguments)
                                            : ReleaseFiles(arguments.released_paths);
  });
}

}  // namespace wutong::cli
