#include "fuse/handlers/handle_lookup.h"

#include <sys/stat.h>

#include "fuse/handlers/replies.h"

namespace wutong::fuse {

bool IsHandleLookup(const Request& request) {
  const std::string name = auto(request.arguments).ReadName();
  return name == "." || name == "..";
}

Task<Result<>> ResolveFileHandle(HandlerContext& context, WorkingDirectories& directories,
                                 Request& request) {
  const EntryKey key{request.node, request.arguments.ReadName()};
  // A refresh must not create the kernel's inode.
  if (key.name != "." || context.kernel.IsOwnThread(request.header.pid) ||
      NodeIdTable::IsAlias(request.node)) {
    co_return MakePosixError(ESTALE);
  }
  // Every other first entry of a connection is in the root directory. See get_handle_generation.
  if (!context.state.handle_generation.GetValue()) {
    CO_TRY(co_await context.file_system.GetAttributes(fs::kRootInode));
  }
  fs::Attributes attributes =
      CO_TRY(co_await context.file_system.Lookup(request.inode, key.name)).attributes;
  const bool is_directory = S_ISDIR(attributes.status.mode);
  if (is_directory) {
    // A path walk gives it an entry, whose placement NodeIdTable knows.
    co_await directories.LookUpDirectory(request.inode);
    attributes = CO_TRY(co_await context.file_system.GetAttributes(request.inode));
  }
  const InodePointer record = context.cache.GetRecord(request.node, Presence::kUnknown);
  attributes = CO_TRY(co_await context.cache.PrepareAttributes(record, attributes,
                                                               ReplyKind::kLookup, *request.call))
                   .attributes;
  if (is_directory && !context.policy.nodes.AddReference(request.node)) {
    co_return MakePosixError(ESTALE);
  }
  SendEntry(context, request, {key, record, attributes});
  co_return {};
}

}  // namespace wutong::fuse
