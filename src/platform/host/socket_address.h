#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "host/files.h"

namespace wutong::host {

struct SocketAddress {
  std::string host;  // A dotted IPv4 address, or a host name in lower case.
  uint16_t port = 0;

  std::string ToString() const { return fmt::format("{}:{}", host, port); }
  SocketAddress AddToPort(int offset) const { return {host, static_cast<uint16_t>(port + offset)}; }
  friend auto operator<=>(const SocketAddress&, const SocketAddress&) = default;
};

std::vector<std::string> FormatSocketAddresses(const std::vector<SocketAddress>& addresses);

bool IsIpAddress(const std::string& host);

// Parses "10.0.0.1:7400" or "render017:7400", and resolves nothing. Refuses port 0, and a port
// above 65533 because a controller also uses the next two. By default it refuses the wildcard
// address, which peers cannot reach.
Result<SocketAddress> ParseSocketAddress(std::string_view text, bool allows_wildcard = false);
// Replaces a host name with its first IPv4 address. This and the functions below may block on DNS.
Result<SocketAddress> ResolveSocketAddress(const SocketAddress& address);

Result<real_runtime::OwnedDescriptor> BindStreamSocket(const SocketAddress& address);

// Fails unless `port_count` consecutive ports from `address` on can be bound now.
Result<> CheckPortsAreFree(const SocketAddress& address, int port_count);

// Returns the address of this machine from which it would reach `destination`. Sends nothing.
Result<std::string> FindSourceHost(const SocketAddress& destination);

// For each element of `port_counts`, returns the first of that many consecutive free ports. They
// are below the kernel's default range for outgoing connections, and on one random address in
// 127.0.0.0/8, so that they are still free after a restart, whatever other clusters have started.
Result<std::vector<SocketAddress>> FindFreeLoopbackAddresses(const std::vector<int>& port_counts);

}  // namespace wutong::host
