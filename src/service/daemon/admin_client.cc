#include "daemon/admin_client.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <unistd.h>
#include <array>

namespace wutong::daemon {
namespace {

Result<real_runtime::OwnedDescriptor> SendRequest(const host::Path& runtime_directory,
                                                  const std::string& request, Duration timeout) {
  const AdminSocketAddress address = TRY(AdminSocketAddress::Open(runtime_directory));
  real_runtime::OwnedDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval native_timeout{timeout / 1s, timeout % 1s / 1us};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(connection.Get(), SOL_SOCKET, option, &native_timeout, sizeof(native_timeout));
  }
  if (connect(connection.Get(), address.Get(), sizeof(address.address)) != 0 ||
      send(connection.Get(), request.data(), request.size(), MSG_NOSIGNAL) != std::ssize(request) ||
      shutdown(connection.Get(), SHUT_WR) != 0) {
    return host::MakeSystemError("reach the node process at", runtime_directory / kAdminSocketFile);
  }
  return connection;
}

}  // namespace

Result<monitor::Json> CallNode(const host::Path& runtime_directory, std::string_view command,
                               monitor::Json arguments, Duration timeout) {
  arguments["command"] = command;
  const auto connection = SendRequest(runtime_directory, monitor::FormatJson(arguments), timeout);
  // The kNotFound of an absent socket would mean that the node lacks what the request names.
  if (!connection) return std::unexpected(Error{ErrorCode::kIo, connection.error().message});
  std::string text;
  std::array<char, 65536> chunk;
  while (true) {
    // With SO_RCVTIMEO, even a SIGSTOP and a SIGCONT make recv fail with EINTR.
    const ssize_t size = TEMP_FAILURE_RETRY(recv(connection->Get(), chunk.data(), chunk.size(), 0));
    if (size <= 0) break;
    text.append(chunk.data(), size);
  }
  if (text.starts_with('\0')) return monitor::Json::binary({text.begin() + 1, text.end()});
  monitor::Json response = monitor::Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!response.is_object()) {
    return MakeError(ErrorCode::kTimeout,
                     "the node process of {:?} has exited, or did not answer within {} s",
                     runtime_directory.string(), timeout / 1s);
  }
  if (response.contains("result")) return std::move(response["result"]);
  Error error{response.value("code", ErrorCode::kIo), response.value("error", "")};
  if (error.message.starts_with("unknown command")) {
    error.message += ": the node runs an earlier release; restart it with this one";
  }
  return std::unexpected(std::move(error));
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
