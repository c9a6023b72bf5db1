// Applies events of a large farm while every node publishes, and prints one line for each.

#include <fmt/ranges.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "sim/farm_scenario.h"

namespace wutong::sim {
namespace {

using EventFunction = Result<> (*)(FarmScenario&, const FarmScenarioOptions&);

Result<> CutPower(FarmScenario& scenario, const std::vector<size_t>& indexes, Duration duration) {
  for (const size_t index : indexes) scenario.CutPower(index);
  scenario.RunFor(duration);
  return {};
}

Result<> StartAllNodes(FarmScenario& scenario, const FarmScenarioOptions& /*options*/) {
  if (!scenario.StartAllNodes()) {
    return MakeError(ErrorCode::kTimeout, "not healthy:{}", scenario.GetFarm().DescribeState());
  }
  scenario.RunFor(2s);
  return {};
}

std::map<std::string, EventFunction> ListEvents() {
  using Options = const FarmScenarioOptions&;
  return {{"none", [](FarmScenario& scenario, Options) { return CutPower(scenario, {}, 5s); }},
          {"node", [](FarmScenario& scenario,
                      Options) { return CutPower(scenario, scenario.SelectStorageNodes(1), 5s); }},
          {"rack",
           [](FarmScenario& scenario, Options options) -> Result<> {
             if (options.rack_count < 4) {
               return MakeError(ErrorCode::kInvalidArgument, "--racks must be at least 4");
             }
             return CutPower(scenario, scenario.ListNodesOfRack(), 10s);
           }},
          {"tenth",
           [](FarmScenario& scenario, Options options) {
             return CutPower(scenario, scenario.SelectStorageNodes(options.storage_node_count / 10),
                             15s);
           }},
          {"weekend",
           [](FarmScenario& scenario, Options options) -> Result<> {
             const auto indexes = scenario.SelectStorageNodes(options.storage_node_count / 3);
             TRY(scenario.BeginMaintenance(indexes));
             return CutPower(scenario, indexes, 10s);
           }},
          {"churn",
           [](FarmScenario& scenario, Options options) -> Result<> {
             if (options.ephemeral_node_count == 0) {
               return MakeError(ErrorCode::kInvalidArgument, "--ephemeral-nodes is 0");
             }
             scenario.ReplaceEphemeralNodes(200, 15s);
             return {};
           }},
          {"farm",
           [](FarmScenario& scenario, Options options) {
             for (size_t index = 0; index < scenario.GetFarm().GetNodeCount(); ++index) {
               scenario.CutPower(index);
             }
             return StartAllNodes(scenario, options);
           }},
          {"start", StartAllNodes}};
}

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Result<> MeasureEvent(FarmScenario& scenario, const FarmScenarioOptions& options,
                      const std::string& name) {
  SimulatedFarm& farm = scenario.GetFarm();
  const Epoch first_epoch = farm.GetLatestMap().epoch;
  const Duration start_time = farm.GetSimulator().GetTime();
  const double start_cpu_seconds = GetCpuSeconds();
  const int64_t first_declaration_count = farm.SumMetric("footprint_declarations_total");
  TRY(ListEvents().at(name)(scenario, options));

  const PublishStatistics publishes = scenario.EndPeriod();
  const auto to_percent = [](size_t count, size_t total) {
    return 100.0 * count / std::max<size_t>(total, 1);
  };
  const cluster::ClusterMap& map = farm.GetLatestMap();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(
      "{}: seconds={:.1f} publishes={} p99_ms={:.1f} max_ms={} over_1s={:.2f}% blocked={:.2f}% "
      "unavailable_groups={:.2f}% unreplayed_logs={} epochs={} declarations={} "
      "cpu_seconds={:.1f} peak_mib={}\n",
      name, (farm.GetSimulator().GetTime() - start_time) / 1.0s, publishes.count,
      publishes.p99_latency / 1.0ms, publishes.max_latency / 1ms,
      to_percent(publishes.slow_count, publishes.count),
      to_percent(publishes.blocked_count, publishes.count),
      to_percent(std::ranges::count(map.groups, false, &cluster::GroupRecord::IsWritable),
                 map.groups.size()),
      std::ranges::count_if(map.incarnations,
                            [&](const auto& entry) {
                              return !map.IsLive(entry.first) && map.MayHoldLocks(entry.first);
                            }),
      map.epoch - first_epoch,
      farm.SumMetric("footprint_declarations_total") - first_declaration_count,
      GetCpuSeconds() - start_cpu_seconds, usage.ru_maxrss / 1024);
  std::fflush(stdout);
  return {};
}

Result<> RunEvents(const FarmScenarioOptions& options, const std::vector<std::string>& events) {
  FarmScenario scenario(options);
  scenario.RunFor(5s);  // Stripes the directories.
  scenario.EndPeriod();
  for (const std::string& event : events) TRY(MeasureEvent(scenario, options, event));
  TRY(StartAllNodes(scenario, options));
  scenario.VerifyAllFiles();
  const std::vector<std::string>& errors = scenario.GetErrors();
  if (!errors.empty()) {
    return MakeError(ErrorCode::kCorrupt, "{} errors; the first: {}", errors.size(),
                     errors.front());
  }
  fmt::print("Every acknowledged file has its contents.\n");
  return {};
}

int RunProgram(int argument_count, char** arguments) {
  FarmScenarioOptions options;
  std::vector<std::string> events;
  CLI::App app("Simulates events of a large farm while every node publishes and reads files.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed, "The seed");
  app.add_option("--storage-nodes", options.storage_node_count, "Nodes with a disk")
      ->check(CLI::Range(10, 1000));
  app.add_option("--ephemeral-nodes", options.ephemeral_node_count, "Nodes without one")
      ->check(CLI::Range(0, 2000));
  app.add_option("--racks", options.rack_count, "With 0, each node is its own failure domain")
      ->check(CLI::Validator(CLI::Range(0, 0)) | CLI::Range(3, 1000));
  app.add_option("--replicas", options.replica_count, "Of each group")->check(CLI::Range(2, 3));
  app.add_option("--directories", options.directory_count, "Shared by the nodes")
      ->check(CLI::PositiveNumber);
  app.add_option("--rate", options.publishes_per_second, "Publishes per second of all nodes")
      ->check(CLI::PositiveNumber);
  app.add_option("--file-size", options.file_size, "Of each publish, in bytes");
  app.add_option("EVENT", events, "See docs/maintenance.md")
      ->check(CLI::IsMember(ListEvents()))
      ->required();
  CLI11_PARSE(app, argument_count, arguments);

  SetLogLevel(LogLevel::kError);
  const Result<> result = RunEvents(options, events);
  if (!result) fmt::print(stderr, "{}\n", DescribeError(result.error()));
  return result ? 0 : 1;
}

}  // namespace
}  // namespace wutong::sim

int main(int argument_count, char** arguments) {
  return wutong::sim::RunProgram(argument_count, arguments);
}
