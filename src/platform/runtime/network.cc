#include "runtime/network.h"

#include <fmt/format.h>

#include <charconv>

namespace wutong {

Result<HostAndPort> ParseAddress(const Address& address) {
  const size_t separator = address.rfind(':');
  if (separator != Address::npos) {
    HostAndPort parsed{address.substr(0, separator)};
    if (parsed.host.starts_with('[') && parsed.host.ends_with(']')) {
      parsed.host = parsed.host.substr(1, parsed.host.size() - 2);
    }
    const char* end = address.data() + address.size();
    const auto [position, error] = std::from_chars(&address[separator] + 1, end, parsed.port);
    if (error == std::errc() && position == end && !parsed.host.empty()) return parsed;
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid address {:?}: expected HOST:PORT with a port from 0 to 65535", address);
}

Address FormatAddress(const HostAndPort& address) {
  if (address.host.contains(':')) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace wutong
