#pragma once

#include <cstdint>

namespace wutong::cluster {

// Identifies one run of a node's process, in the report of its exit. Random.
enum class ProcessToken : uint64_t { kNone = 0 };  // NOLINT(performance-enum-size)

}  // namespace wutong::cluster
