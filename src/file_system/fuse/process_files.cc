#include "fuse/process_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <charconv>
#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "fuse/process_status.h"

namespace wutong::fuse {
namespace {

using DirectoryIterator = std::filesystem::directory_iterator;

std::vector<ThreadId> ListProcesses() {
  std::vector<ThreadId> process_ids;
  std::error_code error;
  for (DirectoryIterator entry("/proc", error); entry != DirectoryIterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    uint32_t pid = 0;
    std::from_chars(name.data(), name.data() + name.size(), pid);
    if (pid != 0) process_ids.push_back(ThreadId{pid});
  }
  return process_ids;
}

// Returns nullopt if this process may not inspect the descriptors of `process_id`.
std::optional<std::set<FileIdentity>> ListOpenFiles(ThreadId process_id) {
  if (process_id == ThreadId::kInvisible) return std::nullopt;
  std::set<FileIdentity> files;
  std::error_code error;
  for (DirectoryIterator entry(fmt::format("/proc/{}/fd", std::to_underlying(process_id)), error);
       entry != DirectoryIterator(); entry.increment(error)) {
    if (struct statx status{};
        statx(AT_FDCWD, entry->path().c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0) {
      files.insert({makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino});
      continue;
    }
    // Unlike an error of statx, this one cannot come from the descriptor's file system.
    std::ignore = std::filesystem::read_symlink(entry->path(), error);
    if (error == std::errc::permission_denied) break;
  }
  if (error == std::errc::permission_denied) return std::nullopt;
  return files;
}

}  // namespace

std::vector<FileUsers> UpdateFileUsers(std::vector<FileUsers> all_users) {
  std::map<ThreadId, std::optional<std::set<FileIdentity>>> files_by_process;
  const auto get_open_files = [&](ThreadId process_id) -> const auto& {
    const auto [files, is_new] = files_by_process.try_emplace(process_id);
    if (is_new) files->second = ListOpenFiles(process_id);
    return files->second;
  };
  for (FileUsers& users : all_users) {
    std::set<ThreadId> process_ids;
    for (const ThreadId thread_id : users.process_ids) {
      const std::vector<ThreadId> ancestors = ListAncestors(thread_id);
      if (ancestors.empty()) continue;
      const auto& files = get_open_files(ancestors.front());
      if (!files || files->contains(users.file)) process_ids.insert(ancestors.front());
    }
    if (process_ids.empty() && users.may_be_inherited) {
      for (const ThreadId process_id : ListProcesses()) {
        const auto& files = get_open_files(process_id);
        if (files && files->contains(users.file)) process_ids.insert(process_id);
      }
    }
    users.process_ids.assign(process_ids.begin(), process_ids.end());
  }
  return all_users;
}

}  // namespace wutong::fuse
