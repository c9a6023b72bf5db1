#pragma once

#include <set>

#include "fuse/handler_context.h"

namespace wutong::fuse {

// splice(2) and asynchronous reads end at the kernel's size without a request, and a peer's close
// refreshes that size only on members of the cluster. So a node that joins refreshes each of its
// readable files itself.
class OpenFileRefresher {
 public:
  explicit OpenFileRefresher(HandlerContext& context) : context_(context) {}

  // Each refresh waits until the node has joined.
  void StartRefreshes();
  // Waits until the node has joined, and then for the refreshes. Gives up on stalled ones, whose
  // files may be in an unavailable group.
  Task<> WaitForRefreshes();

 private:
  Task<> RefreshFile(InodePointer record);

  HandlerContext& context_;
  std::set<FuseNodeId> waiting_nodes_;  // Their refresh has not read the attributes yet.
  size_t running_count_ = 0;
  Condition refresh_ended_;
  TaskScope tasks_{context_.loop};
};

}  // namespace wutong::fuse
