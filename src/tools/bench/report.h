#pragma once

#include <string>
#include <utility>
#include <vector>

#include "bench/phase.h"

namespace wutong::bench {

// The numeric fields of a run's JSON line, in order.
struct Report {
  void AddValue(std::string key, double value) { values.emplace_back(std::move(key), value); }
  void AddMainPhase(const PhaseResult& phase) {
    AddValue("per_second", phase.GetRate());
    AddValue("count", phase.latency.CountSamples());
    AddValue("p50_ms", phase.latency.GetQuantileMs(0.5));
    AddValue("p99_ms", phase.latency.GetQuantileMs(0.99));
    AddValue("p999_ms", phase.latency.GetQuantileMs(0.999));
    AddValue("max_ms", phase.latency.GetQuantileMs(1));
  }

  std::vector<std::pair<std::string, double>> values;
};

}  // namespace wutong::bench
