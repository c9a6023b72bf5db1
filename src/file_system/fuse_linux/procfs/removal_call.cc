#include "fuse_linux/procfs/removal_call.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse_linux/procfs/blocked_call.h"

namespace wutong::fuse {
namespace {

constexpr CallNumbers kRemovalCalls[] = {
#ifdef SYS_rmdir
    MakeNativeCall(SYS_rmdir), MakeNativeCall(SYS_rename),
#endif
    MakeNativeCall(SYS_unlinkat), MakeNativeCall(SYS_renameat), MakeNativeCall(SYS_renameat2)};

// Returns 0 if `call` removes no directory.
uint64_t GetPathAddress(const BlockedCall& call) {
  switch (call.native_number) {
#ifdef SYS_rmdir
    case SYS_rmdir:
      return call.arguments[0];
    case SYS_rename:
      return call.arguments[1];
#endif
    case SYS_unlinkat:
      return (call.arguments[2] & AT_REMOVEDIR) != 0 ? call.arguments[1] : 0;
    case SYS_renameat:
      return call.arguments[3];
    case SYS_renameat2:
      return static_cast<uint32_t>(call.arguments[4]) == 0 ? call.arguments[3] : 0;
    default:
      return 0;
  }
}

}  // namespace

std::optional<std::string> ReadRemovedPath(ThreadId thread_id) {
  const std::optional<BlockedCall> call = ReadBlockedCall(thread_id, kRemovalCalls);
  if (!call) return std::nullopt;
  return ReadThreadPath(thread_id, GetPathAddress(*call));
}

std::optional<std::string> ReadRemovedName(ThreadId thread_id) {
  std::optional<std::string> path = ReadRemovedPath(thread_id);
  if (!path) return std::nullopt;
  path->erase(path->find_last_not_of('/') + 1);
  return path->substr(path->rfind('/') + 1);
}

}  // namespace wutong::fuse
