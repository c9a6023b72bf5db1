#include "fuse/write_call.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>
#include <sstream>

namespace wutong::fuse {
namespace {

constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, which is newer than Debian 12.
constexpr int kCallsWithoutFlags[] = {SYS_write,    SYS_writev, SYS_pwrite64,       SYS_pwritev,
                                      SYS_sendfile, SYS_splice, SYS_copy_file_range};

WriteCall ParseWriteFlags(uint64_t flags) {
  if ((flags & RWF_APPEND) != 0) return WriteCall::kAppend;
  return (flags & kNoAppendFlag) != 0 ? WriteCall::kPositioned : WriteCall::kWrite;
}

template <typename T>
std::optional<T> ReadThreadMemory(ThreadId thread_id, uint64_t address) {
  T value{};
  const iovec local{&value, sizeof(T)};
  const iovec remote{std::bit_cast<void*>(address), sizeof(T)};
  const ssize_t size = process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0);
  return size == sizeof(T) ? std::optional(value) : std::nullopt;
}

// Nothing shows which request of io_submit(2) is running, so all of its writes must agree.
WriteCall ReadSubmittedWrites(ThreadId thread_id, uint64_t request_count, uint64_t array_address) {
  std::optional<WriteCall> common_call;
  for (uint64_t index = 0; index < request_count; ++index) {
    const std::optional<iocb> request =
        ReadThreadMemory<uint64_t>(thread_id, array_address + index * sizeof(uint64_t))
            .and_then(std::bind_front(ReadThreadMemory<iocb>, thread_id));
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
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/syscall", std::to_underlying(thread_id))), text);
  if (text == "running") return std::nullopt;
  int number = -1;
  std::array<uint64_t, 6> arguments{};
  uint64_t stack_pointer = 0;
  std::istringstream fields(text);
  fields >> number >> std::hex;
  for (uint64_t& argument : arguments) fields >> argument;
  fields >> stack_pointer;
  if (text.empty()) return WriteCall::kUnknown;
  // A worker thread of io_uring has no stack, and shows the call of the thread that created it.
  if (stack_pointer == 0 || number == SYS_io_uring_enter) {
    std::getline(std::ifstream(fmt::format("/proc/{}/stack", std::to_underlying(thread_id))), text,
                 '\0');
    return text.contains("_ftruncate+") ? WriteCall::kTruncate : WriteCall::kAsynchronous;
  }
  if (number == SYS_ftruncate) return WriteCall::kTruncate;
  if (number == SYS_pwritev2) return ParseWriteFlags(arguments[5]);
  if (number == SYS_io_submit) return ReadSubmittedWrites(thread_id, arguments[1], arguments[2]);
  return std::ranges::count(kCallsWithoutFlags, number) > 0 ? WriteCall::kWrite
                                                            : WriteCall::kUnknown;
}

}  // namespace wutong::fuse
