#include "fuse_linux/procfs/blocked_call.h"

#include <fstream>
#include <sstream>

namespace wutong::fuse {

std::optional<BlockedCall> ReadBlockedCall(ThreadId thread_id,
                                           std::span<const CallNumbers> known_calls) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/syscall", std::to_underlying(thread_id))), text);
  if (text == "running") return std::nullopt;
  BlockedCall call;
  if (text.empty()) return call;
  int number = -1;
  uint64_t stack_pointer = 0;
  std::istringstream fields(text);
  fields >> number >> std::hex;
  for (uint64_t& argument : call.arguments) fields >> argument;
  fields >> stack_pointer;
  // A worker thread of io_uring has no stack, and shows the call of the thread that created it.
  if (stack_pointer == 0) return BlockedCall{CallKind::kRing};
  for (const CallNumbers& numbers : known_calls) {
    if (number == numbers.native_number)
      return BlockedCall{numbers.kind, 8, call.arguments, numbers.native_number};
#ifdef __x86_64__
    if (number == numbers.i386_number)
      return BlockedCall{numbers.kind, 4, call.arguments, numbers.native_number};
#endif
  }
  return call;
}

std::optional<iocb> ReadSubmittedRequest(ThreadId thread_id, const BlockedCall& submit,
                                         uint64_t index) {
  const auto address = ReadThreadMemory<uint64_t>(
      thread_id, submit.arguments[2] + index * submit.word_size, submit.word_size);
  return address ? ReadThreadMemory<iocb>(thread_id, *address) : std::nullopt;
}

}  // namespace wutong::fuse
