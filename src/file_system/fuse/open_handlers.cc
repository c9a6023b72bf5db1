#include "fuse/open_handlers.h"

#include <linux/xattr.h>
#include <sys/stat.h>

#include "base/safety_rules.h"
#include "fuse/open_permission.h"
#include "fuse/process_status.h"

namespace wutong::fuse {
namespace {

fs::OpenOptions ParseOpenFlags(uint32_t flags, uint32_t fuse_flags) {
  return {.is_writable = IsWritable(flags),
          .truncates = (flags & O_TRUNC) != 0,
          .clears_set_id_bits = (fuse_flags & FUSE_OPEN_KILL_SUIDGID) != 0};
}

Result<> CheckOpenPermission(const fuse_in_header& caller, const fs::InodeStatus& status,
                             std::string_view access_acl, uint32_t open_flags) {
  Credentials credentials{caller.uid};
  if (caller.uid != 0 && caller.uid != status.uid) {
    auto groups = ReadSupplementaryGroups(caller.pid);
    if (!groups) return MakePosixError(ESTALE);
    credentials.gids = *std::move(groups);
    credentials.gids.push_back(caller.gid);
  }
  if (!IsOpenPermitted(status, access_acl, credentials, open_flags)) return MakePosixError(EACCES);
  return {};
}

}  // namespace

Task<Result<>> OpenHandlers::HandleCreate(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_create_in>();
  const EntryKey key{request.header.nodeid, request.arguments.ReadName()};
  const fs::NewInode inode{.mode = arguments.mode,
                           .umask = arguments.umask,
                           .uid = request.header.uid,
                           .gid = request.header.gid};
  co_await context_.changes.PrepareNameChange(key);
  std::optional<fs::OpenedFile> opened;
  bool is_created = false;
  while (!opened) {
    Result<fs::OpenedFile> created =
        co_await context_.file_system.Create(request.inode, key.name, inode, &request.status);
    is_created = created.has_value();
    if (is_created) {
      opened = *created;
    } else if (GetPosixErrno(created.error()) == EEXIST && (arguments.flags & O_EXCL) == 0) {
      opened = CO_TRY(co_await OpenExistingFile(request, key, arguments));
    } else {
      co_return std::unexpected(std::move(created).error());
    }
  }
  fuse_open_out reply = handles_.RegisterHandle(*opened, arguments.flags);
  if (is_created) {
    // The close makes the create durable, whatever the access mode.
    handles_.GetFile(opened->handle).is_writable = true;
    reply.open_flags &= ~FOPEN_NOFLUSH;
    context_.changes.RecordNameChange(request.header.pid, {&key, 1});
  } else if ((arguments.flags & O_TRUNC) != 0) {
    handles_.RecordWrite(request, handles_.GetFile(opened->handle));
  }
  if (!context_.responder.SendEntry(request, key, opened->entry, &reply)) {
    co_await context_.changes.InvalidateNameChange({&key, 1}, {&opened->entry.attributes.inode, 1});
    co_await handles_.CloseHandle(opened->handle);
  }
  co_return Result<>{};
}

// The kernel assumes that CREATE made the file, and checks no permission on it. ESTALE makes it
// repeat the open from the lookup, with its own checks, but only once; so it is the last resort.
Task<Result<std::optional<fs::OpenedFile>>> OpenHandlers::OpenExistingFile(
    const Request& request, const EntryKey& key, fuse_create_in arguments) {
  fs::FileSystem& file_system = context_.file_system;
  const fs::Attributes existing =
      CO_TRY(co_await file_system.Lookup(request.inode, key.name)).attributes;
  if (existing.inode == 0) co_return std::nullopt;
  if (!S_ISREG(existing.status.mode)) co_return MakePosixError(ESTALE);
  auto values = CO_TRY(co_await file_system.GetExtendedAttributes(existing.inode));
  if (IsRuleEnabled("checks_in_create")) {
    CO_TRY(CheckOpenPermission(request.header, existing.status, values[XATTR_NAME_POSIX_ACL_ACCESS],
                               arguments.flags));
  }
  fs::OpenedFile opened = CO_TRY(co_await OpenInode(
      existing.inode, ParseOpenFlags(arguments.flags, arguments.open_flags), &request.status));
  if ((arguments.flags & O_TRUNC) == 0) {
    fs::Attributes& attributes = opened.entry.attributes;
    const Result<fs::Attributes> prepared =
        co_await context_.responder.PrepareAttributes(attributes);
    if (!prepared) co_await file_system.Close(opened.handle);
    attributes = CO_TRY(prepared);
  }
  opened.entry.is_cacheable = opened.entry.attributes.is_cacheable = false;
  co_return opened;
}

Task<Result<fs::OpenedFile>> OpenHandlers::OpenInode(fs::InodeNumber inode, fs::OpenOptions options,
                                                     const fs::CallStatus* call) {
  return options.truncates ? OpenAndTruncate(inode, options, call)
                           : context_.file_system.Open(inode, options, call);
}

// Unlike for a SETATTR, the kernel does not hold back the write-back of mapped pages meanwhile.
Task<Result<fs::OpenedFile>> OpenHandlers::OpenAndTruncate(fs::InodeNumber inode,
                                                           fs::OpenOptions options,
                                                           const fs::CallStatus* call) {
  WriteOverlay::Write ordered{.inode = inode, .is_truncation = true};
  if (overlay_.BeginWrite(ordered)) co_await overlay_.WaitForEarlierWrites(ordered);
  const Result<fs::OpenedFile> opened = co_await context_.file_system.Open(inode, options, call);
  overlay_.EndWrite(ordered, opened ? std::optional(0) : std::nullopt);
  if (!opened) co_return opened;
  co_await context_.pages.DropChangedRange(inode, 0, fs::kMaxFileSize, /*min_size=*/0);
  context_.inodes.RecordSizeLimit(inode, 0);
  co_return opened;
}

Task<Result<>> OpenHandlers::HandleOpen(Request& request) {
  const fs::InodeNumber inode = request.inode;
  const auto arguments = request.arguments.ReadStruct<fuse_open_in>();
  const fs::OpenOptions options = ParseOpenFlags(arguments.flags, arguments.open_flags);
  // A late invalidation would make the kernel discard the size that the first read asks for.
  if (!options.truncates) co_await context_.pages.WaitForPageInvalidation(inode);
  const fs::OpenedFile opened = CO_TRY(co_await OpenInode(inode, options, &request.status));
  fuse_open_out reply = handles_.RegisterHandle(opened, arguments.flags);
  if (request.header.opcode == FUSE_OPENDIR) reply.open_flags = 0;
  if (options.clears_set_id_bits) context_.inodes.InvalidateSetIdBits(inode);
  if (options.truncates) {
    handles_.RecordWrite(request, handles_.GetFile(opened.handle));
  } else if (context_.inodes.GetOpenCount(inode) > 1 ||
             context_.inodes.MustRaiseSize(opened.entry.attributes, request.header.pid)) {
    // The reads and writes of other handles can make the kernel discard any reply, and a mapping
    // asks for no size.
    const HandleTable::FileCall file = handles_.HoldHandle(opened.handle);
    std::ignore = co_await context_.responder.UpdateSize(inode);
  }
  if (!request.SendReply(reply)) {
    if (options.truncates) context_.inodes.InvalidateInode(inode);
    co_await handles_.CloseHandle(opened.handle);
  }
  co_return Result<>{};
}

Task<Result<>> OpenHandlers::HandleRelease(Request& request) {
  const fs::HandleId handle = request.arguments.ReadStruct<fuse_release_in>().fh;
  // No caller waits for this reply, and until then it counts toward max_background.
  request.SendReply();
  // The kernel also releases the handle of an open that failed before it dropped the pages, so a
  // release confirms nothing about them.
  co_await handles_.CloseHandle(handle);
  co_return Result<>{};
}

}  // namespace wutong::fuse
