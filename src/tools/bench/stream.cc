// Each mount writes one large file, the next mount reads it, then all mounts read the same one.
#include "base/buffer.h"
#include "bench/distributions.h"
#include "bench/workloads.h"

namespace wutong::bench {

Result<Report> RunStream(const WorkloadOptions& options, FileVerifier& verifier) {
  TRY(MakeRunDirectory(options));
  const size_t file_size = options.max_mib * kMiB / options.mounts.size();
  const auto get_path = [&](size_t mount_index, size_t file_index) {
    return fmt::format("{}/volume.{}.vdb", options.GetRoot(mount_index), file_index);
  };
  const auto get_content = [&](size_t file_index) {
    return FileContent{HashWords(options.seed, file_index), file_size};
  };
  Report report;
  const auto measure_bandwidth = [&](const char* key, const std::function<bool(size_t)>& transfer) {
    const PhaseResult phase =
        RunPhase(options.mounts.size(), [&](size_t index, Histogram& latency) {
          const Clock::time_point start = Clock::now();
          if (transfer(index)) latency.RecordSince(start);
        });
    report.AddValue(key, phase.GetRate() * file_size / kMiB);
  };

  measure_bandwidth("write_mib_per_second", [&](size_t index) {
    return verifier.WriteFile(get_path(index, index), get_content(index));
  });
  // The contents of a file whose write failed are unknown, so they cannot be verified.
  if (verifier.GetErrorCount() == 0) {
    measure_bandwidth("read_mib_per_second", [&](size_t index) {
      return verifier.VerifyFile(get_path(index + 1, index), get_content(index));
    });
    measure_bandwidth("shared_read_mib_per_second", [&](size_t index) {
      return verifier.VerifyFile(get_path(index, 0), get_content(0));
    });
  }
  RemoveTree(options.GetRoot(0));
  return report;
}

}  // namespace wutong::bench
