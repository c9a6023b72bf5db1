#include "fuse/process_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "fuse/process_status.h"

namespace wutong::fuse {
namespace {

using DirectoryIterator = std::filesystem::directory_iterator;

struct Descriptor {
  ThreadId process_id;
  uint32_t number = 0;
};
using OpenFiles = std::map<FileIdentity, std::vector<Descriptor>>;

// Returns 0 if the name is not a number.
uint32_t ParseEntryName(const std::filesystem::directory_entry& entry) {
  const std::string name = entry.path().filename();
  uint32_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return number;
}

// Omits the threads that have exited.
std::set<ThreadId> ConvertToProcessIds(const std::vector<ThreadId>& thread_ids) {
  std::set<ThreadId> process_ids;
  for (const ThreadId thread_id : thread_ids) {
    const std::vector<ThreadId> ancestors = ListAncestors(thread_id);
    if (!ancestors.empty()) process_ids.insert(ancestors.front());
  }
  return process_ids;
}

std::vector<ThreadId> ListProcesses() {
  std::vector<ThreadId> process_ids;
  std::error_code error;
  for (DirectoryIterator entry("/proc", error); entry != DirectoryIterator();
       entry.increment(error)) {
    if (const uint32_t pid = ParseEntryName(*entry); pid != 0) process_ids.push_back(ThreadId{pid});
  }
  return process_ids;
}

// Returns nullopt if this process may not inspect the descriptors of `process_id`.
std::optional<OpenFiles> ListOpenFiles(ThreadId process_id) {
  if (process_id == ThreadId::kInvisible) return std::nullopt;
  OpenFiles files;
  std::error_code error;
  for (DirectoryIterator entry(fmt::format("/proc/{}/fd", std::to_underlying(process_id)), error);
       entry != DirectoryIterator(); entry.increment(error)) {
    if (struct statx status{};
        statx(AT_FDCWD, entry->path().c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0) {
      const FileIdentity file{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
      files[file].push_back({process_id, ParseEntryName(*entry)});
      continue;
    }
    // Unlike an error of statx, this one cannot come from the descriptor's file system.
    std::ignore = std::filesystem::read_symlink(entry->path(), error);
    if (error == std::errc::permission_denied) break;
  }
  if (error == std::errc::permission_denied) return std::nullopt;
  return files;
}

bool HaveSameDescription(Descriptor first, Descriptor second) {
  return syscall(SYS_kcmp, std::to_underlying(first.process_id),
                 std::to_underlying(second.process_id), KCMP_FILE, uint64_t{first.number},
                 uint64_t{second.number}) == 0;
}

size_t CountDescriptions(std::vector<Descriptor> descriptors) {
  size_t count = 0;
  for (; !descriptors.empty(); ++count) {
    const Descriptor last = descriptors.back();
    descriptors.pop_back();
    std::erase_if(descriptors, std::bind_front(HaveSameDescription, last));
  }
  return count;
}

// Reads the descriptors of each process once.
class DescriptorScan {
 public:
  // Returns nullopt like ListOpenFiles.
  std::optional<std::vector<Descriptor>> FindDescriptors(ThreadId process_id, FileIdentity file) {
    const auto [files, is_new] = files_by_process_.try_emplace(process_id);
    if (is_new) files->second = ListOpenFiles(process_id);
    return files->second ? std::optional((*files->second)[file]) : std::nullopt;
  }

  std::set<ThreadId> SelectRemainingUsers(const FileUsers& users) {
    std::set<ThreadId> process_ids;
    for (const ThreadId process_id : ConvertToProcessIds(users.process_ids)) {
      const auto descriptors = FindDescriptors(process_id, users.file);
      const size_t other_count = process_id == users.reopener_id ? 1 : 0;
      if (!descriptors || CountDescriptions(*descriptors) > other_count) {
        process_ids.insert(process_id);
      }
    }
    return process_ids;
  }

  std::set<ThreadId> FindInheritors(const FileUsers& users) {
    std::vector<Descriptor> excluded;
    std::map<ThreadId, size_t> open_counts;
    for (const ThreadId thread_id : users.other_opener_ids) {
      for (const ThreadId process_id : ConvertToProcessIds({thread_id})) ++open_counts[process_id];
    }
    for (const auto& [process_id, open_count] : open_counts) {
      const auto descriptors = FindDescriptors(process_id, users.file);
      if (descriptors && CountDescriptions(*descriptors) <= open_count) {
        excluded.insert(excluded.end(), descriptors->begin(), descriptors->end());
      }
    }
    const auto is_inherited = [&excluded](Descriptor descriptor) {
      return std::ranges::none_of(excluded, std::bind_front(HaveSameDescription, descriptor));
    };
    std::set<ThreadId> process_ids;
    for (const ThreadId process_id : ListProcesses()) {
      const auto descriptors = FindDescriptors(process_id, users.file);
      if (descriptors && std::ranges::any_of(*descriptors, is_inherited)) {
        process_ids.insert(process_id);
      }
    }
    return process_ids;
  }

 private:
  std::map<ThreadId, std::optional<OpenFiles>> files_by_process_;
};

}  // namespace

std::vector<FileUsers> UpdateFileUsers(std::vector<FileUsers> all_users) {
  DescriptorScan scan;
  for (FileUsers& users : all_users) {
    std::set<ThreadId> process_ids = scan.SelectRemainingUsers(users);
    if (process_ids.empty() && users.may_be_inherited) process_ids = scan.FindInheritors(users);
    users.process_ids.assign(process_ids.begin(), process_ids.end());
  }
  return all_users;
}

std::set<FuseNodeId> ListWorkingDirectories(uint64_t device) {
  std::set<FuseNodeId> nodes;
  for (const ThreadId process_id : ListProcesses()) {
    const std::string path = fmt::format("/proc/{}/cwd", std::to_underlying(process_id));
    struct statx status{};
    // A struct file_handle with the two halves of the node id, and the generation.
    std::array<uint32_t, 5> handle = {3 * sizeof(uint32_t)};
    int mount_id = 0;
    if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) == 0 &&
        makedev(status.stx_dev_major, status.stx_dev_minor) == device &&
        name_to_handle_at(AT_FDCWD, path.c_str(), reinterpret_cast<file_handle*>(handle.data()),
                          &mount_id, AT_SYMLINK_FOLLOW) == 0) {
      nodes.insert(FuseNodeId{(uint64_t{handle[2]} << 32) | handle[3]});
    }
  }
  return nodes;
}

}  // namespace wutong::fuse
