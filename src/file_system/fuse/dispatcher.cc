#include "fuse/dispatcher.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/safety_rules.h"
#include "fuse/coherence/inode_lock_order.h"
#include "fuse/handlers/caller_visibility.h"
#include "fuse/handlers/handle_lookup.h"
#include "fuse/handlers/metadata_handlers.h"
#include "fuse/handlers/request_admission.h"
#include "fuse/handover/crash_recovery.h"
#include "fuse/pages/mapped_stores.h"
#include "fuse/pages/write_back_requests.h"
#include "fuse/policy/timeouts.h"

namespace wutong::fuse {
namespace {

constexpr Duration kReportedStallDuration = 5s;
constexpr Duration kKillCheckInterval = 100ms;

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

// Whether the request's thread waits for it, and has finished with its earlier replies. The other
// requests are sent in the background, or in the middle of a truncating open or a write.
bool IsSynchronous(const DeviceMessage& message) {
  switch (message.header.opcode) {
    case FUSE_READ:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_GETXATTR:
      return false;
    case FUSE_WRITE: {
      const auto arguments = message.GetArguments().ReadStruct<fuse_write_in>();
      return (arguments.write_flags & FUSE_WRITE_CACHE) == 0;
    }
    default:
      return true;
  }
}

LookupPolicy::RequestKind GetRequestKind(uint32_t opcode) {
  using enum LookupPolicy::RequestKind;
  if (opcode == FUSE_LOOKUP) return kLookup;
  return opcode == FUSE_GETATTR || opcode == FUSE_GETXATTR || opcode == FUSE_READLINK ? kPathWalk
                                                                                      : kOther;
}

// A killed caller sees neither. The kernel drops the request's entries, and detaches the mounts
// below them, after EINTR from a removal or a rename, and after any other error from a lookup.
int GetAbortErrno(uint32_t opcode) {
  return opcode == FUSE_UNLINK || opcode == FUSE_RMDIR || opcode == FUSE_RENAME ||
                 opcode == FUSE_RENAME2
             ? EIO
             : EINTR;
}

// Returns the handle through which the caller of `request` changes a file, if any.
std::optional<fs::HandleId> FindWrittenHandle(const Request& request) {
  ArgumentReader arguments = request.arguments;
  if (request.header.opcode == FUSE_FALLOCATE) return arguments.ReadStruct<fuse_fallocate_in>().fh;
  if (request.header.opcode == FUSE_WRITE) {
    const auto write = arguments.ReadStruct<fuse_write_in>();
    if ((write.write_flags & FUSE_WRITE_CACHE) == 0) return write.fh;
  } else if (request.header.opcode == FUSE_SETATTR) {
    const auto change = arguments.ReadStruct<fuse_setattr_in>();
    if ((change.valid & FATTR_FH) != 0) return change.fh;
  }
  return std::nullopt;
}

// Whether `request` can be part of a change of a file's contents. An NFS client reads a page before
// it changes a part of it, and a cached read starts with a GETATTR.
bool MayBePartOfWrite(const Request& request) {
  const uint32_t opcode = request.header.opcode;
  if (opcode == FUSE_SETATTR) {
    return (auto(request.arguments).ReadStruct<fuse_setattr_in>().valid & FATTR_SIZE) != 0;
  }
  return opcode == FUSE_READ || opcode == FUSE_GETATTR || opcode == FUSE_WRITE ||
         opcode == FUSE_FALLOCATE;
}

// Whether `request` adds a name, and fails if that exists.
bool IsExclusiveCreation(const Request& request) {
  const uint32_t opcode = request.header.opcode;
  if (opcode == FUSE_CREATE) {
    return (auto(request.arguments).ReadStruct<fuse_create_in>().flags & O_EXCL) != 0;
  }
  return opcode == FUSE_MKDIR || opcode == FUSE_MKNOD || opcode == FUSE_SYMLINK ||
         opcode == FUSE_LINK;
}

// Returns when `task` has completed or `scope` has cancelled it. Cancelling this leaves it running.
Task<> RunInScope(TaskScope& scope, Task<> task) {
  const auto end = std::make_shared<Event>();
  scope.Spawn([](Task<> task, std::shared_ptr<Event> end) -> Task<> {
    const absl::Cleanup report_end = [&end] { end->Set(); };
    co_await task;
  }(std::move(task), end));
  co_await end->Wait();
}

Task<Result<>> ReplyWithErrno(Request& request, int posix_errno) {
  request.SendError(posix_errno);
  co_return Result<>{};
}

}  // namespace

RequestDispatcher::RequestDispatcher(EventLoop& loop, fs::FileSystem& file_system,
                                     KernelConnection& kernel, ProcessInspector& processes,
                                     ConnectionState& state, RequestStatistics& statistics)
    : statistics_(statistics), context_{loop, file_system, kernel, processes, state}, tasks_(loop) {
  CHECK(state.open_files.empty());
  request_counts_.fill(GetRequestCounter(loop, "other"));
  for (const auto& [opcode, name] : kOpcodeNames) {
    request_counts_[opcode] = GetRequestCounter(loop, name);
  }
  // A move would turn a queued revalidation of the old name into a successful one of the new name.
  if (kernel.GetFeatures().reads_lookup_names_late) context_.policy.nodes.DisableMoves();
  tasks_.Spawn(AbortKilledCallers());
}

void RequestDispatcher::FailRequests() {
  while (!unanswered_requests_.empty()) {
    file_locks_.InterruptWait(unanswered_requests_.front().header.unique);
    unanswered_requests_.front().SendError(ENOTCONN);
  }
  if (!disconnect_time_) disconnect_time_ = context_.loop.GetTime();
  holders_.StopTracking();
  context_.checksums.RecordDisconnection();
  handles_.CloseAllHandles(tasks_);
  context_.unlinked_inodes.CloseAllHandles();
  barrier_.Disconnect();
  context_.cache.InvalidateAllAttributes();
}

void RequestDispatcher::FreeCacheRecords() {
  CHECK(disconnect_time_.has_value());
  if (running_handler_count_ > 0) return;
  context_.policy.inodes.RemoveUnreferencedRecords();
  context_.policy.nodes = NodeIdTable();
}

void RequestDispatcher::InterruptLookups(const std::set<std::string>& names) {
  for (auto next = unanswered_requests_.begin(); next != unanswered_requests_.end();) {
    Request& request = *next++;
    if (names.contains(request.lookup_name)) request.SendError(EINTR);
  }
}

Task<> RequestDispatcher::WriteBackMappings() {
  const auto write_back = [](HandlerContext& context, InodePointer record,
                             std::shared_ptr<Event> completion) -> Task<> {
    co_await WriteBackMappedStores(context, std::move(record));
    completion->Set();
  };
  std::vector<std::shared_ptr<Event>> completions;
  for (const InodePointer& record : context_.policy.inodes.ListRecords()) {
    if (!MayHaveMappedStores(context_, *record)) continue;
    tasks_.Spawn(write_back(context_, record, completions.emplace_back(std::make_shared<Event>())));
  }
  for (const std::shared_ptr<Event>& completion : completions) co_await completion->Wait();
}

std::vector<FuseNodeId> RequestDispatcher::ListMappedFiles() {
  std::vector<FuseNodeId> nodes;
  for (const InodePointer& record : context_.policy.inodes.ListRecords()) {
    if (MayHaveMappedStores(context_, *record)) nodes.push_back(record->GetNode());
  }
  return nodes;
}

std::optional<std::string> RequestDispatcher::DescribeRunningCall() const {
  if (running_handler_count_ == 0) return std::nullopt;
  if (unanswered_requests_.empty()) return "a close or the call of a killed process";
  const Request& request = unanswered_requests_.front();
  return fmt::format("a call of thread {} on {:?}", request.header.pid,
                     context_.file_system.DescribePath(request.inode));
}

void RequestDispatcher::WithdrawLockWaits(const std::function<void(DeviceMessage)>& sink) {
  for (const Request& request : unanswered_requests_) {
    const uint64_t unique = request.header.unique;
    if (request.header.opcode != FUSE_SETLKW || !file_locks_.MayInterruptWait(unique)) continue;
    withdrawn_waits_.emplace(unique, sink);
    file_locks_.InterruptWait(unique);
  }
}

void RequestDispatcher::InvalidateInode(fs::InodeNumber inode) {
  context_.checksums.RecordLockRelease(inode);
  for (const FuseNodeId node : context_.policy.nodes.ListNodes(inode)) {
    context_.cache.RevokeInode(node);
  }
}

void RequestDispatcher::InvalidateAbsences(fs::InodeNumber directory) {
  for (const FuseNodeId node : context_.policy.nodes.ListNodes(directory)) {
    context_.cache.ExpireSuspectEntries(context_.policy.entries.SuspectEntriesIn(
        node, /*includes_present_names=*/false, context_.loop.GetTime()));
  }
}

void RequestDispatcher::InvalidateName(fs::InodeNumber inode) {
  working_directories_.RecordLostNameLock(inode);
  for (const FuseNodeId node : context_.policy.nodes.ListNodes(inode)) {
    context_.cache.RevokeName(node);
  }
}

Task<> RequestDispatcher::RefreshInode(fs::InodeNumber inode) {
  return RunInScope(tasks_, RunRefresh(inode));
}

Task<> RequestDispatcher::RefreshContents(fs::InodeNumber inode, uint64_t size) {
  return RunInScope(tasks_, context_.cache.RefreshContents(FuseNodeId{inode}, size));
}

Task<> RequestDispatcher::RunRefresh(fs::InodeNumber inode) {
  const bool is_looked_up = context_.policy.nodes.HasPlacement(inode);
  if (is_looked_up) co_await working_directories_.LookUpDirectory(inode);
  for (const FuseNodeId node : context_.policy.nodes.ListNodes(inode)) {
    const InodePointer record = context_.policy.inodes.FindRecord(node);
    if (!record || (!is_looked_up && NodeIdTable::IsAlias(node))) continue;
    const Result<fs::Attributes> attributes = co_await context_.file_system.GetAttributes(inode);
    if (!attributes) co_return;
    // The walk has sent no LOOKUP, and so no new owner, if the kernel still had the entry.
    const fs::InodeStatus& known = record->GetAttributes().status;
    if (!is_looked_up || !record->mutex.IsIdle() || known.uid != attributes->status.uid ||
        known.gid != attributes->status.gid) {
      std::ignore = co_await context_.cache.PrepareAttributes(record, *attributes,
                                                              ReplyKind::kGetAttributes, Call());
    }
  }
}

void RequestDispatcher::PublishInodeChanges(fs::InodeNumber inode) {
  if (!IsRuleEnabled("unapplied_changes")) return;
  for (const FuseNodeId node : context_.policy.nodes.ListNodes(inode)) {
    context_.cache.InvalidateAttributes(node);
  }
  PublishNameChanges(inode);
}

void RequestDispatcher::PublishNameChanges(std::optional<fs::InodeNumber> directory) {
  if (!IsRuleEnabled("unapplied_changes")) return;
  for (const FuseNodeId node : context_.policy.entries.PublishChanges(directory)) {
    context_.cache.InvalidateAttributes(node);
  }
}

Task<> RequestDispatcher::WaitForInodeInvalidation(fs::InodeNumber inode) {
  for (const FuseNodeId node : context_.policy.nodes.ListNodes(inode)) {
    co_await context_.cache.WaitForInvalidation(node);
  }
  // An aborted connection takes no invalidation, so its grants must expire.
  if (disconnect_time_) {
    const Duration delay =
        *disconnect_time_ + kMaxCacheTimeout + kLeaseMargin - context_.loop.GetTime();
    if (delay > 0ns) co_await Sleep(delay);
  }
}

void RequestDispatcher::RecordLostLock(fs::InodeNumber inode, bool had_file_lock) {
  context_.checksums.RecordFence(inode);
  if (had_file_lock) context_.checksums.RecordLostFileLock(inode);
  holders_.RecordLostLocks(inode);
}

void RequestDispatcher::DispatchMessage(DeviceMessage message) {
  const uint32_t opcode = message.header.opcode;
  ++*request_counts_[opcode < kOpcodeLimit ? opcode : 0];
  if (opcode == FUSE_FORGET || opcode == FUSE_BATCH_FORGET) return HandleForget(message);
  ArgumentReader arguments = message.GetArguments();
  if (opcode == FUSE_NOTIFY_REPLY) {
    const uint32_t size = arguments.ReadStruct<fuse_notify_retrieve_in>().size;
    return barrier_.RecordMarker(message.header.unique, arguments.ReadBytes(size));
  }
  // Every handled signal sends one, and applications expect EINTR only from a wait for a lock.
  if (opcode == FUSE_INTERRUPT) {
    const uint64_t unique = arguments.ReadStruct<fuse_interrupt_in>().unique;
    withdrawn_waits_.erase(unique);
    return file_locks_.InterruptWait(unique);
  }
  if (AnswerWriteBackRequest(context_, message)) return;
  tasks_.Spawn(RunRequest(std::move(message)));
  if (!unanswered_requests_.empty()) request_suspended_.NotifyAll();
}

Task<> RequestDispatcher::RunRequest(DeviceMessage message) {
  CachePolicy& policy = context_.policy;
  const TimePoint now = context_.loop.GetTime();
  const uint32_t opcode = message.header.opcode;
  const FuseNodeId node{message.header.nodeid};
  const ThreadId thread_id = context_.processes.GetThreadId(message.header.pid);
  const bool is_synchronous = IsSynchronous(message);
  Request request(context_.kernel, std::move(message), policy.nodes.ResolveNode(node),
                  policy.calls.BeginCall(thread_id, is_synchronous, now), now);
  unanswered_requests_.push_back(request);
  if (now < statistics_.sampling_end) {
    statistics_.RecordCaller(request, std::to_underlying(thread_id));
  }
  if (is_synchronous || opcode == FUSE_GETXATTR) {
    policy.lookups.RecordRequest(request.call, GetRequestKind(opcode), node, now);
  }
  context_.appends.RecordRequest(request, is_synchronous);
  create_prefetcher_.PrepareRequest(request);
  ++running_handler_count_;
  const Result<> result = co_await RunHandler(request);
  --running_handler_count_;
  create_prefetcher_.RecordCompletion(request);
  context_.cache.ScheduleSweep();
  statistics_.RecordRequest(request.header.opcode, request.inode,
                            context_.loop.GetTime() - request.start_time);
  const auto withdrawal = withdrawn_waits_.extract(request.header.unique);
  if (result) co_return;
  if (withdrawal && GetPosixErrno(result.error()) == EINTR && request.MarkAnswered()) {
    co_return withdrawal.mapped()({request.header, request.argument_bytes, {}, request.alive_time});
  }
  if (result.error().code != ErrorCode::kPosix) {
    Log(LogLevel::kError, "FUSE request failed: opcode={} path={:?}: {}", request.header.opcode,
        context_.file_system.DescribePath(request.inode), result.error().message);
  }
  if (GetPosixErrno(result.error()) == ESTALE) policy.lookups.RecordStaleReply(thread_id);
  request.SendError(GetPosixErrno(result.error()));
}

Task<Result<>> RequestDispatcher::RunHandler(Request& request) {
  if (request.call->thread_id == ThreadId::kInvisible && NeedsVisibleCaller(request)) {
    if (!std::exchange(has_refused_caller_, true)) {
      Log(LogLevel::kWarning,
          "refusing a process of user {} with EACCES: it is outside the node's PID namespace; "
          "give the node's container --pid=host",
          request.header.uid);
    }
    co_return MakePosixError(EACCES);
  }
  if (copy_guard_.IsActive()) CO_TRY(co_await copy_guard_.CheckRequest(request));
  const uint32_t opcode = request.header.opcode;
  const std::optional<fs::HandleId> written_handle = FindWrittenHandle(request);
  FileWriters& writers = handles_.GetWriters();
  FormerHolders& former_holders = holders_.GetFormerHolders();
  std::optional<ThreadId> writer_id;
  if (written_handle) {
    writer_id = writers.BeginChange(request.inode, *written_handle, request.call->thread_id);
  }
  const bool may_be_part_of_write = MayBePartOfWrite(request);
  const bool is_exclusive_creation = IsExclusiveCreation(request);
  std::optional<fs::HandleId> closed_handle;
  if (opcode == FUSE_RELEASE) {
    closed_handle = auto(request.arguments).ReadStruct<fuse_release_in>().fh;
    former_holders.RemoveLostLocks(*closed_handle);
  }
  RequestAdmission admission(context_, former_holders, request, written_handle);
  RecordInodeLockHolder(context_, request);
  const bool changes_handles = closed_handle || opcode == FUSE_OPEN || opcode == FUSE_CREATE;
  handle_change_count_ += changes_handles;
  const Result<> result = co_await StartHandler(request);
  handle_change_count_ -= changes_handles;
  if (writer_id) writers.EndChange(request.inode, *writer_id, result && opcode == FUSE_WRITE);
  if (!result && GetPosixErrno(result.error()) == EIO && may_be_part_of_write) {
    co_await former_holders.RecordRefusedGatewayWrite(request.call->thread_id, request.inode);
  }
  if (result && is_exclusive_creation) {
    holders_.GetNames().RecordExclusiveName(request, request.inode, request.changed_keys.at(0).name,
                                            request.named_inode);
  }
  if (request.aliased_directory != 0) working_directories_.RestoreEntry(request.aliased_directory);
  if (admission.IsCallerKilled() && request.is_linked()) AbortRequest(request);
  if (closed_handle) former_holders.RemoveLostLocks(*closed_handle);  // Those of a fence meanwhile.
  if (closed_handle || opcode == FUSE_SETLK || opcode == FUSE_SETLKW) {
    holders_.RecordUnlock(request.inode);
  }
  if (closed_handle || opcode == FUSE_SETLK || opcode == FUSE_SETLKW || opcode == FUSE_FLUSH) {
    handles_.RecordUnlock(request.inode);
  }
  if (!result && GetPosixErrno(result.error()) == EIO) co_await copy_guard_.RecordFailure(request);
  co_return result;
}

Task<Result<>> RequestDispatcher::StartHandler(Request& request) {
  // Every other use of a path starts with the GETATTR of a permission check.
  if ((request.header.opcode == FUSE_GETATTR || request.header.opcode == FUSE_SETATTR) &&
      context_.pending_mounts->IsInodePending(request.inode) &&
      !context_.kernel.IsOwnThread(request.header.pid)) {
    return ReplyWithErrno(request, ENOTCONN);
  }
  if (const Result<> admitted = AdmitAfterCrash(context_, request); !admitted) {
    return ReplyWithErrno(request, GetPosixErrno(admitted.error()));
  }
  switch (request.header.opcode) {
    case FUSE_LOOKUP:
      return IsHandleLookup(request) ? ResolveFileHandle(context_, working_directories_, request)
                                     : HandleLookup(context_, request);
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
      return HandleMakeInode(context_, request);
    case FUSE_LINK:
      return HandleLink(context_, request);
    case FUSE_UNLINK:
      return unlinks_.HandleUnlink(request, holders_);
    case FUSE_RMDIR:
      return HandleRemove(context_, request, holders_);
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return HandleRename(context_, request, holders_);
    case FUSE_READLINK:
      return HandleReadLink(context_, request);
    case FUSE_GETATTR:
      return HandleGetAttributes(context_, request);
    case FUSE_SETATTR:
      return HandleSetAttributes(context_, request, handles_);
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
      return files_.HandleWrite(request, holders_);
    case FUSE_FALLOCATE:
      return files_.HandleAllocate(request);
    case FUSE_LSEEK:
      return files_.HandleSeek(request);
    case FUSE_READDIR:
      return files_.HandleReadDirectory(request);
    case FUSE_FLUSH:
      return holders_.TrackFlush(request, files_.HandleFlush(request, holders_));
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR:
      return files_.HandleSync(request);
    case FUSE_SYNCFS:
      if (std::exchange(has_unreported_crash_, false)) return ReplyWithErrno(request, EIO);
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
      return unlinks_.HandleIoctl(request, holders_);
    // The kernel remembers ENOSYS and uses its default.
    default:
      return ReplyWithErrno(request, ENOSYS);
  }
}

void RequestDispatcher::HandleForget(const DeviceMessage& message) {
  const auto record_forget = [this](uint64_t node, uint64_t lookup_count) {
    context_.cache.RecordForget(FuseNodeId{node}, lookup_count);
    context_.unlinked_inodes.RecordForget(FuseNodeId{node});
    context_.shared_memory_files.RecordForget(node, lookup_count);
  };
  ArgumentReader arguments = message.GetArguments();
  if (message.header.opcode == FUSE_FORGET) {
    return record_forget(message.header.nodeid, arguments.ReadStruct<fuse_forget_in>().nlookup);
  }
  const uint32_t count = arguments.ReadStruct<fuse_batch_forget_in>().count;
  for (uint32_t i = 0; i < count; ++i) {
    const auto forget = arguments.ReadStruct<fuse_forget_one>();
    record_forget(forget.nodeid, forget.nlookup);
  }
}

// This polls, because the kernel sends no INTERRUPT for a second signal, nor for the FLUSH of a
// process that is already exiting.
Task<> RequestDispatcher::AbortKilledCallers() {
  int64_t& stalled_count = context_.loop.GetMetrics().GetValue("fuse_stalled_requests");
  while (true) {
    stalled_count = CountStalledRequests();
    if (unanswered_requests_.empty()) co_await request_suspended_.Wait();
    const TimePoint stall_time = context_.loop.GetTime();
    const auto is_stalled = [stall_time](const Request& request) {
      return request.start_time <= stall_time && request.is_abortable;
    };
    co_await Sleep(kKillCheckInterval);
    std::vector<ThreadId> thread_ids;
    for (const Request& request : unanswered_requests_) {
      if (is_stalled(request)) thread_ids.push_back(request.call->thread_id);
    }
    if (thread_ids.empty()) continue;
    const TimePoint check_time = context_.loop.GetTime();
    thread_ids = co_await context_.processes.SelectKilledThreads(std::move(thread_ids));
    // Without its FLUSH, a process can end before its writes are committed.
    for (const ThreadId id : thread_ids) co_await handles_.GetWriters().SaveAncestors(id);
    for (auto next = unanswered_requests_.begin(); next != unanswered_requests_.end();) {
      Request& request = *next++;
      if (!is_stalled(request)) continue;
      if (std::ranges::count(thread_ids, request.call->thread_id) > 0) {
        AbortRequest(request);
      } else {
        request.RecordCallerAlive(check_time);
      }
    }
  }
}

void RequestDispatcher::AbortRequest(Request& request) {
  ++aborted_count_;
  RecordAbortedChange(context_, request);
  file_locks_.InterruptWait(request.header.unique);
  request.SendError(GetAbortErrno(request.header.opcode));
}

int64_t RequestDispatcher::CountStalledRequests() const {
  const TimePoint cutoff = context_.loop.GetTime() - kReportedStallDuration;
  return std::ranges::count_if(unanswered_requests_, [cutoff](const Request& request) {
    return request.start_time < cutoff && request.header.opcode != FUSE_SETLKW;
  });
}

}  // namespace wutong::fuse
