#include "fuse/handlers/open_handlers.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/safety_rules.h"
#include "fuse/handlers/metadata_handlers.h"
#include "fuse/handlers/replies.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

// The threads that open descriptors for write-backs can all be waiting for unavailable files.
constexpr Duration kWriteBackOpenTimeout = 1s;
// See OpenFile::is_diagnostic_log.
constexpr std::string_view kDiagnosticLogName = "LOG";

fs::OpenOptions ParseOpenFlags(uint32_t flags, uint32_t fuse_flags) {
  fs::OpenOptions options{.is_writable = IsWritable(flags),
                          .truncates = (flags & O_TRUNC) != 0,
                          .clears_set_id_bits = (fuse_flags & FUSE_OPEN_KILL_SUIDGID) != 0};
  if (!IsRuleEnabled("checks_in_create")) return options;
  if ((flags & O_ACCMODE) != O_WRONLY) options.access = (flags & kExecuteFlag) != 0 ? X_OK : R_OK;
  if (options.is_writable || options.truncates) options.access |= W_OK;
  return options;
}

// The caller of a CREATE holds the kernel's lock of the directory. After its release, open(2)
// checks the new file's permissions with a GETATTR, whose reply can wait for the record instead. If
// a fence loses the record, the kernel must repeat the call. knfsd can send a CREATE without that
// check.
bool MayDeferDurability(const HandlerContext& context, const Request& request, const EntryKey& key,
                        uint32_t flags) {
  const ThreadId thread_id = request.call->thread_id;
  return (flags & O_EXCL) != 0 && !SharedMemoryFiles::IsRegionName(key.name) &&
         context.policy.lookups.CanRetryCreate(thread_id) &&
         !context.processes.IsKernelThread(thread_id);
}

}  // namespace

Task<Result<>> OpenHandlers::HandleCreate(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_create_in>();
  const EntryKey key{request.node, request.arguments.ReadName()};
  request.changed_keys = {key};
  RecordKernelCheck(context_, request, request.node);
  std::optional<PreparedOpen> opened;
  while (!opened) opened = CO_TRY(co_await CreateOrOpenFile(request, key, arguments));

  const fs::Attributes& attributes = opened->attributes;
  const InodePointer record = context_.cache.GetRecord(FuseNodeId{attributes.inode});
  if (SharedMemoryFiles::IsRegionName(key.name)) {
    // The reply has to wait, so it cannot replace a cached absence in time.
    context_.cache.ExpireSuspectEntries(
        context_.policy.entries.SuspectEntry(key, context_.loop.GetTime()));
    context_.cache.InvalidateAttributes(key.parent);
    CO_TRY(co_await LockSharedMemory(request, opened->reply.fh));
  }
  RecordNameChange(context_, request, key, attributes.inode);
  request.named_inode = attributes.inode;
  if ((arguments.flags & O_EXCL) != 0) record->exclusive_creator_id = request.call->thread_id;
  if (!SendEntry(
          context_, request,
          {.key = key, .record = record, .attributes = attributes, .opened = &opened->reply})) {
    co_await handles_.CloseHandle(opened->reply.fh);
  }
  co_return Result<>{};
}

// The kernel assumes that CREATE made the file, and checks no permission on it.
Task<Result<std::optional<OpenHandlers::PreparedOpen>>> OpenHandlers::CreateOrOpenFile(
    Request& request, const EntryKey& key, fuse_create_in arguments) {
  const fs::NewInode inode{
      .mode = arguments.mode,
      .umask = arguments.umask,
      .uid = request.header.uid,
      .gid = request.header.gid,
      .is_exclusive = (arguments.flags & (O_EXCL | O_DSYNC)) != 0,
      .defers_durability = MayDeferDurability(context_, request, key, arguments.flags)};
  const Result<fs::OpenedFile> created = co_await RunWithPrivileges(context_, request, [&] {
    return context_.file_system.Create(request.inode, key.name, inode, &request.status);
  });
  if (created) {
    const fuse_open_out reply =
        handles_.RegisterHandle(request, *created, arguments.flags, /*is_created=*/true);
    if (key.name == kDiagnosticLogName && (arguments.flags & O_ACCMODE) == O_WRONLY) {
      handles_.RecordDiagnosticLog(reply.fh);
    }
    co_return PreparedOpen{reply, created->entry.attributes};
  }
  if (GetPosixErrno(created.error()) != EEXIST || (arguments.flags & O_EXCL) != 0) {
    co_return std::unexpected(created.error());
  }
  const fs::Attributes existing =
      CO_TRY(co_await context_.file_system.Lookup(request.inode, key.name)).attributes;
  if (existing.inode == 0) co_return std::nullopt;
  if (S_ISDIR(existing.status.mode)) co_return MakePosixError(EISDIR);
  // Only the kernel can follow a symbolic link or open a special file. It repeats the open once.
  if (!S_ISREG(existing.status.mode)) {
    // The kernel checks the permissions of a file that a lookup has made.
    const uint32_t owner_access = ParseOpenFlags(arguments.flags, 0).access << 6;
    if ((inode.mode & ~inode.umask & owner_access) == owner_access) {
      context_.policy.lookups.RecordRetriedCreate(request.call->thread_id, key, inode);
    }
    co_return MakePosixError(ESTALE);
  }
  co_return CO_TRY(
      co_await OpenInode(request, existing.inode, arguments.flags, arguments.open_flags));
}

Task<Result<OpenHandlers::PreparedOpen>> OpenHandlers::OpenInode(Request& request,
                                                                 fs::InodeNumber inode,
                                                                 uint32_t flags,
                                                                 uint32_t fuse_flags) {
  const fs::OpenOptions options = ParseOpenFlags(flags, fuse_flags);
  handles_.IdentifyGateway(request);
  // Only a CREATE truncates. Unlike for a SETATTR, the kernel holds back neither writes nor the
  // write-back of mapped pages meanwhile.
  WriteOverlay::Write truncation{.inode = inode, .is_truncation = true};
  if (options.truncates && overlay_.BeginWrite(truncation)) {
    co_await overlay_.WaitForEarlierWrites(truncation);
  }
  const Result<fs::OpenedFile> opened = co_await RunWithPrivileges(context_, request, [&] {
    return context_.file_system.Open(inode, options, &request.status);
  });
  if (options.truncates) overlay_.EndWrite(truncation, opened ? std::optional(0) : std::nullopt);
  CO_TRY(opened);

  PreparedOpen result{handles_.RegisterHandle(request, *opened, flags, /*is_created=*/false),
                      opened->entry.attributes, opened->has_lost_writes};
  const HandleTable::FileCall file = handles_.BeginCall(opened->handle);
  const InodePointer& record = file->record;
  if (!record) co_return result;
  // Nothing would show a concurrent open when the caller's own drop of the pages has ended.
  if ((result.reply.open_flags & FOPEN_KEEP_CACHE) == 0 && record->HasCachedPages() &&
      !options.truncates) {
    context_.cache.DropWrittenPages(record, 0, 0);
  }
  result.reply.open_flags |= FOPEN_KEEP_CACHE;
  if (options.truncates) {
    context_.cache.InvalidateAttributes(record);
    record->RecordCall(request.call, KernelInode::Effect::kChangesSize);
    if (record->GetHandleCount() > 1) record->ForgetSize(0);
    record->RecordTruncation(0);
    // A drop that ran after the reply could detach a page that the caller's direct read has pinned.
    if (record->HasPages()) co_await context_.cache.DropAllPages(record);
  } else if (const auto prepared = co_await context_.cache.PrepareAttributes(
                 record, result.attributes, ReplyKind::kChange, *request.call)) {
    // Mappings and splice(2) use the kernel's size without a request.
    result.attributes = prepared->attributes;
    // No write can have been in progress during that synchronization.
    if (record->GetHandleCount() == 1) record->RecordLockedWrite();
  }
  if (request.status.is_abandoned) record->ForgetContents();
  if (!file->is_direct) context_.cache.RecordReader(record, request.call->thread_id);
  co_return result;
}

Task<Result<>> OpenHandlers::HandleOpen(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_open_in>();
  // All handles of a file share one kernel inode. The kernel's retry finds that one.
  if (request.header.opcode == FUSE_OPEN && NodeIdTable::IsAlias(request.node)) {
    co_return MakePosixError(ESTALE);
  }
  RecordKernelCheck(context_, request, request.node, /*holds_inode_lock=*/false);
  // No lease on the file can start before this open has ended.
  const bool is_mappable = (arguments.flags & O_ACCMODE) == O_RDWR;
  if (is_mappable) {
    context_.kernel.AddMappableHandle(request.node);
    co_await RunWithTimeout(context_.kernel.PrepareWriteBack(request.node), kWriteBackOpenTimeout);
  }
  const Result<PreparedOpen> opened =
      co_await OpenInode(request, request.inode, arguments.flags, arguments.open_flags);
  if (is_mappable) context_.kernel.RemoveMappableHandle(request.node);
  const fuse_open_out reply = CO_TRY(opened).reply;
  if (opened->has_lost_writes) co_await copy_guard_.AddSource(request, reply.fh);
  if (context_.shared_memory_files.NeedsHandleLock(request.header.nodeid)) {
    CO_TRY(co_await LockSharedMemory(request, reply.fh));
  }
  if (request.header.opcode == FUSE_OPENDIR) {
    // See ExpectedDirectories::ExcludeUsers.
    const InodePointer record = context_.cache.GetRecord(request.node);
    if (!record->mutex.IsIdle()) co_await record->mutex.Acquire();
    if (context_.policy.nodes.WasRetiredUnused(request.node)) {
      co_await handles_.CloseHandle(reply.fh);
      co_return MakePosixError(ESTALE);
    }
    if (!request.status.is_abandoned) context_.policy.nodes.AddHandles(request.node, 1);
  }
  if (!request.SendReply(reply)) co_await handles_.CloseHandle(reply.fh);
  co_return Result<>{};
}

Task<Result<>> OpenHandlers::LockSharedMemory(Request& request, fs::HandleId handle) {
  if (!handles_.IsOpen(handle) || !handles_.GetFile(handle).IsMappable()) co_return Result<>{};
  const fs::InodeNumber inode = handles_.GetFile(handle).inode;
  const Result<> result = co_await file_locks_.SetHandleLock(request, handle);
  if (result) co_return result;
  Log(LogLevel::kWarning,
      "open refused: path={:?} is the shared memory of a Berkeley DB environment, which works on "
      "one "
      "node at a time: {}",
      context_.file_system.DescribePath(inode), DescribeError(result.error()));
  co_await handles_.CloseHandle(handle, fs::CloseKind::kCompleted);
  co_return MakePosixError(ENOLCK);
}

Task<Result<>> OpenHandlers::HandleRelease(Request& request) {
  const fs::HandleId handle = request.arguments.ReadStruct<fuse_release_in>().fh;
  handles_.RecordRelease(handle);
  if (request.header.opcode == FUSE_RELEASEDIR) context_.policy.nodes.AddHandles(request.node, -1);
  // No caller waits for this reply, and until then it counts toward max_background.
  const InodeRecord* record =
      handles_.IsOpen(handle) ? handles_.GetFile(handle).record.get() : nullptr;
  if (record == nullptr || !CacheCoordinator::MayHaveManyPages(*record)) {
    request.SendReply();
  } else if (request.MarkAnswered()) {
    context_.cache.ReleaseLargeFile(record->GetNode(), request.header.unique);
  }
  co_await handles_.CloseHandle(handle);
  co_return Result<>{};
}

}  // namespace wutong::fuse
