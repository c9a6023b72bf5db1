#include "fuse_linux/procfs/thread_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>

#include "fuse_linux/procfs/proc_parsers.h"
#include "fuse_linux/procfs/proc_reader.h"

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

bool MayBeInCachedRead(ThreadId thread_id, const MountedFile& file, bool has_direct_mappings) {
  // A read of "syscall" waits for an execve(2), whose FLUSH can wait for the caller of this.
  const std::string text = ReadThreadFile(thread_id, "status");
  const ThreadStatus status(text);
  if (status.IsLoadingProgram() || !status.HasAddressSpace()) return false;
  const auto call = ParseCallRegisters(ReadThreadFile(thread_id, "syscall"));
  if (!call) return true;
  const auto descriptor = static_cast<uint32_t>(call->arguments[0]);
  if (std::ranges::count(kReadCalls, call->number) == 0 ||
      !IsSameFile(GetDescriptorPath(thread_id, descriptor), file)) {
    return false;
  }
  // A thread that is stopped or frozen on its return still shows the call. Within it, a thread
  // waits only for a page or for a reply.
  const std::string function = ReadThreadFile(thread_id, "wchan");
  // It may have woken meanwhile.
  if (function == "0") return !ParseCallRegisters(ReadThreadFile(thread_id, "syscall"));
  if (std::ranges::none_of(kReadWaitNames,
                           [&](std::string_view name) { return function.contains(name); })) {
    return false;
  }
  // A direct read can wait for the inode's lock.
  const uint32_t flags = ParseDescriptorInfo(ReadDescriptorInfo(thread_id, descriptor))
                             .value_or(DescriptorInfo())
                             .open_flags;
  return (flags & O_DIRECT) == 0 &&
         ((flags & O_ACCMODE) == O_RDONLY || (!has_direct_mappings && (flags & O_APPEND) == 0));
}

}  // namespace wutong::fuse
