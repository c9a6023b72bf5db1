#include "fuse/write_call.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <fstream>
#include <sstream>

namespace wutong::fuse {
namespace {

constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, which is newer than Debian 12.

enum class CallKind : uint8_t {
  kUnknown,
  kBuffer,
  kVector,
  kVectorWithFlags,
  kCopy,
  kTruncate,
  kSubmit,
  kRing,
};

struct CallNumbers {
  CallKind kind;
  int native_number;
  int i386_number;
};

// /proc does not show the ABI of a call. No number of one column writes or truncates a file in the
// ABI of the other.
constexpr CallNumbers kCallNumbers[] = {
    {CallKind::kBuffer, SYS_write, 4},
    {CallKind::kBuffer, SYS_pwrite64, 181},
    {CallKind::kVector, SYS_writev, 146},
    {CallKind::kVector, SYS_pwritev, 334},
    {CallKind::kVectorWithFlags, SYS_pwritev2, 379},
    {CallKind::kCopy, SYS_sendfile, 187},
    {CallKind::kCopy, SYS_sendfile, 239},
    {CallKind::kCopy, SYS_splice, 313},
    {CallKind::kCopy, SYS_copy_file_range, 377},
    {CallKind::kTruncate, SYS_ftruncate, 93},
    {CallKind::kTruncate, SYS_ftruncate, 194},
    {CallKind::kSubmit, SYS_io_submit, 248},
    {CallKind::kRing, SYS_io_uring_enter, 426},
};

struct BlockedCall {
  CallKind kind = CallKind::kUnknown;
  size_t word_size = sizeof(uint64_t);
  std::array<uint64_t, 6> arguments{};
};

std::optional<BlockedCall> ReadBlockedCall(ThreadId thread_id) {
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
  for (const CallNumbers& numbers : kCallNumbers) {
    if (number == numbers.native_number) return BlockedCall{numbers.kind, 8, call.arguments};
#ifdef __x86_64__
    if (number == numbers.i386_number) return BlockedCall{numbers.kind, 4, call.arguments};
#endif
  }
  return call;
}

WriteCall ParseWriteFlags(uint64_t flags) {
  if ((flags & RWF_APPEND) != 0) return WriteCall::kAppend;
  return (flags & kNoAppendFlag) != 0 ? WriteCall::kPositioned : WriteCall::kWrite;
}

template <typename T>
std::optional<T> ReadThreadMemory(ThreadId thread_id, uint64_t address, size_t size = sizeof(T)) {
  T value{};
  const iovec local{&value, size};
  const iovec remote{std::bit_cast<void*>(address), size};
  const ssize_t count = process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0);
  return std::cmp_equal(count, size) ? std::optional(value) : std::nullopt;
}

// Nothing shows which request of io_submit(2) is running, so all of its writes must agree.
WriteCall ReadSubmittedWrites(ThreadId thread_id, const BlockedCall& submit) {
  std::optional<WriteCall> common_call;
  for (uint64_t index = 0; index < submit.arguments[1]; ++index) {
    const auto address = ReadThreadMemory<uint64_t>(
        thread_id, submit.arguments[2] + index * submit.word_size, submit.word_size);
    const auto request = address ? ReadThreadMemory<iocb>(thread_id, *address) : std::nullopt;
    if (!request) return WriteCall::kAsynchronous;
    if (request->aio_lio_opcode != IOCB_CMD_PWRITE && request->aio_lio_opcode != IOCB_CMD_PWRITEV) {
      continue;
    }
    const WriteCall call = ParseWriteFlags(request->aio_rw_flags);
    if (std::exchange(common_call, call).value_or(call) != call) return WriteCall::kAsynchronous;
  }
  return common_call.value_or(WriteCall::kAsynchronous);
}

}  // namespace

std::optional<WriteCall> ReadWriteCall(ThreadId thread_id) {
  const std::optional<BlockedCall> call = ReadBlockedCall(thread_id);
  if (!call) return std::nullopt;
  if (call->kind == CallKind::kRing) {
    std::string text;
    std::getline(std::ifstream(fmt::format("/proc/{}/stack", std::to_underlying(thread_id))), text,
                 '\0');
    return text.contains("_ftruncate+") ? WriteCall::kTruncate : WriteCall::kAsynchronous;
  }
  if (call->kind == CallKind::kTruncate) return WriteCall::kTruncate;
  if (call->kind == CallKind::kVectorWithFlags) return ParseWriteFlags(call->arguments[5]);
  if (call->kind == CallKind::kSubmit) return ReadSubmittedWrites(thread_id, *call);
  return call->kind == CallKind::kUnknown ? WriteCall::kUnknown : WriteCall::kWrite;
}

std::optional<WriteSize> ReadWriteSize(ThreadId thread_id) {
  const std::optional<BlockedCall> call = ReadBlockedCall(thread_id);
  if (!call) return std::nullopt;
  const uint64_t count = call->arguments[2];
  if (call->kind == CallKind::kBuffer) return WriteSize{count, 1};
  if (call->kind != CallKind::kVector && call->kind != CallKind::kVectorWithFlags) {
    return WriteSize{};
  }
  WriteSize size{.segment_count = std::min<uint64_t>(count, IOV_MAX)};
  for (uint64_t index = 0; index < size.segment_count; ++index) {
    const uint64_t length_address = call->arguments[1] + (((2 * index) + 1) * call->word_size);
    const auto length = ReadThreadMemory<uint64_t>(thread_id, length_address, call->word_size);
    if (!length) return WriteSize{};
    size.byte_count += *length;
  }
  return size;
}

}  // namespace wutong::fuse
