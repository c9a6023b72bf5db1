// Every mount publishes files into shared directories. Other mounts then list, read back and unlink
// every file.
#include <sys/fsuid.h>

#include <mutex>
#include <thread>

#include "base/buffer.h"
#include "bench/frames.h"
#include "bench/publish_results.h"
#include "bench/remote_reader.h"
#include "bench/renderer_state.h"
#include "bench/workloads.h"

namespace wutong::bench {
namespace {

constexpr std::chrono::milliseconds kFailureDelay{100};

class PublishWorkload {
 public:
  PublishWorkload(const WorkloadOptions& options, FileVerifier& verifier)
      : options_(options),
        verifier_(verifier),
        local_worker_count_(options.threads_per_mount * (options.writer_mount_count > 0
                                                             ? options.writer_mount_count
                                                             : options.mounts.size())),
        worker_count_(local_worker_count_ * options.host_count),
        frames_(options, worker_count_) {}

  Result<Report> RunPhases() {
    if (options_.uid != 0 && geteuid() != 0) {
      return MakeError(ErrorCode::kInvalidArgument, "--uid {} needs root", options_.uid);
    }
    TRY(MakeRunDirectory(options_));
    // The other hosts first touch the directories when they publish, so their locks are cold.
    if (options_.host_index == 0) TRY(frames_.MakeDirectories());
    if (options_.reads_back && options_.host_count > 1) {
      remote_reader_ = TRY(StartRemoteReader(options_, verifier_, local_worker_count_,
                                             std::bind_front(&PublishWorkload::ReadBack, this)));
    }
    std::unique_ptr<RendererState> renderer_state;
    if (options_.has_renderer_state) {
      std::vector<std::string> roots;
      while (roots.size() < options_.mounts.size()) roots.push_back(options_.GetRoot(roots.size()));
      renderer_state = TRY(RendererState::Create(roots, options_.host_index));
    }
    start_time_ = TRY(AgreeOnStartTime(options_));
    std::this_thread::sleep_until(start_time_);

    Report report;
    PublishFiles(report);
    renderer_state.reset();
    TRY(CombineHostResults());
    results_.AddToReport(report);
    report.AddValue("mib_per_second", results_.byte_count / results_.phase.seconds / kMiB);
    if (options_.host_index < options_.directory_count) {
      report.AddValue("listed_per_second", VerifyListings());
    }
    TRY(SumOverHosts(options_, "listed", {}));
    const PhaseResult readback =
        VisitFiles(1, [this](const std::string& path, FileContent content) {
          return verifier_.VerifyFile(path, content);
        });
    report.AddValue("readback_per_second", readback.GetRate());
    if (!options_.keeps_files) {
      const PhaseResult unlink = VisitFiles(
          2, [this](const std::string& path, FileContent) { return verifier_.UnlinkFile(path); });
      report.AddValue("unlink_per_second", unlink.GetRate());
      if (options_.host_count == 1) RemoveTree(options_.GetRoot(0));
    }
    if (options_.host_count == 1) return report;
    const std::vector<uint64_t> totals =
        TRY(SumOverHosts(options_, "verified",
                         {readback.latency.CountSamples(), verifier_.GetErrorCount(),
                          verifier_.GetWrongAnswerCount()}));
    report.AddValue("total_verified_count", totals[0]);
    report.AddValue("total_error_count", totals[1]);
    report.AddValue("total_wrong_answer_count", totals[2]);
    return report;
  }

 private:
  bool PublishFile(size_t mount_index, const PublishedFile& file) {
    const std::string path = frames_.GetPath(mount_index, file);
    if (options_.uses_mkstemp) return verifier_.WriteThroughMkstemp(path, file.content);
    if (!options_.uses_rename) return verifier_.WriteFile(path, file.content);
    std::string temporary_path;
    if (options_.uses_random_names) {
      temporary_path = fmt::format(
          "{}.{:x}", frames_.GetDirectory(mount_index, file.directory_index), file.content.key);
    }
    return verifier_.WriteAndRenameFile(path, file.content, std::move(temporary_path));
  }

  // Reads through the mount after the writer's.
  void ReadBack(size_t worker_index, uint64_t file_index) {
    const PublishedFile file = frames_.DescribeFile(worker_index, file_index);
    verifier_.VerifyFile(frames_.GetPath(worker_index / options_.threads_per_mount + 1, file),
                         file.content);
  }

  // With a rate, latency counts from the scheduled start, so a stall delays every queued file.
  void RunWorker(size_t thread_index, Histogram& latency) {
    const size_t worker_index = options_.host_index * local_worker_count_ + thread_index;
    WorkerRecord& worker = results_.workers[thread_index];
    // Unlike setuid(2), these apply only to the thread.
    if (options_.uid != 0) {
      setfsgid(options_.uid);
      setfsuid(options_.uid);
    }
    // A thread that is first scheduled after the deadline still publishes one file.
    while ((worker.attempt_count == 0 || GetSecondsSince(start_time_) < options_.seconds) &&
           byte_count_ / kMiB < options_.max_mib) {
      const uint64_t file_index = worker.attempt_count;
      const uint64_t frame_number = frames_.GetFrameNumber(worker_index, file_index);
      if (options_.file_count > 0 && frame_number >= options_.file_count) return;
      Clock::time_point operation_start = Clock::now();
      if (options_.rate > 0) {
        if (frame_number / options_.rate >= options_.seconds) return;
        operation_start = AddSeconds(start_time_, frame_number / options_.rate);
        std::this_thread::sleep_until(operation_start);
      }
      ++worker.attempt_count;
      const PublishedFile file = frames_.DescribeFile(worker_index, file_index);
      if (PublishFile(thread_index / options_.threads_per_mount, file)) {
        if (remote_reader_) {
          remote_reader_->VerifyFile(worker_index, file_index);
        } else if (options_.reads_back) {
          ReadBack(worker_index, file_index);
        }
        if (!options_.omits_latency) {
          RecordLatency(GetSecondsSince(operation_start), file_index == 0, latency);
        }
        byte_count_ += file.content.size;
      } else {
        worker.failed_indexes.insert(file_index);
        std::this_thread::sleep_for(kFailureDelay);
      }
    }
  }

  void RecordLatency(double seconds, bool is_first, Histogram& worker_latency) {
    worker_latency.RecordSeconds(seconds);
    if (!is_first && options_.timeline_path.empty()) return;
    const std::lock_guard lock(results_mutex_);
    if (is_first) results_.first_latency.RecordSeconds(seconds);
    if (!options_.timeline_path.empty()) {
      results_.AddToTimeline(GetSecondsSince(start_time_), seconds);
    }
  }

  void RunLister(const std::stop_token& stop, Report& report) {
    const std::string directory = frames_.GetDirectory(options_.mounts.size() - 1, 0);
    Histogram latency;
    uint64_t stat_count = 0;
    while (!stop.stop_requested()) {
      const Clock::time_point start = Clock::now();
      verifier_.ListDirectory(directory, [&](const std::string& name) {
        if (options_.lists_attributes && !name.ends_with(".tmp")) {
          stat_count += verifier_.VerifyStatSucceeds(directory + name);
        }
        return !stop.stop_requested();
      });
      latency.RecordSince(start);
      std::this_thread::sleep_for(std::chrono::milliseconds(options_.list_interval_ms));
    }
    report.AddValue("list_count", latency.CountSamples());
    report.AddValue("list_max_ms", latency.GetQuantileMs(1));
    if (options_.lists_attributes) report.AddValue("list_stat_count", stat_count);
  }

  void PublishFiles(Report& report) {
    std::jthread lister;
    if (options_.list_interval_ms > 0 && options_.host_index + 1 == options_.host_count) {
      lister = std::jthread([&](const std::stop_token& stop) { RunLister(stop, report); });
    }
    results_.workers.resize(local_worker_count_);
    results_.phase = RunPhase(local_worker_count_, [this](size_t index, Histogram& latency) {
      RunWorker(index, latency);
    });
    // A host that starts late lowers the combined rate.
    if (options_.host_count > 1) results_.phase.seconds = GetSecondsSince(start_time_);
    if (options_.omits_latency) results_.phase.seconds = 0;
    results_.byte_count = byte_count_;
  }

  Result<> CombineHostResults() {
    TRY(results_.CombineOverHosts(options_));
    if (results_.workers.size() == worker_count_) return {};
    return MakeError(ErrorCode::kInvalidArgument,
                     "the hosts reported {} threads, expected {}; every host must have the same "
                     "options and mount count",
                     results_.workers.size(), worker_count_);
  }

  // Requires each listing to equal the published set; the hosts divide the directories.
  // Returns the entries listed per second.
  double VerifyListings() {
    std::vector<std::unordered_set<std::string>> listings(options_.directory_count);
    size_t entry_count = 0;
    const Clock::time_point start = Clock::now();
    for (size_t i = options_.host_index; i < options_.directory_count; i += options_.host_count) {
      listings[i] = verifier_.ListDirectory(frames_.GetDirectory(i + 1, i));
      entry_count += listings[i].size();
    }
    const double rate = entry_count / GetSecondsSince(start);
    for (size_t worker_index = 0; worker_index < worker_count_; ++worker_index) {
      const WorkerRecord& worker = results_.workers[worker_index];
      for (uint64_t file_index = 0; file_index < worker.attempt_count; ++file_index) {
        const PublishedFile file = frames_.DescribeFile(worker_index, file_index);
        if (file.directory_index % options_.host_count != options_.host_index) continue;
        const bool is_listed = listings[file.directory_index].erase(file.name) > 0;
        if (worker.failed_indexes.contains(file_index)) {
          listings[file.directory_index].erase(file.name + ".tmp");
        } else if (!is_listed) {
          verifier_.ReportWrongAnswer("published file is not listed", file.name);
        }
      }
    }
    for (const auto& listing : listings) {
      for (const std::string& name : listing) verifier_.ReportWrongAnswer("unexpected entry", name);
    }
    return rate;
  }

  // Visits the next host's files through the mount that is `mount_offset` after the writer's.
  // Counts the successful visits.
  PhaseResult VisitFiles(size_t mount_offset,
                         const std::function<bool(const std::string&, FileContent)>& visit) {
    const size_t host_index = (options_.host_index + 1) % options_.host_count;
    const auto visit_worker_files = [&](size_t thread_index, Histogram& latency) {
      const size_t worker_index = host_index * local_worker_count_ + thread_index;
      const size_t mount_index = thread_index / options_.threads_per_mount + mount_offset;
      const WorkerRecord& worker = results_.workers[worker_index];
      for (uint64_t file_index = 0; file_index < worker.attempt_count; ++file_index) {
        if (worker.failed_indexes.contains(file_index)) continue;
        const PublishedFile file = frames_.DescribeFile(worker_index, file_index);
        const Clock::time_point start = Clock::now();
        if (visit(frames_.GetPath(mount_index, file), file.content)) {
          latency.RecordSince(start);
        }
      }
    };
    return RunPhase(local_worker_count_, visit_worker_files);
  }

  const WorkloadOptions& options_;
  FileVerifier& verifier_;
  const size_t local_worker_count_;
  const size_t worker_count_;
  const FrameSequences frames_;
  Clock::time_point start_time_;
  std::atomic<uint64_t> byte_count_ = 0;
  std::mutex results_mutex_;
  PublishResults results_;  // Of this host until CombineHostResults, then of all hosts.
  std::unique_ptr<RemoteReader> remote_reader_;
};

}  // namespace

Result<Report> RunPublish(const WorkloadOptions& options, FileVerifier& verifier) {
  return PublishWorkload(options, verifier).RunPhases();
}

}  // namespace wutong::bench
