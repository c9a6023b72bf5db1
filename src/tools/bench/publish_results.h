#pragma once

#include <set>
#include <string>
#include <vector>

#include "bench/host_exchange.h"

namespace wutong::bench {

struct WorkerRecord {
  uint64_t attempt_count = 0;
  std::set<uint64_t> failed_indexes;  // Their outcome is unknown, so they are not verified.
};

// What one host, or all of them, published.
struct PublishResults {
  static constexpr double kIntervalSeconds = 0.25;

  // Adds a publish that ended `end_seconds` after the start of the run.
  void AddToTimeline(double end_seconds, double latency_seconds);
  // A barrier, after which this has the figures and workers of all hosts. Host 0 writes the
  // timeline, if `options` names a file for it.
  Result<> CombineOverHosts(const WorkloadOptions& options);
  void AddToReport(Report& report) const;

  PhaseResult phase;
  uint64_t byte_count = 0;
  Histogram first_latency;  // Of each worker's first publish.
  std::vector<Histogram> timeline;
  std::vector<WorkerRecord> workers;

 private:
  // As CSV, one row for each interval.
  Result<> WriteTimeline(const std::string& path) const;
  HostRecord EncodeRecord() const;
  // Adds the figures of another host, and appends its workers.
  void MergeRecord(HostRecord record);
};

}  // namespace wutong::bench
