#include "host/socket_address.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <random>

namespace wutong::host {
namespace {

sockaddr_in ConvertToNative(const SocketAddress& address) {
  sockaddr_in native = {.sin_family = AF_INET, .sin_port = htons(address.port)};
  inet_pton(AF_INET, address.host.c_str(), &native.sin_addr);
  return native;
}

}  // namespace

std::vector<std::string> FormatSocketAddresses(const std::vector<SocketAddress>& addresses) {
  std::vector<std::string> texts;
  texts.reserve(addresses.size());
  for (const SocketAddress& address : addresses) texts.push_back(address.ToString());
  return texts;
}

Result<SocketAddress> ParseSocketAddress(std::string_view text, bool allows_wildcard) {
  const size_t colon = text.find(':');
  const std::string host(text.substr(0, colon));
  in_addr parsed_host{};
  uint32_t port = 0;
  if (colon == std::string_view::npos || inet_pton(AF_INET, host.c_str(), &parsed_host) != 1 ||
      (parsed_host.s_addr == INADDR_ANY && !allows_wildcard) ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port == 0 || port > 65533) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} is not an IPv4 address with a port from 1 to 65533, such as "
                     "\"10.0.0.1:7400\"",
                     text);
  }
  return SocketAddress{host, static_cast<uint16_t>(port)};
}

Result<real_runtime::OwnedDescriptor> BindStreamSocket(const SocketAddress& address) {
  real_runtime::OwnedDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  sockaddr_in native = ConvertToNative(address);
  if (setsockopt(descriptor.Get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) !=
          0 ||
      bind(descriptor.Get(), reinterpret_cast<sockaddr*>(&native), sizeof(native)) != 0) {
    return MakeSystemError("bind", address.ToString());
  }
  return descriptor;
}

Result<> CheckPortsAreFree(const SocketAddress& address, int port_count) {
  for (int offset = 0; offset < port_count; ++offset) {
    TRY(BindStreamSocket(address.AddToPort(offset)));
  }
  return {};
}

Result<std::string> FindSourceHost(const SocketAddress& destination) {
  const real_runtime::OwnedDescriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in native = ConvertToNative(destination);
  socklen_t size = sizeof(native);
  if (connect(probe.Get(), reinterpret_cast<sockaddr*>(&native), size) != 0 ||
      getsockname(probe.Get(), reinterpret_cast<sockaddr*>(&native), &size) != 0) {
    return MakeSystemError("find a route to", destination.host);
  }
  return inet_ntoa(native.sin_addr);
}

Result<std::vector<SocketAddress>> FindFreeLoopbackAddresses(const std::vector<int>& port_counts) {
  constexpr uint16_t kFirstPort = 17400;
  constexpr uint16_t kFirstEphemeralPort = 32768;
  std::random_device random;
  std::uniform_int_distribution octet(1, 254);
  SocketAddress next{fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random)),
                     kFirstPort};
  std::vector<SocketAddress> addresses;
  for (const int port_count : port_counts) {
    for (Result<> check; !(check = CheckPortsAreFree(next, port_count)); ++next.port) {
      if (next.port >= kFirstEphemeralPort) return std::unexpected(check.error());
    }
    addresses.push_back(next);
    next.port += port_count;
  }
  return addresses;
}

}  // namespace wutong::host
