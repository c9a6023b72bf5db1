#pragma once

#include <cerrno>
#include <initializer_list>

#include "base/posix_errno.h"
#include "fs/caller.h"
#include "fuse/kernel_connection.h"
#include "fuse/message.h"

namespace wutong::fuse {

// A request that was read from the kernel. It is in a list until it is answered. If it is answered
// early, because its caller was killed, its handler runs on, but makes no change that it has not
// made yet, and its reply is dropped.
class Request : public IntrusiveListHook {
 public:
  Request(KernelConnection& kernel, DeviceMessage message, fs::InodeNumber inode, CallPointer call,
          TimePoint start_time)
      : header(message.header),
        node{header.nodeid},
        inode(inode),
        call(std::move(call)),
        start_time(start_time),
        argument_bytes(std::move(message.argument_bytes)),
        write_data(std::move(message.write_data)),
        caller{header.uid, header.gid},
        alive_time(message.read_time),
        kernel_(kernel) {}
  Request(const Request&) = delete;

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
    SendMessage(posix_errno, {});
  }
  // Returns whether the request was unanswered. The caller must then send its reply.
  bool MarkAnswered() {
    if (!is_linked()) return false;
    unlink();
    CallTable::RecordAnswer(*call, start_time);
    return true;
  }
  void RecordCallerAlive(TimePoint time) { alive_time = std::max(alive_time, time); }

  const fuse_in_header header;
  const FuseNodeId node;
  const fs::InodeNumber inode;  // Of `node`.
  const CallPointer call;
  const TimePoint start_time;
  const ArgumentBytes argument_bytes;
  ArgumentReader arguments{{argument_bytes.data(), argument_bytes.size()}};
  Buffer write_data;
  fs::Caller caller;
  fs::CallStatus status{.caller = &caller};
  std::vector<EntryKey> changed_keys;     // The names that it may add, remove or replace.
  fs::InodeNumber named_inode = 0;        // Of the name that a creation or LINK has added.
  fs::InodeNumber aliased_directory = 0;  // Set if a private alias may replace its entry.
  std::string lookup_name;                // Of a LOOKUP.
  bool is_abortable = true;
  bool forbids_timeout = false;  // Of a GETATTR. See CreatePrefetcher.
  TimePoint alive_time;          // The caller had not been killed by then.

 private:
  bool SendMessage(int posix_errno, std::span<const iovec> segments) {
    return MarkAnswered() && kernel_.SendReply(header.unique, posix_errno, segments);
  }

  KernelConnection& kernel_;
};

}  // namespace wutong::fuse
