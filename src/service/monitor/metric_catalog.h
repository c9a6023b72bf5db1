#pragma once

#include <span>
#include <string_view>

namespace wutong::monitor {

struct MetricDescription {
  std::string_view name;  // As in Metrics.
  std::string_view help;
};

// These are exported as 0 before their first change, so that Prometheus sees that change.
std::span<const MetricDescription> GetMetricCatalog();

}  // namespace wutong::monitor
