#include "fuse/handlers/handle_lookup.h"

#include <sys/stat.h>

#include "fuse/handlers/replies.h"

namespace wutong::fuse {
namespace {

// A directory that has an alias never gets its own node id.
constexpr int kMaxWalkCount = 16;

Task<Result<>> SendNodeEntry(HandlerContext& context, Request& request, const EntryKey& key,
                             FuseNodeId node, fs::Attributes attributes) {
  const InodePointer record = context.cache.GetRecord(node, Presence::kUnknown);
  attributes = CO_TRY(co_await context.cache.PrepareAttributes(record, attributes,
                                                               ReplyKind::kLookup, *request.call))
                   .attributes;
  if (S_ISDIR(attributes.status.mode) && node != FuseNodeId::kRoot &&
      !context.policy.nodes.AddReference(node)) {
    co_return MakePosixError(ESTALE);
  }
  SendEntry(context, request, {key, record, attributes});
  co_return {};
}

// The kernel has kept a directory's inode without an entry, as it does for an inotify watch. The
// walk connects it again. The kernel then verifies the parent by its own search for the name.
Task<Result<>> ResolveParent(HandlerContext& context, WorkingDirectories& directories,
                             Request& request, const EntryKey& key) {
  co_await directories.LookUpDirectory(request.inode);
  const FuseNodeId parent = context.policy.nodes.FindParent(request.node);
  if (parent == FuseNodeId::kNone) co_return MakePosixError(ESTALE);
  const fs::Attributes attributes =
      CO_TRY(co_await context.file_system.GetAttributes(context.policy.nodes.ResolveNode(parent)));
  co_return co_await SendNodeEntry(context, request, key, parent, attributes);
}

}  // namespace

bool IsHandleLookup(const Request& request) {
  const std::string name = auto(request.arguments).ReadName();
  return name == "." || name == "..";
}

Task<Result<>> ResolveFileHandle(HandlerContext& context, WorkingDirectories& directories,
                                 Request& request) {
  const EntryKey key{request.node, request.arguments.ReadName()};
  // A refresh must not create the kernel's inode.
  if (context.kernel.IsOwnThread(request.header.pid) || NodeIdTable::IsAlias(request.node)) {
    co_return MakePosixError(ESTALE);
  }
  if (key.name == "..") co_return co_await ResolveParent(context, directories, request, key);
  // Every other first entry of a connection is in the root directory. See get_handle_generation.
  if (!context.state.handle_generation.GetValue()) {
    CO_TRY(co_await context.file_system.GetAttributes(fs::kRootInode));
  }
  fs::Attributes attributes =
      CO_TRY(co_await context.file_system.Lookup(request.inode, key.name)).attributes;
  // A path walk gives a directory an entry, whose placement NodeIdTable knows. The walk fails if a
  // peer renames an ancestor meanwhile.
  for (int walk_count = 0; S_ISDIR(attributes.status.mode) && walk_count < kMaxWalkCount;
       ++walk_count) {
    co_await directories.LookUpDirectory(request.inode);
    attributes = CO_TRY(co_await context.file_system.GetAttributes(request.inode));
    if (context.policy.nodes.GetLookupCount(request.node) > 0) break;
  }
  co_return co_await SendNodeEntry(context, request, key, request.node, attributes);
}

}  // namespace wutong::fuse
