// Mutual challenge-response authentication with the cluster key.
#pragma once

#include <string_view>

#include "runtime/network.h"

namespace wutong::rpc {

// Both fail with kUnauthenticated if the peer has another key or wire version or sends a malformed
// frame, and with kUnavailable if the connection fails or kHandshakeTimeout expires.
Task<Result<>> RunClientHandshake(Connection& connection, std::string_view cluster_key,
                                  Address return_address = {});
// Returns the client's `return_address`.
Task<Result<Address>> RunServerHandshake(Connection& connection, std::string_view cluster_key);

}  // namespace wutong::rpc
