#include "fuse_linux/procfs/blocked_call.h"

#include <climits>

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

std::string ReadThreadPath(ThreadId thread_id, uint64_t address) {
  // No read crosses a page boundary, beyond which the path's mapping may end.
  using Chunk = std::array<char, 256>;
  std::string path;
  while (path.size() < PATH_MAX) {
    const size_t size = sizeof(Chunk) - (address % sizeof(Chunk));
    const Chunk chunk = ReadThreadMemory<Chunk>(thread_id, address, size).value_or(Chunk());
    const std::string_view bytes(chunk.data(), size);
    path += bytes.substr(0, bytes.find('\0'));
    if (bytes.contains('\0')) break;
    address += size;
  }
  return path;
}

std::optional<iocb> ReadSubmittedRequest(ThreadId thread_id, const BlockedCall& submit,
                                         uint64_t index) {
  const auto address = ReadThreadMemory<uint64_t>(
      thread_id, submit.arguments[2] + index * submit.word_size, submit.word_size);
  return address ? ReadThreadMemory<iocb>(thread_id, *address) : std::nullopt;
}

}  // namespace wutong::fuse
