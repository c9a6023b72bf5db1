#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "daemon/json_codec.h"
#include "monitor/activity.h"

namespace wutong::cli {
namespace {

struct StatsArguments {
  NodeSelector node;
  bool prints_json = false;
  bool watches = false;
  std::optional<uint32_t> line_count;
};

void PrintMetrics(const monitor::Json& metrics) {
  for (const auto& [name, value] : metrics.items()) {
    fmt::print("{:<52} {:>16}\n", name, value.get<int64_t>());
  }
}

Result<monitor::ActivityReport> QueryTotals(const host::Path& runtime_directory) {
  return daemon::DecodeFromJson<monitor::ActivityReport>(
      TRY(daemon::CallNode(runtime_directory, "activity")));
}

std::string FormatLatency(double seconds) {
  if (seconds == 0) return "-";
  if (seconds < 1e-3) return fmt::format("{:.0f} us", seconds * 1e6);
  return seconds < 1 ? fmt::format("{:.1f} ms", seconds * 1e3) : fmt::format("{:.1f} s", seconds);
}

void PrintRates(const monitor::Json& activity, bool prints_header) {
  constexpr std::string_view kRow = "{:>8} {:>7} {:>10} {:>10} {:>9} {:>9} {:>7} {:>7} {:>4}\n";
  if (prints_header) {
    fmt::print(kRow, "REQUESTS", "PUBLISH", "READ", "WRITTEN", "CLOSE p50", "CLOSE p99", "CALLS",
               "FLUSHES", "CPU");
  }
  const auto get_rate = [&](const char* name) {
    return std::lround(activity.at("per_second").at(name).get<double>());
  };
  const monitor::Json& close = activity.at("operations").at("close");
  fmt::print(kRow, get_rate("requests"), get_rate("publishes"),
             config::FormatApproximateBytes(get_rate("read_bytes")),
             config::FormatApproximateBytes(get_rate("written_bytes")),
             FormatLatency(close.at("p50_seconds")), FormatLatency(close.at("p99_seconds")),
             get_rate("calls"), get_rate("flushes"),
             fmt::format("{}%", get_rate("cpu_microseconds") / 10'000));
}

Result<> WatchRates(const StatsArguments& arguments) {
  constexpr uint32_t kHeaderInterval = 22;
  const host::Path runtime_directory = TRY(arguments.node.FindRuntimeDirectory());
  monitor::ActivityReport previous = TRY(QueryTotals(runtime_directory));
  for (uint32_t line = 0; line != arguments.line_count; ++line) {
    std::this_thread::sleep_for(1s);
    const monitor::ActivityReport totals = TRY(QueryTotals(runtime_directory));
    if (!std::ranges::equal(totals.counters, previous.counters, std::greater_equal())) {
      return MakeError(ErrorCode::kUnavailable, "the node has restarted");
    }
    const monitor::Json activity = monitor::ConvertRatesToJson(
        monitor::SubtractTotals(totals, std::exchange(previous, totals)));
    if (arguments.prints_json) {
      fmt::print("{}\n", monitor::FormatJson(activity));
    } else {
      PrintRates(activity, line % kHeaderInterval == 0);
    }
    std::fflush(stdout);
  }
  return {};
}

}  // namespace

void AddStatsCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("stats", "Show the counters and gauges of one node");
  auto& arguments = CreateArguments<StatsArguments>(command);
  arguments.node.AddOptions(command);
  AddJsonFlag(command, arguments.prints_json);
  CLI::Option* watch = command.add_flag("--watch", arguments.watches,
                                        "Print one line of rates and latencies every second");
  command.add_option("--count", arguments.line_count, "Stop after N lines")
      ->type_name("N")
      ->needs(watch);
  command.footer("Examples:\n  wutong stats /farm --watch\n  wutong stats /farm --json");
  SetAction(command, [&arguments]() -> Result<> {
    if (arguments.watches) return WatchRates(arguments);
    PrintResult(TRY(arguments.node.Call("stats")), arguments.prints_json, PrintMetrics);
    return {};
  });
}

}  // namespace wutong::cli
