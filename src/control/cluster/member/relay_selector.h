#pragma once

#include "cluster/membership.h"

namespace wutong::cluster {

// Gives `rpc` the relays of the map of `membership`. It keeps the last ones when the scope of that
// incarnation closes, so that the process can join again over broken links.
void ProvideRelays(rpc::RpcEndpoint& rpc, Membership& membership);
// For a process that has not joined yet, and has only a saved map.
void ProvideRelays(rpc::RpcEndpoint& rpc, const ClusterMap& map);

}  // namespace wutong::cluster
