#include "monitor/http_server.h"

#include <absl/strings/ascii.h>
#include <sys/socket.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "real_runtime/descriptor_watcher.h"
#include "real_runtime/stream_output.h"

namespace wutong::monitor {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxRequestSize = 8192;
constexpr size_t kMaxConnectionCount = 64;
constexpr Duration kTransferTimeout = 10s;

using RequestParser = http::request_parser<http::empty_body>;

// Returns the status of the refusal, or `ok` once `parser` holds a header.
Task<http::status> ReceiveHeader(real_runtime::DescriptorWatcher& watcher, int descriptor,
                                 RequestParser& parser) {
  std::string input(kMaxRequestSize, '\0');
  size_t parsed_size = 0;
  for (size_t size = 0; size < input.size();) {
    co_await watcher.WaitUntilReadable();
    const ssize_t added_size = recv(descriptor, input.data() + size, input.size() - size, 0);
    if (added_size < 0 && errno == EAGAIN) continue;
    if (added_size <= 0) co_return http::status::bad_request;
    size += added_size;
    boost::system::error_code error;
    parsed_size +=
        parser.put(boost::asio::buffer(input.data() + parsed_size, size - parsed_size), error);
    if (!error) co_return http::status::ok;
    if (error == http::error::header_limit) break;
    if (error != http::error::need_more) co_return http::status::bad_request;
  }
  co_return http::status::request_header_fields_too_large;
}

HttpRequest ConvertRequest(const RequestParser::value_type& message) {
  const std::string target(message.target());
  const std::string host(message[http::field::host]);
  const size_t port_offset = host.starts_with('[') ? host.find(']') + 1 : host.find(':');
  return {target.substr(0, target.find('?')), absl::AsciiStrToLower(host.substr(0, port_offset)),
          std::string(message[http::field::authorization])};
}

std::string FormatHeader(const HttpResponse& response) {
  return fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n"
      "Allow: GET, HEAD\r\nCache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n"
      "Cross-Origin-Resource-Policy: same-origin\r\n"
      "Content-Security-Policy: default-src 'none'; script-src 'self'; style-src 'self'; "
      "connect-src 'self'; img-src data:; frame-ancestors 'none'; "
      "require-trusted-types-for 'script'\r\n\r\n",
      response.status, std::string(http::obsolete_reason(http::int_to_status(response.status))),
      response.content_type, response.body.size());
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(real_runtime::RealEventLoop& loop,
                                                      const host::SocketAddress& address,
                                                      Handler handler) {
  real_runtime::OwnedDescriptor listener = TRY(host::BindStreamSocket(address));
  if (listen(listener.Get(), SOMAXCONN) != 0) {
    return host::MakeSystemError("listen on", address.ToString());
  }
  return std::unique_ptr<HttpServer>(new HttpServer(loop, std::move(listener), std::move(handler)));
}

HttpServer::HttpServer(real_runtime::RealEventLoop& loop, real_runtime::OwnedDescriptor listener,
                       Handler handler)
    : loop_(loop), listener_(std::move(listener)), handler_(std::move(handler)), scope_(loop) {
  scope_.Spawn(AcceptConnections());
}

Task<> HttpServer::AcceptConnections() {
  // Bounds the share of the loop that a flood of requests takes from file operations.
  constexpr Duration kAcceptInterval = 5ms;
  real_runtime::DescriptorWatcher watcher(loop_, listener_.Get());
  for (;; co_await Sleep(kAcceptInterval)) {
    co_await watcher.WaitUntilReadable();
    real_runtime::OwnedDescriptor connection(
        accept4(listener_.Get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection) continue;
    connections_.remove_if([](const TaskScope& scope) { return scope.IsEmpty(); });
    if (connections_.size() == kMaxConnectionCount) connections_.pop_front();
    connections_.emplace_back(loop_).Spawn(ServeConnection(std::move(connection)));
  }
}

Task<> HttpServer::ServeConnection(real_runtime::OwnedDescriptor connection) {
  real_runtime::DescriptorWatcher watcher(loop_, connection.Get());
  RequestParser parser;
  http::status status =
      (co_await RunWithTimeout(ReceiveHeader(watcher, connection.Get(), parser), kTransferTimeout))
          .value_or(http::status::request_timeout);
  const http::verb method = parser.get().method();
  if (status == http::status::ok && method != http::verb::get && method != http::verb::head) {
    status = http::status::method_not_allowed;
  }
  HttpResponse response{std::to_underlying(status), std::string(http::obsolete_reason(status))};
  if (status == http::status::ok) response = co_await handler_(ConvertRequest(parser.get()));
  std::string output = FormatHeader(response);
  if (method != http::verb::head) output += response.body;
  co_await RunWithTimeout(real_runtime::SendAllBytes(watcher, connection.Get(), std::move(output)),
                          kTransferTimeout);
}

}  // namespace wutong::monitor
