#include "daemon/admin_client.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <unistd.h>
#include <array>

#include "daemon/admin_transport.h"

namespace wutong::daemon {
Result<monitor::Json> CallNode(const host::Path& runtime_directory, std::string_view command,
                               monitor::Json arguments, Duration timeout) {
  const real_runtime::OwnedDescriptor connection =
      TRY(SendAdminRequest(runtime_directory, command, std::move(arguments), timeout));
  std::string text;
  std::array<char, 65536> chunk;
  while (true) {
    // With SO_RCVTIMEO, even a SIGSTOP and a SIGCONT make recv fail with EINTR.
    const ssize_t size = TEMP_FAILURE_RETRY(recv(connection.Get(), chunk.data(), chunk.size(), 0));
    if (size <= 0) break;
    text.append(chunk.data(), size);
  }
  return ParseAdminResponse(runtime_directory, text, timeout);
}

// JSON holds only UTF-8.
Result<> RequestMount(const host::Path& runtime_directory, const host::Path& mount_point) {
  TRY(CallNode(runtime_directory, "mount",
               {{"escaped_mount_point", absl::CEscape(mount_point.string())}}));
  return {};
}

Result<AdminSocketAddress> AdminSocketAddress::Open(const host::Path& runtime_directory,
                                                    std::string_view name) {
  AdminSocketAddress result{real_runtime::OwnedDescriptor(
      open(runtime_directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC))};
  if (!result.directory) return host::MakeSystemError("open runtime directory", runtime_directory);
  result.address.sun_family = AF_UNIX;
  fmt::format_to(result.address.sun_path, "/proc/self/fd/{}/{}", result.directory.Get(), name);
  return result;
}

}  // namespace wutong::daemon
