#include "bench/publish_results.h"

#include <fmt/format.h>

#include <fstream>

namespace wutong::bench {

void PublishResults::AddToTimeline(double end_seconds, double latency_seconds) {
  const size_t index = std::max(0.0, end_seconds) / kIntervalSeconds;
  if (index >= timeline.size()) timeline.resize(index + 1);
  timeline[index].RecordSeconds(latency_seconds);
}

Result<> PublishResults::CombineOverHosts(const WorkloadOptions& options) {
  Result<> timeline_result;
  const auto merge_records = [&](std::vector<HostRecord> records) {
    PublishResults all;
    for (HostRecord& record : records) all.MergeRecord(std::move(record));
    if (!options.timeline_path.empty()) timeline_result = all.WriteTimeline(options.timeline_path);
    all.timeline.clear();
    return all.EncodeRecord();
  };
  const HostRecord own_record = std::exchange(*this, {}).EncodeRecord();
  MergeRecord(TRY(CombineRecords(options, "published", own_record, merge_records)));
  return timeline_result;
}

void PublishResults::AddToReport(Report& report) const {
  report.AddMainPhase(phase);
  report.AddValue("first_p50_ms", first_latency.GetQuantileMs(0.5));
  report.AddValue("first_p99_ms", first_latency.GetQuantileMs(0.99));
  report.AddValue("first_max_ms", first_latency.GetQuantileMs(1));
}

Result<> PublishResults::WriteTimeline(const std::string& path) const {
  std::ofstream output(path);
  output << "seconds,per_second,p50_ms,p99_ms,max_ms\n";
  for (size_t index = 0; index < timeline.size(); ++index) {
    const Histogram& latency = timeline[index];
    output << fmt::format("{},{},{:.3f},{:.3f},{:.3f}\n", index * kIntervalSeconds,
                          latency.CountSamples() / kIntervalSeconds, latency.GetQuantileMs(0.5),
                          latency.GetQuantileMs(0.99), latency.GetQuantileMs(1));
  }
  output.close();
  if (!output) return MakeError(ErrorCode::kIo, "cannot write the timeline to {:?}", path);
  return {};
}

HostRecord PublishResults::EncodeRecord() const {
  HostRecord record;
  record.WriteValue(phase.seconds * 1e6);
  record.WriteValue(byte_count);
  record.WriteHistogram(phase.latency);
  record.WriteHistogram(first_latency);
  record.WriteValue(timeline.size());
  for (const Histogram& latency : timeline) record.WriteHistogram(latency);
  record.WriteValue(workers.size());
  for (const WorkerRecord& worker : workers) {
    record.WriteValue(worker.attempt_count);
    record.WriteValue(worker.failed_indexes.size());
    for (const uint64_t index : worker.failed_indexes) record.WriteValue(index);
  }
  return record;
}

void PublishResults::MergeRecord(HostRecord record) {
  phase.seconds = std::max(phase.seconds, record.ReadValue() / 1e6);
  byte_count += record.ReadValue();
  record.ReadHistogram(phase.latency);
  record.ReadHistogram(first_latency);
  for (uint64_t i = 0, count = record.ReadValue(); i < count && !record.IsOverrun(); ++i) {
    record.ReadHistogram(i < timeline.size() ? timeline[i] : timeline.emplace_back());
  }
  for (uint64_t count = record.ReadValue(); count > 0 && !record.IsOverrun(); --count) {
    WorkerRecord& worker = workers.emplace_back();
    worker.attempt_count = record.ReadValue();
    for (uint64_t failures = record.ReadValue(); failures > 0 && !record.IsOverrun(); --failures) {
      worker.failed_indexes.insert(record.ReadValue());
    }
  }
}

}  // namespace wutong::bench
