#include "fuse_linux/connection/mount.h"

#include <poll.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "fuse/dispatcher.h"
#include "fuse/handover/request_drain.h"
#include "fuse_linux/connection/linux_kernel.h"
#include "fuse_linux/connection/lock_holder_file.h"
#include "fuse_linux/connection/lock_name_file.h"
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

constexpr Duration kWorkerPollInterval = 1ms;
constexpr Duration kLeaseUpdateInterval = 500ms;
constexpr Duration kQueueDrainTimeout = 20ms;
// The kernel also reads this much around each page fault. The node prefetches further for a
// sequential reader. See journal/1442-bulk-pool-and-readahead.md.
constexpr size_t kReadAheadSize = 256 * kKiB;

// INIT can only lower the read-ahead. This setting belongs to the one mount, and needs root.
void RaiseReadAhead(const std::string& mount_device) {
  std::ofstream("/sys/class/bdi/" + mount_device + "/read_ahead_kb") << kReadAheadSize / kKiB;
}

// What a mount has apart from its handlers. Creating these can fail.
struct MountParts {
  std::unique_ptr<Connection> connection;
  std::unique_ptr<LinuxKernel> kernel;
  std::unique_ptr<ProcessInspector> processes;
  std::shared_ptr<RequestStatistics> statistics;
  std::unique_ptr<LockHolderFile> lock_holder_file;
  uint64_t device_number = 0;
  std::filesystem::path mount_point;
  std::future<void> view_restoration;
  std::shared_ptr<PendingMounts> pending_mounts;
  NestedMountRecord nested_mounts;
  std::filesystem::path lock_name_path;
  std::function<fs::HistoryPosition()> get_position;
  std::function<uint32_t()> get_handle_generation;
};

// The node's previous process, whose connection continues.
struct Predecessor {
  const SavedMount* saved = nullptr;      // Null for a new connection.
  const CrashedMount* crashed = nullptr;  // Set if it has crashed.
};

// Passes each message through RequestDrain and SyncCalls to the RequestDispatcher.
class MountHandlers final : public MessageHandlers {
 public:
  MountHandlers(real_runtime::RealEventLoop& loop, fs::FileSystem& file_system, MountParts& parts,
                Predecessor predecessor)
      : kernel_(*parts.kernel),
        processes_(*parts.processes),
        workers_(parts.kernel->GetWorkers()),
        dispatcher_(loop, file_system, *parts.kernel, *parts.processes,
                    parts.connection->GetState(), *parts.statistics),
        sync_calls_(loop, file_system, *parts.kernel, *parts.processes, dispatcher_,
                    parts.mount_point, parts.kernel->GetWatchdog()) {
    dispatcher_.SetPendingMounts(parts.pending_mounts);
    dispatcher_.GetContext().mirror_position = [&state = parts.connection->GetState().crash_state,
                                                get_position = parts.get_position] {
      if (state.memory) state.memory->position = get_position();
    };
    dispatcher_.GetContext().get_handle_generation = parts.get_handle_generation;
    const SavedMount* const saved = predecessor.saved;
    if (saved != nullptr && saved->handle_generation) {
      parts.connection->GetState().SetHandleGeneration(*saved->handle_generation);
    }
    // A node must also start while its runtime directory is full.
    if (auto memory = MapLockNameFile(parts.lock_name_path)) {
      GetLockNames().AttachMemory(*std::move(memory), saved == nullptr);
    } else {
      Log(LogLevel::kWarning, "the next mount will not know the lock files of this one: {}",
          memory.error().message);
    }
    if (predecessor.crashed != nullptr) {
      held_messages_.emplace();
      dispatcher_.RecoverState(saved->handlers, std::move(parts.lock_holder_file),
                               parts.device_number);
      GetLockNames().RecordCrash(saved->stores_lock_names);
      return;
    }
    if (saved == nullptr) {
      dispatcher_.GetLockHolders().StartTracking(std::move(parts.lock_holder_file),
                                                 parts.device_number);
      return;
    }
    dispatcher_.RestoreState(saved->handlers, std::move(parts.lock_holder_file),
                             parts.device_number);
    sync_calls_.GetSentinel().RestoreState(saved->sentinel);
    sync_calls_.Suspend();
    sync_calls_.Resume();
  }

  RequestDrain& GetDrain() { return drain_; }
  RequestDispatcher& GetDispatcher() { return dispatcher_; }
  LockNames& GetLockNames() { return dispatcher_.GetLockHolders().GetNames(); }
  SyncCalls& GetSyncCalls() { return sync_calls_; }

  // For the connection of a previous process. After a crash, no message is dispatched at first.
  Task<> UpdateKernelCaches() {
    is_updating_caches_ = true;
    if (held_messages_) co_await dispatcher_.WaitForUnknownGrants();
    dispatcher_.GetRefresher().StartRefreshes();
    for (DeviceMessage& message : TakeHeldMessages()) DispatchMessage(std::move(message));
    co_await dispatcher_.GetRefresher().WaitForRefreshes();
    is_updating_caches_ = false;
  }
  bool IsUpdatingCaches() const { return is_updating_caches_; }
  std::set<fs::InodeNumber> ListUnmarkedFiles() const { return dispatcher_.GetUnmarkedFiles(); }
  // close(2) returns after its FLUSH, and the kernel queues the RELEASE once the caller has run.
  Task<> WaitForReleases() {
    if (!dispatcher_.HasWriters()) co_return;
    if (!held_flushes_) held_flushes_.emplace();
    while (dispatcher_.HasUnansweredFlush()) co_await Sleep(kWorkerPollInterval);
    HandlerContext& context = dispatcher_.GetContext();
    co_await context.cache.RunGracePeriod({});
    // A handle keeps its inode in the kernel, as the marker requires.
    const auto& files = context.state.open_files;
    const auto open_file = std::ranges::find_if(files, [](const auto& entry) {
      return entry.second.needs_flush && !entry.second.is_closing;
    });
    if (open_file == files.end()) co_return;
    co_await context.barrier.WaitForQueuedRequests(FuseNodeId{open_file->second.inode});
  }
  std::vector<DeviceMessage> TakeHeldFlushes() {
    return std::exchange(held_flushes_, std::nullopt).value_or(std::vector<DeviceMessage>());
  }
  bool IsHoldingFlushes() const { return held_flushes_.has_value(); }
  bool IsHoldingMessages() const { return held_messages_.has_value(); }
  std::vector<DeviceMessage> TakeHeldMessages() {
    return std::exchange(held_messages_, std::nullopt).value_or(std::vector<DeviceMessage>());
  }

  // A write that holds memory may itself wait for a worker's request.
  bool HasCapacity() override {
    return dispatcher_.GetWriteMemory().IsAvailable() || workers_.MayWaitForRequest();
  }
  Task<> WaitForCapacity() override {
    co_await RunWithTimeout(dispatcher_.GetWriteMemory().WaitUntilAvailable(), kWorkerPollInterval);
  }
  void DispatchMessage(DeviceMessage message) override {
    if (held_messages_) return held_messages_->push_back(std::move(message));
    if (!kernel_.GetFeatures().sends_syncfs && sync_calls_.GetSentinel().HandleMessage(message)) {
      return;
    }
    if (held_flushes_ && message.header.opcode == FUSE_FLUSH &&
        !kernel_.IsOwnThread(message.header.pid)) {
      return held_flushes_->push_back(std::move(message));
    }
    // A marker has the node's own process id too, but must not overtake the deferred requests.
    if (drain_.IsDeferring() && message.header.pid != 0 &&
        message.header.opcode != FUSE_NOTIFY_REPLY &&
        processes_.IsThreadOfProcess(message.header.pid, getpid())) {
      return sync_calls_.DispatchMessage(std::move(message));
    }
    drain_.HandleMessage(std::move(message));
  }
  void RecordConnectionEnd() override {
    held_messages_.reset();
    held_flushes_.reset();
    drain_.ResumeRequests();
    sync_calls_.Disconnect();
    dispatcher_.FailRequests();
    GetLockNames().DetachMemory();
  }

 private:
  KernelConnection& kernel_;
  ProcessInspector& processes_;
  WorkerPool& workers_;
  RequestDispatcher dispatcher_;
  SyncCalls sync_calls_;
  std::optional<std::vector<DeviceMessage>> held_messages_;
  std::optional<std::vector<DeviceMessage>> held_flushes_;  // From WaitForReleases on.
  bool is_updating_caches_ = false;
  RequestDrain drain_{dispatcher_, [this](DeviceMessage message) {
                        sync_calls_.Resume();
                        sync_calls_.DispatchMessage(std::move(message));
                      }};
};

class FuseMount final : public Mount {
 public:
  FuseMount(real_runtime::RealEventLoop& loop, fs::FileSystem& file_system, MountParts parts,
            Predecessor predecessor = {})
      : loop_(loop),
        file_system_(file_system),
        parts_(std::move(parts)),
        handlers_(loop, file_system, parts_, predecessor),
        readers_(loop) {
    file_system.SetKernelCache(&handlers_.GetDispatcher());
    if (predecessor.saved != nullptr) RestoreRequests(predecessor);
    if (predecessor.saved != nullptr) readers_.Spawn(handlers_.UpdateKernelCaches());
    if (GetCrashState().memory) readers_.Spawn(CompleteCrashState());
    parts_.connection->AttachHandlers(handlers_);
    readers_.Spawn(PublishLeaseDeadline());
    completion_reader_.Spawn(ReadCompletions(parts_.kernel->GetWorkers()));
    for (WorkerPool* workers : ListFileWorkers()) {
      readers_.Spawn(ReadCompletions(*workers));
    }
  }
  ~FuseMount() override { Disconnect(); }

  void Disconnect() override {
    if (!parts_.connection->IsOpen()) return;
    if (GetCrashState().memory) GetCrashState().memory->is_complete = false;
    GetCrashState() = CrashState();
    handlers_.GetDrain().ResumeRequests();
    file_system_.SetKernelCache(nullptr);
    readers_.Close();
    parts_.connection->DetachHandlers();
    handlers_.GetSyncCalls().Disconnect();
    const std::set<std::string> mount_names = ScanNestedMounts();
    parts_.kernel->DropPagesOfOpenFiles();
    for (const DeviceMessage& message : handlers_.TakeHeldMessages()) {
      parts_.connection->GetDevice().FailRequest(message, mount_names);
    }
    for (const DeviceMessage& message : handlers_.TakeHeldFlushes()) {
      parts_.connection->GetDevice().FailRequest(message);
    }
    handlers_.GetDispatcher().InterruptLookups(mount_names);
    handlers_.GetDispatcher().FailRequests();
    handlers_.GetLockNames().DetachMemory();
    if (!mount_names.empty()) FailQueuedRequests(mount_names);
    parts_.kernel->Disconnect();
    parts_.connection->CloseDescriptor();
    parts_.pending_mounts->Close();
  }

  void CloseIdleWorkers() override {
    CHECK(!parts_.connection->IsOpen());
    handlers_.GetDispatcher().FreeCacheRecords();
    parts_.connection->GetDevice().FreeBuffer();
    for (WorkerPool* workers : ListFileWorkers()) {
      if (workers->TryStop()) workers->Close();
    }
    if (WorkerPool& workers = parts_.kernel->GetWorkers(); workers.TryStop()) {
      completion_reader_.Close();
      workers.Close();
    }
  }

  Task<> WriteBackMappings() override { return handlers_.GetDispatcher().WriteBackMappings(); }
  Task<> WaitForReleases() override { return handlers_.WaitForReleases(); }
  bool IsMounted() const override { return parts_.connection->IsConnected(); }
  bool IsRestoringViews() const override {
    return parts_.view_restoration.valid() &&
           parts_.view_restoration.wait_for(0s) != std::future_status::ready;
  }

  bool IsUpdatingCaches() const override { return IsMounted() && handlers_.IsUpdatingCaches(); }
  std::set<fs::InodeNumber> ListUnmarkedFiles() const override {
    return handlers_.ListUnmarkedFiles();
  }
  std::optional<uint32_t> GetHandleGeneration() const override {
    return parts_.connection->GetState().handle_generation.GetValue();
  }

  void StartPageDrops() override { handlers_.GetDrain().StartPageDrops(); }
  bool IsDroppingPages() override { return handlers_.GetDrain().IsDroppingPages(); }
  void SetNameCaching(bool is_enabled) override {
    parts_.connection->GetState().policy.entries.SetAllGrantsSuspended(!is_enabled);
  }
  bool HasCachedNames() override {
    return parts_.connection->GetState().policy.entries.HasValidEntries(loop_.GetTime());
  }

  std::optional<std::string> DrainRequests() override {
    if (IsRestoringViews() || parts_.pending_mounts->HasPaths()) {
      return "the nested mounts of the previous mount are not restored";
    }
    if (handlers_.IsHoldingFlushes()) return "the mount is being disconnected";
    if (handlers_.IsHoldingMessages()) return "the mount is recovering from a crash";
    return handlers_.GetDrain().AdvanceDrain(
        !parts_.kernel->GetWorkers().IsIdle() ||
        parts_.kernel->GetWriteBackWorkers().MayWaitForRequest());
  }

  // The close of a file waits for a reply, and execve(2) waits for the close.
  std::optional<std::string> CloseOwnFiles() override {
    const bool is_suspended = handlers_.GetSyncCalls().Suspend();
    if (parts_.kernel->GetMappedFiles().CloseDescriptors() || !is_suspended ||
        !parts_.kernel->GetWriteBackWorkers().IsIdle() || !parts_.kernel->GetWorkers().IsIdle()) {
      return "the node is still using its mount";
    }
    // A write-back that the kernel has started belongs to this process.
    pollfd device{.fd = parts_.connection->GetDevice().GetDescriptor(), .events = POLLIN};
    if (poll(&device, 1, /*timeout=*/0) != 0) return "requests keep arriving";
    return std::nullopt;
  }

  void ResumeRequests() override {
    handlers_.GetSyncCalls().Resume();
    handlers_.GetDrain().ResumeRequests();
  }

  SavedMount HandOver() override {
    file_system_.SetKernelCache(nullptr);
    readers_.Close();
    parts_.connection->DetachHandlers();
    handlers_.GetSyncCalls().Disconnect();
    parts_.kernel->GetWriteBackWorkers().Stop();
    parts_.kernel->GetWorkers().Stop();
    const uint64_t device = parts_.device_number;
    SavedMount saved{.mount_point = parts_.mount_point,
                     .device_number = fmt::format("{}:{}", major(device), minor(device)),
                     .device_fd = parts_.connection->ReleaseDescriptor(),
                     .protocol = parts_.connection->GetDevice().GetProtocol(),
                     .watchdog = parts_.kernel->GetWatchdog().ReleaseProcess(),
                     .sentinel = handlers_.GetSyncCalls().GetSentinel().SaveState(),
                     .handlers = handlers_.GetDispatcher().SaveState(),
                     .position = parts_.get_position(),
                     .handle_generation = GetHandleGeneration()};
    for (const DeviceMessage& message : handlers_.GetDrain().TakeDeferredMessages()) {
      saved.requests.push_back(SaveRequest(message));
    }
    return saved;
  }

 private:
  CrashState& GetCrashState() { return parts_.connection->GetState().crash_state; }

  void RestoreRequests(Predecessor predecessor) {
    std::map<uint64_t, uint32_t> crash_counts;
    if (predecessor.crashed != nullptr) crash_counts = predecessor.crashed->crash_counts;
    for (const SavedRequest& request : predecessor.saved->requests) {
      DeviceMessage message = RestoreRequest(request);
      parts_.connection->RecordRequest(request, crash_counts[message.header.unique]);
      handlers_.DispatchMessage(std::move(message));
    }
  }

  // Only a new mount restores views and nested mounts.
  Task<> CompleteCrashState() {
    constexpr Duration kPendingMountPollInterval = 100ms;
    while (IsRestoringViews()) co_await Sleep(kWorkerPollInterval);
    while (parts_.pending_mounts->HasPaths()) co_await Sleep(kPendingMountPollInterval);
    GetCrashState().memory->is_complete = true;
  }

  // The pools whose threads have files of the mount open.
  std::vector<WorkerPool*> ListFileWorkers() {
    std::vector<WorkerPool*> pools{&parts_.kernel->GetWriteBackWorkers()};
    std::ranges::copy(handlers_.GetSyncCalls().GetWorkers(), std::back_inserter(pools));
    return pools;
  }

  // Any error of a lookup but EINTR makes the kernel detach the mounts on and below its entry.
  // Records those mounts, and returns the names on their paths.
  std::set<std::string> ScanNestedMounts() {
    std::promise<std::set<std::string>> promise;
    std::future<std::set<std::string>> result = promise.get_future();
    mount_scan_ = std::async(std::launch::async, [this, promise = std::move(promise)] mutable {
      const uint64_t device = parts_.device_number;
      promise.set_value(ListMountPathNames(fmt::format("{}:{}", major(device), minor(device))));
      parts_.nested_mounts.Save(is_scan_late_);
    });
    Device& device = parts_.connection->GetDevice();
    const std::vector<DeviceMessage> lookups = device.DeferLookupsDuring(mount_scan_);
    is_scan_late_ = true;
    std::set<std::string> names;
    if (result.wait_for(0s) == std::future_status::ready) names = result.get();
    for (const DeviceMessage& lookup : lookups) device.FailRequest(lookup, names);
    return names;
  }

  // No path walk passes the root after FailRequests. This answers those that had passed it.
  void FailQueuedRequests(const std::set<std::string>& mount_names) {
    const TimePoint deadline = std::chrono::steady_clock::now() + kQueueDrainTimeout;
    while (std::chrono::steady_clock::now() < deadline) {
      parts_.connection->GetDevice().FailNextRequest(mount_names);
    }
  }

  Task<> PublishLeaseDeadline() {
    // While its deadline is in the past, the watchdog keeps dropping the pages of open files. So it
    // must learn of a new lease before programs have filled any.
    constexpr Duration kNewLeasePollInterval = 2ms;
    while (true) {
      const TimePoint deadline = file_system_.GetLeaseDeadline();
      parts_.kernel->GetWatchdog().SetLeaseDeadline(deadline);
      handlers_.GetDispatcher().GetContext().mirror_position();
      const TimePoint next_time = loop_.GetTime() + kLeaseUpdateInterval;
      if (deadline > next_time) co_await Sleep(kLeaseUpdateInterval);
      while (file_system_.GetLeaseDeadline() == deadline && loop_.GetTime() < next_time) {
        co_await Sleep(kNewLeasePollInterval);
      }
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
  MountParts parts_;
  MountHandlers handlers_;
  std::atomic<bool> is_scan_late_ = false;
  std::future<void> mount_scan_;  // Its destructor waits for the scan.
  TaskScope readers_;
  TaskScope completion_reader_{loop_};  // A blocked worker can complete after Disconnect.
};

Result<> LaunchWatchdog(Connection& connection, Watchdog& watchdog, const CrashOptions& options,
                        const NestedMountRecord& record, const std::string& mount_device) {
  if (options.timeout > 0ns) {
    const SavedMount mount{.mount_point = record.mount_point,
                           .device_number = mount_device,
                           .protocol = connection.GetDevice().GetProtocol(),
                           .stores_lock_names = true};
    CrashStateFile file = TRY(CrashStateFile::Create(
        {static_cast<uint64_t>(options.timeout / 1ms), {options.identity, mount}}));
    connection.GetState().crash_state = CrashState::Create(file.memory);
    watchdog.SetCrashState(std::move(file), TRY(options.create_listener()));
  }
  return watchdog.LaunchProcess(record);
}

Result<std::unique_ptr<Mount>> ContinueConnection(real_runtime::RealEventLoop& loop,
                                                  fs::FileSystem& file_system,
                                                  const MountOptions& options,
                                                  Predecessor predecessor) {
  const SavedMount& saved = *predecessor.saved;
  MountParts parts{.connection = std::make_unique<Connection>(
                       loop, real_runtime::OwnedDescriptor(saved.device_fd)),
                   .statistics = options.statistics,
                   .lock_holder_file = TRY(LockHolderFile::Open(options.lock_holder_path)),
                   .device_number = ParseDeviceNumber(saved.device_number),
                   .mount_point = saved.mount_point,
                   .pending_mounts = std::make_shared<PendingMounts>(options.pending_mount_path),
                   .nested_mounts = {saved.mount_point, options.nested_mount_path},
                   .lock_name_path = options.lock_name_path,
                   .get_position = options.get_position,
                   .get_handle_generation = options.get_handle_generation};
  parts.connection->GetDevice().SetProtocol(saved.protocol);
  parts.kernel = TRY(LinuxKernel::Create(*parts.connection, saved.mount_point, saved.device_number,
                                         &saved.watchdog));
  TRY(LaunchWatchdog(*parts.connection, parts.kernel->GetWatchdog(), options.crash,
                     parts.nested_mounts, saved.device_number));
  parts.processes =
      std::make_unique<LinuxProcessInspector>(parts.kernel->GetWorkers(), saved.device_number,
                                              parts.kernel->GetFeatures().supports_direct_mappings);
  return std::make_unique<FuseMount>(loop, file_system, std::move(parts), predecessor);
}

}  // namespace

Result<std::unique_ptr<Mount>> MountFileSystem(real_runtime::RealEventLoop& loop,
                                               fs::FileSystem& file_system,
                                               const MountOptions& options) {
  const std::filesystem::path path = ResolveMountPoint(options.mount_point);
  auto lock_holder_file = TRY(LockHolderFile::Open(options.lock_holder_path));
  const auto pending_mounts = std::make_shared<PendingMounts>(options.pending_mount_path);
  const NestedMountRecord nested_mounts{path, options.nested_mount_path};
  const bool has_dead_mount = FindMountDevice(path).has_value();
  if (has_dead_mount) {
    pending_mounts->LoadPaths();
    for (const std::filesystem::path& lost_path : nested_mounts.DisableIncompleteViews()) {
      pending_mounts->MarkPending(lost_path);
    }
    pending_mounts->SavePaths();
  }
  NewMount mount = TRY(AttachMount(path, options.source, options.allows_other_users));
  // After an unmount, the views exist only now. No request has been answered.
  if (!has_dead_mount) nested_mounts.DisableIncompleteViews();
  // Not libfuse's loop: version 3.14 cannot negotiate the features that Device needs.
  auto connection = std::make_unique<Connection>(loop, std::move(mount.connection));
  TRY(connection->GetDevice().NegotiateFeatures());
  const std::string& mount_device = mount.device_number;
  RaiseReadAhead(mount_device);
  auto kernel = TRY(LinuxKernel::Create(*connection, path, mount_device, /*predecessor=*/nullptr));
  TRY(LaunchWatchdog(*connection, kernel->GetWatchdog(), options.crash, nested_mounts,
                     mount_device));
  auto processes = std::make_unique<LinuxProcessInspector>(
      kernel->GetWorkers(), mount_device, kernel->GetFeatures().supports_direct_mappings);
  return std::make_unique<FuseMount>(
      loop, file_system,
      MountParts{std::move(connection), std::move(kernel), std::move(processes), options.statistics,
                 std::move(lock_holder_file), ParseDeviceNumber(mount_device), path,
                 RestoreMountViews(path, mount, pending_mounts), pending_mounts, nested_mounts,
                 options.lock_name_path, options.get_position, options.get_handle_generation});
}

Result<std::unique_ptr<Mount>> ContinueMount(real_runtime::RealEventLoop& loop,
                                             fs::FileSystem& file_system,
                                             const MountOptions& options, const SavedMount& saved) {
  return ContinueConnection(loop, file_system, options, {&saved});
}

Result<std::unique_ptr<Mount>> RecoverMount(real_runtime::RealEventLoop& loop,
                                            fs::FileSystem& file_system,
                                            const MountOptions& options,
                                            const CrashedMount& crashed) {
  return ContinueConnection(loop, file_system, options, {&crashed.mount, &crashed});
}

}  // namespace wutong::fuse
