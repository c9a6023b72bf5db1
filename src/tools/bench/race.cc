// In each round, every mount runs `mkdir -p` on the same new path at the same time, and then tries
// to create the same file with O_EXCL. Latency covers both.
#include <thread>

#include "bench/host_exchange.h"
#include "bench/workloads.h"

namespace wutong::bench {
namespace {

constexpr size_t kRoundCount = 5;

}  // namespace

Result<Report> RunRace(const WorkloadOptions& options, FileVerifier& verifier) {
  TRY(MakeRunDirectory(options));
  const Clock::time_point start = TRY(AgreeOnStartTime(options));
  std::vector<std::atomic<uint64_t>> win_counts(kRoundCount);
  const auto run_rounds = [&](size_t mount_index, Histogram& latency) {
    for (size_t round = 0; round < kRoundCount; ++round) {
      std::this_thread::sleep_until(AddSeconds(start, options.seconds * round / kRoundCount));
      const Clock::time_point round_start = Clock::now();
      const std::string path =
          fmt::format("{}/job{}/sequence/shot", options.GetRoot(mount_index), round);
      if (!verifier.MakeDirectories(path)) continue;
      if (verifier.CreateFileExclusively(path + "/lock")) ++win_counts[round];
      latency.RecordSince(round_start);
    }
  };
  PhaseResult phase = RunPhase(options.mounts.size(), run_rounds);

  std::vector<uint64_t> values = phase.latency.buckets;
  values.insert(values.end(), win_counts.begin(), win_counts.end());
  values = TRY(SumOverHosts(options, "raced", values));
  phase.latency.buckets.assign(values.begin(), values.end() - kRoundCount);
  for (size_t round = 0; round < kRoundCount; ++round) {
    const uint64_t win_count = values[Histogram::kBucketCount + round];
    if (win_count == 1) continue;
    verifier.ReportWrongAnswer(fmt::format("{} exclusive creates succeeded, expected 1", win_count),
                               fmt::format("job{}", round));
  }
  if (options.host_count == 1) RemoveTree(options.GetRoot(0));
  Report report;
  report.AddMainPhase(phase);
  return report;
}

}  // namespace wutong::bench
