// Coordinates the hosts of one run through the file system under test.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "bench/workloads.h"

namespace wutong::bench {

// A sequence of numbers that is read in the order in which it was written.
class HostRecord {
 public:
  HostRecord() = default;
  HostRecord(std::initializer_list<uint64_t> values) : values_(values) {}

  void WriteValue(uint64_t value) { values_.push_back(value); }
  void WriteHistogram(const Histogram& histogram);
  // Returns 0 past the end.
  uint64_t ReadValue() { return read_count_++ < values_.size() ? values_[read_count_ - 1] : 0; }
  // Adds the samples to `histogram`.
  void ReadHistogram(Histogram& histogram);
  bool IsOverrun() const { return read_count_ > values_.size(); }
  const std::vector<uint64_t>& GetValues() const { return values_; }

 private:
  std::vector<uint64_t> values_;
  size_t read_count_ = 0;
};

// Replaces `path` atomically.
Result<> WriteRecord(const std::string& path, const HostRecord& record);
// Returns nullopt, with errno set, if `path` cannot be read.
std::optional<HostRecord> ReadRecord(const std::string& path);

std::chrono::microseconds GetUnixTime();

using RecordCombiner = std::function<HostRecord(std::vector<HostRecord>)>;

// A barrier. Host 0 calls `combine` with every host's `record` for `phase`, in host order, and
// every host returns the result. The run's directory must exist.
Result<HostRecord> CombineRecords(const WorkloadOptions& options, const std::string& phase,
                                  HostRecord record, const RecordCombiner& combine);
// Returns the sums over all hosts.
Result<std::vector<uint64_t>> SumOverHosts(const WorkloadOptions& options, const std::string& phase,
                                           const std::vector<uint64_t>& values);
// Returns `options.start_time` if it is set, or else a time shortly after every host has called
// this. Relies on synchronized wall clocks.
Result<Clock::time_point> AgreeOnStartTime(const WorkloadOptions& options,
                                           const std::string& phase = "ready");

}  // namespace wutong::bench
