// One mount changes a file, and the next mount, whose caches hold the previous state, opens it
// immediately. Latency covers the change and the verified read together.
#include "bench/distributions.h"
#include "bench/workloads.h"

namespace wutong::bench {
namespace {

enum Step { kCreate, kRewrite, kReplaceByRename, kUnlink, kStepCount };

// Returns false if the change itself failed.
bool RunStep(FileVerifier& verifier, int step, const std::string& writer_path,
             const std::string& reader_path, uint64_t key) {
  if (step == kUnlink) {
    if (!verifier.UnlinkFile(writer_path)) return false;
    verifier.VerifyOpenFails(reader_path);
    return true;
  }
  // Half of the files have the same size, so that a cache cannot detect the change from the size.
  const FileContent content{key, key % 2 == 0 ? 8192 : 1 + HashWords(key) % 65536};
  const bool is_written = step == kReplaceByRename
                              ? verifier.WriteAndRenameFile(writer_path, content)
                              : verifier.WriteFile(writer_path, content);
  if (is_written) verifier.VerifyFile(reader_path, content);
  return is_written;
}

}  // namespace

Result<Report> RunHandoff(const WorkloadOptions& options, FileVerifier& verifier) {
  TRY(MakeRunDirectory(options));
  const auto hand_off_files = [&](size_t mount_index, Histogram& latency) {
    const Clock::time_point start = Clock::now();
    for (uint64_t round = 0; round == 0 || GetSecondsSince(start) < options.seconds; ++round) {
      const std::string name = fmt::format("/cache.{}.{}", mount_index, round);
      const std::string writer_path = options.GetRoot(mount_index) + name;
      const std::string reader_path = options.GetRoot(mount_index + 1) + name;
      verifier.VerifyOpenFails(reader_path);
      for (int step = kCreate; step < kStepCount; ++step) {
        const uint64_t key =
            HashWords(HashWords(options.seed, mount_index), round * kStepCount + step);
        const Clock::time_point step_start = Clock::now();
        if (!RunStep(verifier, step, writer_path, reader_path, key)) break;
        latency.RecordSince(step_start);
      }
    }
  };
  Report report;
  report.AddMainPhase(RunPhase(options.mounts.size(), hand_off_files));
  RemoveTree(options.GetRoot(0));
  return report;
}

}  // namespace wutong::bench
