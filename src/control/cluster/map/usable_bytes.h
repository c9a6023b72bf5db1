#pragma once

#include <cstdint>
#include <vector>

namespace wutong::cluster {

// Returns the bytes that fit in failure domains of `domain_bytes` with `replica_count` copies. A
// domain holds at most one copy of the data, so its capacity beyond that is unusable.
int64_t ComputeUsableBytes(std::vector<int64_t> domain_bytes, uint32_t replica_count);

}  // namespace wutong::cluster
