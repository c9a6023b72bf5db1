#include "fuse_linux/procfs/linux_process_inspector.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "fuse_linux/mounts/mount_table.h"
#include "fuse_linux/procfs/creation_call.h"
#include "fuse_linux/procfs/holder_tag.h"
#include "fuse_linux/procfs/mapped_buffers.h"
#include "fuse_linux/procfs/priority_inheritance.h"
#include "fuse_linux/procfs/proc_parsers.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "fuse_linux/procfs/process_files.h"
#include "fuse_linux/procfs/process_status.h"
#include "fuse_linux/procfs/removal_call.h"
#include "fuse_linux/procfs/thread_files.h"
#include "fuse_linux/procfs/write_call.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

using enum WorkerPool::WorkKind;

ExitFailure ClassifyExit(uint32_t thread_id) {
  const std::optional<ThreadStat> stat =
      ParseThreadStat(ReadThreadFile(ThreadId{thread_id}, "stat"));
  if (stat && stat->exit_code == 0) return ExitFailure::kNone;
  return stat && WIFEXITED(stat->exit_code) ? ExitFailure::kNonzeroStatus : ExitFailure::kSignal;
}

ThreadState ReadThreadStateOrExit(ThreadId thread_id) {
  const bool has_exited = kill(static_cast<pid_t>(thread_id), 0) != 0 && errno == ESRCH;
  return has_exited ? ThreadState{.has_exited = true} : ReadThreadState(thread_id);
}

// Returns `fallback` only if the scan stalls. A scan of all processes of a busy machine is slow.
template <typename T, typename Function>
Task<T> RunScan(WorkerPool& workers, T fallback, Function function) {
  const auto step_count = std::make_shared<std::atomic<uint64_t>>();
  auto run_scan = [scan = DescriptorScan(step_count), function]() mutable {
    return function(scan);
  };
  std::optional<T> result = co_await RunUntil(
      workers.RunFunction(kDescriptors, fallback, std::move(run_scan)), WaitForStall(step_count));
  co_return std::move(result).value_or(std::move(fallback));
}

// A read blocks if its thread has just entered execve(2), which can wait for this node. The next
// attempt omits that read.
Task<std::vector<ThreadState>> ReadStates(WorkerPool& workers, std::vector<ThreadId> thread_ids,
                                          std::function<ThreadState(ThreadId)> read_state) {
  const auto read_states = [thread_ids, read_state] {
    std::vector<ThreadState> states(thread_ids.size());
    std::ranges::transform(thread_ids, states.begin(), read_state);
    return states;
  };
  for (Duration timeout = 500ms;; timeout *= 2) {
    Task<std::vector<ThreadState>> attempt =
        workers.RunFunction(kProcesses, std::vector<ThreadState>(thread_ids.size()), read_states);
    if (auto states = co_await RunWithTimeout(std::move(attempt), timeout)) {
      co_return *std::move(states);
    }
  }
}

// The thread may not have reached its sleep. One that was killed may never do so.
template <typename Function,
          typename CallKind = std::invoke_result_t<Function, ThreadId>::value_type>
Task<CallKind> ReadBlockedCall(WorkerPool& workers, Function read_call, ThreadId thread_id) {
  constexpr int kMaxAttemptCount = 1000;
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    const std::optional<CallKind> call = co_await workers.RunFunction(
        kProcesses, std::optional(CallKind{}), std::bind_front(read_call, thread_id));
    if (call) co_return *call;
    co_await Sleep(count * 20us);
  }
  co_return CallKind{};
}

}  // namespace

Task<> WaitForStall(std::shared_ptr<const std::atomic<uint64_t>> step_count) {
  constexpr Duration kPollInterval = 100ms;
  for (Duration stall_time = 0ns; stall_time < kDescriptorScanTimeout;) {
    const uint64_t previous_count = *step_count;
    co_await Sleep(kPollInterval);
    stall_time = *step_count == previous_count ? stall_time + kPollInterval : 0ns;
  }
}

LinuxProcessInspector::LinuxProcessInspector(WorkerPool& workers, std::string mount_device,
                                             bool supports_direct_mappings)
    : workers_(workers),
      mount_device_(std::move(mount_device)),
      supports_direct_mappings_(supports_direct_mappings) {}

Task<std::vector<ThreadState>> LinuxProcessInspector::ReadReaderStates(
    std::vector<ThreadId> thread_ids, uint64_t serial_number) {
  const auto read_state = [file = MountedFile{mount_device_, serial_number},
                           supports_direct_mappings =
                               supports_direct_mappings_](ThreadId thread_id) {
    ThreadState state = ReadThreadStateOrExit(thread_id);
    state.is_in_read =
        !state.is_runnable && MayBeInCachedRead(thread_id, file, supports_direct_mappings);
    return state;
  };
  return ReadStates(workers_, std::move(thread_ids), read_state);
}

Task<std::vector<ThreadState>> LinuxProcessInspector::ReadThreadStates(
    std::vector<ThreadId> thread_ids) {
  return ReadStates(workers_, std::move(thread_ids), ReadThreadStateOrExit);
}

Task<> LinuxProcessInspector::BoostThreads(std::vector<ThreadId> thread_ids) {
  return workers_.RunWork(kProcesses,
                          [thread_ids = std::move(thread_ids)] { fuse::BoostThreads(thread_ids); });
}

Task<std::set<FuseNodeId>> LinuxProcessInspector::ListWorkingDirectories() {
  return workers_.RunFunction(
      kProcesses, std::set<FuseNodeId>(),
      std::bind_front(fuse::ListWorkingDirectories, ParseDeviceNumber(mount_device_)));
}

Task<std::set<FuseNodeId>> LinuxProcessInspector::ListWorkingDirectoriesInBackground() {
  return workers_.RunFunction(
      kDescriptors, std::set<FuseNodeId>(),
      std::bind_front(fuse::ListWorkingDirectories, ParseDeviceNumber(mount_device_)));
}

Task<std::vector<ThreadId>> LinuxProcessInspector::ListRunnableThreads() {
  return workers_.RunFunction(kProcesses, std::vector<ThreadId>(), fuse::ListRunnableThreads);
}

Task<UsedNodes> LinuxProcessInspector::ListUsedNodes() {
  return workers_.RunFunction(
      kProcesses, UsedNodes(),
      std::bind_front(fuse::ListUsedNodes, ParseDeviceNumber(mount_device_)));
}

Task<std::vector<FileUsers>> LinuxProcessInspector::SelectFileUsers(
    std::vector<FileUsers> users, std::vector<ThreadId> candidate_ids) {
  auto select_users = [users, candidate_ids](DescriptorScan& scan) mutable {
    for (FileUsers& entry : users) entry.process_ids = scan.SelectUsers(entry, candidate_ids);
    return users;
  };
  return RunScan(workers_, std::move(users), std::move(select_users));
}

Task<std::vector<FileWriter>> LinuxProcessInspector::FindFileWriters(std::set<FileIdentity> files) {
  return RunScan(
      workers_, std::vector<FileWriter>(),
      [files = std::move(files)](DescriptorScan& scan) { return scan.FindWriters(files); });
}

Task<std::vector<ThreadId>> LinuxProcessInspector::ListAncestors(ThreadId thread_id) {
  return workers_.RunFunction(kProcesses, std::vector<ThreadId>(),
                              std::bind_front(fuse::ListAncestors, thread_id));
}

Task<SystemCall> LinuxProcessInspector::ReadSystemCall(ThreadId thread_id) {
  return ReadBlockedCall(workers_, fuse::ReadSystemCall, thread_id);
}

Task<bool> LinuxProcessInspector::IsRemovingUnmountedName(ThreadId thread_id, std::string name) {
  if (co_await ReadBlockedCall(workers_, ReadRemovedName, thread_id) != name) co_return false;
  co_return !co_await workers_.RunFunction(kProcesses, true,
                                           std::bind_front(HasMountBelowName, mount_device_, name));
}

Task<std::string> LinuxProcessInspector::ReadCreatedPath(ThreadId thread_id) {
  constexpr Duration kMaxRetryDelay = 10ms;  // On a busy core, the thread waits for a time slice.
  for (Duration delay = 100us;; delay *= 4) {
    std::optional<std::string> path =
        co_await workers_.RunFunction(kProcesses, std::optional(std::string()),
                                      std::bind_front(fuse::ReadCreatedPath, thread_id));
    if (path || delay > kMaxRetryDelay) co_return std::move(path).value_or("");
    co_await Sleep(delay);
  }
}

Task<std::string> LinuxProcessInspector::ReadRemovedPath(ThreadId thread_id) {
  return ReadBlockedCall(workers_, fuse::ReadRemovedPath, thread_id);
}

Task<std::optional<std::vector<MappedBuffer>>> LinuxProcessInspector::FindMappedBuffers(
    ThreadId thread_id, uint64_t serial_number, uint64_t offset, size_t size) {
  return workers_.RunFunction(
      kBuffers, std::optional(std::vector<MappedBuffer>()),
      std::bind_front(fuse::FindMappedBuffers, thread_id, MountedFile{mount_device_, serial_number},
                      offset, size));
}

Task<bool> LinuxProcessInspector::WriteMappedBuffers(ThreadId thread_id,
                                                     std::vector<MappedBuffer> buffers,
                                                     Buffer data) {
  return workers_.RunFunction(
      kBuffers, false,
      std::bind_front(fuse::WriteMappedBuffers, thread_id, std::move(buffers), std::move(data)));
}

Task<Buffer> LinuxProcessInspector::ReadWrittenBytes(ThreadId thread_id, uint64_t serial_number,
                                                     uint64_t offset, size_t size) {
  const auto read_bytes = [=, file = MountedFile{mount_device_, serial_number}](ThreadId id) {
    return fuse::ReadWrittenBytes(id, file, offset, size);
  };
  return ReadBlockedCall(workers_, read_bytes, thread_id);
}

Task<WriteCall> LinuxProcessInspector::ReadWriteCall(ThreadId thread_id) {
  return ReadBlockedCall(workers_, fuse::ReadWriteCall, thread_id);
}

Task<WriteSize> LinuxProcessInspector::ReadWriteSize(ThreadId thread_id) {
  return ReadBlockedCall(workers_, fuse::ReadWriteSize, thread_id);
}

Task<std::optional<fs::Privileges>> LinuxProcessInspector::ReadPrivileges(ThreadId thread_id) {
  return workers_.RunFunction(kProcesses, std::optional<fs::Privileges>(),
                              std::bind_front(fuse::ReadPrivileges, thread_id));
}

Task<std::optional<uint64_t>> LinuxProcessInspector::CountReadCalls(ThreadId thread_id,
                                                                    bool includes_other_threads) {
  return workers_.RunFunction(
      kProcesses, std::optional<uint64_t>(),
      std::bind_front(fuse::CountReadCalls, thread_id, includes_other_threads));
}

Task<std::vector<ThreadId>> LinuxProcessInspector::SelectKilledThreads(
    std::vector<ThreadId> thread_ids) {
  return workers_.RunFunction(kProcesses, std::vector<ThreadId>(), [thread_ids] {
    std::vector<ThreadId> killed_ids;
    std::ranges::copy_if(thread_ids, std::back_inserter(killed_ids), IsThreadBeingKilled);
    return killed_ids;
  });
}

void LinuxProcessInspector::TagLockHolder(ThreadId process_id) { fuse::TagLockHolder(process_id); }

bool LinuxProcessInspector::IsGateway(ThreadId process_id) const {
  return fuse::IsGateway(process_id);
}

bool LinuxProcessInspector::IsKernelThread(ThreadId thread_id) const {
  return fuse::IsKernelThread(thread_id);
}

ThreadId LinuxProcessInspector::FindProcessId(ThreadId thread_id) const {
  return fuse::FindProcessId(thread_id);
}

bool LinuxProcessInspector::IsThreadExiting(uint32_t pid) const {
  return fuse::IsThreadExiting(pid);
}

// Signal 0 only checks that the thread exists in the process.
bool LinuxProcessInspector::IsThreadOfProcess(uint32_t pid, uint32_t process_id) const {
  return syscall(SYS_tgkill, process_id, pid, 0) == 0 || errno == EPERM;
}

// For a thread that is not exiting, this takes 1 µs and does not suspend.
Task<ExitFailure> LinuxProcessInspector::ReadExitFailure(uint32_t pid) {
  if (!IsThreadExiting(pid)) co_return ExitFailure::kNone;
  co_return co_await RunBlocking([pid] { return ClassifyExit(pid); });
}

}  // namespace wutong::fuse
