// Prototype: runs LinkFailureScenario. WUTONG_PROTOTYPE selects the mechanisms.
#include <CLI/CLI.hpp>

#include "sim/link_failure_scenario.h"

int main(int argument_count, char** arguments) {
  using namespace wutong;
  sim::LinkFailureOptions options;
  int seconds = 40;
  int change_ms = 10000;
  int publish_ms = 200;
  bool is_verbose = false;
  bool verifies_files = false;
  bool kills_node = false;
  double spike_probability = 0;
  CLI::App app;
  app.add_flag("--kill", kills_node);
  app.add_option("--spikes", spike_probability);
  app.add_option("--seed", options.seed);
  app.add_option("--nodes", options.storage_node_count);
  app.add_option("--faulty", options.faulty_node_count);
  app.add_option("--share", options.blocked_share);
  app.add_option("--directories", options.directory_count);
  app.add_option("--seconds", seconds);
  app.add_option("--change-ms", change_ms);
  app.add_option("--publish-ms", publish_ms);
  app.add_flag("--one-way", options.is_one_way);
  app.add_flag("--controller-links", options.blocks_controller_links);
  app.add_flag("--verbose", is_verbose);
  app.add_flag("--verify", verifies_files);
  CLI11_PARSE(app, argument_count, arguments);
  options.duration = seconds * 1s;
  options.change_interval = change_ms * 1ms;
  options.publish_interval = publish_ms * 1ms;
  SetLogLevel(is_verbose ? LogLevel::kInfo : LogLevel::kError);
  sim::LinkFailureScenario scenario(options);
  sim::SimulatedFarm& farm = scenario.GetFarm();
  const std::vector<std::string> metrics{"rpc_remote_calls_total", "prototype_relayed",
                                         "prototype_probes", "prototype_switches",
                                         "prototype_samples"};
  std::map<std::string, int64_t> first_values;
  for (const auto& name : metrics) first_values[name] = farm.SumMetric(name);
  const Epoch first_epoch = farm.GetLatestMap().epoch;
  farm.GetSimulator().GetNetwork().GetOptions().spike_probability = spike_probability;
  const auto kill_node = [](sim::SimulatedFarm& farm) -> Task<> {
    co_await Sleep(15s + 100ms);
    farm.KillNode(farm.GetNodeCount() - 1, /*is_power_loss=*/true);
  };
  if (kills_node) farm.GetMachine(0).GetScope().Spawn(kill_node(farm));
  const sim::LinkFailureResult result = scenario.RunFault();
  size_t demoted_counts[2] = {};
  for (const auto& [id, node] : farm.GetLatestMap().nodes) {
    demoted_counts[scenario.IsFaulty(farm.GetIndex(id))] += node.slowness.IsSlow();
  }
  fmt::print(
      "max={:.1f} p99={:.2f} rate={:.0f}% errors={} fences(h/f)={}/{} unavailable={} "
      "demoted(h/f)={}/{} epochs={}",
      result.max_latency / 1.0s, result.p99_latency / 1.0s, result.rate_ratio * 100,
      result.healthy_error_count, result.healthy_fence_count, result.faulty_fence_count,
      result.max_unavailable_group_count, demoted_counts[0], demoted_counts[1],
      farm.GetLatestMap().epoch - first_epoch);
  for (const auto& name : metrics) {
    fmt::print(" {}={}", name.substr(name.find('_') + 1),
               farm.SumMetric(name) - first_values[name]);
  }
  if (verifies_files) fmt::print(" damaged={}", scenario.CountDamagedFiles());
  fmt::print("\n");
  std::fflush(stdout);
  std::_Exit(0);
}
