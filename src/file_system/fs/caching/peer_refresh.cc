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
  if (session.kernel_cache != nullptr &&
      (!request.requires_handle || session.open_pins.contains(request.inode))) {
    co_await RunWithTimeout(session.kernel_cache->RefreshInode(request.inode),
                            session.peer_refresh_count > 0 ? kDeadlockTimeout : kRefreshTimeout);
  }
  co_return rpc::EmptyResponse{};
}

Task<> AppendHolders(Session& session, InodeNumber inode, lock::LockRights rights,
                     std::vector<PeerRefresh>& refreshes) {
  const cluster::ClusterMap& map = session.membership.GetMap();
  if (map.feature_level < RefreshInodeRequest::kFeatureLevel || !IsRuleEnabled("peer_refresh") ||
      (session.locks.GetRights(inode) & lock::GetConflictingRights(rights)) != 0) {
    co_return;
  }
  const Result<lock::LockStatus> status = co_await lock::QueryLockStatus(session.membership, inode);
  if (!status) co_return;
  for (const NodeId node : ListHolders(*status, rights)) {
    if (node == session.membership.GetNodeId()) continue;
    refreshes.push_back({node, {inode, /*requires_handle=*/rights == lock::kOpen}});
  }
}

// The local kernel applies a rename only when it returns, and peers can see it from now on.
void InvalidateLocalNames(Session& session, const std::vector<PeerRefresh>& refreshes) {
  std::set<InodeNumber> directories;
  for (const auto& [node, request] : refreshes) {
    if (!request.requires_handle) directories.insert(request.inode);
  }
  for (const InodeNumber directory : directories) {
    session.kernel_cache->InvalidateName(directory);
    if (const NameCache::Location* location = session.names.FindLocation(directory)) {
      session.kernel_cache->InvalidateAbsences(location->first);
    }
  }
}

}  // namespace

void ServeInodeRefreshes(Session& session) {
  session.membership.Serve<RefreshInodeRequest>(std::bind_front(HandleRefresh, std::ref(session)));
}

Task<> AppendMoveRefreshes(Session& session, const RenameRequest& request,
                           std::vector<PeerRefresh>& refreshes) {
  if (const auto source = session.names.Find({request.source_parent, request.source_name})) {
    co_await AppendHolders(session, *source, lock::kNameRead, refreshes);
  }
  const auto target = session.names.Find({request.target_parent, request.target_name});
  if (target && request.mode == RenameMode::kExchange) {
    co_await AppendHolders(session, *target, lock::kNameRead, refreshes);
  }
  if (target && !refreshes.empty()) {
    refreshes.push_back({session.membership.GetNodeId(), {*target}});  // For InvalidateLocalNames.
  }
}

Task<std::vector<PeerRefresh>> ListOwnerRefreshes(Session& session, InodeNumber inode) {
  std::vector<PeerRefresh> refreshes;
  co_await AppendHolders(session, inode, lock::kOpen, refreshes);
  co_return refreshes;
}

Task<Result<>> RefreshPeers(Session& session, std::vector<PeerRefresh> refreshes) {
  if (session.kernel_cache != nullptr) InvalidateLocalNames(session, refreshes);
  std::vector<rpc::ResponseTask<RefreshInodeRequest>> calls;
  calls.reserve(refreshes.size());
  for (const auto [node, request] : refreshes) {
    if (node == session.membership.GetNodeId()) continue;
    calls.push_back(session.membership.Call(node, request, {.timeout = 2 * kRefreshTimeout}));
  }
  ++session.peer_refresh_count;  // Only the end of `session` cancels this task.
  co_await WhenAll(std::move(calls));
  --session.peer_refresh_count;
  co_return {};
}

}  // namespace wutong::fs
