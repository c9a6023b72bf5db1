// Runs LinkFailureScenario, and prints its result. See docs/relays.md.
#include <CLI/CLI.hpp>

#include "sim/link_failure_scenario.h"

int main(int argument_count, char** arguments) {
  using namespace wutong;
  sim::LinkFailureOptions options;
  double duration_seconds = options.duration / 1.0s;
  double change_seconds = options.change_interval / 1.0s;
  double publish_seconds = options.publish_interval / 1.0s;
  int64_t task_cost_us = 0;
  std::string removed_rule;
  bool is_verbose = false;
  bool verifies_files = false;
  CLI::App app("Simulates publishes while some storage nodes lose a part of their links.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed);
  app.add_option("--nodes", options.storage_node_count, "Storage nodes");
  app.add_option("--faulty-nodes", options.faulty_node_count);
  app.add_option("--blocked-share", options.blocked_share, "Of each faulty node's links");
  app.add_flag("--one-way", options.is_one_way, "Block each link in one direction");
  app.add_flag("--controller-links", options.blocks_controller_links, "Block those too");
  app.add_option("--seconds", duration_seconds, "Duration of the fault");
  app.add_option("--change-seconds", change_seconds, "Time between changes of the blocked links");
  app.add_option("--directories", options.directory_count);
  app.add_option("--tasks", options.task_count, "Publishing tasks on each node");
  app.add_option("--publish-seconds", publish_seconds, "Time between a task's publishes");
  app.add_option("--file-size", options.file_size)->transform(CLI::AsSizeValue(false));
  app.add_option("--task-cost-us", task_cost_us, "CPU time of each resumption of a coroutine");
  app.add_option("--remove-rule", removed_rule, "A rule to disable, such as calls_are_relayed");
  app.add_flag("--verify", verifies_files, "Read every acknowledged file at the end");
  app.add_flag("--verbose", is_verbose);
  CLI11_PARSE(app, argument_count, arguments);
  options.duration = std::chrono::round<Duration>(duration_seconds * 1s);
  options.change_interval = std::chrono::round<Duration>(change_seconds * 1s);
  options.publish_interval = std::chrono::round<Duration>(publish_seconds * 1s);
  options.task_cost = task_cost_us * 1us;
  SetLogLevel(is_verbose ? LogLevel::kInfo : LogLevel::kError);

  const ScopedRuleRemoval removal(removed_rule);
  sim::LinkFailureScenario scenario(options);
  std::map<std::string, int64_t> metrics;
  for (const char* name : {"rpc_remote_calls_total", "rpc_route_probes_total",
                           "rpc_route_searches_total", "rpc_route_changes_total"}) {
    metrics[name] = scenario.GetFarm().SumMetric(name);
  }
  const sim::LinkFailureResult result = scenario.RunFault();
  fmt::print(
      "max_seconds={:.2f} p99_seconds={:.2f} rate_percent={:.0f} cpu_percent={:.0f} errors={} "
      "healthy_fences={} faulty_fences={} unavailable_groups={} healthy_demotions={} "
      "faulty_demotions={}",
      result.max_latency / 1.0s, result.p99_latency / 1.0s, result.rate_ratio * 100,
      result.cpu_share * 100, result.healthy_error_count, result.healthy_fence_count,
      result.faulty_fence_count, result.max_unavailable_group_count, result.healthy_demotion_count,
      result.faulty_demotion_count);
  for (const auto& [name, first_value] : metrics) {
    fmt::print(" {}={}", name, scenario.GetFarm().SumMetric(name) - first_value);
  }
  const size_t damaged_count = verifies_files ? scenario.CountDamagedFiles() : 0;
  if (verifies_files) fmt::print(" damaged_files={}", damaged_count);
  fmt::print("\n");
  return damaged_count == 0 ? 0 : 1;
}
