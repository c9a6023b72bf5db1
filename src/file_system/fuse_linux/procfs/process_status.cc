#include "fuse_linux/procfs/process_status.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/xattr.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

#include "fuse_linux/procfs/blocked_call.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {
namespace {

constexpr uint64_t GetSignalBit(int signal) { return uint64_t{1} << (signal - 1); }

constexpr uint64_t kNonFatalSignals =
    GetSignalBit(SIGCHLD) | GetSignalBit(SIGCONT) | GetSignalBit(SIGSTOP) | GetSignalBit(SIGTSTP) |
    GetSignalBit(SIGTTIN) | GetSignalBit(SIGTTOU) | GetSignalBit(SIGURG) | GetSignalBit(SIGWINCH);

// Field numbers of proc_pid_stat(5), and the kernel's PF_EXITING.
constexpr size_t kFirstFieldAfterName = 3;
constexpr size_t kFlagsField = 9;
constexpr size_t kExitCodeField = 52;
constexpr uint64_t kExitingFlag = 0x4;

// clang-format off
constexpr int kPathWalkCalls[] = {
#ifdef SYS_stat
    SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_chmod, SYS_chown,
    SYS_lchown,
#endif
    SYS_newfstatat, SYS_statx, SYS_faccessat, SYS_faccessat2,
    SYS_readlinkat, SYS_fchmodat, SYS_fchownat, SYS_utimensat, SYS_truncate, SYS_chdir, SYS_execve,
    SYS_statfs, SYS_getxattr, SYS_lgetxattr, SYS_listxattr, SYS_llistxattr, SYS_inotify_add_watch,
    SYS_mount, SYS_open_tree, SYS_chroot, SYS_execveat, SYS_connect, SYS_name_to_handle_at,
    SYS_setxattr, SYS_lsetxattr, SYS_removexattr, SYS_lremovexattr};
constexpr int kOpenCalls[] = {
#ifdef SYS_open
    SYS_open, SYS_creat,
#endif
    SYS_openat, SYS_openat2};
constexpr int kNameChangeCalls[] = {
#ifdef SYS_mkdir
    SYS_mkdir, SYS_mknod, SYS_symlink, SYS_link, SYS_unlink, SYS_rmdir,
#endif
    SYS_mkdirat, SYS_mknodat, SYS_symlinkat, SYS_linkat, SYS_unlinkat};
constexpr int kRenameCalls[] = {
#ifdef SYS_rename
    SYS_rename,
#endif
    SYS_renameat, SYS_renameat2};
// clang-format on

std::string GetProcessPath(ThreadId thread_id, std::string_view name) {
  return fmt::format("/proc/{}/{}", std::to_underlying(thread_id), name);
}

std::string ReadProcessFile(ThreadId thread_id, std::string_view name) {
  std::string text;
  std::getline(std::ifstream(GetProcessPath(thread_id, name)), text, '\0');
  return text;
}

bool IsAccessAclName(ThreadId thread_id, uint64_t address) {
  constexpr auto kName = std::to_array(XATTR_NAME_POSIX_ACL_ACCESS);
  return ReadThreadMemory<std::array<char, kName.size()>>(thread_id, address) == kName;
}

// Returns an empty path on failure.
std::filesystem::path ReadLink(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::read_symlink(path, ignored);
}

// Returns 0 if `status` lacks the field.
uint64_t ParseMask(std::string_view status, std::string_view field) {
  const std::string prefix = fmt::format("\n{}:\t", field);
  const size_t position = status.find(prefix);
  if (position == std::string_view::npos) return 0;
  uint64_t value = 0;
  std::from_chars(status.begin() + position + prefix.size(), status.end(), value, 16);
  return value;
}

// Returns none if `status` lacks the field.
std::vector<uint32_t> ParseNumbers(const std::string& status, std::string_view field) {
  const std::string prefix = fmt::format("\n{}:", field);
  const size_t position = status.find(prefix);
  if (position == std::string::npos) return {};
  // The list ends at the name of the next field, which is not a number.
  std::istringstream fields(status.substr(position + prefix.size()));
  return {std::istream_iterator<uint32_t>(fields), std::istream_iterator<uint32_t>()};
}

// For a thread of another user namespace, the second column has the ids of the reader's namespace.
std::vector<fs::IdRange> ReadIdMap(ThreadId thread_id, std::string_view name) {
  std::istringstream fields(ReadProcessFile(thread_id, name));
  std::vector<fs::IdRange> ranges;
  uint32_t inner_id = 0;
  for (fs::IdRange range; fields >> inner_id >> range.first >> range.count;) {
    ranges.push_back(range);
  }
  return ranges;
}

}  // namespace

bool AreAllThreadsVisible() {
  return ReadLink("/proc/self") == std::to_string(getpid()) &&
         faccessat(AT_FDCWD, "/proc/1", X_OK, AT_EACCESS) == 0;
}

// proc_task_readdir lists the main thread first. Unlike a read of "status", it takes no reference
// to the address space, whose release can wait for a write-back.
ThreadId FindProcessId(ThreadId thread_id) {
  constexpr off_t kFirstThreadOffset = 2;  // After "." and "..".
  uint32_t process_id = std::to_underlying(thread_id);
  if (thread_id == ThreadId::kInvisible || syscall(SYS_tgkill, process_id, process_id, 0) == 0) {
    return thread_id;
  }
  const real_runtime::OwnedDescriptor directory(
      open(GetProcessPath(thread_id, "task").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  dirent64 entry{};
  if (directory && lseek(directory.Get(), kFirstThreadOffset, SEEK_SET) == kFirstThreadOffset &&
      getdents64(directory.Get(), &entry, sizeof(entry)) > 0) {
    const std::string_view name(entry.d_name);
    std::from_chars(name.begin(), name.end(), process_id);
  }
  return ThreadId{process_id};
}

bool HasFatalSignal(std::string_view status) {
  const uint64_t pending = ParseMask(status, "SigPnd") | ParseMask(status, "ShdPnd");
  // A debugger can discard any other signal.
  if (ParseMask(status, "TracerPid") != 0) return (pending & GetSignalBit(SIGKILL)) != 0;
  const uint64_t harmless = ParseMask(status, "SigBlk") | ParseMask(status, "SigIgn") |
                            ParseMask(status, "SigCgt") | kNonFatalSignals;
  return (pending & ~harmless) != 0;
}

bool IsExitingBySignal(std::string_view stat) {
  std::istringstream fields{std::string(stat.substr(stat.rfind(')') + 1))};
  uint64_t flags = 0;
  int exit_code = 0;
  std::string field;
  for (size_t number = kFirstFieldAfterName; fields >> field; ++number) {
    const char* const end = field.data() + field.size();
    if (number == kFlagsField) std::from_chars(field.data(), end, flags);
    if (number == kExitCodeField) std::from_chars(field.data(), end, exit_code);
  }
  return (flags & kExitingFlag) != 0 && WIFSIGNALED(exit_code);
}

// A read of "stat" waits for an execve(2) in progress, which can be stalled in a FLUSH. Only an
// exiting thread has no address space.
bool IsThreadBeingKilled(ThreadId thread_id) {
  const std::string status = ReadProcessFile(thread_id, "status");
  return HasFatalSignal(status) ||
         (!status.contains("\nVmSize:") && IsExitingBySignal(ReadProcessFile(thread_id, "stat")));
}

std::vector<ThreadId> ListAncestors(ThreadId thread_id) {
  if (thread_id == ThreadId::kInvisible) return {thread_id};
  // An ancestor that exits during the walk gives its children another parent.
  constexpr int kMaxAttemptCount = 3;
  std::vector<ThreadId> ancestors;
  ThreadId next_id = thread_id;
  for (int count = 0; count < kMaxAttemptCount && next_id != ThreadId::kInvisible; ++count) {
    ancestors.clear();
    for (next_id = thread_id; next_id != ThreadId::kInvisible;) {
      const std::string status = ReadProcessFile(next_id, "status");
      const std::vector<uint32_t> table_size = ParseNumbers(status, "FDSize");
      if (table_size.empty()) break;
      if (ancestors.empty() && table_size.front() == 0) return {};
      ancestors.push_back(ThreadId{ParseNumbers(status, "Tgid").at(0)});
      next_id = ThreadId{ParseNumbers(status, "PPid").at(0)};
    }
  }
  return ancestors;
}

std::vector<ThreadId> ListProcessThreads(ThreadId thread_id) {
  std::vector<ThreadId> thread_ids{thread_id};
  std::error_code error;
  for (std::filesystem::directory_iterator entry(GetProcessPath(thread_id, "task"), error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    thread_ids.push_back(ThreadId{static_cast<uint32_t>(std::stoul(entry->path().filename()))});
  }
  return thread_ids;
}

bool IsAllocatingInode(std::string_view stack) { return stack.contains(" fuse_alloc_inode+"); }

ThreadState ReadThreadState(ThreadId thread_id) {
  const std::string status = ReadProcessFile(thread_id, "status");
  if (status.contains("\nState:\tD")) {
    if (!IsAllocatingInode(ReadProcessFile(thread_id, "stack"))) return {.is_blocked = true};
  } else if (!status.contains("\nState:\tR")) {
    return {};
  }
  const std::string statistics = ReadProcessFile(thread_id, "schedstat");
  int64_t nanoseconds = 0;
  std::from_chars(statistics.data(), statistics.data() + statistics.size(), nanoseconds);
  return {/*is_runnable=*/true, Duration(nanoseconds)};
}

std::optional<SystemCall> ReadSystemCall(ThreadId thread_id) {
  const std::string text = ReadProcessFile(thread_id, "syscall");
  if (text.starts_with("running")) return std::nullopt;
  int number = -1;
  std::array<uint64_t, 6> arguments{};
  std::istringstream fields(text);
  fields >> number >> std::hex;
  for (uint64_t& argument : arguments) fields >> argument;
#ifdef __x86_64__
  // getdents and getdents64. The obsolete readdir has the number of the native readlink.
  constexpr int kI386ListingCalls[] = {141, 220};
  if (std::ranges::count(kI386ListingCalls, number) > 0) return SystemCall::kListing32Bit;
  // /proc does not show the ABI, and the other i386 numbers denote unrelated native calls.
  uint64_t stack_pointer = 0;
  uint64_t program_counter = 0;
  fields >> stack_pointer >> program_counter;
  if (stack_pointer != 0 && std::max(stack_pointer, program_counter) <= UINT32_MAX) {
    return SystemCall::kUnknown;
  }
#endif
  if (number == SYS_renameat2 && (arguments[4] & RENAME_EXCHANGE) != 0)
    return SystemCall::kExchange;
  if ((number == SYS_getxattr || number == SYS_lgetxattr || number == SYS_fgetxattr) &&
      IsAccessAclName(thread_id, arguments[1])) {
    return SystemCall::kReadAcl;
  }
  if (std::ranges::count(kRenameCalls, number) > 0) return SystemCall::kRename;
  if (std::ranges::count(kNameChangeCalls, number) > 0) return SystemCall::kNameChange;
  if (std::ranges::count(kOpenCalls, number) > 0) return SystemCall::kOpen;
  return std::ranges::count(kPathWalkCalls, number) > 0 ? SystemCall::kPathWalk
                                                        : SystemCall::kUnknown;
}

std::optional<fs::Privileges> ReadPrivileges(ThreadId thread_id) {
  constexpr size_t kFileSystemUidIndex = 3;
  const std::string status = ReadProcessFile(thread_id, "status");
  const std::vector<uint32_t> uids = ParseNumbers(status, "Uid");
  if (uids.size() <= kFileSystemUidIndex) return std::nullopt;
  fs::Privileges privileges{.gids = ParseNumbers(status, "Groups"),
                            .capabilities = ParseMask(status, "CapEff"),
                            .uid = uids[kFileSystemUidIndex]};
  if (ReadLink(GetProcessPath(thread_id, "ns/user")) != ReadLink("/proc/self/ns/user")) {
    privileges.mapped_uids = ReadIdMap(thread_id, "uid_map");
    privileges.mapped_gids = ReadIdMap(thread_id, "gid_map");
  }
  return privileges;
}

}  // namespace wutong::fuse
