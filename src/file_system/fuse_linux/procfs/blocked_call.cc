#include "fuse_linux/procfs/blocked_call.h"

#include "fuse_linux/procfs/proc_parsers.h"
#include "fuse_linux/procfs/proc_reader.h"

namespace wutong::fuse {

std::optional<BlockedCall> ReadBlockedCall(ThreadId thread_id,
                                           std::span<const CallNumbers> known_calls) {
  const std::string text = ReadThreadFile(thread_id, "syscall");
  if (text.empty()) return BlockedCall();
  const std::optional<CallRegisters> call = ParseCallRegisters(text);
  if (!call) return std::nullopt;
  // A worker thread of io_uring has no stack, and shows the call of the thread that created it.
  if (call->stack_pointer == 0) return BlockedCall{CallKind::kRing};
  for (const CallNumbers& numbers : known_calls) {
    if (call->number == numbers.native_number)
      return BlockedCall{numbers.kind, 8, call->arguments, numbers.native_number};
#ifdef __x86_64__
    if (call->number == numbers.i386_number)
      return BlockedCall{numbers.kind, 4, call->arguments, numbers.native_number};
#endif
  }
  return BlockedCall{.arguments = call->arguments};
}

std::optional<iocb> ReadSubmittedRequest(ThreadId thread_id, const BlockedCall& submit,
                                         uint64_t index) {
  const auto address = ReadThreadMemory<uint64_t>(
      thread_id, submit.arguments[2] + index * submit.word_size, submit.word_size);
  return address ? ReadThreadMemory<iocb>(thread_id, *address) : std::nullopt;
}

}  // namespace wutong::fuse
