// Reads the arguments of the system call in which a thread waits for a reply. These reads can
// block, so they must not run on the event loop.
#pragma once

#include <linux/aio_abi.h>
#include <sys/uio.h>

#include <array>
#include <bit>
#include <optional>
#include <span>
#include <string>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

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

struct BlockedCall {
  CallKind kind = CallKind::kUnknown;
  size_t word_size = sizeof(uint64_t);
  std::array<uint64_t, 6> arguments{};
  int native_number = -1;
};

// Returns nullopt while the thread is runnable.
std::optional<BlockedCall> ReadBlockedCall(ThreadId thread_id,
                                           std::span<const CallNumbers> known_calls);
// `submit` is a call of io_submit(2).
std::optional<iocb> ReadSubmittedRequest(ThreadId thread_id, const BlockedCall& submit,
                                         uint64_t index);

// Returns the string at `address`, as far as it is readable. Stops after about PATH_MAX bytes.
std::string ReadThreadPath(ThreadId thread_id, uint64_t address);

// The i386 numbers equal those of unrelated native calls.
constexpr CallNumbers MakeNativeCall(int number) { return {CallKind::kUnknown, number, number}; }

template <typename T>
std::optional<T> ReadThreadMemory(ThreadId thread_id, uint64_t address, size_t size = sizeof(T)) {
  T value{};
  const iovec local{&value, size};
  const iovec remote{std::bit_cast<void*>(address), size};
  const ssize_t count = process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0);
  return std::cmp_equal(count, size) ? std::optional(value) : std::nullopt;
}

}  // namespace wutong::fuse
