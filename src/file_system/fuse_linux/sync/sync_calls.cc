#include "fuse_linux/sync/sync_calls.h"

#include "fuse_linux/sync/sync_callers.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

// The sentinel's lookup can wait for a lock that a deferred caller holds.
constexpr Duration kMaxDeferral = 1s;
// Consecutive files share one dirty sentinel.
constexpr Duration kIdleTimeout = 200ms;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kKillCheckInterval = 1s;
// Page migration, and sync(2) on some kernels, wait for the sentinel's write-back.
constexpr Duration kRenewalInterval = 1s;
// Limits the rate of IsSentinelNeeded, which scans the open files.
constexpr Duration kMinPollInterval = 200us;
// Covers the handler of a RELEASE, after which an unmount must not find the sentinel open.
constexpr Duration kFastPollDuration = 10ms;

bool MayLeaveUnflushedChange(const DeviceMessage& message) {
  ArgumentReader arguments = message.GetArguments();
  switch (message.header.opcode) {
    case FUSE_OPEN:
      return IsWritable(arguments.ReadStruct<fuse_open_in>().flags);
    case FUSE_WRITE:
      return (arguments.ReadStruct<fuse_write_in>().write_flags & FUSE_WRITE_CACHE) == 0;
    default:
      return message.header.opcode == FUSE_CREATE;
  }
}

template <typename Arguments>
void SetSynchronousFlag(DeviceMessage& message) {
  auto arguments = message.GetArguments().ReadStruct<Arguments>();
  arguments.flags |= O_DSYNC;
  std::memcpy(message.argument_bytes.data(), &arguments, sizeof(arguments));
}

}  // namespace

SyncCalls::SyncCalls(real_runtime::RealEventLoop& loop, fs::FileSystem& file_system,
                     KernelConnection& kernel, ProcessInspector& processes,
                     RequestDispatcher& dispatcher, std::filesystem::path mount_point,
                     Watchdog& watchdog)
    : loop_(loop),
      file_system_(file_system),
      kernel_(kernel),
      dispatcher_(dispatcher),
      sentinel_(kernel, std::move(mount_point), loop.GenerateRandom(),
                std::bind_front(&SyncCalls::RecordInodeWrite, this), watchdog),
      sync_mount_(loop, kernel, processes, std::bind_front(&SyncCalls::SynchronizeFiles, this)),
      tasks_(loop) {
  tasks_.Spawn(MaintainSentinel());
  tasks_.Spawn(ExpireDeferredMessages());
}

void SyncCalls::DispatchMessage(DeviceMessage message) {
  if (kernel_.GetFeatures().sends_syncfs) return dispatcher_.DispatchMessage(std::move(message));
  const uint32_t opcode = message.header.opcode;
  if (opcode == FUSE_RELEASE && is_dirty_ && sentinel_.KeepsMountBusy()) {
    fast_poll_deadline_ = loop_.GetTime() + kFastPollDuration;
    state_changed_.NotifyAll();
  }
  // A mapping can store into the page of a READ.
  if (!MayLeaveUnflushedChange(message) && (opcode != FUSE_READ || !defers_reads_)) {
    return dispatcher_.DispatchMessage(std::move(message));
  }
  last_use_time_ = loop_.GetTime();
  if (is_dirty_) return dispatcher_.DispatchMessage(std::move(message));

  has_new_change_ = true;
  if (!has_failed_) state_changed_.NotifyAll();
  if (!deferral_deadline_) deferral_deadline_ = last_use_time_ + kMaxDeferral;
  const bool blocks_lookup =
      opcode == FUSE_CREATE && message.header.nodeid == FUSE_ROOT_ID && !sentinel_.WasLookedUp();
  deferred_messages_.push_back(std::move(message));
  if (has_failed_ || blocks_lookup) return DispatchDeferredMessages();
  message_deferred_.NotifyAll();
}

void SyncCalls::Disconnect() {
  tasks_.Close();
  for (const DeviceMessage& message : std::exchange(deferred_messages_, {})) {
    kernel_.SendReply(message.header.unique, ENOTCONN, {});
  }
  sentinel_.Disconnect();  // Sets the error that syncfs(2) must find after the next reply.
  AnswerInodeWrite();
  sync_mount_.Disconnect();
}

bool SyncCalls::Suspend() {
  if (!std::exchange(is_suspended_, true)) state_changed_.NotifyAll();
  return is_idle_ && !has_new_change_ && deferred_messages_.empty() &&
         std::ranges::all_of(GetWorkers(), &WorkerPool::IsIdle);
}

void SyncCalls::Resume() {
  if (!std::exchange(is_suspended_, false) || kernel_.GetFeatures().sends_syncfs || is_dirty_ ||
      !dispatcher_.HasWriters()) {
    return;
  }
  has_new_change_ = defers_reads_ = true;
  state_changed_.NotifyAll();
}

Task<> SyncCalls::MaintainSentinel() {
  while (true) {
    is_idle_ = true;
    while (!has_new_change_) co_await state_changed_.Wait();
    is_idle_ = false;
    renewal_time_ = loop_.GetTime();
    do {
      has_new_change_ = false;
      // The sentinel must be dirty again before the reply lets the next call in.
      const bool has_inode_write = inode_write_ != 0;
      if (!is_dirty_) co_await MarkSentinelDirty();
      if (has_inode_write) co_await HandleInodeWrite();
      co_await ReportNewDrops();
      if (is_dirty_ && loop_.GetTime() > renewal_time_ + kRenewalInterval)
        co_await RenewWriteBack(0);
      if (inode_write_ != 0) continue;
      if (loop_.GetTime() >= fast_poll_deadline_) {
        co_await state_changed_.WaitUntil(loop_.GetTime() + kPollInterval);
      }
      co_await Sleep(kMinPollInterval);
    } while (IsSentinelNeeded());
    co_await CloseSentinel();
  }
}

Task<> SyncCalls::MarkSentinelDirty() {
  const uint64_t earlier_inode_write = inode_write_;
  Result<> result = co_await sentinel_.MarkInodeDirty();
  if (result) result = co_await sync_mount_.CreateMount();
  if (!result && !has_failed_) {
    Log(LogLevel::kWarning, "writes are synchronous, because sync(2) would not wait for them: {}",
        result.error().message);
  }
  has_failed_ = !result;
  if (inode_write_ != earlier_inode_write) co_return;
  is_dirty_ = result.has_value();
  defers_reads_ = false;
  deferral_deadline_.reset();
  DispatchDeferredMessages();
}

Task<> SyncCalls::CloseSentinel() {
  is_dirty_ = has_failed_ = false;
  is_closing_ = true;
  sync_mount_.RemoveMount();
  co_await sentinel_.CloseFile();
  is_closing_ = false;
}

Task<> SyncCalls::HandleInodeWrite() {
  ++loop_.GetMetrics().GetValue("fuse_syncfs_requests_total");
  const std::optional<Result<>> result =
      co_await RunUntil(SynchronizeFiles(), WaitUntilCallersAreKilled());
  co_await ReportNewDrops();
  if (result && !*result) co_await RenewWriteBack(GetPosixErrno(result->error()));
  AnswerInodeWrite();
}

// This can be cancelled, unlike a commit.
Task<Result<>> SyncCalls::SynchronizeFiles() {
  const auto synchronization = std::make_shared<Synchronization>();
  synchronizations_.Spawn(RunSynchronization(synchronization));
  co_await synchronization->completed.Wait();
  co_return synchronization->result;
}

Task<> SyncCalls::RunSynchronization(std::shared_ptr<Synchronization> synchronization) {
  bool are_pages_written = true;
  for (const FuseNodeId node : dispatcher_.ListMappedFiles()) {
    are_pages_written &= co_await kernel_.WriteBackPages(node, /*locks_inode=*/true);
  }
  if (!are_pages_written) co_await dispatcher_.WriteBackMappings();
  synchronization->result = co_await file_system_.SyncAllFiles();
  synchronization->completed.Set();
}

// The callers wait uninterruptibly for the flusher thread, which has sent the request.
Task<> SyncCalls::WaitUntilCallersAreKilled() {
  do {
    co_await Sleep(kKillCheckInterval);
  } while (!is_dirty_ || !co_await sentinel_.GetWorkers().RunFunction(
                             WorkerPool::WorkKind::kProcesses, false, &AreAllSyncCallersKilled));
}

int64_t SyncCalls::CountDrops() const {
  return file_drop_count_ + dispatcher_.GetRefusedWritebackCount();
}

// A later syncfs(2) must fail even if the file has been closed by then.
Task<> SyncCalls::ReportNewDrops() {
  if (std::exchange(reported_drop_count_, CountDrops()) == CountDrops()) co_return;
  co_await RenewWriteBack(EIO);
}

Task<> SyncCalls::RenewWriteBack(int posix_errno) {
  renewal_time_ = loop_.GetTime();
  if (!co_await sentinel_.RenewWriteBack(posix_errno)) is_dirty_ = false;
}

bool SyncCalls::IsSentinelNeeded() const {
  const bool is_recently_used =
      !sentinel_.KeepsMountBusy() && loop_.GetTime() < last_use_time_ + kIdleTimeout;
  return has_new_change_ || inode_write_ != 0 || reported_drop_count_ != CountDrops() ||
         !synchronizations_.IsEmpty() ||
         (!is_suspended_ && (is_recently_used || dispatcher_.HasWriters()));
}

// Closing the sentinel waits for this reply. Every change is durable by then.
void SyncCalls::RecordInodeWrite(uint64_t unique) {
  AnswerInodeWrite();
  inode_write_ = unique;
  is_dirty_ = false;
  if (is_closing_) return AnswerInodeWrite();
  state_changed_.NotifyAll();
}

// The kernel ignores the attributes, and any error.
void SyncCalls::AnswerInodeWrite() {
  if (inode_write_ == 0) return;
  const fuse_attr_out reply{};
  kernel_.SendReply(std::exchange(inode_write_, 0), 0, {{MakeSegment(reply)}});
}

Task<> SyncCalls::ExpireDeferredMessages() {
  while (true) {
    co_await message_deferred_.WaitUntil(
        deferred_messages_.empty() ? TimePoint::max() : deferral_deadline_.value_or(TimePoint()));
    if (deferral_deadline_ <= loop_.GetTime()) DispatchDeferredMessages();
  }
}

void SyncCalls::DispatchDeferredMessages() {
  for (DeviceMessage& message : std::exchange(deferred_messages_, {})) {
    const uint32_t opcode = message.header.opcode;
    if (!is_dirty_ && opcode == FUSE_WRITE) SetSynchronousFlag<fuse_write_in>(message);
    if (!is_dirty_ && opcode == FUSE_CREATE) SetSynchronousFlag<fuse_create_in>(message);
    dispatcher_.DispatchMessage(std::move(message));
  }
}

}  // namespace wutong::fuse
