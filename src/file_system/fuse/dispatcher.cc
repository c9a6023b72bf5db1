#include "fuse/dispatcher.h"

#include <algorithm>
#include <ctime>

#include "fuse/cache_policy.h"
#include "fuse/metadata_handlers.h"
#include "fuse/process_status.h"

namespace wutong::fuse {
namespace {

constexpr Duration kReportedStallDuration = 5s;

constexpr std::pair<fuse_opcode, std::string_view> kOpcodeNames[] = {
    {FUSE_LOOKUP, "lookup"},       {FUSE_FORGET, "forget"},
    {FUSE_BATCH_FORGET, "forget"}, {FUSE_GETATTR, "getattr"},
    {FUSE_SETATTR, "setattr"},     {FUSE_READLINK, "readlink"},
    {FUSE_SYMLINK, "symlink"},     {FUSE_MKNOD, "mknod"},
    {FUSE_MKDIR, "mkdir"},         {FUSE_UNLINK, "unlink"},
    {FUSE_RMDIR, "rmdir"},         {FUSE_RENAME, "rename"},
    {FUSE_RENAME2, "rename"},      {FUSE_LINK, "link"},
    {FUSE_OPEN, "open"},           {FUSE_READ, "read"},
    {FUSE_WRITE, "write"},         {FUSE_STATFS, "statfs"},
    {FUSE_RELEASE, "release"},     {FUSE_FSYNC, "fsync"},
    {FUSE_SETXATTR, "setxattr"},   {FUSE_GETXATTR, "getxattr"},
    {FUSE_LISTXATTR, "listxattr"}, {FUSE_REMOVEXATTR, "removexattr"},
    {FUSE_FLUSH, "flush"},         {FUSE_OPENDIR, "opendir"},
    {FUSE_READDIR, "readdir"},     {FUSE_RELEASEDIR, "releasedir"},
    {FUSE_FSYNCDIR, "fsyncdir"},   {FUSE_CREATE, "create"},
    {FUSE_INTERRUPT, "interrupt"}, {FUSE_FALLOCATE, "fallocate"},
    {FUSE_LSEEK, "lseek"},         {FUSE_IOCTL, "ioctl"},
    {FUSE_GETLK, "getlk"},         {FUSE_SETLK, "setlk"},
    {FUSE_SETLKW, "setlk"},        {FUSE_SYNCFS, "syncfs"}};

int64_t* GetRequestCounter(EventLoop& loop, std::string_view opcode_name) {
  return &loop.GetMetrics().GetValue(fmt::format("fuse_{}_requests_total", opcode_name));
}

Duration GetKernelTick() {
  timespec resolution{};
  CHECK(clock_getres(CLOCK_MONOTONIC_COARSE, &resolution) == 0);
  return Duration(resolution.tv_nsec);
}

// Such a request can arrive after a later request of the thread that it names.
bool MayBeBackgroundRequest(uint32_t opcode) {
  return opcode == FUSE_READ || opcode == FUSE_WRITE || opcode == FUSE_RELEASE ||
         opcode == FUSE_RELEASEDIR;
}

bool MayBelongToPathWalk(uint32_t opcode) {
  return opcode == FUSE_LOOKUP || opcode == FUSE_GETATTR || opcode == FUSE_GETXATTR ||
         opcode == FUSE_READLINK;
}

Task<Result<>> ReplyWithErrno(Request& request, int posix_errno) {
  request.SendError(posix_errno);
  co_return Result<>{};
}

}  // namespace

RequestDispatcher::RequestDispatcher(EventLoop& loop, fs::FileSystem& file_system, Device& device,
                                     Notifier& notifier, TimeoutGuard& guard, Watchdog& watchdog,
                                     RequestStatistics& statistics)
    : device_(device),
      statistics_(statistics),
      replies_(loop, notifier,
               {ReadThreadState, std::bind_front(&RequestDispatcher::ExtendTimeouts, this)}),
      entries_(loop, notifier, replies_,
               {.kernel_tick = GetKernelTick(),
                .is_directory_busy = std::bind_front(&RequestDispatcher::IsDirectoryBusy, this)}),
      readers_(loop, {ListActiveThreadsWithFiles, ReadThreadState}),
      records_(loop, notifier, replies_),
      pages_(loop, notifier, replies_, readers_, records_),
      checksums_(loop, notifier),
      inodes_(loop, notifier, replies_, readers_, records_, pages_),
      nodes_(loop, replies_),
      changes_(loop, replies_, entries_, inodes_, nodes_),
      responder_(file_system, entries_, inodes_, pages_, replies_, nodes_, guard, watchdog),
      context_{loop,
               file_system,
               entries_,
               inodes_,
               pages_,
               checksums_,
               readers_,
               responder_,
               nodes_,
               changes_,
               std::bind_front(&RequestDispatcher::IsDirectoryBusy, this)},
      tasks_(loop) {
  request_counts_.fill(GetRequestCounter(loop, "other"));
  for (const auto& [opcode, name] : kOpcodeNames) {
    request_counts_[opcode] = GetRequestCounter(loop, name);
  }
  tasks_.Spawn(AbortKilledCallers());
  tasks_.Spawn(replies_.RunChecks());
  tasks_.Spawn(changes_.RunChecks());
}

void RequestDispatcher::FailRequests() {
  while (!unanswered_requests_.empty()) {
    file_locks_.InterruptWait(unanswered_requests_.front().header.unique);
    unanswered_requests_.front().SendError(ENOTCONN);
  }
  handles_.CloseAllHandles(tasks_);
  barrier_.Disconnect();
  records_.InvalidateAllAttributes();
}

void RequestDispatcher::RecordLostLock(fs::InodeNumber inode, bool had_file_lock) {
  checksums_.RecordLockRelease(inode);
  if (had_file_lock) checksums_.RecordLostFileLock(inode);
  pages_.RecordLostLock(inode);
}

void RequestDispatcher::InvalidateInode(fs::InodeNumber inode) {
  checksums_.RecordLockRelease(inode);
  for (const FuseNodeId node : nodes_.ListNodes(inode)) inodes_.InvalidateInode(node);
}

Task<> RequestDispatcher::WaitForInodeInvalidation(fs::InodeNumber inode) {
  for (const FuseNodeId node : nodes_.ListNodes(inode)) co_await inodes_.WaitForInvalidation(node);
}

Task<> RequestDispatcher::InvalidateEntries(fs::InodeNumber directory) {
  for (const FuseNodeId node : nodes_.ListNodes(directory)) {
    co_await entries_.InvalidateEntries(node);
  }
}

Task<> RequestDispatcher::InvalidateName(fs::InodeNumber directory) {
  for (const FuseNodeId node : nodes_.ListNodes(directory)) co_await entries_.InvalidateName(node);
}

void RequestDispatcher::DispatchMessage(DeviceMessage message) {
  const uint32_t opcode = message.header.opcode;
  ++*request_counts_[opcode < kOpcodeLimit ? opcode : 0];
  if (opcode == FUSE_FORGET || opcode == FUSE_BATCH_FORGET) return HandleForget(message);
  if (opcode == FUSE_NOTIFY_REPLY) return barrier_.RecordMarker(message.header.unique);
  // Every handled signal sends one, and applications expect EINTR only from a wait for a lock.
  if (opcode == FUSE_INTERRUPT) {
    return file_locks_.InterruptWait(message.arguments.ReadStruct<fuse_interrupt_in>().unique);
  }
  if (!MayBeBackgroundRequest(opcode)) {
    replies_.RecordRequest(message.header.pid);
    changes_.RecordRequest(message.header.pid);
    nodes_.RecordRequest(message.header.pid, message.header.nodeid, MayBelongToPathWalk(opcode));
  }
  tasks_.Spawn(RunRequest(message));
  if (!unanswered_requests_.empty()) request_suspended_.NotifyAll();
}

Task<> RequestDispatcher::RunRequest(DeviceMessage message) {
  Request request(device_.GetDescriptor(), message, nodes_.ResolveNode(message.header.nodeid));
  request.locked_directories[0] = message.header.nodeid;
  unanswered_requests_.push_back(request);
  request.start_time = context_.loop.GetTime();
  const Result<> result = co_await StartHandler(request);
  if (!MayBeBackgroundRequest(request.header.opcode)) nodes_.RecordReply(request.header.pid);
  statistics_.RecordRequest(request.header.opcode, request.inode,
                            context_.loop.GetTime() - request.start_time);
  if (result) co_return;
  if (result.error().code != ErrorCode::kPosix) {
    Log(LogLevel::kError, "FUSE request failed: opcode={} path={:?}: {}", request.header.opcode,
        context_.file_system.DescribePath(request.inode), result.error().message);
  }
  request.SendError(GetPosixErrno(result.error()));
}

Task<Result<>> RequestDispatcher::StartHandler(Request& request) {
  switch (request.header.opcode) {
    case FUSE_LOOKUP:
      return HandleLookup(context_, request);
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
      return HandleMakeInode(context_, request);
    case FUSE_LINK:
      return HandleLink(context_, request);
    case FUSE_UNLINK:
      return unlinks_.HandleUnlink(request);
    case FUSE_RMDIR:
      return HandleRemove(context_, request);
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return HandleRename(context_, request);
    case FUSE_READLINK:
      return HandleReadLink(context_, request);
    case FUSE_GETATTR:
      return HandleGetAttributes(context_, request);
    case FUSE_SETATTR:
      return HandleSetAttributes(context_, request);
    case FUSE_GETXATTR:
      return HandleGetExtendedAttribute(context_, request);
    case FUSE_LISTXATTR:
      return HandleListExtendedAttributes(context_, request);
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      return HandleSetExtendedAttribute(context_, request);
    case FUSE_STATFS:
      return HandleGetSpaceUsage(context_, request);
    case FUSE_CREATE:
      return opens_.HandleCreate(request);
    case FUSE_OPEN:
    case FUSE_OPENDIR:
      return opens_.HandleOpen(request);
    case FUSE_READ:
      return files_.HandleRead(request);
    case FUSE_WRITE:
      return files_.HandleWrite(request);
    case FUSE_FALLOCATE:
      return files_.HandleAllocate(request);
    case FUSE_LSEEK:
      return files_.HandleSeek(request);
    case FUSE_READDIR:
      return files_.HandleReadDirectory(request);
    case FUSE_FLUSH:
      return files_.HandleFlush(request);
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR:
      return files_.HandleSync(request);
    case FUSE_SYNCFS:
      return files_.HandleSyncAll(request);
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      return opens_.HandleRelease(request);
    case FUSE_GETLK:
      return file_locks_.HandleGetLock(request);
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return file_locks_.HandleSetLock(request);
    case FUSE_IOCTL:
      return unlinks_.HandleIoctl(request);
    // The kernel remembers ENOSYS and uses its default.
    default:
      return ReplyWithErrno(request, ENOSYS);
  }
}

void RequestDispatcher::HandleForget(DeviceMessage& message) {
  const auto record_forget = [this](FuseNodeId node, uint64_t lookup_count) {
    nodes_.RecordForget(node, lookup_count);
    inodes_.RecordForget(node, lookup_count);
    replies_.RecordForget(node, lookup_count);
    responder_.GetSharedMemoryFiles().RecordForget(node, lookup_count);
  };
  if (message.header.opcode == FUSE_FORGET) {
    return record_forget(message.header.nodeid,
                         message.arguments.ReadStruct<fuse_forget_in>().nlookup);
  }
  const uint32_t count = message.arguments.ReadStruct<fuse_batch_forget_in>().count;
  for (uint32_t i = 0; i < count; ++i) {
    const auto forget = message.arguments.ReadStruct<fuse_forget_one>();
    record_forget(forget.nodeid, forget.nlookup);
  }
}

// This polls, because the kernel sends no INTERRUPT for a second signal, nor for the FLUSH of a
// process that is already exiting.
Task<> RequestDispatcher::AbortKilledCallers() {
  int64_t& aborted_count = context_.loop.GetMetrics().GetValue("fuse_aborted_requests_total");
  int64_t& stalled_count = context_.loop.GetMetrics().GetValue("fuse_stalled_requests");
  while (true) {
    stalled_count = CountStalledRequests();
    if (unanswered_requests_.empty()) co_await request_suspended_.Wait();
    co_await Sleep(kCallerCheckInterval);
    for (auto next = unanswered_requests_.begin(); next != unanswered_requests_.end();) {
      Request& request = *next++;
      if (std::exchange(request.is_stalled, true) && request.is_abortable &&
          IsThreadBeingKilled(request.header.pid)) {
        ++aborted_count;
        file_locks_.InterruptWait(request.header.unique);
        request.SendError(EINTR);
      }
    }
  }
}

int64_t RequestDispatcher::CountStalledRequests() const {
  const TimePoint cutoff = context_.loop.GetTime() - kReportedStallDuration;
  return std::ranges::count_if(unanswered_requests_, [cutoff](const Request& request) {
    return request.start_time < cutoff && request.header.opcode != FUSE_SETLKW;
  });
}

void RequestDispatcher::ExtendTimeouts(PendingReply& reply) {
  if (reply.entry_timeout > 0ns) entries_.ExtendTimeout(reply.key, reply.entry_timeout);
  if (reply.attribute_timeout > 0ns) inodes_.ExtendTimeout(reply.inode, reply.attribute_timeout);
  nodes_.ExtendAttempts(reply.inode);
  const TimePoint cutoff = GetCachingCutoff(context_.file_system.GetLeaseDeadline());
  if (context_.loop.GetTime() <= cutoff || std::exchange(reply.is_being_invalidated, true)) return;
  // These timeouts could outlast the lease, whose end sends no revoke.
  inodes_.InvalidateAttributesNow(reply.inode);
  if (reply.entry_timeout > 0ns) tasks_.Spawn(InvalidateLateEntry(reply.key));
}

Task<> RequestDispatcher::InvalidateLateEntry(EntryKey key) {
  co_await Sleep(0ns);  // PendingReplies is iterating over its records.
  co_await entries_.InvalidateKey(std::move(key));
}

bool RequestDispatcher::IsDirectoryBusy(fs::InodeNumber directory) const {
  return std::ranges::any_of(unanswered_requests_, [directory](const Request& request) {
    const uint32_t opcode = request.header.opcode;
    return opcode != FUSE_GETATTR && opcode != FUSE_GETXATTR && opcode != FUSE_OPENDIR &&
           std::ranges::count(request.locked_directories, directory) > 0;
  });
}

}  // namespace wutong::fuse
