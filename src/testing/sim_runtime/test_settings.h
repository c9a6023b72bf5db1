#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace wutong::sim_runtime {

// Returns the value of the environment variable `name`, such as a test's seed count.
inline uint64_t GetEnvironmentNumber(const char* name, uint64_t default_value) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::stoull(value);
}

}  // namespace wutong::sim_runtime
