#pragma once

#include <functional>
#include <memory>

#include "bench/workloads.h"

namespace wutong::bench {

// Has the next host read back a file that this host has just published.
class RemoteReader {
 public:
  // Verifies a file of the previous host, and counts its own failures. Must be thread-safe.
  using VerifyFunction = std::function<void(size_t worker_index, uint64_t file_index)>;

  virtual ~RemoteReader() = default;
  // Returns when the next host has run its VerifyFunction. Each worker may have one call at a time.
  virtual void VerifyFile(size_t worker_index, uint64_t file_index) = 0;
};

// A barrier. Every host has `worker_count` workers, and must keep its reader until all have ended.
Result<std::unique_ptr<RemoteReader>> StartRemoteReader(const WorkloadOptions& options,
                                                        FileVerifier& verifier, size_t worker_count,
                                                        RemoteReader::VerifyFunction verify);

}  // namespace wutong::bench
