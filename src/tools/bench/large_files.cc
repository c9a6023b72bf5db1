// The first mount writes large files and the second reads them: as one stream, as eight, and as a
// sequence of frames. Then the first publishes small files, alone and beside eight streams.
#include "base/buffer.h"
#include "bench/distributions.h"
#include "bench/workloads.h"

namespace wutong::bench {
namespace {

constexpr size_t kStreamCount = 8;
constexpr size_t kFrameSize = 32 * kMiB;
constexpr size_t kSmallFileSize = 64 * kKiB;
constexpr double kMaxPublishSeconds = 0.5;

// The files among which `--max-mib` is divided.
struct FileSet {
  std::string name;
  size_t file_count = 1;
  size_t thread_count = 1;
};

class LargeFilesRun {
 public:
  LargeFilesRun(const WorkloadOptions& options, FileVerifier& verifier)
      : options_(options), verifier_(verifier) {}

  void MeasureBandwidth(const FileSet& files, Report& report) {
    report.AddValue(files.name + "_write_mib_per_second", TransferFiles(files, /*is_write=*/true));
    // The contents of a file whose write failed are unknown, so they cannot be verified.
    if (verifier_.GetErrorCount() > 0) return;
    report.AddValue(files.name + "_read_mib_per_second", TransferFiles(files, /*is_write=*/false));
    for (size_t index = 0; index < files.file_count; ++index) {
      verifier_.UnlinkFile(GetPath(0, files.name, index));
    }
  }

  void MeasurePublishes(Report& report) {
    const Clock::time_point deadline =
        AddSeconds(Clock::now(), std::min(options_.seconds, kMaxPublishSeconds));
    report.AddValue("publish_alone_p50_ms",
                    PublishFiles("alone", [deadline] { return Clock::now() < deadline; }));
    std::atomic<bool> is_streaming = true;
    double stream_rate = 0;
    std::jthread streams([&] {
      stream_rate = TransferFiles({"beside", kStreamCount, kStreamCount}, /*is_write=*/true);
      is_streaming = false;
    });
    report.AddValue("publish_beside_streams_p50_ms",
                    PublishFiles("small", [&] { return is_streaming.load(); }));
    streams.join();
    report.AddValue("streams_beside_publish_mib_per_second", stream_rate);
  }

 private:
  std::string GetPath(size_t mount_index, const std::string& name, size_t index) const {
    return fmt::format("{}/{}.{}.exr", options_.GetRoot(mount_index), name, 1001 + index);
  }

  // Returns MiB per second.
  double TransferFiles(const FileSet& files, bool is_write) {
    const size_t size = options_.max_mib * kMiB / files.file_count;
    const auto transfer_files = [&](size_t thread_index, Histogram& latency) {
      for (size_t index = thread_index; index < files.file_count; index += files.thread_count) {
        const FileContent content{HashWords(options_.seed + files.file_count, index), size};
        const Clock::time_point start = Clock::now();
        if (is_write ? verifier_.WriteFile(GetPath(0, files.name, index), content)
                     : verifier_.VerifyFile(GetPath(1, files.name, index), content)) {
          latency.RecordSince(start);
        }
      }
    };
    return RunPhase(files.thread_count, transfer_files).GetRate() * size / kMiB;
  }

  // Returns the median milliseconds.
  double PublishFiles(const std::string& name, const std::function<bool()>& is_running) {
    const auto get_content = [this](size_t index) {
      return FileContent{HashWords(options_.seed, index), kSmallFileSize};
    };
    Histogram latency;
    size_t count = 0;
    do {
      const Clock::time_point start = Clock::now();
      if (!verifier_.WriteAndRenameFile(GetPath(0, name, count), get_content(count))) break;
      latency.RecordSince(start);
      ++count;
    } while (is_running());
    while (count-- > 0) verifier_.VerifyFile(GetPath(1, name, count), get_content(count));
    return latency.GetQuantileMs(0.5);
  }

  const WorkloadOptions& options_;
  FileVerifier& verifier_;
};

}  // namespace

Result<Report> RunLargeFiles(const WorkloadOptions& options, FileVerifier& verifier) {
  TRY(MakeRunDirectory(options));
  LargeFilesRun run(options, verifier);
  Report report;
  run.MeasureBandwidth({"one_stream"}, report);
  run.MeasureBandwidth({"eight_streams", kStreamCount, kStreamCount}, report);
  run.MeasureBandwidth({"sequence", std::max<size_t>(options.max_mib * kMiB / kFrameSize, 1)},
                       report);
  run.MeasurePublishes(report);
  RemoveTree(options.GetRoot(0));
  return report;
}

}  // namespace wutong::bench
