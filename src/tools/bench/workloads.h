// Workloads that make only POSIX calls on mount points of one shared tree, so that they measure
// Wutong and other file systems alike. bench/README.md describes them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/file_verifier.h"
#include "bench/report.h"

namespace wutong::bench {

struct SizeRange {
  size_t minimum = 0;
  size_t maximum = 0;
};

struct WorkloadOptions {
  std::vector<std::string> mounts;
  std::string label;
  uint64_t seed = 0;
  double seconds = 8;
  size_t threads_per_mount = 4;
  size_t writer_mount_count = 0;  // 0: every mount writes.
  size_t directory_count = 1;
  size_t parent_count = 0;  // Directories between the run's and those of the files.
  uint32_t uid = 0;         // Of the publishing threads; 0: that of the process.
  std::optional<SizeRange> file_size =
      SizeRange{4096, 4096};  // Unset: the size mix of rendered frames.
  uint64_t file_count = 0;    // Over all hosts; 0: no limit.
  uint64_t max_mib = 3072;
  double rate = 0;  // Publishes per second over all hosts; 0: closed loop.
  size_t list_interval_ms = 0;
  size_t host_index = 0;
  size_t host_count = 1;
  double start_time = 0;  // Unix time; 0: when every host is ready.
  std::string timeline_path;
  std::string state_directory;
  uint64_t retained_count = 64;       // Of each thread's latest frames.
  size_t asset_load_count = 1;        // Per frame.
  std::string address = "127.0.0.1";  // With an optional port.
  size_t server_count = 16;           // Per directory.
  size_t write_size = FileVerifier::kMaxIoSize;
  bool keeps_cores_busy = false;
  bool reads_back = false;         // A publish ends when another mount has verified the file.
  bool uses_random_names = false;  // For temporary files.
  bool uses_mkstemp = false;
  bool has_renderer_state = false;
  bool uses_fsync = false;
  bool uses_rename = false;
  bool keeps_files = false;
  bool lists_attributes = false;
  bool omits_latency = false;

  // The run's directory, through mount `mount_index` modulo the mount count.
  std::string GetRoot(size_t mount_index) const {
    return fmt::format("{}/bench-{}", mounts[mount_index % mounts.size()], seed);
  }
};

// Host 0 creates the run's directory, and the others wait for it. Fails if it exists, because a run
// overwrites and deletes its contents.
Result<> MakeRunDirectory(const WorkloadOptions& options);

// Each fails only if the run cannot be set up; `verifier` counts every other failure.
Result<Report> RunPublish(const WorkloadOptions& options, FileVerifier& verifier);
Result<Report> RunNight(const WorkloadOptions& options, FileVerifier& verifier);
Result<Report> RunRace(const WorkloadOptions& options, FileVerifier& verifier);
Result<Report> RunHandoff(const WorkloadOptions& options, FileVerifier& verifier);
Result<Report> RunAssets(const WorkloadOptions& options, FileVerifier& verifier);
Result<Report> RunColdRead(const WorkloadOptions& options, FileVerifier& verifier);
Result<Report> RunTcpLimit(const WorkloadOptions& options, FileVerifier& verifier);
Result<Report> RunStream(const WorkloadOptions& options, FileVerifier& verifier);
Result<Report> RunLargeFiles(const WorkloadOptions& options, FileVerifier& verifier);
Result<Report> RunEveryday(const WorkloadOptions& options, FileVerifier& verifier);

}  // namespace wutong::bench
