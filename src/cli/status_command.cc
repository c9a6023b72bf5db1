#include <fmt/format.h>

#include "cli/command.h"

namespace wutong {
namespace {

constexpr size_t kMaxListedNodeCount = 10;

void PrintNodeSummary(const Json& nodes) {
  std::map<std::string, std::vector<std::string>> names_by_state;
  for (const Json& node : nodes) names_by_state[node.at("state")].push_back(node.at("name"));
  fmt::print("nodes       {} of {} up\n", names_by_state["up"].size(), nodes.size());
  names_by_state.erase("up");
  for (const auto& [state, names] : names_by_state) {
    const size_t count = std::min(names.size(), kMaxListedNodeCount);
    fmt::print("            {} {}: {}{}\n", names.size(), state,
               fmt::join(names.begin(), names.begin() + count, ", "),
               count < names.size() ? ", ..." : "");
  }
}

void PrintStatus(const Json& status) {
  fmt::print("health      {}\n", status.at("health").get<std::string>());
  if (status.contains("reason")) fmt::print("reason      {}\n", status.value("reason", ""));
  if (!status.contains("nodes")) return;
  PrintNodeSummary(status.at("nodes"));
  fmt::print("controller  {}, epoch {}\n", status.value("active_controller", ""),
             status.at("epoch").get<uint64_t>());
  fmt::print("space       {} used of {}, with {} replicas\n",
             FormatApproximateBytes(status.at("used_bytes")),
             FormatApproximateBytes(status.at("capacity_bytes")), status.value("replica_count", 0));
  fmt::print("groups      {}, {} degraded, {} unavailable\n", status.value("group_count", 0),
             status.value("degraded_group_count", 0), status.at("unavailable_groups").size());
  if (const Json& recoveries = status.at("pending_recoveries"); !recoveries.empty()) {
    fmt::print("recovery    {} logs to replay\n", recoveries.size());
  }
  if (const Json& resync = status.at("resync"); resync.at("remaining_bytes") != 0) {
    fmt::print("resync      {} remaining at {}/s\n",
               FormatApproximateBytes(resync.at("remaining_bytes")),
               FormatApproximateBytes(resync.at("bytes_per_second")));
  }
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  AddQueryCommand(app, "status", "Show the health of the cluster", "status", PrintStatus)
      .footer("Example:\n  wutong status /farm");
}

}  // namespace wutong
