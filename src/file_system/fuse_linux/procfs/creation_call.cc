#include "fuse_linux/procfs/creation_call.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse_linux/procfs/blocked_call.h"

namespace wutong::fuse {
namespace {

constexpr CallNumbers kCreationCalls[] = {
#ifdef SYS_open
    MakeNativeCall(SYS_open),     MakeNativeCall(SYS_creat),   MakeNativeCall(SYS_rename),
#endif
    MakeNativeCall(SYS_openat),   MakeNativeCall(SYS_openat2), MakeNativeCall(SYS_renameat),
    MakeNativeCall(SYS_renameat2)};

// Returns 0 if `call` adds no name.
uint64_t FindPathAddress(ThreadId thread_id, const BlockedCall& call) {
  const auto select_creation = [](uint64_t address, uint64_t flags) {
    return (flags & O_CREAT) != 0 ? address : 0;
  };
  switch (call.native_number) {
#ifdef SYS_open
    case SYS_open:
      return select_creation(call.arguments[0], call.arguments[1]);
    case SYS_creat:
      return call.arguments[0];
    case SYS_rename:
      return call.arguments[1];
#endif
    case SYS_openat:
      return select_creation(call.arguments[1], call.arguments[2]);
    case SYS_openat2:  // The flags are the first field of `open_how`.
      return select_creation(call.arguments[1],
                             ReadThreadMemory<uint64_t>(thread_id, call.arguments[2]).value_or(0));
    case SYS_renameat:
    case SYS_renameat2:
      return call.arguments[3];
    default:
      return 0;
  }
}

}  // namespace

std::optional<std::string> ReadCreatedPath(ThreadId thread_id) {
  const std::optional<BlockedCall> call = ReadBlockedCall(thread_id, kCreationCalls);
  if (!call) return std::nullopt;
  const uint64_t address = FindPathAddress(thread_id, *call);
  return address == 0 ? "" : ReadThreadPath(thread_id, address);
}

}  // namespace wutong::fuse
