// Compares, in simulated time, one cold reader of a file with many.

#include <CLI/CLI.hpp>

#include "sim/cold_read_scenario.h"

namespace wutong::sim {
namespace {

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

Result<> CompareReaders(const ColdReadOptions& options, Duration start_spread,
                        size_t slow_node_count) {
  constexpr uint64_t kSlowLinkDivisor = 20;
  ColdReadScenario scenario(options);
  const double one_seconds = ToSeconds(TRY(scenario.MeasureOneReader()));
  for (size_t i = 0; i < slow_node_count; ++i) {
    scenario.GetFarm()
        .GetMachine(options.reader_count - i)
        .GetNetwork()
        .SetBandwidth(options.link_bytes_per_second / kSlowLinkDivisor,
                      options.link_bytes_per_second);
  }
  scenario.StartAllReaders(start_spread);
  const double all_seconds = ToSeconds(TRY(scenario.WaitForReaders()) - start_spread);
  fmt::print(
      "reader_count={} one_reader_seconds={:.3f} all_readers_seconds={:.3f} ratio={:.2f} "
      "replica_copies={:.1f} peer_misses={} peer_exclusions={}\n",
      options.reader_count, one_seconds, all_seconds, all_seconds / one_seconds,
      (1.0 * scenario.GetFarm().SumMetric("cache_replica_received_bytes_total") /
       options.file_size) -
          1,
      scenario.GetFarm().SumMetric("cache_peer_misses_total"),
      scenario.GetFarm().SumMetric("cache_peer_exclusions_total"));
  return {};
}

int RunProgram(int argument_count, char** arguments) {
  ColdReadOptions options;
  int64_t start_spread_ms = 0;
  size_t slow_node_count = 0;
  const CLI::AsSizeValue byte_size(/*kb_is_1000=*/true);
  CLI::App app("Simulates nodes with capped links that all cold-read one file.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed, "The seed");
  app.add_option("--readers", options.reader_count, "Reading nodes")->check(CLI::Range(3, 999));
  app.add_option("--file-size", options.file_size, "The file's size")->transform(byte_size);
  app.add_option("--link-rate", options.link_bytes_per_second, "Bytes per second of each node")
      ->transform(byte_size);
  app.add_option("--memory-budget", options.memory_budget_bytes, "Of each node")
      ->transform(byte_size);
  app.add_option("--cooperative", options.uses_cooperative_cache, "Whether peers serve blocks");
  app.add_option("--start-spread-ms", start_spread_ms,
                 "Readers start over this time; the result counts from its end");
  app.add_option("--slow-nodes", slow_node_count, "Readers that send at 1/20 of the link rate")
      ->check(CLI::Range(0, 3));
  CLI11_PARSE(app, argument_count, arguments);

  SetLogLevel(LogLevel::kError);
  const Result<> result =
      CompareReaders(options, std::chrono::milliseconds(start_spread_ms), slow_node_count);
  if (!result) fmt::print(stderr, "{}\n", DescribeError(result.error()));
  return result ? 0 : 1;
}

}  // namespace
}  // namespace wutong::sim

int main(int argument_count, char** arguments) {
  return wutong::sim::RunProgram(argument_count, arguments);
}
