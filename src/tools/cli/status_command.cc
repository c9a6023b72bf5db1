#include <fmt/chrono.h>
#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "cli/command.h"
#include "cli/progress_bar.h"

namespace wutong::cli {
namespace {

constexpr Duration kWatchInterval = 2s;

struct StatusArguments {
  NodeSelector node;
  bool prints_json = false;
  bool watches = false;
};

void PrintRow(std::string_view label, std::string_view text) {
  fmt::print("{:<11} {}\n", label, text);
}

void PrintHealth(const monitor::Json& status) {
  const std::string health = status.at("health");
  const Color color = health == "ok"         ? Color::kGreen
                      : health == "degraded" ? Color::kYellow
                                             : Color::kRed;
  PrintRow("health", Colorize(health, color));
  for (const monitor::Json& warning : status.at("warnings")) {
    fmt::print("  {} {}\n  {:<18} remedy: {}\n",
               Colorize(fmt::format("{:<18}", warning.value("code", "")),
                        warning.at("severity") == "critical" ? Color::kRed : Color::kYellow),
               warning.value("detail", ""), "", warning.value("remedy", ""));
  }
}

void PrintNodeSummary(const monitor::Json& nodes) {
  std::map<std::string, size_t> counts_by_state;
  size_t controller_count = 0;
  size_t running_controller_count = 0;
  for (const monitor::Json& node : nodes) {
    ++counts_by_state[node.at("state")];
    controller_count += node.value("is_controller", false);
    running_controller_count += node.value("is_controller", false) && node.at("state") == "up";
  }
  if (counts_by_state.contains("unknown")) {
    std::string text = fmt::format("{} in all", nodes.size());
    for (const auto& [state, count] : counts_by_state) text += fmt::format(", {} {}", count, state);
    return PrintRow("nodes", text);
  }
  std::string text = fmt::format("{} of {} up", counts_by_state["up"], nodes.size());
  for (const auto& [state, count] : counts_by_state) {
    if (state != "up") text += fmt::format(", {} {}", count, state);
  }
  PrintRow("nodes", fmt::format("{}; {} of {} controllers up", text, running_controller_count,
                                controller_count));
}

void PrintResync(const monitor::Json& resync) {
  const uint64_t copied_bytes = resync.at("copied_bytes");
  const uint64_t total_bytes = copied_bytes + resync.at("remaining_bytes").get<uint64_t>();
  if (resync.at("replica_count") == 0) return;
  if (copied_bytes == total_bytes) {
    return PrintRow("resync", fmt::format("{} replicas; the size is unknown",
                                          resync.value("replica_count", 0)));
  }
  const monitor::Json& seconds = resync.at("remaining_seconds");
  PrintRow("resync",
           fmt::format("{} {} of {}, {}/s{}", FormatFractionBar(1.0 * copied_bytes / total_bytes),
                       config::FormatApproximateBytes(copied_bytes),
                       config::FormatApproximateBytes(total_bytes),
                       config::FormatApproximateBytes(resync.at("bytes_per_second")),
                       seconds.is_null() ? "" : ", " + FormatSeconds(seconds) + " left"));
}

void PrintCluster(const monitor::Json& status) {
  PrintNodeSummary(status.at("nodes"));
  std::string controller = status.at("active_controller");
  for (const monitor::Json& node : status.at("nodes")) {
    if (node.at("address") == controller) controller = node.at("name");
  }
  PrintRow("controller",
           fmt::format("{}, epoch {}", controller, status.value("epoch", uint64_t{})));
  PrintRow("space", fmt::format("{} used of {}, with {} replicas",
                                FormatReportedBytes(status.at("used_bytes")),
                                config::FormatApproximateBytes(status.at("capacity_bytes")),
                                status.value("replica_count", 0)));
  PrintRow("groups", fmt::format("{}, {} degraded, {} unavailable", status.value("group_count", 0),
                                 status.value("degraded_group_count", 0),
                                 status.at("unavailable_groups").size()));
  PrintResync(status.at("resync"));
}

void PrintStatus(const monitor::Json& status) {
  PrintHealth(status);
  if (status.contains("nodes")) PrintCluster(status);
  const monitor::Json& node = status.at("this_node");
  PrintRow("this node",
           node.value("name", "") +
               (node.at("has_lease") ? "" : ", without a lease: its mount is stalled"));
  if (node.contains("clock_warning")) {
    PrintRow("clock", Colorize(node.value("clock_warning", ""), Color::kYellow));
  }
  if (node.contains("priority_warning")) {
    PrintRow("priority", Colorize(node.value("priority_warning", ""), Color::kYellow));
  }
  PrintRow("web page", node.at("web_url").is_null() ? node.value("web_error", "disabled")
                                                    : node.value("web_url", ""));
}

// Keeps running through errors, because the node may be restarting.
[[noreturn]] void WatchStatus(const host::Path& runtime_directory, bool prints_json) {
  for (;; std::this_thread::sleep_for(kWatchInterval)) {
    const Result<monitor::Json> status = daemon::CallNode(runtime_directory, "status");
    if (prints_json) {
      fmt::print("{}\n", monitor::FormatJson(
                             status ? *status : monitor::Json{{"error", status.error().message}}));
    } else {
      fmt::print("{}{:%F %T}\n", isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[J" : "\n",
                 fmt::localtime(std::time(nullptr)));
      status ? PrintStatus(*status) : PrintRow("error", status.error().message);
    }
    std::fflush(stdout);
  }
}

Result<> RunStatus(const StatusArguments& arguments) {
  if (arguments.watches) {
    WatchStatus(TRY(arguments.node.FindRuntimeDirectory()), arguments.prints_json);
  }
  PrintResult(TRY(arguments.node.Call("status")), arguments.prints_json, PrintStatus);
  return {};
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("status", "Show the health of the cluster");
  auto& arguments = CreateArguments<StatusArguments>(command);
  arguments.node.AddOptions(command);
  AddJsonFlag(command, arguments.prints_json);
  command.add_flag("--watch", arguments.watches, "Refresh every 2 s; JSON is one line each time");
  command.footer("Examples:\n  wutong status /farm\n  wutong status --watch");
  SetAction(command, [&arguments] { return RunStatus(arguments); });

  AddQueryCommand(app, "web", "Print a link to the web page that also shows directory names", "web",
                  [](const monitor::Json& link) { fmt::print("{}\n", link.value("url", "")); })
      .footer(
          "Only for root and the node's own user. The link works until the node restarts.\n\n"
          "Example:\n  sudo wutong web /farm");
}

}  // namespace wutong::cli
