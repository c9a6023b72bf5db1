// A library of shared assets under the run's directory.
#pragma once

#include "bench/workloads.h"

namespace wutong::bench {

Result<> CreateAssets(const WorkloadOptions& options, FileVerifier& verifier);
// Resolves the Zipf-distributed asset that `key` selects through a search path (three misses, then
// a hit five directories deep), and reads it whole.
bool LoadAsset(const WorkloadOptions& options, size_t mount_index, uint64_t key,
               FileVerifier& verifier);

}  // namespace wutong::bench
