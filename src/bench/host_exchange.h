#pragma once

#include <string>
#include <vector>

#include "bench/workloads.h"

namespace wutong::bench {

using HostRecord = std::vector<uint64_t>;

// A barrier through the file system under test: publishes this host's `record` for `phase`, and
// returns that of every host.
Result<std::vector<HostRecord>> ExchangeRecords(const WorkloadOptions& options,
                                                const std::string& phase, const HostRecord& record);

}  // namespace wutong::bench
