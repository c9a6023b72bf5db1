// Every mount publishes files into shared directories. Other mounts then list, read back and unlink
// every file.
#include <cmath>
#include <set>
#include <thread>

#include "base/buffer.h"
#include "bench/distributions.h"
#include "bench/host_exchange.h"
#include "bench/workloads.h"

namespace wutong::bench {
namespace {

constexpr std::chrono::milliseconds kFailureDelay{100};

struct PublishedFile {
  size_t directory_index = 0;
  std::string name;
  FileContent content;
};

struct WorkerRecord {
  uint64_t attempt_count = 0;
  std::set<uint64_t> failed_indexes;  // Their outcome is unknown, so they are not verified.
};

// Log-uniform within each class: 60% 4-64 KiB, 35% 64 KiB-1 MiB, 5% 1-16 MiB.
size_t SampleMixedSize(uint64_t key) {
  const double size_class = ToUnitInterval(HashWords(key, 1));
  const double exponent = size_class < 0.6 ? 12 : size_class < 0.95 ? 16 : 20;
  return std::exp2(exponent + 4 * ToUnitInterval(HashWords(key, 2)));
}

class PublishWorkload {
 public:
  PublishWorkload(const WorkloadOptions& options, FileVerifier& verifier)
      : options_(options),
        verifier_(verifier),
        directory_distribution_(options.directory_count),
        local_worker_count_(options.threads_per_mount * (options.writer_mount_count > 0
                                                             ? options.writer_mount_count
                                                             : options.mounts.size())),
        workers_(local_worker_count_ * options.host_count) {}

  Result<Report> RunPhases() {
    TRY(MakeDirectory(options_.GetRoot(0)));
    for (size_t i = 0; i < options_.directory_count; ++i) TRY(MakeDirectory(GetDirectory(0, i)));
    std::this_thread::sleep_for(std::chrono::duration<double>(options_.start_time) -
                                std::chrono::system_clock::now().time_since_epoch());

    Report report;
    PhaseResult publish = PublishFiles(report);
    if (options_.host_count > 1) publish = TRY(GatherHostResults(publish));
    report.AddMainPhase(publish);
    report.AddValue("mib_per_second", byte_count_ / publish.seconds / kMiB);
    if (options_.host_index == 0) report.AddValue("listed_per_second", VerifyListings());
    if (options_.host_count > 1) TRY(ExchangeRecords(options_, "listed", {}));
    report.AddValue("readback_per_second",
                    VisitFiles(1, [this](const std::string& path, FileContent content) {
                      return verifier_.VerifyFile(path, content);
                    }));
    if (options_.keeps_files) return report;
    report.AddValue("unlink_per_second",
                    VisitFiles(2, [this](const std::string& path, FileContent) {
                      return verifier_.UnlinkFile(path);
                    }));
    if (options_.host_count == 1) RemoveTree(options_.GetRoot(0));
    return report;
  }

 private:
  std::string GetDirectory(size_t mount_index, size_t directory_index) const {
    return fmt::format("{}/shot{}/", options_.GetRoot(mount_index), directory_index);
  }

  uint64_t GetFrameNumber(size_t worker_index, uint64_t file_index) const {
    return file_index * workers_.size() + worker_index;
  }

  PublishedFile DescribeFile(size_t worker_index, uint64_t file_index) const {
    const uint64_t key = HashWords(HashWords(options_.seed, worker_index), file_index);
    return {directory_distribution_.SampleIndex(key),
            fmt::format("beauty.{}.exr", GetFrameNumber(worker_index, file_index)),
            {key, options_.file_size ? *options_.file_size : SampleMixedSize(key)}};
  }

  bool PublishFile(size_t mount_index, const PublishedFile& file) {
    const std::string path = GetDirectory(mount_index, file.directory_index) + file.name;
    return options_.uses_rename ? verifier_.WriteAndRenameFile(path, file.content)
                                : verifier_.WriteFile(path, file.content);
  }

  // With a rate, latency counts from the scheduled start, so a stall delays every queued file.
  void RunWorker(size_t thread_index, Histogram& latency) {
    const size_t worker_index = options_.host_index * local_worker_count_ + thread_index;
    WorkerRecord& worker = workers_[worker_index];
    const Clock::time_point start = Clock::now();
    while (GetSecondsSince(start) < options_.seconds && byte_count_ / kMiB < options_.max_mib) {
      const uint64_t file_index = worker.attempt_count;
      Clock::time_point operation_start = Clock::now();
      if (options_.rate > 0) {
        const double due_seconds = GetFrameNumber(worker_index, file_index) / options_.rate;
        if (due_seconds >= options_.seconds) return;
        operation_start = start + std::chrono::nanoseconds(std::llround(due_seconds * 1e9));
        std::this_thread::sleep_until(operation_start);
      }
      ++worker.attempt_count;
      const PublishedFile file = DescribeFile(worker_index, file_index);
      if (PublishFile(thread_index / options_.threads_per_mount, file)) {
        latency.RecordSince(operation_start);
        byte_count_ += file.content.size;
      } else {
        worker.failed_indexes.insert(file_index);
        std::this_thread::sleep_for(kFailureDelay);
      }
    }
  }

  PhaseResult PublishFiles(Report& report) {
    Histogram list_latency;
    std::jthread lister([&](const std::stop_token& stop) {
      while (options_.list_interval_ms > 0 && !stop.stop_requested()) {
        const Clock::time_point start = Clock::now();
        verifier_.ListDirectory(GetDirectory(options_.mounts.size() - 1, 0));
        list_latency.RecordSince(start);
        std::this_thread::sleep_for(std::chrono::milliseconds(options_.list_interval_ms));
      }
    });
    PhaseResult result = RunPhase(local_worker_count_, [this](size_t index, Histogram& latency) {
      RunWorker(index, latency);
    });
    lister.request_stop();
    lister.join();
    if (options_.list_interval_ms > 0)
      report.AddValue("list_max_ms", list_latency.GetQuantileMs(1));
    return result;
  }

  // Returns the combined result of all hosts, and fills in their workers' records.
  Result<PhaseResult> GatherHostResults(const PhaseResult& own_result) {
    HostRecord own_record = {static_cast<uint64_t>(own_result.seconds * 1e6), byte_count_};
    std::ranges::copy(own_result.latency.buckets, std::back_inserter(own_record));
    for (size_t i = 0; i < local_worker_count_; ++i) {
      const WorkerRecord& worker = workers_[options_.host_index * local_worker_count_ + i];
      own_record.push_back(worker.attempt_count);
      own_record.push_back(worker.failed_indexes.size());
      std::ranges::copy(worker.failed_indexes, std::back_inserter(own_record));
    }

    PhaseResult result;
    byte_count_ = 0;
    auto worker = workers_.begin();
    for (const HostRecord& record : TRY(ExchangeRecords(options_, "published", own_record))) {
      size_t index = 0;
      const auto read_value = [&] { return index++ < record.size() ? record[index - 1] : 0; };
      result.seconds = std::max(result.seconds, read_value() / 1e6);
      byte_count_ += read_value();
      for (uint64_t& bucket : result.latency.buckets) bucket += read_value();
      for (size_t i = 0; i < local_worker_count_; ++i, ++worker) {
        worker->attempt_count = read_value();
        for (uint64_t count = read_value(); count > 0 && index <= record.size(); --count) {
          worker->failed_indexes.insert(read_value());
        }
      }
      if (index != record.size()) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "a host reported {} values, expected {}; every host must have the same "
                         "options and mount count",
                         record.size(), index);
      }
    }
    return result;
  }

  // Requires each listing to equal the published set. Returns the entries listed per second.
  double VerifyListings() {
    std::vector<std::unordered_set<std::string>> listings;
    size_t entry_count = 0;
    const Clock::time_point start = Clock::now();
    for (size_t i = 0; i < options_.directory_count; ++i) {
      entry_count += listings.emplace_back(verifier_.ListDirectory(GetDirectory(i + 1, i))).size();
    }
    const double rate = entry_count / GetSecondsSince(start);
    for (size_t worker_index = 0; worker_index < workers_.size(); ++worker_index) {
      const WorkerRecord& worker = workers_[worker_index];
      for (uint64_t file_index = 0; file_index < worker.attempt_count; ++file_index) {
        const PublishedFile file = DescribeFile(worker_index, file_index);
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
  // Returns the successful visits per second.
  double VisitFiles(size_t mount_offset,
                    const std::function<bool(const std::string&, FileContent)>& visit) {
    const size_t host_index = (options_.host_index + 1) % options_.host_count;
    const auto visit_worker_files = [&](size_t thread_index, Histogram& latency) {
      const size_t worker_index = host_index * local_worker_count_ + thread_index;
      const size_t mount_index = thread_index / options_.threads_per_mount + mount_offset;
      const WorkerRecord& worker = workers_[worker_index];
      for (uint64_t file_index = 0; file_index < worker.attempt_count; ++file_index) {
        if (worker.failed_indexes.contains(file_index)) continue;
        const PublishedFile file = DescribeFile(worker_index, file_index);
        const Clock::time_point start = Clock::now();
        if (visit(GetDirectory(mount_index, file.directory_index) + file.name, file.content)) {
          latency.RecordSince(start);
        }
      }
    };
    return RunPhase(local_worker_count_, visit_worker_files).GetRate();
  }

  const WorkloadOptions& options_;
  FileVerifier& verifier_;
  const ZipfDistribution directory_distribution_;
  const size_t local_worker_count_;
  std::vector<WorkerRecord> workers_;
  std::atomic<uint64_t> byte_count_ = 0;
};

}  // namespace

Result<Report> RunPublish(const WorkloadOptions& options, FileVerifier& verifier) {
  if (options.host_index >= options.host_count) {
    return MakeError(ErrorCode::kInvalidArgument, "--host-index {} must be below --host-count {}",
                     options.host_index, options.host_count);
  }
  return PublishWorkload(options, verifier).RunPhases();
}

}  // namespace wutong::bench
