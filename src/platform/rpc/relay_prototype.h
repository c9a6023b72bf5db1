// Prototype of the options against partial link failures. Not for production: the environment
// selects the mechanisms, and nothing is gated on a feature level.
#pragma once

#include <cstdlib>

#include "rpc/rpc_endpoint.h"

namespace wutong::rpc {

// WUTONG_PROTOTYPE lists any of: relay, controllers, demote, rank, noevict.
inline bool HasPrototypeOption(std::string_view name) {
  static const char* const options = std::getenv("WUTONG_PROTOTYPE");
  return options != nullptr && std::string_view(options).contains(name);
}

// An entry of `silent_peers` from this value on carries the failed share of probes, in permille.
inline constexpr Incarnation kFailedShareBase = Incarnation{1} << 62;

void SetRelayCandidates(RpcEndpoint& endpoint, std::vector<Address> candidates,
                        std::vector<Address> controllers);
Task<bool> ProbeDirectPath(RpcEndpoint& endpoint, Address address, Duration timeout);

}  // namespace wutong::rpc
