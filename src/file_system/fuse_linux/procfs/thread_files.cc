#include "fuse_linux/procfs/thread_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace wutong::fuse {
namespace {

constexpr int kReadCalls[] = {SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2};
// Parts of the names of the kernel functions in which a cached read sleeps.
constexpr std::string_view kReadWaitNames[] = {"folio", "page", "filemap", "request_wait_answer"};

}  // namespace

bool IsSameFile(const std::string& path, const MountedFile& file) {
  struct statx status{};
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
         status.stx_ino == file.serial_number &&
         fmt::format("{}:{}", status.stx_dev_major, status.stx_dev_minor) == file.mount_device;
}

std::optional<std::string> FindDescriptorPath(ThreadId thread_id, const MountedFile& file) {
  std::error_code error;
  std::filesystem::directory_iterator entry(
      fmt::format("/proc/{}/fd", std::to_underlying(thread_id)), error);
  for (; entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (IsSameFile(entry->path(), file)) return entry->path();
  }
  return std::nullopt;
}

bool MayBeInCachedRead(ThreadId thread_id, const MountedFile& file, bool has_direct_mappings) {
  const std::string directory = fmt::format("/proc/{}", std::to_underlying(thread_id));
  std::string text;
  std::getline(std::ifstream(directory + "/syscall"), text);
  if (text == "running") return true;
  int number = -1;
  uint32_t descriptor = 0;
  std::istringstream(text) >> number >> std::hex >> descriptor;
  if (std::ranges::count(kReadCalls, number) == 0 ||
      !IsSameFile(fmt::format("{}/fd/{}", directory, descriptor), file)) {
    return false;
  }
  // A thread that is stopped or frozen on its return still shows the call. Within it, a thread
  // waits only for a page or for a reply.
  std::getline(std::ifstream(directory + "/wchan"), text);
  if (text == "0") {  // It may have woken meanwhile.
    std::getline(std::ifstream(directory + "/syscall"), text);
    return text == "running";
  }
  if (std::ranges::none_of(kReadWaitNames,
                           [&](std::string_view name) { return text.contains(name); })) {
    return false;
  }
  // The file starts with "pos: OFFSET flags: OCTAL". A direct read can wait for the inode's lock.
  uint32_t flags = 0;
  std::ifstream(fmt::format("{}/fdinfo/{}", directory, descriptor)) >> text >> text >> text >>
      std::oct >> flags;
  return (flags & O_DIRECT) == 0 &&
         ((flags & O_ACCMODE) == O_RDONLY || (!has_direct_mappings && (flags & O_APPEND) == 0));
}

}  // namespace wutong::fuse
