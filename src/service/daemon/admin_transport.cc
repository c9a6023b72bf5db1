#include "daemon/admin_transport.h"

#include <fmt/format.h>

namespace wutong::daemon {
namespace {

Result<real_runtime::OwnedDescriptor> SendRequest(const host::Path& runtime_directory,
                                                  const std::string& request,
                                                  std::optional<Duration> timeout) {
  const AdminSocketAddress address = TRY(AdminSocketAddress::Open(runtime_directory));
  real_runtime::OwnedDescriptor connection(
      socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | (timeout ? 0 : SOCK_NONBLOCK), 0));
  if (timeout) {
    const timeval native_timeout{*timeout / 1s, *timeout % 1s / 1us};
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
      setsockopt(connection.Get(), SOL_SOCKET, option, &native_timeout, sizeof(native_timeout));
    }
  }
  if (connect(connection.Get(), address.Get(), sizeof(address.address)) != 0 ||
      send(connection.Get(), request.data(), request.size(), MSG_NOSIGNAL) != std::ssize(request) ||
      shutdown(connection.Get(), SHUT_WR) != 0) {
    return host::MakeSystemError("reach the node process at", runtime_directory / kAdminSocketFile);
  }
  return connection;
}

}  // namespace

Result<real_runtime::OwnedDescriptor> SendAdminRequest(const host::Path& runtime_directory,
                                                       std::string_view command,
                                                       monitor::Json arguments,
                                                       std::optional<Duration> timeout) {
  arguments["command"] = command;
  auto connection = SendRequest(runtime_directory, monitor::FormatJson(arguments), timeout);
  // The kNotFound of an absent socket would mean that the node lacks what the request names.
  if (!connection) return std::unexpected(Error{ErrorCode::kIo, connection.error().message});
  return connection;
}

Result<monitor::Json> ParseAdminResponse(const host::Path& runtime_directory,
                                         const std::string& text, std::optional<Duration> timeout) {
  if (text.starts_with('\0')) return monitor::Json::binary({text.begin() + 1, text.end()});
  monitor::Json response = monitor::Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!response.is_object()) {
    return MakeError(ErrorCode::kTimeout, "the node process of {:?} has exited{}",
                     runtime_directory.string(),
                     timeout ? fmt::format(", or did not answer within {} s", *timeout / 1s) : "");
  }
  if (response.contains("result")) return std::move(response["result"]);
  Error error{response.value("code", ErrorCode::kIo), response.value("error", "")};
  if (error.message.starts_with("unknown command")) {
    error.message += ": the node runs an earlier release; restart it with this one";
  }
  return std::unexpected(std::move(error));
}

}  // namespace wutong::daemon
