#include "fuse/coherence/inode_lock_order.h"

#include <sys/stat.h>

namespace wutong::fuse {
namespace {

// Returns kNone unless the kernel sends `request` only under the exclusive lock of a file.
FuseNodeId FindLockedNode(const Request& request) {
  ArgumentReader arguments = request.arguments;
  switch (request.header.opcode) {
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
    case FUSE_FALLOCATE:
    case FUSE_FSYNC:
      return request.node;
    case FUSE_LINK:
      return FuseNodeId{arguments.ReadStruct<fuse_link_in>().oldnodeid};
    case FUSE_WRITE:
      return (arguments.ReadStruct<fuse_write_in>().write_flags & FUSE_WRITE_CACHE) == 0
                 ? request.node
                 : FuseNodeId::kNone;
    default:
      return FuseNodeId::kNone;
  }
}

}  // namespace

void RecordInodeLockHolder(HandlerContext& context, const Request& request) {
  const FuseNodeId node = FindLockedNode(request);
  const InodePointer record = context.policy.inodes.FindRecord(node);
  if (!record) return;
  for (const CallPointer& call : record->ListCalls(KernelInode::Effect::kRestoresCopy)) {
    if (call->locked_node == node) CallTable::MarkApplied(*call, context.loop.GetTime());
  }
  if ((request.header.opcode == FUSE_SETATTR || request.header.opcode == FUSE_LINK) &&
      S_ISREG(record->GetAttributes().status.mode)) {
    request.call->locked_node = node;
  }
}

}  // namespace wutong::fuse
