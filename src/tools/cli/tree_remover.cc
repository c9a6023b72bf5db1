#include "cli/tree_remover.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "base/ids.h"
#include "fs/space/regions.h"
#include "fuse/unlink_batch.h"
#include "fuse_linux/mounts/mount_table.h"
#include "real_runtime/posix.h"

namespace wutong::cli {
namespace {

// Bounds the memory for a directory of any size.
constexpr size_t kMaxListedCount = 65536;

struct StreamCloser {
  void operator()(DIR* stream) const { closedir(stream); }
};

bool IsDirectory(DIR* stream, const dirent& entry) {
  if (entry.d_type != DT_UNKNOWN) return entry.d_type == DT_DIR;
  struct stat status{};
  return fstatat(dirfd(stream), entry.d_name, &status, AT_SYMLINK_NOFOLLOW) == 0 &&
         S_ISDIR(status.st_mode);
}

using FileList = std::vector<std::pair<ino_t, std::string>>;

// The inodes of a group have the same lock master. A run of them shares messages, and alternating
// between the groups keeps any one master from being saturated.
std::vector<std::string> OrderForUnlinking(FileList files) {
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
  std::unique_ptr<DIR, StreamCloser> stream;
  std::atomic<size_t> pending_count = 0;  // Its jobs and its open subdirectories.
  std::atomic<bool> has_failed = false;
};

TreeRemover::TreeRemover(double max_rate) : max_rate_(max_rate) {
  for (const auto& [path, stack] : fuse::ReadMountStacks())
    mount_point_names_.insert(path.filename());
}

Result<> TreeRemover::AddPath(const std::string& path, bool is_recursive) {
  const std::filesystem::path trimmed = path.substr(0, path.find_last_not_of('/') + 1);
  const std::string name = trimmed.filename();
  if (name.empty() || name == "." || name == "..") {
    return MakeError(ErrorCode::kInvalidArgument, "refusing to remove {:?}", path);
  }
  const auto parent = std::make_shared<Directory>();
  parent->name = trimmed.parent_path();
  parent->descriptor = real_runtime::OwnedDescriptor(
      open(parent->name.empty() ? "." : parent->name.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  struct statx status{};
  if (!parent->descriptor || statx(parent->descriptor.Get(), name.c_str(), AT_SYMLINK_NOFOLLOW,
                                   STATX_TYPE, &status) != 0) {
    const int error_number = errno;
    return real_runtime::MakeErrnoError(ErrorCode::kIo, fmt::format("cannot remove {:?}", path),
                                        error_number);
  }
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "refusing to remove the mount point {:?}", path);
  }
  const bool is_directory = S_ISDIR(status.stx_mode);
  if (is_directory && !is_recursive) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is a directory; add -r", path);
  }
  ++found_count_;
  PushJob({is_directory ? Job::Kind::kOpenSubdirectory : Job::Kind::kUnlinkFiles, parent, {name}});
  return {};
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

void TreeRemover::RunJob(const Job& job) {
  switch (job.kind) {
    case Job::Kind::kOpenSubdirectory:
      return OpenSubdirectory(job.directory, job.names.front());
    case Job::Kind::kList:
      return ListEntries(job.directory);
    case Job::Kind::kUnlinkFiles:
      return UnlinkFiles(*job.directory, job.names);
  }
}

void TreeRemover::OpenSubdirectory(const std::shared_ptr<Directory>& parent,
                                   const std::string& name) {
  open_how how{.flags = O_RDONLY | O_DIRECTORY | O_CLOEXEC,
               .resolve = RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV};
  const auto directory = std::make_shared<Directory>();
  directory->parent = parent;
  directory->name = name;
  directory->descriptor = real_runtime::OwnedDescriptor(static_cast<int>(
      syscall(SYS_openat2, parent->descriptor.Get(), name.c_str(), &how, sizeof(how))));
  if (directory->descriptor) directory->stream.reset(fdopendir(dup(directory->descriptor.Get())));
  if (!directory->stream) {
    const int error_number = errno;
    // An empty directory can be removed without permission to read it.
    if (unlinkat(parent->descriptor.Get(), name.c_str(), AT_REMOVEDIR) == 0 || errno == ENOENT) {
      ++removed_count_;
      return;
    }
    return ReportError(*parent, name, error_number);
  }
  ++parent->pending_count;
  PushJob({Job::Kind::kList, directory});
}

void TreeRemover::ListEntries(const std::shared_ptr<Directory>& directory) {
  std::vector<std::string> subdirectories;
  FileList files;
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
  for (std::string& name : subdirectories) {
    PushJob({Job::Kind::kOpenSubdirectory, directory, {std::move(name)}});
  }
  std::vector<std::string> names = OrderForUnlinking(std::move(files));
  // The rate limit paces whole batches, so a batch takes at most a tenth of a second of it.
  const size_t max_batch_count =
      max_rate_ == 0
          ? fuse::kMaxUnlinkBatchCount
          : std::clamp<size_t>(static_cast<size_t>(max_rate_ / 10), 1, fuse::kMaxUnlinkBatchCount);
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

void TreeRemover::UnlinkFiles(Directory& directory, std::span<const std::string> names) {
  WaitForRateLimit(names.size());
  RemoveEntry(directory, names.front(), 0);
  names = names.subspan(1);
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
  if (unlinkat(directory.descriptor.Get(), name.c_str(), flags) != 0 && errno != ENOENT) {
    return ReportError(directory, name, errno);
  }
  ++removed_count_;
}

void TreeRemover::EndJob(std::shared_ptr<Directory> directory) {
  while (--directory->pending_count == 0 && directory->parent) {
    std::shared_ptr<Directory> parent = std::move(directory->parent);
    directory->descriptor = real_runtime::OwnedDescriptor();
    if (directory->has_failed) {
      parent->has_failed = true;
    } else {
      RemoveEntry(*parent, directory->name, AT_REMOVEDIR);
    }
    directory = std::move(parent);
  }
}

void TreeRemover::WaitForRateLimit(size_t entry_count) {
  using Clock = std::chrono::steady_clock;
  if (max_rate_ == 0) return;
  std::unique_lock lock(mutex_);
  const Clock::time_point start_time = std::max(next_start_time_, Clock::now());
  next_start_time_ = start_time + std::chrono::duration_cast<Clock::duration>(
                                      std::chrono::duration<double>(entry_count / max_rate_));
  lock.unlock();
  std::this_thread::sleep_until(start_time);
}

void TreeRemover::ReportError(Directory& directory, const std::string& name, int error_number) {
  directory.has_failed = true;
  ++error_count_;
  std::filesystem::path path = name;
  for (const Directory* ancestor = &directory; ancestor; ancestor = ancestor->parent.get()) {
    path = ancestor->name / path;
  }
  fmt::print(stderr, "wutong: cannot remove {:?}: {}\n", path.native(),
             std::generic_category().message(error_number));
}

}  // namespace wutong::cli
