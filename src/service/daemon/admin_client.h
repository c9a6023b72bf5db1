// Reaches the node process of this machine. A request and a response are one JSON object each.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <string>
#include <string_view>

#include "host/files.h"
#include "monitor/json.h"
#include "runtime/event_loop.h"

namespace wutong::daemon {

// In a node's runtime directory.
inline constexpr const char* kPidFile = "pid";
// Exists from the start of an orderly stop until the writes to open files are durable.
inline constexpr const char* kUnsavedWritesFile = "unsaved-writes";
inline constexpr const char* kLogFile = "log";
inline constexpr const char* kAdminSocketFile = "admin.sock";

// The time that the command "synchronize" gives a node to save its open files.
inline constexpr Duration kFinalFlushTimeout = 3s;

// Sends {"command": command} with the fields of `arguments`. Returns the node's result or error. A
// binary result can be truncated if the node exits.
Result<monitor::Json> CallNode(const host::Path& runtime_directory, std::string_view command,
                               monitor::Json arguments = monitor::Json::object(),
                               Duration timeout = 15s);

Result<> RequestMount(const host::Path& runtime_directory, const host::Path& mount_point);

// Names the socket through a descriptor of its directory, because the kernel limits the path of a
// socket to 107 bytes.
struct AdminSocketAddress {
  static Result<AdminSocketAddress> Open(const host::Path& runtime_directory,
                                         std::string_view name = kAdminSocketFile);
  const sockaddr* Get() const { return reinterpret_cast<const sockaddr*>(&address); }

  real_runtime::OwnedDescriptor directory;
  sockaddr_un address{};
};

}  // namespace wutong::daemon
