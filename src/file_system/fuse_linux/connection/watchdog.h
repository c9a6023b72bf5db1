// A caller that gets no CPU starts its timeouts late, so the node ends each grant of attributes
// with an invalidation. A second process does that for a node that is paused or hung. That also
// ends the cached names, which the kernel uses only under valid attributes of their directory. Once
// the lease has ended, it also drops the pages of open files. See journal/138-watchdog.md.
#pragma once

#include <sys/types.h>

#include <memory>

#include "fuse_linux/connection/crash_state_file.h"
#include "fuse_linux/connection/grant_table.h"
#include "fuse_linux/connection/saved_mount.h"
#include "fuse_linux/mounts/view_isolation.h"
#include "runtime/event_loop.h"

namespace wutong::fuse {

// The command of this executable that calls RunWatchdog.
inline constexpr char kWatchdogCommand[] = "watch-mount";

// Runs as a child of Watchdog, and returns only on failure.
Result<> RunWatchdog();

// Owns the watchdog process, which keeps the connection open. Once the thread that created it has
// ended, the process fails the held write-back, saves the NestedMountRecord, and fails all other
// requests. After the node's last thread, it invalidates the grants, drops the pages, calls
// ConfirmInvalidation and exits. With a usable crash state, it runs a MountKeeper instead.
class Watchdog {
 public:
  // The argument of ConfirmInvalidation and the stream of FileReports, for all watchdogs of this
  // process. Set them before Start.
  static void SetExitSocket(int exit_socket, int file_socket);
  // Creates the timers and tables. Without a `predecessor`, LaunchProcess starts an aborter for
  // `mount_device`. With one, takes its descriptors, and LaunchProcess ends its process.
  static Result<std::unique_ptr<Watchdog>> Start(int device_fd, const std::string& mount_device,
                                                 const SavedWatchdog* predecessor);
  explicit Watchdog(int device_fd) : device_fd_(device_fd) {}
  Watchdog(const Watchdog&) = delete;
  ~Watchdog() { Stop(); }

  // Lets the mount survive a crash. Call it before LaunchProcess. See keeper_protocol.h.
  void SetCrashState(CrashStateFile file, real_runtime::OwnedDescriptor listener);
  // Starts the process. Call it once, before the mount answers.
  Result<> LaunchProcess(const NestedMountRecord& record);
  // `unique` is that of the WRITE whose failure makes syncfs(2) fail; see SentinelFile.
  void SetHeldWriteBack(uint64_t unique);
  GrantTable& GetGrants() { return *table_; }
  // The process invalidates the grants if CLOCK_BOOTTIME passes the latest `cutoff`.
  void SetCutoff(TimePoint cutoff);
  GrantTable& GetOpenFiles() { return *open_files_; }
  // The process keeps dropping the pages of those files while CLOCK_BOOTTIME is past `deadline`.
  // Do not call it after Stop.
  void SetLeaseDeadline(TimePoint deadline);
  // Fails requests until the process has exited, and closes the timers and tables. Idempotent.
  void Stop();
  // Like Stop, but the process keeps running until the node's next program has its own.
  SavedWatchdog ReleaseProcess();
  // After Stop, closing the result aborts the connection.
  real_runtime::OwnedDescriptor TakeAborterPipe();

 private:
  static void HandleFatalSignal(int signal_number);
  Result<> StartAborter(const NestedMountRecord& record);
  Result<> StartProcess();
  bool IsProcessRunning() const;
  void RestartExitedProcess();

  int device_fd_;
  std::optional<std::string> new_mount_device_;  // Set without a predecessor.
  std::unique_ptr<GrantTable> table_;
  real_runtime::OwnedDescriptor timer_;
  std::unique_ptr<GrantTable> open_files_;
  real_runtime::OwnedDescriptor lease_timer_;
  // A file with the reply that fails the held write-back, and then the two paths of the record,
  // each followed by NUL.
  real_runtime::OwnedDescriptor exit_state_;
  real_runtime::OwnedDescriptor record_lock_;
  real_runtime::OwnedDescriptor aborter_pipe_;
  CrashStateFile crash_state_;
  real_runtime::OwnedDescriptor listener_;
  pid_t pid_ = 0;
  pid_t predecessor_pid_ = 0;
  TimePoint armed_cutoff_;
};

}  // namespace wutong::fuse
