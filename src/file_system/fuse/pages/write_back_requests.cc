#include "fuse/pages/write_back_requests.h"

#include <sys/stat.h>

namespace wutong::fuse {
namespace {

constexpr uint64_t kHandle = UINT64_MAX - 1;

}  // namespace

bool AnswerWriteBackRequest(HandlerContext& context, const DeviceMessage& message) {
  const fuse_in_header& header = message.header;
  KernelConnection& kernel = context.kernel;
  switch (header.opcode) {
    case FUSE_FSYNC:
    case FUSE_FLUSH:
    case FUSE_RELEASE:
      if (message.GetArguments().ReadStruct<uint64_t>() != kHandle) return false;
      if (const InodePointer record = context.policy.inodes.FindRecord(FuseNodeId{header.nodeid});
          header.opcode == FUSE_RELEASE &&
          (!record || CacheCoordinator::MayHaveManyPages(*record))) {
        context.cache.ReleaseLargeFile(FuseNodeId{header.nodeid}, header.unique);
      } else {
        kernel.SendReply(header.unique, 0, {});
      }
      return true;
    case FUSE_OPEN: {
      if (!kernel.IsWriteBackThread(header.pid)) return false;
      const fuse_open_out reply{.fh = kHandle, .open_flags = FOPEN_KEEP_CACHE | FOPEN_NOFLUSH};
      kernel.SendReply(header.unique, 0, {{MakeSegment(reply)}});
      return true;
    }
    // A permission check, which the node's capabilities pass. New attributes would make the kernel
    // drop the pages, so the invalidation has it discard this reply.
    case FUSE_GETATTR: {
      if (!kernel.IsWriteBackThread(header.pid)) return false;
      const FuseNodeId node{header.nodeid};
      const bool exists_in_kernel = kernel.InvalidateAttributes(node);
      if (const InodePointer record = context.policy.inodes.FindRecord(node)) {
        record->RecordInvalidation(exists_in_kernel);
      }
      const uint32_t type = node == FuseNodeId::kRoot ? S_IFDIR : S_IFREG;
      const fuse_attr_out reply{.attr = {.mode = type}};
      kernel.SendReply(header.unique, 0, {{MakeSegment(reply)}});
      return true;
    }
    default:
      return false;
  }
}

}  // namespace wutong::fuse
