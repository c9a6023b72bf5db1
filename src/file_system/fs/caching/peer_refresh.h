// A kernel answers `..` and getcwd(2), checks the owner for fchmod(2), and ends sendfile(2) and
// asynchronous reads at its size, all without a request. So a move of a directory, a change of
// owner, and the close of a file that has grown return only after the other nodes that use the
// inode have refreshed their kernel's copy. A node that fails to do so in time catches up later.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

struct RefreshInodeRequest {
  static constexpr rpc::MethodId kMethod = 87;
  static constexpr uint32_t kFeatureLevel = 3;
  using Response = rpc::EmptyResponse;
  InodeNumber inode = 0;
  bool is_for_readers = false;  // A receiver without a read-only handle does nothing.
  bool is_for_move = false;     // Otherwise a receiver without a handle does nothing.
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

// Whether a peer's descriptor may have a size from before this node's writes to `file`.
bool NeedsSizeRefresh(const Session& session, const OpenFile& file);
// Runs `flush`, and meanwhile refreshes the size of those descriptors.
Task<Result<>> FlushAndRefreshSize(Session& session, OpenFile& file, Task<Result<>> flush);

}  // namespace wutong::fs
