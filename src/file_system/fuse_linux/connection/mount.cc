#include "fuse_linux/connection/mount.h"

#include <sys/sysmacros.h>

#include <fstream>

#include "fuse/dispatcher.h"
#include "fuse_linux/connection/linux_kernel.h"
#include "fuse_linux/mounts/mount_point.h"
#include "fuse_linux/mounts/mount_table.h"
#include "fuse_linux/mounts/pending_mounts.h"
#include "fuse_linux/procfs/linux_process_inspector.h"
#include "fuse_linux/procfs/process_files.h"
#include "fuse_linux/sync/sync_calls.h"
#include "real_runtime/descriptor_watcher.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

// Bounds the delay of the loop's other work.
constexpr int kMaxRequestsPerTurn = 32;
constexpr Duration kWorkerPollInterval = 1ms;
constexpr Duration kLeaseUpdateInterval = 500ms;
constexpr Duration kMountScanTimeout = 2s;
constexpr Duration kQueueDrainTimeout = 20ms;
constexpr size_t kReadAheadSize = 4 * kMiB;

// INIT can only lower the read-ahead. This setting belongs to the one mount, and needs root.
void RaiseReadAhead(const std::string& mount_device) {
  std::ofstream("/sys/class/bdi/" + mount_device + "/read_ahead_kb") << kReadAheadSize / kKiB;
}

// The parts of a connection whose creation can fail.
struct Connection {
  real_runtime::OwnedDescriptor descriptor;
  std::unique_ptr<Device> device;
  std::unique_ptr<LinuxKernel> kernel;
  std::unique_ptr<ProcessInspector> processes;
  std::shared_ptr<RequestStatistics> statistics;
  std::unique_ptr<LockHolderFile> lock_holder_file;
  uint64_t device_number = 0;
  std::filesystem::path mount_point;
  std::future<void> view_restoration;
  std::shared_ptr<PendingMounts> pending_mounts;
};

class FuseMount final : public Mount {
 public:
  FuseMount(real_runtime::RealEventLoop& loop, fs::FileSystem& file_system, Connection connection)
      : loop_(loop),
        file_system_(file_system),
        connection_(std::move(connection)),
        dispatcher_(loop, file_system, *connection_.kernel, *connection_.processes,
                    *connection_.statistics),
        sync_calls_(loop, file_system, *connection_.kernel, *connection_.processes, dispatcher_,
                    connection_.mount_point),
        readers_(loop) {
    dispatcher_.GetLockHolders().StartTracking(std::move(connection_.lock_holder_file),
                                               connection_.kernel->GetWorkers(),
                                               connection_.device_number);
    dispatcher_.SetPendingMounts(connection_.pending_mounts);
    file_system.SetKernelCache(&dispatcher_);
    readers_.Spawn(ReadRequests());
    readers_.Spawn(PublishLeaseDeadline());
    completion_reader_.Spawn(ReadCompletions(connection_.kernel->GetWorkers()));
    for (WorkerPool* workers : sync_calls_.GetWorkers()) readers_.Spawn(ReadCompletions(*workers));
  }
  ~FuseMount() override { Disconnect(); }

  void Disconnect() override {
    if (!connection_.descriptor) return;
    // Any error of a lookup but EINTR makes the kernel detach the mounts on and below its entry.
    const std::set<std::string> mount_names =
        is_mounted_ ? ReadMountNames() : std::set<std::string>();
    is_mounted_ = false;
    file_system_.SetKernelCache(nullptr);
    readers_.Close();
    sync_calls_.Disconnect();
    connection_.kernel->DropPagesOfOpenFiles();
    dispatcher_.InterruptLookups(mount_names);
    dispatcher_.FailRequests();
    if (!mount_names.empty()) FailQueuedRequests(mount_names);
    connection_.kernel->Disconnect();
    connection_.descriptor = real_runtime::OwnedDescriptor();
    connection_.pending_mounts->Close();
  }

  void CloseIdleWorkers() override {
    CHECK(!connection_.descriptor);
    dispatcher_.FreeCacheRecords();
    connection_.device->FreeBuffer();
    for (WorkerPool* workers : sync_calls_.GetWorkers()) {
      if (workers->TryStop()) workers->Close();
    }
    if (WorkerPool& workers = connection_.kernel->GetWorkers(); workers.TryStop()) {
      completion_reader_.Close();
      workers.Close();
    }
  }

  Task<> WriteBackMappings() override { return dispatcher_.WriteBackMappings(); }
  bool IsMounted() const override { return is_mounted_; }
  bool IsRestoringViews() const override {
    return connection_.view_restoration.wait_for(0s) != std::future_status::ready;
  }

 private:
  // A read of /proc can wait for a process that waits for this mount.
  std::set<std::string> ReadMountNames() {
    const uint64_t device = connection_.device_number;
    mount_scan_ = std::async(std::launch::async, ListMountPathNames,
                             fmt::format("{}:{}", major(device), minor(device)));
    if (mount_scan_.wait_for(kMountScanTimeout) != std::future_status::ready) return {};
    return mount_scan_.get();
  }

  // No path walk passes the root after FailRequests. This answers those that had passed it.
  void FailQueuedRequests(const std::set<std::string>& mount_names) {
    const TimePoint deadline = std::chrono::steady_clock::now() + kQueueDrainTimeout;
    while (std::chrono::steady_clock::now() < deadline) {
      connection_.device->FailNextRequest(mount_names);
    }
  }

  Task<> ReadRequests() {
    real_runtime::DescriptorWatcher watcher(loop_, connection_.device->GetDescriptor());
    while (true) {
      co_await watcher.WaitUntilReadable();
      for (int i = 0; i < kMaxRequestsPerTurn; ++i) {
        co_await YieldIfOverdue();
        // A write that holds memory may itself wait for a worker's request.
        for (ExpiringSemaphore& memory = dispatcher_.GetWriteMemory();
             !memory.IsAvailable() && !connection_.kernel->GetWorkers().MayWaitForRequest();) {
          co_await RunWithTimeout(memory.WaitUntilAvailable(), kWorkerPollInterval);
        }
        const TimePoint read_time = loop_.GetTime();
        Result<DeviceMessage> message = connection_.device->ReadMessage();
        if (!message && message.error().posix_errno == EAGAIN) break;
        if (!message) {
          Log(LogLevel::kWarning, "the FUSE connection ended: {}",
              std::strerror(message.error().posix_errno));
          is_mounted_ = false;
          sync_calls_.Disconnect();
          dispatcher_.FailRequests();
          co_return;
        }
        message->read_time = read_time;
        sync_calls_.DispatchMessage(*std::move(message));
      }
    }
  }

  Task<> PublishLeaseDeadline() {
    for (;; co_await Sleep(kLeaseUpdateInterval)) {
      connection_.kernel->GetWatchdog().SetLeaseDeadline(file_system_.GetLeaseDeadline());
    }
  }

  Task<> ReadCompletions(WorkerPool& workers) {
    real_runtime::DescriptorWatcher watcher(loop_, workers.GetCompletionDescriptor());
    while (true) {
      co_await watcher.WaitUntilReadable();
      workers.CollectCompletions();
    }
  }

  real_runtime::RealEventLoop& loop_;
  fs::FileSystem& file_system_;
  Connection connection_;
  RequestDispatcher dispatcher_;
  SyncCalls sync_calls_;
  bool is_mounted_ = true;
  std::future<std::set<std::string>> mount_scan_;  // Its destructor waits for the scan.
  TaskScope readers_;
  TaskScope completion_reader_{loop_};  // A blocked worker can complete after Disconnect.
};

}  // namespace

Result<std::unique_ptr<Mount>> MountFileSystem(real_runtime::RealEventLoop& loop,
                                               fs::FileSystem& file_system,
                                               const MountOptions& options) {
  const std::filesystem::path path = ResolveMountPoint(options.mount_point);
  auto lock_holder_file = TRY(LockHolderFile::Open(options.lock_holder_path));
  const auto pending_mounts = std::make_shared<PendingMounts>(options.pending_mount_path);
  if (FindMountDevice(path)) pending_mounts->LoadPaths();
  NewMount mount = TRY(AttachMount(path, options.source, options.allows_other_users));
  // Not libfuse's loop: version 3.14 cannot negotiate the features that Device needs.
  auto device = std::make_unique<Device>(mount.connection.Get());
  TRY(device->NegotiateFeatures());
  const std::string& mount_device = mount.device_number;
  RaiseReadAhead(mount_device);
  auto kernel = TRY(LinuxKernel::Create(*device, path, mount_device));
  auto processes = std::make_unique<LinuxProcessInspector>(
      kernel->GetWorkers(), mount_device, kernel->GetFeatures().supports_direct_mappings);
  return std::make_unique<FuseMount>(
      loop, file_system,
      Connection{std::move(mount.connection), std::move(device), std::move(kernel),
                 std::move(processes), options.statistics, std::move(lock_holder_file),
                 ParseDeviceNumber(mount_device), path,
                 RestoreMountViews(path, mount, pending_mounts), pending_mounts});
}

}  // namespace wutong::fuse
