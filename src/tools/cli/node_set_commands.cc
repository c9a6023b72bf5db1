#include "cli/node_set_commands.h"

#include <fmt/ranges.h>

#include <thread>

#include "cli/progress_bar.h"

namespace wutong::cli {
namespace {

using monitor::Json;

constexpr Duration kPollInterval = 250ms;

struct NodeSet {
  // Moves a final path from `names` to `selector`.
  Result<> SeparateMountPoint() {
    if (!names.empty() &&
        (names.back().contains('/') || names.back() == "." || names.back() == "..")) {
      if (*config_option) {
        return MakeError(ErrorCode::kInvalidArgument, "MOUNT_POINT excludes --config");
      }
      selector.mount_point = names.back();
      names.pop_back();
    }
    if (!names.empty() || !domains.empty()) return {};
    return MakeError(ErrorCode::kInvalidArgument, "name at least one node of 'wutong node list'");
  }

  Result<Json> Call(std::string_view command, Json arguments = Json::object()) const {
    if (!names.empty()) arguments["names"] = fmt::to_string(fmt::join(names, ","));
    if (!domains.empty()) arguments["domains"] = fmt::to_string(fmt::join(domains, ","));
    return selector.Call(command, std::move(arguments));
  }

  std::vector<std::string> names;
  std::vector<std::string> domains;
  NodeSelector selector;
  const CLI::Option* config_option = nullptr;
};

enum class Selection : uint8_t { kNames, kNamesOrDomains };

CLI::App& AddCommand(CLI::App& parent, const char* name, const char* description,
                     Selection selection, std::function<Result<>(const NodeSet&)> action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  auto& nodes = CreateArguments<NodeSet>(command);
  command
      .add_option("NAME", nodes.names,
                  "The nodes, as in 'wutong node list'. A final path is a mount point, whose node "
                  "is asked")
      ->required(selection == Selection::kNames);
  if (selection == Selection::kNamesOrDomains) {
    command.add_option("--domain", nodes.domains, "Every node with this failure_domain")
        ->type_name("RACK")
        ->allow_extra_args(false);
  }
  AddConfigOption(command, nodes.selector.config_path);
  nodes.config_option = command.get_option("--config");
  command.footer(fmt::format("Example:\n  sudo wutong node {} render017 render018", name));
  SetAction(command, [&nodes, action = std::move(action)]() -> Result<> {
    TRY(nodes.SeparateMountPoint());
    return action(nodes);
  });
  return command;
}

// Earlier releases have only the commands for one node.
Result<> SetDraining(const NodeSet& nodes, const std::string& command, bool waits) {
  TRY(nodes.names.size() == 1 ? nodes.selector.Call(command, {{"name", nodes.names.front()}})
                              : nodes.Call(command + "-nodes"));
  if (!waits) return {};
  for (const std::string& name : nodes.names) TRY(WaitUntilDrained(nodes.selector, name));
  return {};
}

Result<> RemoveNodes(const NodeSet& nodes) {
  if (nodes.names.size() > 1) TRY(nodes.Call("check-removal"));
  for (const std::string& name : std::set(nodes.names.begin(), nodes.names.end())) {
    TRY(nodes.selector.Call("remove", {{"name", name}}));
  }
  return {};
}

std::string DescribeNodeCount(const Json& assessment) {
  const uint64_t count = assessment.at("node_count");
  return count == 1 ? "The node" : fmt::format("The {} nodes", count);
}

Result<> CheckStop(const NodeSet& nodes) {
  const Json assessment = TRY(nodes.Call("assess-stop"));
  std::vector<std::string> reasons = assessment.at("obstacles");
  if (const uint64_t count = assessment.at("dependent_group_count"); count > 0) {
    reasons.push_back(fmt::format(
        "{} groups would have no complete replica{}", count,
        reasons.empty() ? "; 'wutong node maintenance' copies them to other nodes" : ""));
  }
  if (!reasons.empty()) {
    return MakeError(ErrorCode::kConflict, "not ok to stop: {}", fmt::join(reasons, "; "));
  }
  fmt::print("{} can be stopped.\n", DescribeNodeCount(assessment));
  return {};
}

Result<> WaitUntilVacated(const NodeSet& nodes) {
  ProgressBar progress("copying", "groups");
  std::vector<std::string> printed_obstacles;
  for (uint64_t total_count = 0;; std::this_thread::sleep_for(kPollInterval)) {
    const Result<Json> assessment = nodes.Call("assess-stop");
    // A copy can take hours, in which a controller may fail over.
    if (!assessment && assessment.error().code == ErrorCode::kTimeout) continue;
    TRY(assessment);
    if (const std::vector<std::string> names = assessment->at("names_in_service"); !names.empty()) {
      return MakeError(ErrorCode::kConflict,
                       "the maintenance of {} has ended, as after a restart; repeat this command",
                       fmt::join(names, ", "));
    }
    const std::vector<std::string> obstacles = assessment->at("obstacles");
    const uint64_t count = assessment->at("dependent_group_count");
    if (obstacles.empty() && count == 0 && assessment->at("replica_count") == 0) {
      progress.Erase();
      fmt::print("{} can be powered off.\n", DescribeNodeCount(*assessment));
      return {};
    }
    if (std::exchange(printed_obstacles, obstacles) != obstacles && !obstacles.empty()) {
      progress.Erase();
      fmt::print(stderr, "Waiting: {}\n", fmt::join(obstacles, "; "));
    }
    if (total_count == 0 && count > 0) {
      fmt::print(stderr, "Copying {} groups to other nodes.\n", count);
    }
    total_count = std::max(total_count, count);
    progress.Update(total_count - count, total_count);
  }
}

void AddMaintenanceCommand(CLI::App& parent) {
  constexpr uint32_t kMaxHourCount = 24 * 365;
  struct Arguments {
    uint32_t hour_count = 96;
    bool ends = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto set_maintenance = [arguments](const NodeSet& nodes) -> Result<> {
    const std::chrono::seconds duration =
        std::chrono::hours(arguments->ends ? 0 : arguments->hour_count);
    TRY(nodes.Call("set-maintenance", {{"duration_seconds", std::to_string(duration.count())}}));
    return arguments->ends ? Result<>() : WaitUntilVacated(nodes);
  };
  CLI::App& command = AddCommand(parent, "maintenance",
                                 "Prepare nodes to be powered off together, with no backfill",
                                 Selection::kNamesOrDomains, set_maintenance);
  command.add_option("--hours", arguments->hour_count, "Backfill a node that is still off by then")
      ->check(CLI::Range(1U, kMaxHourCount))
      ->capture_default_str();
  command.add_flag("--end", arguments->ends, "End the maintenance; a node's next start does too")
      ->excludes("--hours");
}

}  // namespace

void AddNodeSetCommands(CLI::App& parent) {
  AddCommand(parent, "ok-to-stop", "Exit with 1 unless these nodes can be off together",
             Selection::kNamesOrDomains, CheckStop);
  AddMaintenanceCommand(parent);
  const auto waits = std::make_shared<bool>();
  AddCommand(parent, "drain", "Move the replicas of nodes to other nodes", Selection::kNames,
             [waits](const NodeSet& nodes) { return SetDraining(nodes, "drain", *waits); })
      .add_flag("--wait", *waits, "Return once they have no replicas and no group is degraded");
  AddCommand(parent, "undrain", "Let drained nodes store replicas again", Selection::kNames,
             [](const NodeSet& nodes) { return SetDraining(nodes, "undrain", /*waits=*/false); });
  AddCommand(parent, "remove", "Delete nodes that are down, and revoke their keys",
             Selection::kNames, RemoveNodes);
}

}  // namespace wutong::cli
