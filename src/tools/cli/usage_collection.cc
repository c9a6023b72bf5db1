#include "cli/usage_collection.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <future>
#include <mutex>

#include "cli/directory_stream.h"
#include "cli/progress_bar.h"
#include "daemon/json_codec.h"
#include "daemon/mount_lookup.h"
#include "daemon/usage_commands.h"

namespace wutong::cli {
namespace {

// A node accepts 64 connections from each user.
constexpr size_t kMaxThreadCount = 32;
constexpr Duration kCallTimeout = 6min;
constexpr Duration kRedrawInterval = 100ms;

// Scans the groups of each storage node in turn, and those of different nodes at once.
class GroupScanner {
 public:
  GroupScanner(host::Path runtime_directory, int64_t min_change_seconds)
      : runtime_directory_(std::move(runtime_directory)), min_change_seconds_(min_change_seconds) {}

  Result<usage::UsageTree> ScanGroups() {
    lists_ = TRY(Call<daemon::GroupLists>("usage_start", monitor::Json::object()));
    size_t group_count = 0;
    for (const std::vector<GroupId>& groups : lists_) group_count += groups.size();
    std::vector<std::future<void>> workers;
    while (workers.size() < std::min(lists_.size(), kMaxThreadCount)) {
      workers.push_back(std::async(std::launch::async, &GroupScanner::RunWorker, this));
    }
    ProgressBar progress("scanning", "groups");
    for (const std::future<void>& worker : workers) {
      while (worker.wait_for(kRedrawInterval) != std::future_status::ready) {
        progress.Update(scanned_count_, group_count);
      }
    }
    TRY(status_);
    return std::move(tree_);
  }

 private:
  template <typename T>
  Result<T> Call(std::string_view command, monitor::Json arguments) const {
    return daemon::DecodeFromJson<T>(
        TRY(daemon::CallNode(runtime_directory_, command, std::move(arguments), kCallTimeout)));
  }

  void RunWorker() {
    for (size_t index = next_index_++; index < lists_.size(); index = next_index_++) {
      for (const GroupId group : lists_[index]) {
        if (!ScanGroup(group)) return;
        ++scanned_count_;
      }
    }
  }

  // Returns false once any scan has failed.
  bool ScanGroup(GroupId group) {
    usage::ScanUsageRequest request{.group = group, .min_change_seconds = min_change_seconds_};
    do {
      const auto page = Call<usage::UsagePage>("usage_scan", daemon::EncodeAsJson(request));
      const std::scoped_lock lock(mutex_);
      if (status_ && !page) status_ = std::unexpected(page.error());
      if (!status_) return false;
      tree_.AddPage(*page);
      request.first_index = page->next_index;
    } while (request.first_index != 0);
    return true;
  }

  const host::Path runtime_directory_;
  const int64_t min_change_seconds_;
  daemon::GroupLists lists_;
  std::atomic<size_t> next_index_ = 0;
  std::atomic<size_t> scanned_count_ = 0;

  std::mutex mutex_;
  Result<> status_;
  usage::UsageTree tree_;
};

// Lists as few directories as it takes to name those within `max_depth`, and to find the files of
// which the scan knows no link in the subtree.
class SubtreeLister {
 public:
  SubtreeLister(usage::Subtree& subtree, size_t max_depth)
      : subtree_(subtree), max_depth_(max_depth) {}

  Result<> ListDirectories(real_runtime::OwnedDescriptor root) {
    ProgressBar progress("listing", "directories");
    pending_.push_back({std::make_shared<real_runtime::OwnedDescriptor>(std::move(root)), ".", 0});
    for (size_t count = 0; !pending_.empty(); ++count) {
      const PendingDirectory directory = std::move(pending_.back());
      pending_.pop_back();
      if (NeedsListing(directory.index, 0)) TRY(ListDirectory(directory));
      progress.Update(count, 0);
    }
    return {};
  }

 private:
  struct PendingDirectory {
    std::shared_ptr<real_runtime::OwnedDescriptor> parent;
    std::string name;
    size_t index = 0;
  };

  bool NeedsListing(size_t index, size_t found_count) {
    const usage::Subtree::Directory& directory = subtree_.GetDirectory(index);
    return subtree_.HasUnlocatedFiles() ||
           (directory.depth < max_depth_ && found_count < directory.subdirectory_count);
  }

  // Omits a directory that is private, covered by a mount, or has been moved since the scan.
  Result<> ListDirectory(const PendingDirectory& directory) {
    const auto descriptor = std::make_shared<real_runtime::OwnedDescriptor>(
        OpenSubdirectory(*directory.parent, directory.name));
    const DirectoryStream stream = OpenStream(*descriptor);
    if (!stream) {
      constexpr std::array kExpectedErrors = {EACCES, EXDEV, ENOENT, ENOTDIR, ELOOP};
      if (std::ranges::count(kExpectedErrors, errno) > 0) return {};
      return MakeListingError(directory.name);
    }
    for (size_t found_count = 0; NeedsListing(directory.index, found_count);) {
      errno = 0;
      const dirent* entry = readdir(stream.get());
      if (entry == nullptr) return errno == 0 ? Result<>() : MakeListingError(directory.name);
      subtree_.RecordLink(entry->d_ino, directory.index);
      const size_t index = subtree_.FindDirectory(entry->d_ino).value_or(0);
      usage::Subtree::Directory& child = subtree_.GetDirectory(index);
      if (index == 0 || child.parent_index != directory.index) continue;
      if (child.depth <= max_depth_) child.name = entry->d_name;
      pending_.push_back({descriptor, entry->d_name, index});
      ++found_count;
    }
    return {};
  }

  static Result<> MakeListingError(const std::string& name) {
    const int error_number = errno;
    return real_runtime::MakeErrnoError(
        ErrorCode::kIo, fmt::format("cannot list the directory {:?}", name), error_number);
  }

  usage::Subtree& subtree_;
  const size_t max_depth_;
  std::vector<PendingDirectory> pending_;  // A stack, so that few directories are open at a time.
};

}  // namespace

Result<std::vector<usage::Subtree::Directory>> CollectUsage(const UsageQuery& query) {
  const host::Path runtime_directory = TRY(daemon::FindServingNode(query.path));
  // The scan comes first, because it fails where an access to the mount would wait.
  usage::UsageTree tree =
      TRY(GroupScanner(runtime_directory, query.min_change_seconds).ScanGroups());
  real_runtime::OwnedDescriptor root(open(query.path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct stat status{};
  if (!root || fstat(root.Get(), &status) != 0) {
    const int error_number = errno;
    return real_runtime::MakeErrnoError(ErrorCode::kIo, fmt::format("cannot open {:?}", query.path),
                                        error_number);
  }
  std::optional<usage::Subtree> subtree = tree.TakeSubtree(status.st_ino);
  if (!subtree) {
    return MakeError(ErrorCode::kNotFound, "{:?} was created during the scan", query.path);
  }
  TRY(SubtreeLister(*subtree, query.max_depth).ListDirectories(std::move(root)));
  return subtree->TakeTotals();
}

}  // namespace wutong::cli
