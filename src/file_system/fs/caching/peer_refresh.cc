#include "fs/caching/peer_refresh.h"

#include <set>

#include "fs/names/idle_writers.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

constexpr Duration kRefreshTimeout = 1s;
// A call that waits in RefreshPeers holds kernel locks that a local refresh may need, and the
// sender of that refresh may be the peer that the call waits for.
constexpr Duration kDeadlockTimeout = 20ms;

rpc::ResponseTask<RefreshInodeRequest> HandleRefresh(Session& session, rpc::CallHeader /*header*/,
                                                     RefreshInodeRequest request) {
  if (session.kernel_cache != nullptr && session.open_pins.contains(request.inode)) {
    co_await RunWithTimeout(session.kernel_cache->RefreshInode(request.inode),
                            session.peer_refresh_count > 0 ? kDeadlockTimeout : kRefreshTimeout);
  }
  co_return rpc::EmptyResponse{};
}

}  // namespace

void ServeInodeRefreshes(Session& session) {
  session.membership.Serve<RefreshInodeRequest>(std::bind_front(HandleRefresh, std::ref(session)));
}

Task<std::vector<PeerRefresh>> ListOwnerRefreshes(Session& session, InodeNumber inode) {
  std::vector<PeerRefresh> refreshes;
  if (session.membership.GetMap().feature_level < RefreshInodeRequest::kFeatureLevel ||
      (session.locks.GetRights(inode) & lock::GetConflictingRights(lock::kOpen)) != 0) {
    co_return refreshes;
  }
  const Result<lock::LockStatus> status = co_await lock::QueryLockStatus(session.membership, inode);
  if (!status) co_return refreshes;
  for (const NodeId node : ListHolders(*status, lock::kOpen)) {
    if (node != session.membership.GetNodeId()) refreshes.push_back({node, {inode}});
  }
  co_return refreshes;
}

Task<Result<>> RefreshPeers(Session& session, std::vector<PeerRefresh> refreshes) {
  std::vector<rpc::ResponseTask<RefreshInodeRequest>> calls;
  calls.reserve(refreshes.size());
  for (const auto [node, request] : refreshes) {
    calls.push_back(session.membership.Call(node, request, {.timeout = 2 * kRefreshTimeout}));
  }
  ++session.peer_refresh_count;  // Only the end of `session` cancels this task.
  co_await WhenAll(std::move(calls));
  --session.peer_refresh_count;
  co_return {};
}

}  // namespace wutong::fs
