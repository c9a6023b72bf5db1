// A kernel checks the owner for fchmod(2) without a request. So a change of owner returns only
// after the other nodes that have the inode open have refreshed their kernel's copy. A node that
// fails to do so in time catches up later.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

struct RefreshInodeRequest {
  static constexpr rpc::MethodId kMethod = 87;
  static constexpr uint32_t kFeatureLevel = 3;
  using Response = rpc::EmptyResponse;
  InodeNumber inode = 0;
};

struct PeerRefresh {
  NodeId node = 0;
  RefreshInodeRequest request;
};

void ServeInodeRefreshes(Session& session);

// Returns the peers that have `inode` open.
Task<std::vector<PeerRefresh>> ListOwnerRefreshes(Session& session, InodeNumber inode);

// Never fails. The caller pins no lock.
Task<Result<>> RefreshPeers(Session& session, std::vector<PeerRefresh> refreshes);

}  // namespace wutong::fs
