#include <sys/stat.h>

#include <algorithm>
#include <cstdio>

#include "base/safety_rules.h"
#include "fuse/metadata_handlers.h"

namespace wutong::fuse {
namespace {

Result<fs::RenameMode> ParseRenameFlags(uint32_t flags) {
  if (flags == 0) return fs::RenameMode::kReplace;
  if (flags == RENAME_NOREPLACE) return fs::RenameMode::kNoReplace;
  if (flags == RENAME_EXCHANGE) return fs::RenameMode::kExchange;
  return MakePosixError(EINVAL);
}

// The kernel would not apply that request's change to an entry under `request`'s node.
bool IsOtherNodeBusy(const HandlerContext& context, const Request& request) {
  return std::ranges::any_of(context.nodes.ListNodes(request.inode), [&](FuseNodeId node) {
    return node != request.header.nodeid && context.is_directory_busy(node);
  });
}

}  // namespace

Task<Result<>> HandleLookup(HandlerContext& context, Request& request) {
  const EntryKey key{request.header.nodeid, request.arguments.ReadName()};
  if (key.name.size() > fs::kMaxNameLength) co_return MakePosixError(ENAMETOOLONG);
  fs::Entry entry = CO_TRY(co_await context.file_system.Lookup(request.inode, key.name));
  if (context.inodes.MustRefresh(entry.attributes, request.header.pid)) {
    co_await context.inodes.RefreshAttributes(entry.attributes, request.header.pid);
    entry = CO_TRY(co_await context.file_system.Lookup(request.inode, key.name));
  }
  while (context.pages.MustDelayReply(entry.attributes)) {
    co_await context.pages.PrepareReply(entry.attributes.inode);
    entry = CO_TRY(co_await context.file_system.Lookup(request.inode, key.name));
  }
  if (MustAwaitKernel(context, entry.attributes, request.header.pid)) {
    co_await AwaitKernel(context, entry.attributes, request.header.pid);
    entry.is_cacheable = entry.attributes.is_cacheable = false;
  }
  if (IsOtherNodeBusy(context, request)) entry.is_cacheable = false;
  context.responder.SendEntry(request, key, entry);
  co_return Result<>{};
}

Task<Result<>> HandleMakeInode(HandlerContext& context, Request& request) {
  fs::NewInode inode{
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

  co_await context.changes.PrepareNameChange(key);
  const fs::Entry entry = CO_TRY(co_await context.file_system.MakeInode(
      request.inode, key.name, std::move(inode), &request.status));
  context.changes.RecordNameChange(request.header.pid, {&key, 1});
  if (!context.responder.SendEntry(request, key, entry)) {
    co_await context.changes.InvalidateNameChange({&key, 1});
  }
  co_return Result<>{};
}

Task<Result<>> HandleLink(HandlerContext& context, Request& request) {
  const fs::InodeNumber inode = request.arguments.ReadStruct<fuse_link_in>().oldnodeid;
  const EntryKey key{request.header.nodeid, request.arguments.ReadName()};
  co_await context.pages.PrepareReply(inode);
  co_await context.changes.PrepareNameChange(key);
  const fs::Entry entry =
      CO_TRY(co_await context.file_system.Link(inode, request.inode, key.name, &request.status));
  context.changes.RecordNameChange(request.header.pid, {&key, 1}, {&inode, 1});
  if (!context.responder.SendEntry(request, key, entry)) {
    co_await context.changes.InvalidateNameChange({&key, 1}, {&inode, 1});
  }
  co_return Result<>{};
}

Task<Result<>> HandleRemove(HandlerContext& context, Request& request) {
  const EntryKey key{request.header.nodeid, request.arguments.ReadName()};
  request.status.follows_own_lookup =
      request.header.opcode == FUSE_UNLINK && !context.entries.MayHaveFileEntry(key);
  co_await context.changes.PrepareNameChange(key);
  Task<Result<fs::InodeNumber>> removal =
      request.header.opcode == FUSE_RMDIR
          ? context.file_system.RemoveDirectory(request.inode, key.name, &request.status)
          : context.file_system.Unlink(request.inode, key.name, &request.status);
  const fs::InodeNumber inode = CO_TRY(co_await removal);
  context.changes.RecordNameChange(request.header.pid, {&key, 1}, {&inode, 1});
  if (request.SendReply()) {
    context.entries.RecordRemoval(key);
  } else {
    co_await context.changes.InvalidateNameChange({&key, 1}, {&inode, 1});
  }
  co_return Result<>{};
}

Task<Result<>> HandleRename(HandlerContext& context, Request& request) {
  fs::RenameRequest rename{.source_parent = request.header.nodeid};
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
  const std::array<EntryKey, 2> keys{
      {{rename.source_parent, rename.source_name}, {rename.target_parent, rename.target_name}}};
  const auto& [source, target] = keys;
  rename.source_parent = request.inode;
  rename.target_parent = context.nodes.ResolveNode(target.parent);

  for (const EntryKey& key : keys) co_await context.changes.PrepareNameChange(key);
  // Keeps `lock_hold` until the invalidations below have ended.
  const fs::RenameOutcome outcome =
      CO_TRY(co_await context.file_system.Rename(rename, &request.status));
  const std::array inodes{outcome.moved_inode, outcome.other_inode};
  context.changes.RecordNameChange(request.header.pid, keys, inodes);
  if (!request.SendReply()) {
    co_await context.changes.InvalidateNameChange(keys, inodes);
    co_return Result<>{};
  }
  const bool is_exchange = rename.mode == fs::RenameMode::kExchange;
  rename.source_parent = source.parent;
  rename.target_parent = target.parent;
  context.entries.RecordRename(rename);
  context.nodes.RecordRename(outcome.moved_inode, source.parent, target.parent);
  if (is_exchange) context.nodes.RecordRename(outcome.other_inode, target.parent, source.parent);
  if (!outcome.is_cacheable && IsRuleEnabled("renamed_entries")) {
    co_await context.entries.InvalidateKey(target);
    if (is_exchange) co_await context.entries.InvalidateKey(source);
  }
  co_return Result<>{};
}

Task<Result<>> HandleReadLink(HandlerContext& context, Request& request) {
  request.SendBytes(CO_TRY(co_await context.file_system.ReadLink(request.header.nodeid)));
  co_return Result<>{};
}

}  // namespace wutong::fuse
