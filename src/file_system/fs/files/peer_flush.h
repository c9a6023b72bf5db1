// A node that gives up X has committed its writes, but only it knows which blocks they are in. If a
// replica has been lost since, an fsync on another node therefore asks it to flush.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

struct FlushFileRequest {
  static constexpr rpc::MethodId kMethod = 86;
  struct Response {
    bool has_failed = false;
  };
  InodeNumber inode = 0;
};

void ServeFileFlushes(Session& session);

// Has each other node that has `inode` open flush it. Does nothing while all groups are healthy.
Task<Result<>> FlushOnPeers(Session& session, InodeNumber inode);

}  // namespace wutong::fs
