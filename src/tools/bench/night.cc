// Each host loads assets and publishes frames, while the previous host verifies and deletes them.
// A host that is killed resumes from its local state directory, so every acknowledged frame is
// verified whatever happens to its writer.
#include <unistd.h>

#include <deque>
#include <mutex>
#include <thread>

#include "base/log.h"
#include "bench/assets.h"
#include "bench/frames.h"
#include "bench/publish_results.h"

namespace wutong::bench {
namespace {

// A writer announces its count in the shared tree after this many frames. The batches of different
// writers are staggered, so that the checkers do not all start together.
constexpr uint64_t kBatchSize = 16;
constexpr std::chrono::milliseconds kRetryDelay{100};
constexpr std::chrono::milliseconds kPollInterval{500};
constexpr double kSlowOperationSeconds = 3;
// A checker times out if its writer has not finished this long after the end of the run.
constexpr double kMaxOverrunSeconds = 600;

// One thread's progress and failures. They outlive the process, though not the local disk's cache.
class Worker {
 public:
  Worker(const WorkloadOptions& options, const std::string& name)
      : verifier(options.uses_fsync), path_(fmt::format("{}/{}", options.state_directory, name)) {
    HostRecord record = ReadRecord(path_).value_or(HostRecord());
    frame_count = record.ReadValue();
    earlier_error_count_ = record.ReadValue();
    earlier_wrong_answer_count_ = record.ReadValue();
  }

  uint64_t GetErrorCount() const { return earlier_error_count_ + verifier.GetErrorCount(); }
  uint64_t GetWrongAnswerCount() const {
    return earlier_wrong_answer_count_ + verifier.GetWrongAnswerCount();
  }

  void SaveState() {
    const Result<> result =
        WriteRecord(path_, {frame_count, GetErrorCount(), GetWrongAnswerCount()});
    if (!result) AbortWithMessage(result.error().message);
  }

  // Repeats `operation` until no call in it fails. Returns the seconds that this took.
  double RunWithRetry(std::string_view description, const std::function<void()>& operation) {
    const Clock::time_point start = Clock::now();
    while (true) {
      const uint64_t error_count = verifier.GetErrorCount();
      operation();
      if (verifier.GetErrorCount() == error_count) break;
      std::this_thread::sleep_for(kRetryDelay);
    }
    const double seconds = GetSecondsSince(start);
    if (seconds >= kSlowOperationSeconds) {
      fmt::print(stderr, "slow: {} took {:.2f} s and ended at {:.2f}\n", description, seconds,
                 GetUnixTime().count() / 1e6);
    }
    return seconds;
  }

  FileVerifier verifier;
  uint64_t frame_count = 0;

 private:
  std::string path_;
  uint64_t earlier_error_count_ = 0;
  uint64_t earlier_wrong_answer_count_ = 0;
};

class NightWorkload {
 public:
  explicit NightWorkload(const WorkloadOptions& options)
      : options_(options),
        worker_count_(options.threads_per_mount * options.host_count),
        frames_(options, worker_count_) {}

  Result<Report> RunPhases(FileVerifier& verifier) {
    start_time_ = TRY(StartOrResume(verifier));
    std::this_thread::sleep_until(start_time_);
    const size_t thread_count = options_.threads_per_mount;
    std::deque<Worker> workers;
    for (size_t i = 0; i < 2 * thread_count; ++i) {
      workers.emplace_back(options_, fmt::format("{}.{}", options_.seed, i));
    }
    const auto run_worker = [&](size_t index, Histogram& latency) {
      const size_t worker_index = (options_.host_index * thread_count + index) % worker_count_;
      if (index < thread_count) return PublishFrames(workers[index], worker_index, latency);
      CheckFrames(workers[index], worker_index);
    };
    results_.phase = RunPhase(workers.size(), run_worker);
    results_.phase.seconds = options_.seconds;
    TRY(results_.CombineOverHosts(options_));

    std::vector<uint64_t> totals(4);
    for (size_t i = 0; i < workers.size(); ++i) {
      totals[i / thread_count] += workers[i].frame_count;
      totals[2] += workers[i].GetErrorCount();
      totals[3] += workers[i].GetWrongAnswerCount();
    }
    const std::string root = options_.GetRoot(0);
    if (totals[2] > 0) verifier.ReportError("retried calls under", root, EIO);
    if (totals[3] > 0) verifier.ReportWrongAnswer("a worker got a wrong answer", root);
    totals[3] += ReportRemainingFiles(verifier);
    totals = TRY(SumOverHosts(options_, "verified", totals));
    Report report;
    report.AddMainPhase(results_.phase);
    report.AddValue("total_published_count", totals[0]);
    report.AddValue("total_verified_count", totals[1]);
    report.AddValue("total_error_count", totals[2]);
    report.AddValue("total_wrong_answer_count", totals[3]);
    if (options_.host_count == 1) RemoveTree(root);
    return report;
  }

 private:
  Result<Clock::time_point> StartOrResume(FileVerifier& verifier) {
    const std::string path = fmt::format("{}/{}.start", options_.state_directory, options_.seed);
    if (std::optional<HostRecord> record = ReadRecord(path)) {
      return Clock::now() + (std::chrono::microseconds(record->ReadValue()) - GetUnixTime());
    }
    TRY(MakeDirectory(options_.state_directory));
    TRY(MakeRunDirectory(options_));
    if (options_.host_index == 0) {
      TRY(frames_.MakeDirectories());
      TRY(MakeDirectory(options_.GetRoot(0) + "/progress"));
      if (options_.asset_load_count > 0) TRY(CreateAssets(options_, verifier));
    }
    const Clock::time_point start = TRY(AgreeOnStartTime(options_));
    const auto delay = std::chrono::floor<std::chrono::microseconds>(start - Clock::now());
    TRY(WriteRecord(path, {static_cast<uint64_t>((GetUnixTime() + delay).count())}));
    return start;
  }

  std::string GetProgressPath(size_t mount_index, size_t worker_index) const {
    return fmt::format("{}/progress/{}", options_.GetRoot(mount_index), worker_index);
  }

  void AnnounceProgress(Worker& worker, size_t worker_index, bool is_final) const {
    const std::string path = GetProgressPath(0, worker_index);
    worker.RunWithRetry("progress write", [&] {
      if (!WriteRecord(path, {worker.frame_count, is_final})) {
        worker.verifier.ReportError("write", path, errno);
      }
    });
  }

  // Latency is that of the publish alone, so a stall does not count against the queued frames.
  void PublishFrames(Worker& worker, size_t worker_index, Histogram& latency) {
    const double interval = options_.rate > 0 ? worker_count_ / options_.rate : 0;
    Clock::time_point next_time = AddSeconds(Clock::now(), interval * worker_index / worker_count_);
    // At least one frame: a killed process may have left a part of it, which must be completed.
    for (bool is_first = true;
         std::exchange(is_first, false) || GetSecondsSince(start_time_) < options_.seconds;
         next_time = AddSeconds(next_time, interval)) {
      if ((worker.frame_count + worker_index) % kBatchSize == 0) {
        AnnounceProgress(worker, worker_index, false);
      }
      std::this_thread::sleep_until(next_time);
      const PublishedFile file = frames_.DescribeFile(worker_index, worker.frame_count);
      for (size_t i = 0; i < options_.asset_load_count; ++i) {
        const uint64_t key = HashWords(file.content.key, 3 + i);
        worker.RunWithRetry("asset load", [&] { LoadAsset(options_, 0, key, worker.verifier); });
      }
      const double seconds = worker.RunWithRetry("publish", [&] {
        worker.verifier.WriteAndRenameFile(frames_.GetPath(0, file), file.content);
      });
      ++worker.frame_count;
      worker.SaveState();
      if (options_.omits_latency) continue;
      latency.RecordSeconds(seconds);
      const std::lock_guard lock(results_mutex_);
      results_.AddToTimeline(GetSecondsSince(start_time_), seconds);
    }
    AnnounceProgress(worker, worker_index, true);
  }

  // Updates `count`, the writer's last announced count, and returns whether it is final.
  bool ReadProgress(Worker& worker, size_t worker_index, uint64_t& count) const {
    // The writer announces a batch before it publishes the first frame of the next.
    const uint64_t next_count = count + kBatchSize - ((count + worker_index) % kBatchSize);
    const std::string next_path =
        frames_.GetPath(1, frames_.DescribeFile(worker_index, next_count));
    const uint64_t min_count = access(next_path.c_str(), F_OK) == 0 ? next_count : count;
    const std::string path = GetProgressPath(1, worker_index);
    HostRecord record;
    worker.RunWithRetry("progress read", [&] {
      if (std::optional<HostRecord> stored = ReadRecord(path)) {
        record = *std::move(stored);
      } else if (errno != ENOENT) {
        worker.verifier.ReportError("read", path, errno);
      }
    });
    const uint64_t announced_count = record.ReadValue();
    if (announced_count < min_count) {
      worker.verifier.ReportWrongAnswer(
          fmt::format("stale count {}, expected at least {}", announced_count, min_count), path);
    }
    count = std::max(count, announced_count);
    return record.ReadValue() != 0;
  }

  // An attempt that failed, or whose process was killed, may have removed the frame.
  void DeleteFrame(Worker& worker, const std::string& path, bool may_be_absent) const {
    worker.RunWithRetry("unlink", [&] {
      if (std::exchange(may_be_absent, true) && access(path.c_str(), F_OK) != 0) {
        if (errno != ENOENT) worker.verifier.ReportError("access", path, errno);
      } else {
        worker.verifier.UnlinkFile(path);
      }
    });
  }

  void CheckFrames(Worker& worker, size_t worker_index) const {
    if (worker.frame_count > 0) {
      const PublishedFile file = frames_.DescribeFile(worker_index, worker.frame_count - 1);
      DeleteFrame(worker, frames_.GetPath(1, file), true);
    }
    uint64_t published_count = worker.frame_count;
    for (bool is_final = false; !is_final;) {
      std::this_thread::sleep_for(kPollInterval);
      is_final = ReadProgress(worker, worker_index, published_count);
      while (worker.frame_count + (is_final ? 0 : options_.retained_count) < published_count) {
        const PublishedFile file = frames_.DescribeFile(worker_index, worker.frame_count);
        const std::string path = frames_.GetPath(1, file);
        worker.RunWithRetry("read", [&] { worker.verifier.VerifyFile(path, file.content); });
        ++worker.frame_count;
        worker.SaveState();
        DeleteFrame(worker, path, false);
      }
      if (!is_final && GetSecondsSince(start_time_) > options_.seconds + kMaxOverrunSeconds) {
        worker.verifier.ReportWrongAnswer("no final count", GetProgressPath(1, worker_index));
        is_final = true;
      }
      worker.SaveState();
    }
  }

  // The hosts divide the directories.
  size_t ReportRemainingFiles(FileVerifier& verifier) const {
    size_t count = 0;
    for (size_t i = options_.host_index; i < options_.directory_count; i += options_.host_count) {
      for (const std::string& name : verifier.ListDirectory(frames_.GetDirectory(0, i))) {
        verifier.ReportWrongAnswer("entry remains after the deletion", name);
        ++count;
      }
    }
    return count;
  }

  const WorkloadOptions& options_;
  const size_t worker_count_;
  const FrameSequences frames_;
  Clock::time_point start_time_;
  std::mutex results_mutex_;
  PublishResults results_;
};

}  // namespace

Result<Report> RunNight(const WorkloadOptions& options, FileVerifier& verifier) {
  if (options.state_directory.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "--state-directory is required");
  }
  return NightWorkload(options).RunPhases(verifier);
}

}  // namespace wutong::bench
