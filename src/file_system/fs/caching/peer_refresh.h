// A kernel answers `..` and getcwd(2), and checks the owner for fchmod(2), without a request. So a
// move of a directory and a change of owner return only after the other nodes that use the inode
// have refreshed their kernel's copy. A node that fails to do so in time catches up later.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

struct RefreshInodeRequest {
  static constexpr rpc::MethodId kMethod = 87;
  static constexpr uint32_t kFeatureLevel = 3;
  using Response = rpc::EmptyResponse;
  InodeNumber inode = 0;
  bool requires_handle = false;  // A receiver that has no handle of `inode` does nothing.
};

struct PeerRefresh {
  NodeId node = 0;
  RefreshInodeRequest request;
};

void ServeInodeRefreshes(Session& session);

// Appends the peers that have cached the name of a directory that `request` moves. Call it before
// the rename revokes their locks.
Task<> AppendMoveRefreshes(Session& session, const RenameRequest& request,
                           std::vector<PeerRefresh>& refreshes);
// Returns the peers that have `inode` open.
Task<std::vector<PeerRefresh>> ListOwnerRefreshes(Session& session, InodeNumber inode);

// Never fails. The caller pins no lock.
Task<Result<>> RefreshPeers(Session& session, std::vector<PeerRefresh> refreshes);

}  // namespace wutong::fs
