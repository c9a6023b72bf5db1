// A kernel answers `..` and getcwd(2), checks the owner for fchmod(2), and serves mappings,
// sendfile(2) and copy_file_range(2) from its pages and size, all without a request. So a move of a
// directory, a change of owner or group, a truncation, and the close or fsync of a changed file
// return only after each other node that uses the inode has refreshed its kernel's copy, or has
// been fenced.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

struct RefreshInodeRequest {
  static constexpr rpc::MethodId kMethod = 87;
  static constexpr size_t kBaseFieldCount = 3;
  static constexpr uint64_t kUnknownSize = UINT64_MAX;
  using Response = rpc::EmptyResponse;
  InodeNumber inode = 0;
  bool is_for_readers = false;  // A receiver without a readable handle does nothing.
  bool is_for_move = false;     // Otherwise a receiver without a handle does nothing.
  // The sender's call holds kernel locks that a refresh of the same kind can need: those of
  // directories, or with `is_for_readers` those of a truncation of `inode`.
  bool blocks_refreshes = false;
  uint64_t size = kUnknownSize;  // For readers: that of the file after the change.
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

// The next tasks fail only if `flush` does, and their caller pins no lock.
// `refreshes` is a result of the above, and not empty.
Task<Result<>> RefreshPeers(Session& session, std::vector<PeerRefresh> refreshes);

// Whether `changes` has set the size of a file that peers may have open, and no close follows.
bool NeedsRefreshAfterTruncation(const Session& session, InodeNumber inode,
                                 const AttributeChanges& changes);
Task<Result<>> RefreshAfterTruncation(Session& session, InodeNumber inode);

inline bool HasUnrefreshedChanges(const OpenFile& file) {
  return file.change_count != file.refreshed_change_count;
}
// Runs `flush`, and meanwhile refreshes the peers' readable descriptors of `file`, if those may
// have pages or a size from before this node's changes.
Task<Result<>> FlushAndRefreshReaders(Session& session, OpenFile& file, Task<Result<>> flush);

}  // namespace wutong::fs
