#pragma once

#include <memory>
#include <string_view>

#include "runtime/network.h"

namespace wutong::real_runtime {

// Encrypts every connection of `transport` with TLS 1.3 and a pre-shared key derived from
// `cluster_key`. The TLS handshake runs inside Receive, which fails with kUnauthenticated if the
// peer has another key or does not use TLS.
//
// Off by default, because it reduces bulk throughput (journal/012-tls.md). Turn it on, on every
// node, where others can read or modify the traffic between nodes.
std::unique_ptr<Network> CreateTlsNetwork(std::unique_ptr<Network> transport,
                                          std::string_view cluster_key);

}  // namespace wutong::real_runtime
