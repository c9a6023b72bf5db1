#include "fuse_linux/procfs/write_call.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>

#include "fuse_linux/procfs/blocked_call.h"
#include "fuse_linux/procfs/proc_parsers.h"
#include "fuse_linux/procfs/proc_reader.h"

namespace wutong::fuse {
namespace {

constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, which is newer than Debian 12.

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

WriteCall ParseWriteFlags(uint64_t flags) {
  if ((flags & RWF_APPEND) != 0) return WriteCall::kAppend;
  return (flags & kNoAppendFlag) != 0 ? WriteCall::kPositioned : WriteCall::kWrite;
}

// Nothing shows which request of io_submit(2) is running, so all of its writes must agree.
WriteCall ReadSubmittedWrites(ThreadId thread_id, const BlockedCall& submit) {
  std::optional<WriteCall> common_call;
  for (uint64_t index = 0; index < submit.arguments[1]; ++index) {
    const std::optional<iocb> request = ReadSubmittedRequest(thread_id, submit, index);
    if (!request) return WriteCall::kAsynchronous;
    if (request->aio_lio_opcode != IOCB_CMD_PWRITE && request->aio_lio_opcode != IOCB_CMD_PWRITEV) {
      continue;
    }
    const WriteCall call = ParseWriteFlags(request->aio_rw_flags);
    if (std::exchange(common_call, call).value_or(call) != call) return WriteCall::kAsynchronous;
  }
  return common_call.value_or(WriteCall::kAsynchronous);
}

// A thread that is not exiting lacks an address space only if it is one of the kernel's.
bool IsKernelThread(ThreadId thread_id) {
  const std::string status = ReadThreadFile(thread_id, "status");
  return !status.empty() && !ThreadStatus(status).HasAddressSpace();
}

}  // namespace

std::optional<WriteCall> ReadWriteCall(ThreadId thread_id) {
  const std::optional<BlockedCall> call = ReadBlockedCall(thread_id, kCallNumbers);
  if (!call) return std::nullopt;
  // The loop driver and nfsd set no flag, and repeat no write.
  if ((call->kind == CallKind::kRing || call->kind == CallKind::kUnknown) &&
      IsKernelThread(thread_id)) {
    return WriteCall::kWrite;
  }
  if (call->kind == CallKind::kRing) {
    const std::string stack = ReadThreadFile(thread_id, "stack");
    return stack.contains("_ftruncate+") ? WriteCall::kTruncate : WriteCall::kAsynchronous;
  }
  if (call->kind == CallKind::kTruncate) return WriteCall::kTruncate;
  if (call->kind == CallKind::kVectorWithFlags) return ParseWriteFlags(call->arguments[5]);
  if (call->kind == CallKind::kSubmit) return ReadSubmittedWrites(thread_id, *call);
  return call->kind == CallKind::kUnknown ? WriteCall::kUnknown : WriteCall::kWrite;
}

std::optional<WriteSize> ReadWriteSize(ThreadId thread_id) {
  const std::optional<BlockedCall> call = ReadBlockedCall(thread_id, kCallNumbers);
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
