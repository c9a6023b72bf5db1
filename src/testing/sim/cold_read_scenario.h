#pragma once

#include <string>
#include <vector>

#include "sim/simulated_farm.h"

namespace wutong::sim {

struct ColdReadOptions {
  uint64_t seed = 1;
  size_t reader_count = 64;
  size_t file_size = kGiB;
  uint64_t link_bytes_per_second = 1'250'000'000;  // Of each node, in each direction.
  size_t memory_budget_bytes = 256 * kMiB;
  bool uses_cooperative_cache = true;
};

// A farm with capped links in which node 0 has written one file that the other nodes have not read.
// Up to the first 17 nodes have disks.
class ColdReadScenario {
 public:
  explicit ColdReadScenario(const ColdReadOptions& options);

  SimulatedFarm& GetFarm() { return farm_; }
  // Makes node `index` read and verify the whole file in 1 MiB calls, after `delay`. It stops if
  // the node is killed.
  void StartReader(size_t index, Duration delay = {});
  // Runs until the reader of every running node has ended. Returns the time that this took, or an
  // error if a read failed, returned wrong bytes or stalled.
  Result<Duration> WaitForReaders();
  // The time that the last node takes alone. Then restarts it, so that its caches are cold again.
  Result<Duration> MeasureOneReader();
  // Starts every node but the writer, at times that are spread evenly over `start_spread`.
  void StartAllReaders(Duration start_spread = {});

 private:
  Task<Result<>> WriteSharedFile();
  Task<Result<>> VerifySharedFile(size_t index);
  Task<> RunReader(size_t index, Duration delay);

  ColdReadOptions options_;
  std::string contents_;
  std::vector<bool> reading_flags_;
  Result<> status_;
  SimulatedFarm farm_;
};

}  // namespace wutong::sim
