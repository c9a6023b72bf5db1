#include "cli/tree_remover.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <span>
#include <thread>

#include "base/ids.h"
#include "cli/directory_stream.h"
#include "fs/space/regions.h"
#include "fuse/unlink_batch.h"
#include "fuse_linux/mounts/mount_table.h"
#include "monitor/json.h"

namespace wutong::cli {
namespace {

// Bounds the memory for a directory of any size.
constexpr size_t kMaxListedCount = 65536;

bool IsDirectory(DIR* stream, const dirent& entry) {
  if (entry.d_type != DT_UNKNOWN) return entry.d_type == DT_DIR;
  struct stat status{};
  return fstatat(dirfd(stream), entry.d_name, &status, AT_SYMLINK_NOFOLLOW) == 0 &&
         S_ISDIR(status.st_mode);
}

// The inodes of a group have the same lock master. A run of them shares messages, and alternating
// between the groups keeps any one master from being saturated.
std::vector<std::string> OrderForUnlinking(std::vector<std::pair<ino_t, std::string>> files) {
  constexpr size_t kRunLength = 32;
  std::ranges::sort(files);
  const auto get_group = [&](size_t index) { return files[index].first / fs::kGroupSerialCount; };
  std::vector<std::pair<size_t, size_t>> order;  // The run within the group, and the file's index.
  for (size_t index = 0, group_start = 0; index < files.size(); ++index) {
    if (get_group(index) != get_group(group_start)) group_start = index;
    order.emplace_back((index - group_start) / kRunLength, index);
  }
  std::ranges::sort(order);
  std::vector<std::string> names;
  names.reserve(files.size());
  for (const auto& [run, index] : order) names.push_back(std::move(files[index].second));
  return names;
}

}  // namespace

struct TreeRemover::Directory {
  std::shared_ptr<Directory> parent;  // Null for the directory that holds an argument.
  std::string name;
  real_runtime::OwnedDescriptor descriptor;
  DirectoryStream stream;
  DirectoryEntries arguments;             // If `parent` is null.
  FileIdentity checked_identity;          // Likewise.
  std::atomic<size_t> pending_count = 0;  // Its jobs and its open subdirectories.
  std::atomic<bool> is_kept = false;      // It, or an entry, is too recent or has failed.

  std::string GetPath(const std::string& entry_name) const {
    std::filesystem::path path = entry_name;
    for (const Directory* ancestor = this; ancestor != nullptr; ancestor = ancestor->parent.get()) {
      path = ancestor->name / path;
    }
    return path;
  }
};

TreeRemover::TreeRemover(RemovalOptions options) : options_(options) {
  for (const auto& [path, stack] : fuse::ReadMountStacks()) {
    mount_point_names_.insert(path.filename());
  }
}

std::vector<Error> TreeRemover::AddPaths(const std::vector<std::string>& paths) {
  RemovalTargets targets = FindRemovalTargets(paths, options_.is_recursive, mount_point_names_);
  if (options_.min_kept_time) named_directories_.merge(targets.named_directories);
  for (TargetParent& parent : targets.parents) {
    found_count_ += parent.entries.files.size() + parent.entries.subdirectories.size();
    if (options_.min_kept_time && !parent.entries.subdirectories.empty()) {
      deferred_parents_.push_back(
          {parent.path,
           parent.identity,
           {.subdirectories = std::exchange(parent.entries.subdirectories, {})}});
    }
    PushParent(std::move(parent));
  }
  return std::move(targets.errors);
}

void TreeRemover::EndPaths() {
  for (TargetParent& parent : std::exchange(deferred_parents_, {})) PushParent(std::move(parent));
}

void TreeRemover::PushParent(TargetParent parent) {
  if (parent.entries.files.empty() && parent.entries.subdirectories.empty()) return;
  const auto directory = std::make_shared<Directory>();
  directory->name = std::move(parent.path);
  directory->checked_identity = parent.identity;
  directory->arguments = std::move(parent.entries);
  PushJob({Job::Kind::kOpenParent, directory});
}

void TreeRemover::PushJob(Job job) {
  ++job.directory->pending_count;
  const std::scoped_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  changed_.notify_one();
}

void TreeRemover::RunWorker() {
  std::unique_lock lock(mutex_);
  for (;;) {
    changed_.wait(lock, [this] { return !jobs_.empty() || running_count_ == 0; });
    if (jobs_.empty()) break;
    Job job = std::move(jobs_.back());
    jobs_.pop_back();
    ++running_count_;
    lock.unlock();
    RunJob(job);
    EndJob(std::move(job.directory));
    lock.lock();
    --running_count_;
  }
  changed_.notify_all();
}

void TreeRemover::RunJob(Job& job) {
  switch (job.kind) {
    case Job::Kind::kOpenParent:
      return EnterParent(job.directory);
    case Job::Kind::kOpenSubdirectory:
      return EnterSubdirectory(job.directory, job.names.front());
    case Job::Kind::kList:
      return ListEntries(job.directory);
    case Job::Kind::kUnlinkFiles:
      return UnlinkFiles(*job.directory, std::move(job.names));
  }
}

void TreeRemover::EnterParent(const std::shared_ptr<Directory>& directory) {
  Result<TrustedDirectory> opened = OpenTrustedDirectory(directory->name);
  if (!opened) {
    // Another of the paths may have contained it.
    if (opened.error().posix_errno != ENOENT) ReportError(*directory, ".", opened.error().message);
    return;
  }
  if (opened->identity != directory->checked_identity) {
    return ReportError(*directory, ".", "another directory has replaced it since the check");
  }
  directory->descriptor = std::move(opened->descriptor);
  // A batch needs a readable descriptor, and a single unlink no permission to read.
  if (auto readable = OpenSubdirectory(directory->descriptor, ".")) {
    directory->descriptor = std::move(readable);
  }
  PushEntries(directory, std::move(directory->arguments));
}

void TreeRemover::EnterSubdirectory(const std::shared_ptr<Directory>& parent,
                                    const std::string& name) {
  const auto directory = std::make_shared<Directory>();
  directory->parent = parent;
  directory->name = name;
  directory->is_kept = options_.min_kept_time && (!parent->parent || !IsOldEnough(*parent, name));
  directory->descriptor = OpenSubdirectory(parent->descriptor, name);
  directory->stream = OpenStream(directory->descriptor);
  if (!directory->stream) {
    const int error_number = errno;
    // An empty directory can be removed without permission to read it.
    if (error_number == ENOENT ||
        (!directory->is_kept && !options_.is_dry_run &&
         unlinkat(parent->descriptor.Get(), name.c_str(), AT_REMOVEDIR) == 0)) {
      ++removed_count_;
      return;
    }
    return ReportError(*parent, name, error_number);
  }
  ++parent->pending_count;
  PushJob({Job::Kind::kList, directory});
}

void TreeRemover::ListEntries(const std::shared_ptr<Directory>& directory) {
  DirectoryEntries entries;
  auto& [files, subdirectories] = entries;
  while (directory->stream && subdirectories.size() + files.size() < kMaxListedCount) {
    errno = 0;
    const dirent* entry = readdir(directory->stream.get());
    if (entry == nullptr) {
      if (errno != 0) ReportError(*directory, ".", errno);
      directory->stream.reset();
    } else if (const std::string_view name = entry->d_name; name != "." && name != "..") {
      if (IsDirectory(directory->stream.get(), *entry)) {
        subdirectories.emplace_back(name);
      } else {
        files.emplace_back(entry->d_ino, name);
      }
      ++found_count_;
    }
  }
  if (directory->stream) PushJob({Job::Kind::kList, directory});
  PushEntries(directory, std::move(entries));
}

void TreeRemover::PushEntries(const std::shared_ptr<Directory>& directory,
                              DirectoryEntries entries) {
  for (std::string& name : entries.subdirectories) {
    PushJob({Job::Kind::kOpenSubdirectory, directory, {std::move(name)}});
  }
  std::vector<std::string> names = OrderForUnlinking(std::move(entries.files));
  // The rate limit paces whole batches, so a batch takes at most a tenth of a second of it.
  const size_t max_batch_count =
      options_.max_rate == 0
          ? fuse::kMaxUnlinkBatchCount
          : std::clamp<size_t>(options_.max_rate / 10, 1, fuse::kMaxUnlinkBatchCount);
  for (auto name = names.begin(); name != names.end();) {
    Job job{Job::Kind::kUnlinkFiles, directory};
    for (size_t size = 0; name != names.end() && job.names.size() < max_batch_count; ++name) {
      size += name->size() + 1;
      if (size >= sizeof(fuse::UnlinkBatch)) break;
      job.names.push_back(std::move(*name));
    }
    PushJob(std::move(job));
  }
}

bool TreeRemover::IsOldEnough(Directory& directory, const std::string& name) {
  struct stat status{};
  if (fstatat(directory.descriptor.Get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
    if (errno != ENOENT) ReportError(directory, name, errno);
    return false;
  }
  if (status.st_mtime < options_.min_kept_time &&
      !named_directories_.contains({status.st_dev, status.st_ino})) {
    return true;
  }
  directory.is_kept = true;
  return false;
}

void TreeRemover::UnlinkFiles(Directory& directory, std::vector<std::string> names) {
  // The times are read after this wait, so that they are current.
  WaitForRateLimit(names.size());
  if (options_.min_kept_time) {
    found_count_ -= std::erase_if(
        names, [&](const std::string& name) { return !IsOldEnough(directory, name); });
  }
  // The first call has the kernel check the directory's permissions.
  while (!names.empty()) {
    RemoveEntry(directory, names.back(), 0);
    names.pop_back();
    if (!options_.is_dry_run) break;
  }
  if (names.empty()) return;
  fuse::UnlinkBatch batch;
  char* output = batch.names.data();
  for (const std::string& name : names) output = std::ranges::copy(name, output).out + 1;
  // The batch bypasses the kernel's refusal to unlink a mount point.
  const bool may_have_mount_point = std::ranges::any_of(
      names, [this](const std::string& name) { return mount_point_names_.contains(name); });
  if (!may_have_mount_point &&
      ioctl(directory.descriptor.Get(), fuse::kUnlinkBatchCommand, &batch) == std::ssize(names)) {
    removed_count_ += names.size();
    return;
  }
  // Single calls check the permission for each file, and tell the cause of each failure.
  for (const std::string& name : names) RemoveEntry(directory, name, 0);
}

void TreeRemover::RemoveEntry(Directory& directory, const std::string& name, int flags) {
  if (options_.is_dry_run) {
    fmt::print("{}\n", monitor::EscapeName(directory.GetPath(name)));
  } else if (unlinkat(directory.descriptor.Get(), name.c_str(), flags) != 0 && errno != ENOENT) {
    // A file that has appeared since the listing is recent.
    if (options_.min_kept_time && errno == ENOTEMPTY) {
      directory.is_kept = true;
      return;
    }
    return ReportError(directory, name, errno);
  }
  ++removed_count_;
}

void TreeRemover::EndJob(std::shared_ptr<Directory> directory) {
  while (--directory->pending_count == 0 && directory->parent) {
    std::shared_ptr<Directory> parent = std::move(directory->parent);
    directory->descriptor = real_runtime::OwnedDescriptor();
    if (directory->is_kept) {
      parent->is_kept = true;
    } else {
      RemoveEntry(*parent, directory->name, AT_REMOVEDIR);
    }
    directory = std::move(parent);
  }
}

void TreeRemover::WaitForRateLimit(size_t entry_count) {
  using Clock = std::chrono::steady_clock;
  if (options_.max_rate == 0 || options_.is_dry_run) return;
  std::unique_lock lock(mutex_);
  const Clock::time_point start_time = std::max(next_start_time_, Clock::now());
  next_start_time_ =
      start_time + std::chrono::duration_cast<Clock::duration>(
                       std::chrono::duration<double>(1.0 * entry_count / options_.max_rate));
  lock.unlock();
  std::this_thread::sleep_until(start_time);
}

void TreeRemover::ReportError(Directory& directory, const std::string& name, int error_number) {
  ReportError(directory, name, std::generic_category().message(error_number));
}

void TreeRemover::ReportError(Directory& directory, const std::string& name,
                              std::string_view cause) {
  directory.is_kept = true;
  ++error_count_;
  fmt::print(stderr, "wutong: cannot remove {:?}: {}\n", directory.GetPath(name), cause);
}

}  // namespace wutong::cli
