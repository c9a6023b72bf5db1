// Reaches the node process of this machine. A request and a response are one JSON object each.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <map>
#include <string>
#include <string_view>

#include "host/files.h"
#include "monitor/json.h"
#include "runtime/event_loop.h"

namespace wutong {

// In a node's runtime directory.
inline constexpr const char* kPidFile = "pid";
inline constexpr const char* kLogFile = "log";
inline constexpr const char* kAdminSocketFile = "admin.sock";

// The source of a mount, in the mount table, is this prefix and its node's runtime directory.
inline constexpr std::string_view kMountSourcePrefix = "wutong:";

struct MountEntry {
  Path mount_point;
  Path runtime_directory;
  bool allows_other_users = false;
  Path relative_path;  // From FindMount: the rest of its argument, unresolved.
};

using MountTable = std::map<Path, MountEntry>;

// Returns the Wutong mounts by mount point.
Result<MountTable> ListMounts();

// Finds the Wutong mount that contains `path`, without accessing that mount, which may be stalled.
// Fails with kNotFound.
Result<MountEntry> FindMount(const Path& path);

// Sends {"command": command} with the fields of `arguments`. Returns the node's result or error.
Result<Json> CallNode(const Path& runtime_directory, std::string_view command,
                      Json arguments = Json::object(), Duration timeout = 15s);

// Names the socket through a descriptor of its directory, because the kernel limits the path of a
// socket to 107 bytes.
struct AdminSocketAddress {
  static Result<AdminSocketAddress> Open(const Path& runtime_directory);
  const sockaddr* Get() const { return reinterpret_cast<const sockaddr*>(&address); }

  OwnedDescriptor directory;
  sockaddr_un address{};
};

}  // namespace wutong
