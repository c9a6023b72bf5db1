#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace wutong {

// The counters and gauges of one node, by Prometheus name without the "wutong_" prefix. A counter's
// name ends in "_total". Not thread-safe.
class Metrics {
 public:
  // The reference stays valid for the lifetime of this object; keep it on hot paths.
  int64_t& GetValue(const std::string& name) { return values_[name]; }
  const std::map<std::string, int64_t>& GetValues() const { return values_; }

 private:
  std::map<std::string, int64_t> values_;
};

}  // namespace wutong
