#include <sys/stat.h>

#include <cstdio>

#include "base/safety_rules.h"
#include "fuse/metadata_handlers.h"
#include "fuse/process_status.h"

namespace wutong {
namespace {

Result<RenameMode> ParseRenameFlags(uint32_t flags) {
  if (flags == 0) return RenameMode::kReplace;
  if (flags == RENAME_NOREPLACE) return RenameMode::kNoReplace;
  if (flags == RENAME_EXCHANGE) return RenameMode::kExchange;
  return MakePosixError(EINVAL);
}

}  // namespace

Task<> InvalidateUnreportedChange(HandlerContext& context, EntryKey key) {
  context.inodes.InvalidateInode(key.parent);
  co_await context.entries.InvalidateKey(std::move(key));
}

Task<Result<>> HandleLookup(HandlerContext& context, Request& request) {
  MovedDirectories& moved = context.moved_directories;
  const uint64_t node_id = request.header.nodeid;
  const EntryKey key{moved.ResolveNode(node_id), request.arguments.ReadName()};
  if (key.name.size() > kMaxNameLength) co_return MakePosixError(ENAMETOOLONG);
  Entry entry = CO_TRY(co_await context.file_system.Lookup(key.parent, key.name));
  while (context.inodes.IsDroppingPages(entry.attributes.inode)) {
    co_await context.inodes.WaitUntilPagesDropped(entry.attributes.inode);
    entry = CO_TRY(co_await context.file_system.Lookup(key.parent, key.name));
  }
  if (node_id != key.parent) entry.is_cacheable = false;
  if (InodeNumber& inode = entry.attributes.inode; S_ISDIR(entry.attributes.status.mode)) {
    const bool has_moved = moved.HasMoved(inode, node_id);
    if (has_moved) entry.is_cacheable = entry.attributes.is_cacheable = false;
    if (has_moved && co_await IsThreadRenaming(request.header.pid)) {
      inode = moved.AcquireProxy(inode, node_id);
    } else {
      moved.RecordLookup(inode, node_id);
    }
  }
  context.responder.SendEntry(request, key, entry);
  co_return Result<>{};
}

Task<Result<>> HandleMakeInode(HandlerContext& context, Request& request) {
  NewInode inode{
      .mode = S_IFLNK | ACCESSPERMS, .uid = request.header.uid, .gid = request.header.gid};
  if (request.header.opcode == FUSE_MKNOD) {
    const auto arguments = request.arguments.ReadStruct<fuse_mknod_in>();
    inode.mode = arguments.mode;
    inode.umask = arguments.umask;
    inode.device = arguments.rdev;
  } else if (request.header.opcode == FUSE_MKDIR) {
    const auto arguments = request.arguments.ReadStruct<fuse_mkdir_in>();
    inode.mode = S_IFDIR | arguments.mode;
    inode.umask = arguments.umask;
  }
  const EntryKey key{request.header.nodeid, request.arguments.ReadName()};
  if (request.header.opcode == FUSE_SYMLINK) inode.symlink_target = request.arguments.ReadName();

  const Entry entry = CO_TRY(co_await context.file_system.MakeInode(
      key.parent, key.name, std::move(inode), &request.status));
  if (request.header.opcode == FUSE_MKDIR) {
    context.moved_directories.RecordLookup(entry.attributes.inode, key.parent);
  }
  if (!context.responder.SendEntry(request, key, entry)) {
    co_await InvalidateUnreportedChange(context, key);
  }
  co_return Result<>{};
}

Task<Result<>> HandleLink(HandlerContext& context, Request& request) {
  const InodeNumber inode = request.arguments.ReadStruct<fuse_link_in>().oldnodeid;
  const EntryKey key{request.header.nodeid, request.arguments.ReadName()};
  const Entry entry =
      CO_TRY(co_await context.file_system.Link(inode, key.parent, key.name, &request.status));
  if (!context.responder.SendEntry(request, key, entry)) {
    context.inodes.InvalidateInode(inode);
    co_await InvalidateUnreportedChange(context, key);
  }
  co_return Result<>{};
}

Task<Result<>> HandleRemove(HandlerContext& context, Request& request) {
  const EntryKey key{request.header.nodeid, request.arguments.ReadName()};
  request.status.follows_own_lookup =
      request.header.opcode == FUSE_UNLINK && !context.entries.MayHaveFileEntry(key);
  Task<Result<>> removal =
      request.header.opcode == FUSE_RMDIR
          ? context.file_system.RemoveDirectory(key.parent, key.name, &request.status)
          : context.file_system.Unlink(key.parent, key.name, &request.status);
  CO_TRY(co_await removal);
  if (request.SendReply()) {
    context.entries.RecordRemoval(key);
  } else {
    co_await InvalidateUnreportedChange(context, key);
  }
  co_return Result<>{};
}

Task<Result<>> HandleRename(HandlerContext& context, Request& request) {
  RenameRequest rename{.source_parent = request.header.nodeid};
  if (request.header.opcode == FUSE_RENAME2) {
    const auto arguments = request.arguments.ReadStruct<fuse_rename2_in>();
    rename.target_parent = arguments.newdir;
    rename.mode = CO_TRY(ParseRenameFlags(arguments.flags));
  } else {
    rename.target_parent = request.arguments.ReadStruct<fuse_rename_in>().newdir;
  }
  rename.source_name = request.arguments.ReadName();
  rename.target_name = request.arguments.ReadName();
  request.locked_directories[1] = rename.target_parent;
  const auto [source_node_id, target_node_id] = request.locked_directories;
  MovedDirectories& moved = context.moved_directories;
  rename.source_parent = moved.ResolveNode(source_node_id);
  rename.target_parent = moved.ResolveNode(target_node_id);

  // Keeps `lock_hold` until the invalidations below have ended.
  const RenameOutcome outcome =
      CO_TRY(co_await context.file_system.Rename(rename, &request.status));
  // The kernel does not know that the entries under a proxy are also those of the directory.
  if (source_node_id != rename.source_parent) {
    co_await InvalidateUnreportedChange(context, {rename.source_parent, rename.source_name});
  }
  if (target_node_id != rename.target_parent) {
    co_await InvalidateUnreportedChange(context, {rename.target_parent, rename.target_name});
  }
  const bool is_sent = request.SendReply();
  if (is_sent) {
    context.entries.RecordRename(rename);
    moved.RecordMove(outcome.moved_inode, source_node_id, target_node_id);
    moved.RecordMove(outcome.other_inode, target_node_id, source_node_id);
  }
  EntryKey source{rename.source_parent, std::move(rename.source_name)};
  EntryKey target{rename.target_parent, std::move(rename.target_name)};
  if (!is_sent) {
    co_await InvalidateUnreportedChange(context, std::move(source));
    co_await InvalidateUnreportedChange(context, std::move(target));
  } else if (!outcome.is_cacheable && IsRuleEnabled("renamed_entries")) {
    co_await context.entries.InvalidateKey(std::move(target));
    if (rename.mode == RenameMode::kExchange) {
      co_await context.entries.InvalidateKey(std::move(source));
    }
  }
  co_return Result<>{};
}

Task<Result<>> HandleReadLink(HandlerContext& context, Request& request) {
  request.SendBytes(CO_TRY(co_await context.file_system.ReadLink(request.header.nodeid)));
  co_return Result<>{};
}

}  // namespace wutong
