// What an endpoint needs to send calls around a broken link. See docs/relays.md.
#pragma once

#include <set>
#include <vector>

#include "runtime/network.h"

namespace wutong::rpc {

struct RelayDirectory {
  // Only connections to these are relayed, by this endpoint and for it.
  std::set<Address> members;
  std::vector<Address> relays;
  // Tried after `relays` has failed, and first asked on the control channel.
  std::vector<Address> fallback_relays;
  std::set<Address> members_without_fallback;  // Neither they nor their peers use those.
};

class RelaySource {
 public:
  virtual ~RelaySource() = default;

  // Called only once a connection is silent or relayed. The result is valid until the caller
  // suspends.
  virtual const RelayDirectory& GetDirectory() = 0;
};

}  // namespace wutong::rpc
