#include "host/socket_address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>
#include <sys/socket.h>

#include <algorithm>
#include <random>

namespace wutong::host {
namespace {

Result<sockaddr_in> ConvertToNative(const SocketAddress& address) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int status = getaddrinfo(address.host.c_str(), nullptr, &hints, &entries)) {
    return MakeError(ErrorCode::kUnavailable, "cannot resolve {:?} to an IPv4 address: {}",
                     address.host, gai_strerror(status));
  }
  sockaddr_in native = *reinterpret_cast<sockaddr_in*>(entries->ai_addr);
  freeaddrinfo(entries);
  // Debian's installer gives the machine's own name this address in /etc/hosts.
  if (native.sin_addr.s_addr == inet_addr("127.0.1.1") && !IsIpAddress(address.host)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} resolves to 127.0.1.1, which other machines cannot reach; remove that "
                     "line from /etc/hosts, or use an IP address",
                     address.host);
  }
  native.sin_port = htons(address.port);
  return native;
}

// The last label is not a number, so a mistyped IP address is not taken for a name.
bool IsHostName(const std::string& host) {
  const std::vector<std::string> labels = absl::StrSplit(host, '.');
  const auto is_label = [](const std::string& label) {
    return !label.empty() && label.size() <= 63 && label.front() != '-' && label.back() != '-' &&
           std::ranges::all_of(label, [](char character) {
             return absl::ascii_isalnum(character) || character == '-';
           });
  };
  return host.size() <= 253 && std::ranges::all_of(labels, is_label) &&
         !std::ranges::all_of(labels.back(), absl::ascii_isdigit);
}

}  // namespace

std::vector<std::string> FormatSocketAddresses(const std::vector<SocketAddress>& addresses) {
  std::vector<std::string> texts;
  texts.reserve(addresses.size());
  for (const SocketAddress& address : addresses) texts.push_back(address.ToString());
  return texts;
}

bool IsIpAddress(const std::string& host) {
  in_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1;
}

Result<SocketAddress> ResolveSocketAddress(const SocketAddress& address) {
  return SocketAddress{inet_ntoa(TRY(ConvertToNative(address)).sin_addr), address.port};
}

Result<SocketAddress> ParseSocketAddress(std::string_view text, bool allows_wildcard) {
  const size_t colon = text.find(':');
  const std::string host = absl::AsciiStrToLower(std::string(text.substr(0, colon)));
  uint32_t port = 0;
  if (colon == std::string_view::npos || (!IsIpAddress(host) && !IsHostName(host)) ||
      (host == "0.0.0.0" && !allows_wildcard) ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port == 0 || port > 65533) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "{:?} is not an IPv4 address or a host name with a port from 1 to 65533, such as "
        "\"10.0.0.1:7400\"",
        text);
  }
  return SocketAddress{host, static_cast<uint16_t>(port)};
}

Result<real_runtime::OwnedDescriptor> BindStreamSocket(const SocketAddress& address) {
  real_runtime::OwnedDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  sockaddr_in native = TRY(ConvertToNative(address));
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
  sockaddr_in native = TRY(ConvertToNative(destination));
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
