#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/removal_targets.h"

namespace wutong::cli {

struct RemovalOptions {
  bool is_recursive = false;
  bool is_dry_run = false;  // Prints each path instead of removing it.
  // In entries per second; 0 means no limit. A higher rate raises the latency of other calls
  // (journal/131-pacing-deletion.md).
  size_t max_rate = 12'000;
  // Keeps what has this st_mtime or a later one, and the directories among the given paths.
  std::optional<time_t> min_kept_time;
};

// Deletes trees on several threads, with the caller's permissions. It reaches every entry through
// the descriptor of its directory, so it follows no symbolic link and enters no mount point, even
// if the tree changes meanwhile. It prints each failure to standard error and continues.
class TreeRemover {
 public:
  explicit TreeRemover(RemovalOptions options);

  // Queues `paths`, except those for which it returns the error of FindRemovalTargets. With
  // `min_kept_time`, directories wait for EndPaths, because a later path may name one inside them.
  std::vector<Error> AddPaths(const std::vector<std::string>& paths);
  void EndPaths();
  // Returns when no work is left. Call it from each thread, after AddPaths.
  void RunWorker();

  uint64_t GetFoundCount() const { return found_count_; }
  uint64_t GetRemovedCount() const { return removed_count_; }
  // Omits the errors that AddPaths has returned.
  uint64_t GetErrorCount() const { return error_count_; }

 private:
  struct Directory;
  struct Job {
    enum class Kind : uint8_t { kOpenParent, kOpenSubdirectory, kList, kUnlinkFiles };
    Kind kind;
    std::shared_ptr<Directory> directory;
    std::vector<std::string> names;
  };

  void PushParent(TargetParent parent);
  void PushJob(Job job);
  void RunJob(Job& job);
  void EnterParent(const std::shared_ptr<Directory>& directory);
  void EnterSubdirectory(const std::shared_ptr<Directory>& parent, const std::string& name);
  void ListEntries(const std::shared_ptr<Directory>& directory);
  void PushEntries(const std::shared_ptr<Directory>& directory, DirectoryEntries entries);
  // Also returns false for a directory among the given paths.
  bool IsOldEnough(Directory& directory, const std::string& name);
  void UnlinkFiles(Directory& directory, std::vector<std::string> names);
  void RemoveEntry(Directory& directory, const std::string& name, int flags);
  // Removes each directory, from `directory` upward, whose last job has ended.
  void EndJob(std::shared_ptr<Directory> directory);
  void WaitForRateLimit(size_t entry_count);
  void ReportError(Directory& directory, const std::string& name, int error_number);
  void ReportError(Directory& directory, const std::string& name, std::string_view cause);

  const RemovalOptions options_;
  std::set<std::string> mount_point_names_;  // The last components only.
  // These two are used with `min_kept_time`.
  std::set<FileIdentity> named_directories_;
  std::vector<TargetParent> deferred_parents_;
  std::atomic<uint64_t> found_count_ = 0;
  std::atomic<uint64_t> removed_count_ = 0;
  std::atomic<uint64_t> error_count_ = 0;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Job> jobs_;  // A stack, so that few directories are open at a time.
  size_t running_count_ = 0;
  std::chrono::steady_clock::time_point next_start_time_;
};

}  // namespace wutong::cli
