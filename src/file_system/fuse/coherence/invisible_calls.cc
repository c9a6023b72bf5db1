#include "fuse/coherence/invisible_calls.h"

#include <sys/stat.h>

#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

// The next holder of the lock can wait for a request that waits for the proof.
constexpr Duration kProbeTimeout = 5s;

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

std::optional<FuseNodeId> InvisibleCalls::BeginRequest(const Request& request) {
  const FuseNodeId node = FindLockedNode(request);
  MarkApplied(node);
  const InodePointer record = context_.policy.inodes.FindRecord(node);
  if (!record) return std::nullopt;
  for (const CallPointer& call : record->ListCalls(KernelInode::Effect::kRestoresCopy)) {
    if (call->locked_node == node) CallTable::RecordInodeUnlock(*call, context_.loop.GetTime());
  }
  if ((request.header.opcode != FUSE_SETATTR && request.header.opcode != FUSE_LINK) ||
      !S_ISREG(record->GetAttributes().status.mode)) {
    return std::nullopt;
  }
  request.call->locked_node = node;
  if (request.call->thread_id != ThreadId::kInvisible) return std::nullopt;
  request.call->awaits_inode_lock = true;
  calls_[node] = request.call;
  return node;
}

void InvisibleCalls::EndRequest(FuseNodeId node, CallPointer call) {
  probes_.Spawn(ProbeInodeLock(node, std::move(call)));
}

Task<> InvisibleCalls::ProbeInodeLock(FuseNodeId node, CallPointer call) {
  co_await RunWithTimeout(
      context_.kernel.ProbeInodeLock(node, ThreadId::kInvisible, /*serial_number=*/0),
      kProbeTimeout);
  if (const auto latest = calls_.find(node); latest != calls_.end() && latest->second == call) {
    MarkApplied(node);
  }
}

void InvisibleCalls::MarkApplied(FuseNodeId node) {
  if (const auto item = calls_.extract(node)) {
    CallTable::RecordInodeUnlock(*item.mapped(), context_.loop.GetTime());
  }
}

}  // namespace wutong::fuse
