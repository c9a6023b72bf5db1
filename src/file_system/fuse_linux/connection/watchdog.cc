#include "fuse_linux/connection/watchdog.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include <atomic>
#include <climits>
#include <csignal>
#include <thread>

#include "base/safety_rules.h"
#include "fuse_linux/connection/connection_aborter.h"
#include "fuse_linux/connection/device.h"
#include "fuse_linux/connection/exit_confirmation.h"
#include "fuse_linux/connection/mount_keeper.h"
#include "fuse_linux/connection/page_dropper.h"
#include "fuse_linux/connection/timeout_guard.h"
#include "fuse_linux/procfs/proc_parsers.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "host/child_process.h"

namespace wutong::fuse {
namespace {

// The descriptors of the watchdog process.
constexpr int kDeviceDescriptor = STDERR_FILENO + 1;
constexpr int kTableDescriptor = kDeviceDescriptor + 1;
constexpr int kTimerDescriptor = kTableDescriptor + 1;
constexpr int kExitSocketDescriptor = kTimerDescriptor + 1;
constexpr int kOpenFilesDescriptor = kExitSocketDescriptor + 1;
constexpr int kLeaseTimerDescriptor = kOpenFilesDescriptor + 1;
constexpr int kExitStateDescriptor = kLeaseTimerDescriptor + 1;
constexpr int kRecordLockDescriptor = kExitStateDescriptor + 1;
constexpr int kAborterPipeDescriptor = kRecordLockDescriptor + 1;
constexpr int kCrashStateDescriptor = kAborterPipeDescriptor + 1;
constexpr int kListenerDescriptor = kCrashStateDescriptor + 1;
constexpr int kFileSocketDescriptor = kListenerDescriptor + 1;

// The node can renew its lease and fill pages before it sets the new deadline.
constexpr Duration kPageDropInterval = 500ms;

// Tells the watchdog that the node answers no more requests.
constexpr int kNodeExitSignal = SIGUSR1;

// A node has one connected mount at a time.
std::atomic<const Watchdog*> current_watchdog = nullptr;
int process_exit_socket = -1;
int process_file_socket = -1;
// In the watchdog process.
std::atomic<bool> has_node_exited = false;

// Only the node arms the timer, and it then ends its grants itself.
bool IsTimerArmed() {
  itimerspec timer{};
  CHECK(timerfd_gettime(kTimerDescriptor, &timer) == 0);
  return timer.it_value.tv_sec != 0 || timer.it_value.tv_nsec != 0;
}

// The inode of a first lookup does not exist before its caller has applied the reply.
void InvalidateGrants(const GrantTable& table, int device_fd) {
  for (std::vector<FuseNodeId> nodes = table.ListGrants(); !nodes.empty() && !IsTimerArmed();) {
    std::erase_if(nodes, [device_fd](FuseNodeId node) { return InvalidateInode(device_fd, node); });
    std::this_thread::sleep_for(2ms);
  }
}

// Returns whether the kernel can answer nothing from its caches. An aborted connection takes no
// invalidation, but keeps them.
bool InvalidateAfterNodeExit(const GrantTable& table, Device& device,
                             const std::function<void()>& handle_requests) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 1s;
  std::vector<FuseNodeId> nodes = table.ListGrants();
  const auto invalidate = [&](FuseNodeId node) {
    return InvalidateInode(device.GetDescriptor(), node);
  };
  for (std::erase_if(nodes, invalidate); !nodes.empty(); std::erase_if(nodes, invalidate)) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    handle_requests();
  }
  pollfd connection{.fd = device.GetDescriptor()};
  return poll(&connection, 1, /*timeout=*/0) == 0;  // POLLERR after an abort.
}

struct ExitState {
  uint64_t held_write_back = 0;
  NestedMountRecord record;
};

ExitState ReadExitState() {
  std::string bytes(sizeof(fuse_out_header) + (2UL * PATH_MAX), '\0');
  CHECK(pread(kExitStateDescriptor, bytes.data(), bytes.size(), 0) >= 0);
  ArgumentReader state(bytes);
  return {state.ReadStruct<fuse_out_header>().unique, {state.ReadName(), state.ReadName()}};
}

// syncfs(2) must find this error when its SETATTR ends.
void FailHeldWriteBack(int posix_errno) {
  const uint64_t unique = ReadExitState().held_write_back;
  if (unique != 0) WriteMessage(kDeviceDescriptor, unique, -posix_errno, {});
}

// Ends the requests that the node has read. The kernel would do so in an arbitrary order at the
// last close of the node's descriptor. Returns the scan, whose destructor waits for it.
std::future<void> EndRequestsOfNode(Device& device, std::optional<MountKeeper>& keeper) {
  const NestedMountRecord record = ReadExitState().record;
  const auto is_late = std::make_shared<std::atomic<bool>>();
  std::future<void> scan = std::async(std::launch::async, [=] { record.Save(*is_late); });
  const std::vector<DeviceMessage> lookups = device.DeferLookupsDuring(scan);
  *is_late = true;
  for (const DeviceMessage& lookup : lookups) device.FailRequest(lookup);
  if (keeper) keeper->FailRequests();
  close(kDeviceDescriptor);
  ReleaseAborterDevice(kAborterPipeDescriptor);
  return scan;
}

// What the watchdog process uses once the node's event loop has stopped.
struct NodeExitHandler {
  // Returns true if the node's next process has taken the connection.
  bool KeepMount(Device& device) {
    const Result<CrashSettings> settings = crash_state->ReadSettings();
    CHECK(settings.has_value());
    FailHeldWriteBack(EIO);
    keeper.emplace(*crash_state->memory, *settings, node_pid,
                   MountKeeper::Descriptors{kDeviceDescriptor,
                                            device_fd,
                                            node_pidfd.Get(),
                                            kListenerDescriptor,
                                            kFileSocketDescriptor,
                                            {0, kExitStateDescriptor, kAborterPipeDescriptor}});
    if (!keeper->WaitForNodeExit()) return false;
    is_invalidated =
        !invalidates || InvalidateAfterNodeExit(*table, device, [this] { keeper->ReadRequests(); });
    if (!keeper->DropPages(open_files->ListGrants())) return false;
    keeper->ReportUnusedMarks();
    if (*is_invalidated) ConfirmInvalidation(kExitSocketDescriptor);
    dup2(STDIN_FILENO, kExitSocketDescriptor);  // The report waits for this close.
    Log(LogLevel::kInfo, "the node has crashed; calls on its mount wait up to {} ms for its start",
        settings->timeout_ms);
    return keeper->WaitForSuccessor();
  }

  // A worker thread of a killed node can wait uninterruptibly for a page or a directory whose
  // request the node has not read. It would keep the connection open and the process unreaped, so
  // that callers hang and no supervisor restarts the node. See journal/170-real-systemd.md.
  [[noreturn]] void HandleNodeExit() {
    has_node_exited = true;
    Device device(device_fd);
    // A caller whose change fails must not find the state from before it in the kernel's caches.
    if (invalidates) {
      for (const FuseNodeId node : table->ListGrants()) InvalidateInode(device_fd, node);
    }
    if (crash_state && crash_state->memory->IsUsable() && KeepMount(device)) _exit(0);
    if (keeper) keeper->ReportNewFiles();
    FailHeldWriteBack(ENOTCONN);
    [[maybe_unused]] const std::future<void> scan = EndRequestsOfNode(device, keeper);
    pollfd node_exit{.fd = node_pidfd.Get(), .events = POLLIN};
    while (poll(&node_exit, 1, /*timeout=*/0) <= 0) device.FailNextRequest();
    if (!is_invalidated) {
      is_invalidated = !invalidates ||
                       InvalidateAfterNodeExit(*table, device, [&] { device.FailNextRequest(); });
    }
    dropper->CompleteDrops(open_files->ListGrants(), device);
    if (*is_invalidated) ConfirmInvalidation(kExitSocketDescriptor);
    _exit(0);
  }

  int device_fd;
  std::shared_ptr<const GrantTable> table;
  std::shared_ptr<const GrantTable> open_files;
  std::shared_ptr<PageDropper> dropper;
  bool invalidates = IsRuleEnabled("invalidate_after_exit");  // Of the main thread.
  pid_t node_pid = getppid();
  real_runtime::OwnedDescriptor node_pidfd{static_cast<int>(syscall(SYS_pidfd_open, node_pid, 0))};
  // An error if the mount ends with the node.
  Result<CrashStateFile> crash_state =
      CrashStateFile::Attach(real_runtime::OwnedDescriptor(dup(kCrashStateDescriptor)));
  std::optional<MountKeeper> keeper;
  std::optional<bool> is_invalidated;
};

// The kernel sends the signal only after that thread has released the node's memory. If it is the
// last user, that waits for the write-back of a mapped file, which only this process can end.
void WaitForExitOfMainThread(pid_t node_pid, const sigset_t& signals) {
  constexpr timespec kPollInterval{.tv_sec = 1};
  while (sigtimedwait(&signals, nullptr, &kPollInterval) < 0) {
    const auto stat = ParseThreadStat(ReadThreadFile(ThreadId(node_pid), "stat"));
    if (stat && stat->is_exiting) return;
  }
}

Result<> StartNodeExitHandler(std::shared_ptr<NodeExitHandler> handler) {
  if (!handler->node_pidfd) return MakeError(ErrorCode::kIo, "pidfd_open failed");
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kNodeExitSignal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_PDEATHSIG, kNodeExitSignal);
  std::thread([signals, handler = std::move(handler)] {
    WaitForExitOfMainThread(handler->node_pid, signals);
    handler->HandleNodeExit();
  }).detach();
  return {};
}

}  // namespace

Result<> RunWatchdog() {
  prctl(PR_SET_NAME, "wutong-watchdog");
  const real_runtime::OwnedDescriptor device = TRY(CloneDevice(kDeviceDescriptor));
  const std::shared_ptr<const GrantTable> table =
      TRY(GrantTable::Attach(real_runtime::OwnedDescriptor(kTableDescriptor)));
  const std::shared_ptr<const GrantTable> open_files =
      TRY(GrantTable::Attach(real_runtime::OwnedDescriptor(kOpenFilesDescriptor)));
  const auto dropper = std::make_shared<PageDropper>(device.Get());
  TRY(StartNodeExitHandler(
      std::make_shared<NodeExitHandler>(device.Get(), table, open_files, dropper)));
  std::thread([record = ReadExitState().record] { record.TrackOwnView(has_node_exited); }).detach();
  std::thread([open_files, dropper] {
    for (uint64_t count = 0; read(kLeaseTimerDescriptor, &count, sizeof(count)) > 0;) {
      if (IsRuleEnabled("watchdog")) dropper->StartDrops(open_files->ListGrants());
    }
  }).detach();
  for (uint64_t count = 0; read(kTimerDescriptor, &count, sizeof(count)) > 0;) {
    if (IsRuleEnabled("watchdog")) InvalidateGrants(*table, device.Get());
  }
  return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot read the watchdog's timer");
}

void Watchdog::SetExitSocket(int exit_socket, int file_socket) {
  process_exit_socket = exit_socket;
  process_file_socket = file_socket;
}

Result<std::unique_ptr<Watchdog>> Watchdog::Start(int device_fd, const std::string& mount_device,
                                                  const SavedWatchdog* predecessor) {
  CHECK(process_exit_socket >= 0);
  auto watchdog = std::make_unique<Watchdog>(device_fd);
  watchdog->table_ = TRY(GrantTable::Create());
  watchdog->open_files_ = TRY(GrantTable::Create());
  for (real_runtime::OwnedDescriptor* timer : {&watchdog->timer_, &watchdog->lease_timer_}) {
    *timer = real_runtime::OwnedDescriptor(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC));
    if (!*timer) return real_runtime::MakeErrnoError(ErrorCode::kIo, "timerfd_create failed");
  }
  watchdog->exit_state_ = real_runtime::OwnedDescriptor(
      predecessor != nullptr ? predecessor->exit_state_fd
                             : memfd_create("exit-state", MFD_CLOEXEC));
  if (!watchdog->exit_state_)
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "memfd_create failed");
  if (predecessor != nullptr) {
    watchdog->aborter_pipe_ = real_runtime::OwnedDescriptor(predecessor->aborter_pipe_fd);
    watchdog->predecessor_pid_ = predecessor->pid;
  } else {
    watchdog->new_mount_device_ = mount_device;
  }
  current_watchdog = watchdog.get();
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGTRAP}) {
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    // A sanitizer's handler stays installed.
    if (action.sa_handler == SIG_DFL) std::signal(signal_number, HandleFatalSignal);
  }
  return watchdog;
}

// A core dump waits for every thread, even with a size limit of 0, and closes no descriptor first.
// It would wait forever for a worker thread that a request blocks.
void Watchdog::HandleFatalSignal(int signal_number) {
  if (const Watchdog* watchdog = current_watchdog) {
    // The event loop of another thread would keep changing the state.
    if (const auto& memory = watchdog->crash_state_.memory; memory && gettid() != getpid()) {
      memory->is_complete = false;
    }
    // Closes the device and the pipe, but keeps other threads from reusing their numbers.
    dup2(watchdog->timer_.Get(), watchdog->device_fd_);
    dup2(watchdog->timer_.Get(), watchdog->aborter_pipe_.Get());
    const pid_t pid = watchdog->pid_;
    if (watchdog->IsProcessRunning()) kill(pid, kNodeExitSignal);
  }
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

Result<> Watchdog::StartProcess() {
  std::vector<int> descriptors = {device_fd_,
                                  table_->GetDescriptor(),
                                  timer_.Get(),
                                  process_exit_socket,
                                  open_files_->GetDescriptor(),
                                  lease_timer_.Get(),
                                  exit_state_.Get(),
                                  record_lock_.Get()};
  // An aborted connection would take none of the process's invalidations.
  const real_runtime::OwnedDescriptor null_device(open("/dev/null", O_WRONLY | O_CLOEXEC));
  for (const auto* descriptor : {&aborter_pipe_, &crash_state_.descriptor, &listener_}) {
    descriptors.push_back((*descriptor ? *descriptor : null_device).Get());
  }
  descriptors.push_back(process_file_socket);
  pid_ = TRY(host::StartChildProcess({.arguments = {GetOwnProcessPath("exe"), kWatchdogCommand},
                                      .descriptors = std::move(descriptors),
                                      .dies_with_parent = true}));
  return {};
}

bool Watchdog::IsProcessRunning() const {
  return pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) == 0;
}

// After a failed start, `pid_` names no child, so the next call tries again.
void Watchdog::RestartExitedProcess() {
  if (pid_ == 0 || IsProcessRunning()) return;
  const Result<> result = StartProcess();
  Log(LogLevel::kWarning, "the watchdog process has exited; {}",
      result ? "restarted it" : result.error().message);
}

void Watchdog::SetCrashState(CrashStateFile file, real_runtime::OwnedDescriptor listener) {
  crash_state_ = std::move(file);
  listener_ = std::move(listener);
}

Result<> Watchdog::StartAborter(const NestedMountRecord& record) {
  const real_runtime::OwnedDescriptor mount_table = TRY(record.CreateMountTableCopy());
  aborter_pipe_ = TRY(
      StartConnectionAborter(*new_mount_device_, device_fd_, exit_state_.Get(), mount_table.Get()));
  return {};
}

Result<> Watchdog::LaunchProcess(const NestedMountRecord& record) {
  const std::string paths = record.mount_point.native() + '\0' + record.record_path.native() + '\0';
  CHECK(pwrite(exit_state_.Get(), paths.data(), paths.size(), sizeof(fuse_out_header)) ==
        std::ssize(paths));
  record_lock_ = TRY(record.MarkUnknown());
  if (const Result<> result = new_mount_device_ ? StartAborter(record) : Result<>(); !result) {
    Log(LogLevel::kWarning,
        "the mount can hang if the node and its watchdog are killed together: {}",
        result.error().message);
  }
  TRY(StartProcess());
  if (predecessor_pid_ != 0) {
    kill(predecessor_pid_, SIGKILL);
    // Its drop of pages can wait for a request.
    std::thread([pid = predecessor_pid_] {
      TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
    }).detach();
  }
  return {};
}

SavedWatchdog Watchdog::ReleaseProcess() {
  const SavedWatchdog saved{IsProcessRunning() ? pid_ : 0, exit_state_.ReleaseOwnership(),
                            aborter_pipe_.ReleaseOwnership()};
  pid_ = 0;
  Stop();
  return saved;
}

void Watchdog::SetHeldWriteBack(uint64_t unique) {
  const fuse_out_header reply{.len = sizeof(reply), .error = -ENOTCONN, .unique = unique};
  CHECK(pwrite(exit_state_.Get(), &reply, sizeof(reply), 0) == sizeof(reply));
}

real_runtime::OwnedDescriptor Watchdog::TakeAborterPipe() {
  if (aborter_pipe_) ReleaseAborterDevice(aborter_pipe_.Get());
  return std::move(aborter_pipe_);
}

void Watchdog::SetCutoff(TimePoint cutoff) {
  if (!timer_) return;  // Requests can continue after Stop.
  if (cutoff <= TimePoint() || std::exchange(armed_cutoff_, cutoff) == cutoff) return;
  RestartExitedProcess();
  // The write of the last reply before the cutoff has ended by then.
  const itimerspec expiry = MakeTimerExpiry(cutoff + 20ms);
  CHECK(timerfd_settime(timer_.Get(), TFD_TIMER_ABSTIME, &expiry, nullptr) == 0);
}

void Watchdog::SetLeaseDeadline(TimePoint deadline) {
  itimerspec expiry = MakeTimerExpiry(std::max(deadline, TimePoint(1ns)));  // 0 would disarm it.
  expiry.it_interval.tv_nsec = kPageDropInterval.count();
  CHECK(timerfd_settime(lease_timer_.Get(), TFD_TIMER_ABSTIME, &expiry, nullptr) == 0);
}

void Watchdog::Stop() {
  if (current_watchdog == this) current_watchdog = nullptr;
  if (IsProcessRunning()) {
    kill(pid_, SIGKILL);
    // A drop of pages waits uninterruptibly for its requests.
    for (Device device(device_fd_); IsProcessRunning();) device.FailNextRequest();
  }
  pid_ = 0;
  timer_ = real_runtime::OwnedDescriptor();
  lease_timer_ = real_runtime::OwnedDescriptor();
  exit_state_ = real_runtime::OwnedDescriptor();
  record_lock_ = real_runtime::OwnedDescriptor();
  crash_state_ = CrashStateFile();
  listener_ = real_runtime::OwnedDescriptor();
  for (GrantTable* table : {table_.get(), open_files_.get()}) {
    if (table != nullptr) table->CloseDescriptor();
  }
}

}  // namespace wutong::fuse
