#pragma once

#include <functional>

#include "base/codec.h"
#include "fs/snapshots/messages.h"

namespace wutong::fs {

// Sends the requests of snapshots/messages.h to a node, which may be in another process.
class SnapshotClient {
 public:
  // Leads to NodeFileSystem::CallSnapshotService.
  using Transport = std::function<Task<Result<Buffer>>(Buffer request)>;

  explicit SnapshotClient(Transport transport) : transport_(std::move(transport)) {}

  template <typename Request>
  Task<Result<typename Request::Response>> Call(Request request) const {
    co_return Decode<typename Request::Response>(
        CO_TRY(co_await transport_(Encode(SnapshotRequest(std::move(request))))));
  }

  // Returns all entries of `directory`, sorted by name.
  Task<Result<std::vector<StoredEntry>>> ListDirectory(SnapshotId snapshot,
                                                       InodeNumber directory) const;

 private:
  Transport transport_;
};

}  // namespace wutong::fs
