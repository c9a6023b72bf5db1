#include <linux/capability.h>
#include <linux/xattr.h>
#include <sys/stat.h>

#include "base/safety_rules.h"
#include "fs/permissions.h"
#include "fuse/handlers/metadata_handlers.h"
#include "fuse/handlers/replies.h"
#include "fuse/pages/mapped_stores.h"
#include "fuse/policy/timeouts.h"

namespace wutong::fuse {
namespace {

// File capabilities are unsupported: the mount is nosuid, and every write would have to clear them.
constexpr std::string_view kCapabilityAttribute = XATTR_NAME_CAPS;

fs::AttributeChanges ParseChanges(const fuse_setattr_in& arguments, Duration wall_time) {
  const auto has_flag = [&arguments](uint32_t flag) { return (arguments.valid & flag) != 0; };
  const fs::Timestamp now{wall_time / 1s, static_cast<uint32_t>((wall_time % 1s).count())};
  fs::AttributeChanges changes{.clears_set_id_bits = has_flag(FATTR_KILL_SUIDGID)};
  changes.is_through_handle = has_flag(FATTR_FH);
  changes.is_touch = has_flag(FATTR_ATIME_NOW) && has_flag(FATTR_MTIME_NOW);
  if (has_flag(FATTR_MODE)) changes.mode = arguments.mode;
  if (has_flag(FATTR_UID)) changes.uid = arguments.uid;
  if (has_flag(FATTR_GID)) changes.gid = arguments.gid;
  if (has_flag(FATTR_SIZE)) changes.size = arguments.size;
  if (has_flag(FATTR_ATIME)) {
    const fs::Timestamp time{static_cast<int64_t>(arguments.atime), arguments.atimensec};
    changes.access_time = has_flag(FATTR_ATIME_NOW) ? now : time;
  }
  if (has_flag(FATTR_MTIME)) {
    const fs::Timestamp time{static_cast<int64_t>(arguments.mtime), arguments.mtimensec};
    changes.modify_time = has_flag(FATTR_MTIME_NOW) ? now : time;
  }
  return changes;
}

// A `buffer_size` of 0 asks for the size of `value`.
Result<> SendSizedValue(Request& request, std::string_view value, uint32_t buffer_size) {
  if (buffer_size == 0) {
    request.SendReply(fuse_getxattr_out{.size = static_cast<uint32_t>(value.size())});
  } else if (value.size() <= buffer_size) {
    request.SendBytes(value);
  } else {
    return MakePosixError(ERANGE);
  }
  return {};
}

Task<Result<>> ClearSetGroupIdBit(fs::FileSystem& file_system, fs::InodeNumber inode,
                                  const fs::CallStatus* call) {
  const uint32_t mode = CO_TRY(co_await file_system.GetAttributes(inode)).status.mode;
  if ((mode & S_ISGID) != 0) {
    const fs::AttributeChanges changes{.mode = mode & ~S_ISGID};
    CO_TRY(co_await file_system.SetAttributes(inode, changes, call));
  }
  co_return Result<>{};
}

// After a failed asynchronous or O_DIRECT write beyond its size, the kernel truncates the file to
// that size, which a peer may have raised since. Its request equals that of ftruncate(2), and it
// ignores an error.
Task<bool> MayBeWriteRollback(ProcessInspector& processes, InodeRecord& record,
                              const fs::AttributeChanges& changes, ThreadId thread_id) {
  if (!changes.size) co_return false;
  const bool follows_failure = record.ExchangeFailedWriter(std::nullopt) == thread_id;
  if (!changes.is_through_handle || !record.MayHaveSeenSize(*changes.size)) co_return false;
  // The write can also have failed before its first request.
  const WriteCall call = co_await processes.ReadWriteCall(thread_id);
  co_return call == WriteCall::kUnknown ? follows_failure : call != WriteCall::kTruncate;
}

template <typename T>
bool IsFreedDirectory(HandlerContext& context, const Request& request, const Result<T>& result) {
  if (result || GetPosixErrno(result.error()) != ESTALE) return false;
  const InodePointer record = context.policy.inodes.FindRecord(request.node);
  return record && S_ISDIR(record->GetAttributes().status.mode);
}

// rename(2) checks write permission on a directory after its lookups. If a peer has moved the
// directory since, the mode may be one that it never had under that name. If the two paths have
// reached different nodes of one parent, the check does not apply at all.
bool MayRefuseRenameAfterMove(HandlerContext& context, const Request& request,
                              const InodeRecord& record, const fs::Attributes& attributes) {
  const fs::InodeStatus& status = attributes.status;
  const uint32_t write_bits = request.header.uid == status.uid ? S_IWUSR : S_IWGRP | S_IWOTH;
  const LookupPolicy& lookups = context.policy.lookups;
  return S_ISDIR(status.mode) && request.header.uid != 0 &&
         ((status.mode & write_bits) != write_bits || attributes.acl_checksum != 0) &&
         (lookups.MayHaveMoved(request.call->thread_id, record, attributes.naming_count) ||
          lookups.HasUsedAliasOfParent(request.call->thread_id, request.node)) &&
         lookups.CanRetry(request.call->thread_id);
}

// A removal checks the sticky bit right after this GETATTR of the parent, without a request for the
// entry. Refreshes each looked-up entry that a peer has since given to the caller. Returns false,
// without suspending, if there is no candidate.
Task<bool> RefreshStickyEntries(HandlerContext& context, const Request& request) {
  CachePolicy& policy = context.policy;
  std::vector<LookupPolicy::FoundEntry> entries =
      policy.lookups.ListOutdatedStickyEntries(request.call->thread_id, request.header.uid);
  std::erase_if(entries, [&request](const auto& entry) { return entry.parent != request.node; });
  if (entries.empty()) co_return false;
  policy.lookups.ForgetFoundEntries(request.call->thread_id, request.node);
  for (const LookupPolicy::FoundEntry& entry : entries) {
    const Result<fs::Attributes> attributes =
        co_await context.file_system.GetAttributes(policy.nodes.ResolveNode(entry.node));
    const InodePointer record = policy.inodes.FindRecord(entry.node);
    if (!record || !attributes || attributes->status.uid != request.header.uid) continue;
    std::ignore = co_await context.cache.PrepareAttributes(record, *attributes, ReplyKind::kLookup,
                                                           *request.call);
  }
  co_return true;
}

// A process can be in a directory that has been freed, if its call was stalled or if that is its
// working directory. A retry finds the current path. Otherwise the last attributes must do.
Task<Result<>> ReplyForFreedDirectory(HandlerContext& context, Request& request,
                                      const InodeRecord& record) {
  const ThreadId thread_id = request.call->thread_id;
  if (context.policy.lookups.CanRetry(thread_id)) {
    const SystemCall call = co_await context.processes.ReadSystemCall(thread_id);
    if (call >= SystemCall::kOpen) context.cache.PrepareRetry(thread_id);
    if (call >= SystemCall::kPathWalk) co_return MakePosixError(ESTALE);
  }
  CO_TRY(co_await context.cache.WaitForEntries(request.node, thread_id));
  fs::Attributes attributes = record.GetAttributes();
  attributes.status.link_count = 0;
  request.SendReply(fuse_attr_out{.attr = ConvertAttributes(attributes)});
  co_return Result<>{};
}

}  // namespace

void RecordInodeChange(HandlerContext& context, const Request& request, fs::InodeNumber inode,
                       FuseNodeId node) {
  if (IsRuleEnabled("unapplied_changes")) context.cache.InvalidateAttributes(node);
  for (const FuseNodeId other : context.policy.nodes.ListNodes(inode)) {
    if (other == node && !request.status.is_abandoned) continue;
    if (const InodePointer record = context.policy.inodes.FindRecord(other))
      record->ForgetContents();
    context.cache.RevokeInode(other);
    context.cache.RevokeName(other);
  }
}

namespace {

Task<Result<>> ReplyWithAttributes(HandlerContext& context, Request& request,
                                   fuse_getattr_in arguments, bool may_be_rename) {
  const InodePointer record = context.cache.GetRecord(request.node);
  // A refresh, or its permission check on the root, waits for nothing that could wait for it.
  const bool is_refresh = context.kernel.IsOwnThread(request.header.pid);
  fs::Attributes attributes = record->GetAttributes();
  if (!is_refresh || attributes.inode == 0) {
    const Result<fs::Attributes> result = co_await context.file_system.GetAttributes(request.inode);
    if (!is_refresh && IsFreedDirectory(context, request, result)) {
      co_return co_await ReplyForFreedDirectory(context, request, *record);
    }
    attributes = CO_TRY(result);
  }
  if (is_refresh) {
    request.SendReply(fuse_attr_out{.attr = ConvertAttributes(attributes)});
    co_return Result<>{};
  }
  if (context.policy.entries.IsBlocked(request.node, context.loop.GetTime())) {
    CO_TRY(co_await context.cache.WaitForEntries(request.node, request.call->thread_id));
    attributes = CO_TRY(co_await context.file_system.GetAttributes(request.inode));
  }
  const auto result = co_await context.cache.PrepareAttributes(
      record, attributes, ReplyKind::kGetAttributes, *request.call);
  if (result && may_be_rename &&
      MayRefuseRenameAfterMove(context, request, *record, result->attributes)) {
    if (co_await context.processes.ReadSystemCall(request.call->thread_id) >= SystemCall::kRename) {
      ++context.retry_count;
      context.cache.PrepareRetry(request.call->thread_id);
      co_return MakePosixError(ESTALE);
    }
    co_return co_await ReplyWithAttributes(context, request, arguments, /*may_be_rename=*/false);
  }
  if (result && (result->attributes.status.mode & S_ISVTX) != 0 &&
      co_await RefreshStickyEntries(context, request)) {
    co_return co_await ReplyWithAttributes(context, request, arguments, may_be_rename);
  }
  if (IsFreedDirectory(context, request, result) ||
      context.policy.nodes.WasRetiredUnused(request.node)) {
    co_return co_await ReplyForFreedDirectory(context, request, *record);
  }
  const auto prepared = CO_TRY(result);
  // This is the only request of a read of cached pages.
  if ((arguments.getattr_flags & FUSE_GETATTR_FH) != 0) {
    CO_TRY(context.file_system.CheckHandle(arguments.fh));
    context.cache.RecordReader(record, request.call->thread_id);
  }
  const bool has_timeout =
      prepared.is_covered && (!request.forbids_timeout || prepared.attributes.is_cacheable);
  SendAttributes(context, request, *record, prepared.attributes,
                 has_timeout ? ChooseAttributeTimeout(prepared.attributes) : 0ns);
  co_return Result<>{};
}

// open(2) checks the permissions of the file that it has created. After ESTALE the kernel repeats
// the creation, which is right only if a fence has rolled it back. Otherwise a peer has freed the
// file during a fence, or the outcome is unknown after a crash.
Task<Result<>> ReplyToExclusiveCreator(HandlerContext& context, Request& request,
                                       fuse_getattr_in arguments) {
  CO_TRY(co_await context.file_system.WaitForCreate(request.inode));
  const Result<> result =
      co_await ReplyWithAttributes(context, request, arguments, /*may_be_rename=*/false);
  if (!result && GetPosixErrno(result.error()) == ESTALE) co_return MakePosixError(EIO);
  co_return result;
}

// A permission check reads the mode and then the access ACL. If that ACL has been removed in
// between, its absence would grant its mask to the file's group.
bool MayHaveReadAclMask(HandlerContext& context, const Request& request) {
  const InodePointer record = context.policy.inodes.FindRecord(request.node);
  return record &&
         (record->GetAttributes().acl_checksum != 0 ||
          record->acl_removal_time > context.policy.lookups.GetReplyTime(request.call->thread_id));
}

// A check gets an ACL that equals the new mode, which the kernel does not cache. Returns false,
// without a reply, if the inode has an ACL again.
Task<Result<bool>> ReplyForRemovedAcl(HandlerContext& context, Request& request,
                                      uint32_t buffer_size) {
  const SystemCall call = co_await context.processes.ReadSystemCall(request.call->thread_id);
  const Result<fs::Attributes> result = co_await context.file_system.GetAttributes(request.inode);
  if (IsFreedDirectory(context, request, result)) co_return false;
  const fs::Attributes attributes = CO_TRY(result);
  if (attributes.acl_checksum != 0) co_return false;
  const InodePointer record = context.cache.GetRecord(request.node);
  // The request of a getxattr(2) equals that of a check in its path walk. The kernel repeats both
  // with the new mode. The ACL's absence grants nothing to the owner, or to a group that may
  // search.
  const fs::InodeStatus& status = attributes.status;
  if (call == SystemCall::kReadAcl && S_ISDIR(status.mode) && (status.mode & S_IXGRP) == 0 &&
      request.header.uid != status.uid) {
    CO_TRY(co_await context.cache.PrepareAttributes(record, attributes, ReplyKind::kGetAttributes,
                                                    *request.call));
    context.policy.lookups.RecordReply(request.call->thread_id);
    co_return MakePosixError(ESTALE);
  }
  GrantAcl(context, *record);
  context.cache.InvalidateAttributes(record);
  if (call == SystemCall::kReadAcl || call == SystemCall::kReadOpenAcl) {
    co_return MakePosixError(ENODATA);
  }
  CO_TRY(SendSizedValue(request, fs::EncodeMinimalAcl(attributes.status.mode), buffer_size));
  co_return true;
}

}  // namespace

Task<Result<>> HandleGetAttributes(HandlerContext& context, Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_getattr_in>();
  if (const InodePointer record = context.policy.inodes.FindRecord(request.node);
      record && record->exclusive_creator_id == request.call->thread_id) {
    record->exclusive_creator_id.reset();
    return ReplyToExclusiveCreator(context, request, arguments);
  }
  return ReplyWithAttributes(context, request, arguments, /*may_be_rename=*/true);
}

Task<Result<>> HandleSetAttributes(HandlerContext& context, Request& request,
                                   HandleTable& handles) {
  fs::AttributeChanges changes =
      ParseChanges(request.arguments.ReadStruct<fuse_setattr_in>(), context.loop.GetWallTime());
  RecordKernelCheck(context, request, request.node);
  const InodePointer record = context.cache.GetRecord(request.node);
  // A later write-back would replace the time.
  if (changes.modify_time && !changes.size) co_await WriteBackMappedStores(context, record);
  fs::Attributes attributes;
  if (co_await MayBeWriteRollback(context.processes, *record, changes, request.call->thread_id)) {
    attributes = CO_TRY(co_await context.file_system.GetAttributes(request.inode));
    if (attributes.status.size != changes.size) co_return MakePosixError(EIO);
  } else {
    changes.defers_release = changes.size && record->HasReadableHandle();
    const uint64_t serial_number = record->GetAttributes().serial_number;
    if (changes.defers_release) context.appends.BeginTruncation(request, serial_number);
    attributes = CO_TRY(co_await RunWithPrivileges(context, request, [&] {
      return context.file_system.SetAttributes(request.inode, changes, &request.status);
    }));
    if (changes.defers_release) {
      attributes.status.size = co_await context.appends.PrepareTruncationReply(
          request, serial_number, attributes.status.size);
    }
  }
  RecordInodeChange(context, request, request.inode, request.node);
  if (changes.size) {
    // A truncation must not wait for a synchronization: it blocks the write-back that one may need.
    record->RecordCall(request.call, KernelInode::Effect::kChangesAttributes);
    record->RecordTruncation(attributes.status.size);
    context.checksums.RecordTruncation(request.inode, attributes.status.size);
    if (changes.size == 0) handles.RecordEmptyFile(request.inode);
    // Like a reader, its thread can sleep on the last page, which it then zeroes.
    context.cache.RecordReader(record, request.call->thread_id);
  } else if (const auto prepared = co_await context.cache.PrepareAttributes(
                 record, attributes, ReplyKind::kChange, *request.call)) {
    attributes = prepared->attributes;
  }
  if (!SendAttributes(context, request, *record, attributes, 0ns)) {
    RecordInodeChange(context, request, request.inode, request.node);
  }
  co_return Result<>{};
}

Task<Result<>> HandleGetExtendedAttribute(HandlerContext& context, Request& request) {
  const fs::InodeNumber inode = request.inode;
  const uint32_t buffer_size = request.arguments.ReadStruct<fuse_getxattr_in>().size;
  const std::string name = request.arguments.ReadName();
  if (name == kCapabilityAttribute) co_return MakePosixError(ENODATA);
  auto result = co_await context.file_system.GetExtendedAttributes(inode);
  while (name == XATTR_NAME_POSIX_ACL_ACCESS && result && !result->contains(name) &&
         MayHaveReadAclMask(context, request)) {
    if (CO_TRY(co_await ReplyForRemovedAcl(context, request, buffer_size))) co_return {};
    result = co_await context.file_system.GetExtendedAttributes(inode);
  }
  if (IsFreedDirectory(context, request, result)) co_return MakePosixError(ENODATA);
  const auto values = CO_TRY(std::move(result));
  // The kernel caches an ACL, or its absence, until it next requests the attributes.
  if (name.starts_with(XATTR_SYSTEM_PREFIX)) {
    GrantAcl(context, *context.cache.GetRecord(request.node));
  }
  const auto found = values.find(name);
  if (found == values.end()) co_return MakePosixError(ENODATA);
  co_return SendSizedValue(request, found->second, buffer_size);
}

Task<Result<>> HandleListExtendedAttributes(HandlerContext& context, Request& request) {
  const uint32_t buffer_size = request.arguments.ReadStruct<fuse_getxattr_in>().size;
  const auto values = CO_TRY(co_await context.file_system.GetExtendedAttributes(request.inode));
  const auto is_trusted = [](const auto& entry) {
    return entry.first.starts_with(XATTR_TRUSTED_PREFIX);
  };
  bool hides_trusted = std::ranges::any_of(values, is_trusted);
  if (hides_trusted) hides_trusted = !co_await HasGlobalCapability(context, request, CAP_SYS_ADMIN);
  std::string names;
  // Programs copy attributes in this order, and an ACL can remove their permission to set others.
  std::string acl_names;
  for (const auto& entry : values) {
    if (hides_trusted && is_trusted(entry)) continue;
    std::string& list = entry.first.starts_with(XATTR_SYSTEM_PREFIX) ? acl_names : names;
    list.append(entry.first).push_back('\0');
  }
  co_return SendSizedValue(request, names + acl_names, buffer_size);
}

Task<Result<>> HandleSetExtendedAttribute(HandlerContext& context, Request& request) {
  // KernelConnection::ProbeInodeLock, whose request AppendCalls has seen.
  if (context.kernel.IsOwnThread(request.header.pid)) co_return MakePosixError(ENODATA);
  const fs::InodeNumber inode = request.inode;
  const bool is_removal = request.header.opcode == FUSE_REMOVEXATTR;
  fuse_setxattr_in arguments{};
  if (!is_removal) arguments = request.arguments.ReadStruct<fuse_setxattr_in>();
  const std::string name = request.arguments.ReadName();
  if (name == kCapabilityAttribute) co_return MakePosixError(is_removal ? ENODATA : EOPNOTSUPP);
  std::optional<std::string> value;
  if (!is_removal) value = request.arguments.ReadBytes(arguments.size);

  RecordKernelCheck(context, request, request.node);
  if ((arguments.setxattr_flags & FUSE_SETXATTR_ACL_KILL_SGID) != 0 &&
      name == XATTR_NAME_POSIX_ACL_ACCESS) {
    CO_TRY(co_await RunWithPrivileges(context, request, [&] {
      return ClearSetGroupIdBit(context.file_system, inode, &request.status);
    }));
    RecordInodeChange(context, request, inode, request.node);
  }
  const Result<> result = co_await RunWithPrivileges(context, request, [&] {
    return context.file_system.SetExtendedAttribute(
        inode, name, value, static_cast<int>(arguments.flags), &request.status);
  });
  // On local file systems, removing an absent ACL succeeds.
  const bool is_absent_acl = !result && is_removal && name.starts_with(XATTR_SYSTEM_PREFIX) &&
                             GetPosixErrno(result.error()) == ENODATA;
  if (!result && !is_absent_acl) co_return result;
  RecordInodeChange(context, request, inode, request.node);
  request.SendReply();
  co_return Result<>{};
}

Task<Result<>> HandleGetSpaceUsage(HandlerContext& context, Request& request) {
  constexpr uint32_t kBlockSize = Buffer::kPageSize;
  const fs::SpaceUsage usage = CO_TRY(co_await context.file_system.GetSpaceUsage());
  // Inodes have no limit of their own, which a count of 0 tells df(1).
  const fuse_statfs_out reply{.st = {.blocks = usage.capacity_bytes / kBlockSize,
                                     .bfree = usage.available_bytes / kBlockSize,
                                     .bavail = usage.available_bytes / kBlockSize,
                                     .bsize = kBlockSize,
                                     .namelen = fs::kMaxNameLength,
                                     .frsize = kBlockSize}};
  request.SendReply(reply);
  co_return Result<>{};
}

}  // namespace wutong::fuse
