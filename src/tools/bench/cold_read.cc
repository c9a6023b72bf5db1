// One mount reads a file alone, then every mount of every host reads another file of the same size.
// No node but the writer's has seen either.
#include <algorithm>
#include <thread>

#include "base/buffer.h"
#include "bench/distributions.h"
#include "bench/host_exchange.h"

namespace wutong::bench {
namespace {

// Returns the largest `value` of any host.
Result<uint64_t> GetMaximumOverHosts(const WorkloadOptions& options, const std::string& phase,
                                     uint64_t value) {
  HostRecord own_record;
  own_record.WriteValue(value);
  const auto select_maximum = [](const std::vector<HostRecord>& records) {
    return std::ranges::max(records, {}, &HostRecord::GetValues);
  };
  return TRY(CombineRecords(options, phase, own_record, select_maximum)).ReadValue();
}

}  // namespace

Result<Report> RunColdRead(const WorkloadOptions& options, FileVerifier& verifier) {
  TRY(MakeRunDirectory(options));
  const auto get_path = [&](size_t mount_index, size_t file_index) {
    return fmt::format("{}/scene.{}.usd", options.GetRoot(mount_index), file_index);
  };
  const auto get_content = [&](size_t file_index) {
    return FileContent{HashWords(options.seed, file_index), options.max_mib * kMiB};
  };
  // Returns the seconds that the slowest reader took. This host's last `reader_count` mounts read.
  const auto measure_readers = [&](size_t file_index, size_t reader_count) -> Result<double> {
    std::this_thread::sleep_until(
        TRY(AgreeOnStartTime(options, fmt::format("ready{}", file_index))));
    const PhaseResult phase = RunPhase(reader_count, [&](size_t index, Histogram&) {
      verifier.VerifyFile(get_path(options.mounts.size() - 1 - index, file_index),
                          get_content(file_index));
    });
    const auto elapsed_us = static_cast<uint64_t>(phase.seconds * 1e6);
    return TRY(GetMaximumOverHosts(options, fmt::format("done{}", file_index), elapsed_us)) / 1e6;
  };

  for (size_t file_index = 0; options.host_index == 0 && file_index < 2; ++file_index) {
    if (!verifier.WriteFile(get_path(0, file_index), get_content(file_index))) {
      return MakeError(ErrorCode::kIo, "cannot write {:?}", get_path(0, file_index));
    }
  }
  const double one_seconds =
      TRY(measure_readers(0, options.host_index + 1 == options.host_count ? 1 : 0));
  const double all_seconds = TRY(measure_readers(1, options.mounts.size()));
  Report report;
  report.AddValue("one_reader_seconds", one_seconds);
  report.AddValue("all_readers_seconds", all_seconds);
  report.AddValue("ratio", all_seconds / one_seconds);
  if (options.host_count == 1) {
    RemoveTree(options.GetRoot(0));
  } else if (options.host_index == 0) {
    for (const size_t file_index : {0, 1}) verifier.UnlinkFile(get_path(0, file_index));
  }
  return report;
}

}  // namespace wutong::bench
