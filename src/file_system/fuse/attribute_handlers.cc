#include <linux/xattr.h>
#include <sys/stat.h>

#include "fuse/metadata_handlers.h"

namespace wutong::fuse {
namespace {

// File capabilities are unsupported: the mount is nosuid, and every write would have to clear them.
constexpr std::string_view kCapabilityAttribute = XATTR_NAME_CAPS;

fs::AttributeChanges ParseChanges(const fuse_setattr_in& arguments, Duration wall_time) {
  const auto has_flag = [&arguments](uint32_t flag) { return (arguments.valid & flag) != 0; };
  const fs::Timestamp now{wall_time / 1s, static_cast<uint32_t>((wall_time % 1s).count())};
  fs::AttributeChanges changes{.clears_set_id_bits = has_flag(FATTR_KILL_SUIDGID)};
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

}  // namespace

bool MustAwaitKernel(HandlerContext& context, const fs::Attributes& attributes,
                     uint32_t thread_id) {
  return context.inodes.HasUnansweredWrite(attributes.inode, thread_id) ||
         context.inodes.MustRaiseSize(attributes, thread_id) ||
         context.inodes.HasLostLink(attributes);
}

Task<> AwaitKernel(HandlerContext& context, fs::Attributes attributes, uint32_t thread_id) {
  if (context.inodes.MustRaiseSize(attributes, thread_id)) {
    co_await context.inodes.RaiseSize(attributes.inode, attributes.status.size);
  }
  if (context.inodes.HasUnansweredWrite(attributes.inode, thread_id)) {
    co_await context.inodes.WaitForWriteReplies(attributes.inode);
  }
  if (context.inodes.HasLostLink(attributes))
    co_await context.changes.WaitForCallers(attributes.inode);
}

Task<Result<>> HandleGetAttributes(HandlerContext& context, Request& request) {
  const fs::InodeNumber inode = request.inode;
  const uint32_t flags = request.arguments.ReadStruct<fuse_getattr_in>().getattr_flags;
  fs::Attributes attributes = CO_TRY(co_await context.file_system.GetAttributes(inode));
  const fs::Attributes node_attributes{request.header.nodeid,
                                       attributes.status};  // May be an alias.
  if (context.inodes.MustRefresh(node_attributes, request.header.pid)) {
    co_await context.inodes.RefreshAttributes(node_attributes, request.header.pid);
    attributes = CO_TRY(co_await context.file_system.GetAttributes(inode));
  }
  if (context.pages.MustDelayReply(attributes)) {
    attributes = CO_TRY(co_await context.responder.PrepareAttributes(attributes));
  }
  if (MustAwaitKernel(context, attributes, request.header.pid)) {
    co_await AwaitKernel(context, attributes, request.header.pid);
    attributes.is_cacheable = false;
  }
  if ((flags & FUSE_GETATTR_FH) != 0) context.readers.RecordRead(inode, request.header.pid);
  context.responder.SendAttributes(request, attributes);
  co_return Result<>{};
}

Task<Result<>> HandleSetAttributes(HandlerContext& context, Request& request) {
  const fs::InodeNumber inode = request.inode;
  const fs::AttributeChanges changes =
      ParseChanges(request.arguments.ReadStruct<fuse_setattr_in>(), context.loop.GetWallTime());
  fs::Attributes attributes =
      CO_TRY(co_await context.file_system.SetAttributes(inode, changes, &request.status));
  if (changes.size) {
    // A truncation must not wait for an invalidation: it blocks the write-back that one may need.
    context.pages.RecordPaddedPage(inode, *changes.size);
    context.inodes.RecordGrowth(inode, *changes.size, request.header.pid);
    context.changes.RecordContentChange(request.header.pid, inode);
  } else {
    attributes = CO_TRY(co_await context.responder.PrepareAttributes(attributes));
    context.changes.RecordAttributeChange(request.header.pid, inode);
  }
  if (!context.responder.SendAttributes(request, attributes)) {
    context.inodes.InvalidateInode(request.header.nodeid);
  }
  co_return Result<>{};
}

Task<Result<>> HandleGetExtendedAttribute(HandlerContext& context, Request& request) {
  const fs::InodeNumber inode = request.inode;
  const uint32_t buffer_size = request.arguments.ReadStruct<fuse_getxattr_in>().size;
  const std::string name = request.arguments.ReadName();
  if (name == kCapabilityAttribute) co_return MakePosixError(ENODATA);
  const auto values = CO_TRY(co_await context.file_system.GetExtendedAttributes(inode));
  if (name.starts_with(XATTR_SYSTEM_PREFIX)) context.inodes.RecordAclRead(request.header.nodeid);
  const auto found = values.find(name);
  if (found == values.end()) co_return MakePosixError(ENODATA);
  co_return SendSizedValue(request, found->second, buffer_size);
}

Task<Result<>> HandleListExtendedAttributes(HandlerContext& context, Request& request) {
  const uint32_t buffer_size = request.arguments.ReadStruct<fuse_getxattr_in>().size;
  const auto values = CO_TRY(co_await context.file_system.GetExtendedAttributes(request.inode));
  std::string names;
  for (const auto& [name, value] : values) {
    if (request.header.uid != 0 && name.starts_with(XATTR_TRUSTED_PREFIX)) continue;
    names.append(name).push_back('\0');
  }
  co_return SendSizedValue(request, names, buffer_size);
}

Task<Result<>> HandleSetExtendedAttribute(HandlerContext& context, Request& request) {
  const fs::InodeNumber inode = request.inode;
  const bool is_removal = request.header.opcode == FUSE_REMOVEXATTR;
  fuse_setxattr_in arguments{};
  if (!is_removal) arguments = request.arguments.ReadStruct<fuse_setxattr_in>();
  const std::string name = request.arguments.ReadName();
  if (name == kCapabilityAttribute) co_return MakePosixError(is_removal ? ENODATA : EOPNOTSUPP);
  std::optional<std::string> value;
  if (!is_removal) value = request.arguments.ReadBytes(arguments.size);

  if ((arguments.setxattr_flags & FUSE_SETXATTR_ACL_KILL_SGID) != 0 &&
      name == XATTR_NAME_POSIX_ACL_ACCESS) {
    CO_TRY(co_await ClearSetGroupIdBit(context.file_system, inode, &request.status));
    // A peer can see this step before the reply tells the kernel of it.
    context.inodes.InvalidateChangedAttributes(request.header.nodeid);
  }
  const Result<> result = co_await context.file_system.SetExtendedAttribute(
      inode, name, std::move(value), static_cast<int>(arguments.flags), &request.status);
  // On local file systems, removing an absent ACL succeeds.
  const bool is_absent_acl = !result && is_removal && name.starts_with(XATTR_SYSTEM_PREFIX) &&
                             GetPosixErrno(result.error()) == ENODATA;
  if (!result && !is_absent_acl) co_return result;
  context.changes.RecordAttributeChange(request.header.pid, inode);
  if (!request.SendReply()) context.inodes.InvalidateInode(request.header.nodeid);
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
