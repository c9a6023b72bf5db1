#include "fuse_linux/procfs/process_status.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/futex.h>
#include <linux/xattr.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <cstdio>
#include <sstream>

#include "fuse_linux/procfs/blocked_call.h"
#include "fuse_linux/procfs/holder_tag.h"
#include "fuse_linux/procfs/proc_parsers.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {
namespace {

constexpr uint64_t GetSignalBit(int signal) { return uint64_t{1} << (signal - 1); }

constexpr uint64_t kNonFatalSignals =
    GetSignalBit(SIGCHLD) | GetSignalBit(SIGCONT) | GetSignalBit(SIGSTOP) | GetSignalBit(SIGTSTP) |
    GetSignalBit(SIGTTIN) | GetSignalBit(SIGTTOU) | GetSignalBit(SIGURG) | GetSignalBit(SIGWINCH);

// clang-format off
constexpr int kPathWalkCalls[] = {
#ifdef SYS_stat
    SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_chmod, SYS_chown,
    SYS_lchown,
#endif
    SYS_newfstatat, SYS_statx, SYS_faccessat, SYS_faccessat2,
    SYS_fchmodat, SYS_fchownat, SYS_utimensat, SYS_truncate, SYS_chdir, SYS_execve,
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

bool IsAccessAclName(ThreadId thread_id, uint64_t address) {
  constexpr auto kName = std::to_array(XATTR_NAME_POSIX_ACL_ACCESS);
  return ReadThreadMemory<std::array<char, kName.size()>>(thread_id, address) == kName;
}

// For a thread of another user namespace, the second column has the ids of the reader's namespace.
std::vector<fs::IdRange> ReadIdMap(ThreadId thread_id, std::string_view name) {
  std::istringstream fields(ReadThreadFile(thread_id, name));
  std::vector<fs::IdRange> ranges;
  uint32_t inner_id = 0;
  for (fs::IdRange range; fields >> inner_id >> range.first >> range.count;) {
    ranges.push_back(range);
  }
  return ranges;
}

bool IsThreadOfProcess(ThreadId thread_id, ThreadId process_id) {
  return syscall(SYS_tgkill, std::to_underlying(process_id), std::to_underlying(thread_id), 0) == 0;
}

// proc_task_readdir lists the main thread first. Unlike a read of "status", it takes no reference
// to the address space, whose release can wait for a write-back.
ThreadId ReadProcessId(ThreadId thread_id) {
  constexpr off_t kFirstThreadOffset = 2;  // After "." and "..".
  uint32_t process_id = std::to_underlying(thread_id);
  const real_runtime::OwnedDescriptor directory(
      open(GetThreadPath(thread_id, "task").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  dirent64 entry{};
  if (directory && lseek(directory.Get(), kFirstThreadOffset, SEEK_SET) == kFirstThreadOffset &&
      getdents64(directory.Get(), &entry, sizeof(entry)) > 0) {
    const std::string_view name(entry.d_name);
    std::from_chars(name.begin(), name.end(), process_id);
  }
  return ThreadId{process_id};
}

// Starts with the thread's process.
std::vector<ThreadId> ListParentChain(ThreadId thread_id) {
  // An ancestor that exits during the walk gives its children another parent.
  constexpr int kMaxAttemptCount = 3;
  std::vector<ThreadId> ancestors;
  ThreadId next_id = thread_id;
  for (int count = 0; count < kMaxAttemptCount && next_id != ThreadId::kInvisible; ++count) {
    ancestors.clear();
    for (next_id = thread_id; next_id != ThreadId::kInvisible;) {
      const std::string text = ReadThreadFile(next_id, "status");
      const ThreadStatus status(text);
      const std::vector<uint32_t> process_id = status.GetNumbers("Tgid");
      if (process_id.empty()) break;
      ancestors.push_back(ThreadId{process_id.front()});
      next_id = ThreadId{status.GetNumbers("PPid").at(0)};
    }
  }
  return ancestors;
}

// Only fork(2) adds a process to a session, and the leader's id is not reused while it has one.
std::optional<ThreadId> FindSessionLeader(ThreadId process_id) {
  const pid_t leader_id = getsid(static_cast<pid_t>(process_id));
  return leader_id > 0 ? std::optional(static_cast<ThreadId>(leader_id)) : std::nullopt;
}

}  // namespace

ThreadId FindProcessId(ThreadId thread_id) {
  if (thread_id == ThreadId::kInvisible || IsThreadOfProcess(thread_id, thread_id)) {
    return thread_id;
  }
  // A publish needs three results. Each hit is verified, because ids collide and are reused.
  thread_local std::array<ThreadId, 256> cached_ids{};
  ThreadId& process_id = cached_ids[std::to_underlying(thread_id) % cached_ids.size()];
  if (!IsThreadOfProcess(thread_id, process_id)) process_id = ReadProcessId(thread_id);
  return process_id;
}

bool HasFatalSignal(std::string_view text) {
  const ThreadStatus status(text);
  const uint64_t pending = status.GetMask("SigPnd") | status.GetMask("ShdPnd");
  // A debugger can discard any other signal.
  if (status.GetMask("TracerPid") != 0) return (pending & GetSignalBit(SIGKILL)) != 0;
  const uint64_t harmless = status.GetMask("SigBlk") | status.GetMask("SigIgn") |
                            status.GetMask("SigCgt") | kNonFatalSignals;
  return (pending & ~harmless) != 0;
}

bool IsExitingBySignal(std::string_view stat) {
  const std::optional<ThreadStat> fields = ParseThreadStat(stat);
  return fields && fields->is_exiting && WIFSIGNALED(fields->exit_code);
}

// A read of "stat" waits for an execve(2) in progress, which can be stalled in a FLUSH. Only an
// exiting thread has no address space.
bool IsThreadBeingKilled(ThreadId thread_id) {
  const std::string text = ReadThreadFile(thread_id, "status");
  const ThreadStatus status(text);
  return HasFatalSignal(text) ||
         (!status.HasAddressSpace() && IsExitingBySignal(ReadThreadFile(thread_id, "stat")));
}

// Locking a priority-inheritance futex fails with ESRCH if its owner has passed futex_exit_release,
// which do_exit calls before it closes the descriptors. Unlike a read from /proc, this never
// blocks.
bool IsThreadExiting(uint32_t pid) {
  uint32_t futex = pid;
  return pid != 0 && syscall(SYS_futex, &futex, FUTEX_TRYLOCK_PI, 0, nullptr, nullptr, 0) != 0 &&
         errno == ESRCH;
}

std::vector<ThreadId> ListAncestors(ThreadId thread_id) {
  if (thread_id == ThreadId::kInvisible) return {thread_id};
  std::vector<ThreadId> ancestors = ListParentChain(thread_id);
  for (size_t index = 0; index < ancestors.size(); ++index) {
    for (const std::optional<ThreadId> ancestor_id :
         {FindTaggedHolder(ancestors[index]), FindSessionLeader(ancestors[index])}) {
      if (!ancestor_id || std::ranges::count(ancestors, *ancestor_id) > 0) continue;
      for (const ThreadId id : ListParentChain(*ancestor_id)) {
        if (std::ranges::count(ancestors, id) == 0) ancestors.push_back(id);
      }
    }
  }
  return ancestors;
}

bool IsGateway(ThreadId process_id) {
  // Unlike other files, this one waits for no lock that the process can hold in a request.
  return ReadThreadFile(process_id, "comm") == "ganesha.nfsd\n";
}

// A kernel thread has no address space, and process group 0. Only a few programs have that group,
// so most calls read no file. Unlike "stat", this one waits for no lock of the process.
bool IsKernelThread(ThreadId thread_id) {
  if (thread_id == ThreadId::kInvisible) return true;
  if (getpgid(static_cast<pid_t>(thread_id)) > 0) return false;
  const std::string page_counts = ReadThreadFile(thread_id, "statm");
  return page_counts.empty() || page_counts.starts_with("0 ");
}

bool HasClosedFiles(ThreadId thread_id) {
  const std::string text = ReadThreadFile(thread_id, "status");
  const std::vector<uint32_t> table_size = ThreadStatus(text).GetNumbers("FDSize");
  return table_size.empty() || table_size.front() == 0;
}

bool IsAllocatingInode(std::string_view stack) { return stack.contains(" fuse_alloc_inode+"); }

ThreadState ReadThreadState(ThreadId thread_id) {
  const std::string text = ReadThreadFile(thread_id, "status");
  const ThreadStatus status(text);
  const char state = status.GetState();
  if (state != 'R') {
    const ThreadState sleeping{.is_blocked = state == 'D'};
    if ((state != 'S' && state != 'D') || status.IsLoadingProgram()) return sleeping;
    // A thread sets its state before it checks for its reply. "wchan" is 0 until it has left the
    // run queue.
    if (ReadThreadFile(thread_id, "wchan") != "0" &&
        (state == 'S' || !IsAllocatingInode(ReadThreadFile(thread_id, "stack")))) {
      return sleeping;
    }
  }
  if (!status.HasAddressSpace() && IsThreadExiting(std::to_underlying(thread_id))) {
    return {.has_exited = true};
  }
  const std::string statistics = ReadThreadFile(thread_id, "schedstat");
  int64_t nanoseconds = 0;
  std::from_chars(statistics.data(), statistics.data() + statistics.size(), nanoseconds);
  return {/*is_runnable=*/true, Duration(nanoseconds)};
}

std::vector<ThreadId> ListRunnableThreads() {
  std::vector<ThreadId> runnable_ids;
  for (const ThreadId process_id : ListProcesses()) {
    if (process_id == static_cast<ThreadId>(getpid())) continue;
    for (const ThreadId thread_id : ListThreads(process_id)) {
      const std::string text = ReadThreadFile(thread_id, "status");
      const char state = ThreadStatus(text).GetState();
      if (state == 'R' || state == 'D') runnable_ids.push_back(thread_id);
    }
  }
  return runnable_ids;
}

// A read of "stack" waits for an execve(2) in progress.
std::vector<ThreadId> ListEvictingThreads() {
  std::vector<ThreadId> thread_ids = ListRunnableThreads();
  std::erase_if(thread_ids, [](ThreadId thread_id) {
    const std::string text = ReadThreadFile(thread_id, "status");
    if (ThreadStatus(text).IsLoadingProgram()) return true;
    const std::string stack = ReadThreadFile(thread_id, "stack");
    return !stack.contains(" evict+") && !stack.contains(" iput+");
  });
  return thread_ids;
}

std::optional<SystemCall> ReadSystemCall(ThreadId thread_id) {
  const auto registers = ParseCallRegisters(ReadThreadFile(thread_id, "syscall"));
  if (!registers) return std::nullopt;
  const auto& [number, arguments, stack_pointer, program_counter] = *registers;
#ifdef __x86_64__
  // getdents and getdents64. The obsolete readdir has the number of the native readlink.
  constexpr int kI386ListingCalls[] = {141, 220};
  if (std::ranges::count(kI386ListingCalls, number) > 0) return SystemCall::kListing32Bit;
  // /proc does not show the ABI, and the other i386 numbers denote unrelated native calls.
  if (stack_pointer != 0 && std::max(stack_pointer, program_counter) <= UINT32_MAX) {
    return SystemCall::kUnknown;
  }
#endif
  if (number == SYS_renameat2 && (arguments[4] & RENAME_EXCHANGE) != 0)
    return SystemCall::kExchange;
  if ((number == SYS_getxattr || number == SYS_lgetxattr || number == SYS_fgetxattr) &&
      IsAccessAclName(thread_id, arguments[1])) {
    return number == SYS_fgetxattr ? SystemCall::kReadOpenAcl : SystemCall::kReadAcl;
  }
  if (number == SYS_readlinkat) return SystemCall::kReadLink;
  if (std::ranges::count(kRenameCalls, number) > 0) return SystemCall::kRename;
  if (std::ranges::count(kNameChangeCalls, number) > 0) return SystemCall::kNameChange;
  if (std::ranges::count(kOpenCalls, number) > 0) return SystemCall::kOpen;
  return std::ranges::count(kPathWalkCalls, number) > 0 ? SystemCall::kPathWalk
                                                        : SystemCall::kUnknown;
}

std::optional<uint64_t> CountReadCalls(ThreadId thread_id, bool includes_other_threads) {
  constexpr std::string_view kPrefix = "\nsyscr: ";
  const std::string text = ReadThreadFile(
      thread_id,
      includes_other_threads ? "io" : fmt::format("task/{}/io", std::to_underlying(thread_id)));
  const size_t position = text.find(kPrefix);
  if (position == std::string::npos) return std::nullopt;
  return std::strtoull(&text[position + kPrefix.size()], nullptr, /*base=*/10);
}

std::optional<fs::Privileges> ReadPrivileges(ThreadId thread_id) {
  constexpr size_t kFileSystemUidIndex = 3;
  const std::string text = ReadThreadFile(thread_id, "status");
  const ThreadStatus status(text);
  const std::vector<uint32_t> uids = status.GetNumbers("Uid");
  if (uids.size() <= kFileSystemUidIndex) return std::nullopt;
  fs::Privileges privileges{.gids = status.GetNumbers("Groups"),
                            .capabilities = status.GetMask("CapEff"),
                            .uid = uids[kFileSystemUidIndex]};
  if (ReadLink(GetThreadPath(thread_id, "ns/user")) != ReadLink(GetOwnProcessPath("ns/user"))) {
    privileges.mapped_uids = ReadIdMap(thread_id, "uid_map");
    privileges.mapped_gids = ReadIdMap(thread_id, "gid_map");
  }
  return privileges;
}

}  // namespace wutong::fuse
