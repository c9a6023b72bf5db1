#pragma once

#include <array>
#include <cerrno>
#include <initializer_list>

#include "base/posix_errno.h"
#include "fs/file_system.h"
#include "fuse/device.h"
#include "runtime/event_loop.h"

namespace wutong::fuse {

// A request that was read from the kernel. It is in a list until it is answered. If it is answered
// early, because its caller was killed, its handler runs on, but makes no change that it has not
// made yet, and its reply is dropped.
class Request : public IntrusiveListHook {
 public:
  Request(int fd, const DeviceMessage& message, fs::InodeNumber inode)
      : header(message.header), inode(inode), arguments(message.arguments), fd_(fd) {}

  // Returns false if the kernel did not receive the reply.
  bool SendSegments(std::span<const iovec> segments) { return SendMessage(0, segments); }
  template <typename... Structs>
  bool SendReply(const Structs&... values) {
    const std::initializer_list<iovec> segments = {MakeSegment(values)...};
    return SendSegments(segments);
  }
  bool SendBytes(std::string_view bytes) { return SendSegments({{MakeByteSegment(bytes)}}); }
  void SendError(int posix_errno) {
    status.is_abandoned = true;
    SendMessage(-posix_errno, {});
  }

  const fuse_in_header header;
  const fs::InodeNumber inode;  // Of `header.nodeid`, which can be an alias.
  ArgumentReader arguments;     // Valid only until the handler first suspends.
  // The nodes of the directories whose kernel lock the caller holds.
  std::array<fs::InodeNumber, 2> locked_directories{};
  TimePoint start_time;
  fs::CallStatus status;
  bool is_abortable = true;
  bool is_stalled = false;

 private:
  bool SendMessage(int32_t code, std::span<const iovec> segments) {
    if (!is_linked()) return false;
    unlink();
    const int error = WriteMessage(fd_, header.unique, code, segments);
    // These two mean that the connection was aborted.
    if (error != 0 && error != ENOENT && error != ENODEV) {
      Log(LogLevel::kError, "FUSE reply failed: opcode={} inode={}: {}", header.opcode,
          header.nodeid, std::strerror(error));
    }
    return error == 0;
  }

  int fd_;
};

}  // namespace wutong::fuse
