#include "fs/caching/peer_refresh.h"

#include <set>

#include "base/safety_rules.h"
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
  const std::shared_ptr<OpenFile> file = session.open_files.FindFile(request.inode);
  if (!request.is_for_move && !session.open_pins.contains(request.inode)) {
    // Otherwise each close of a shared log would call every node that has ever opened it.
    if (request.is_for_readers) session.locks.Release(request.inode, lock::kOpen);
  } else if (session.kernel_cache != nullptr &&
             (!request.is_for_readers ||
              (file && file->handle_count > file->writable_handle_count))) {
    co_await RunWithTimeout(session.kernel_cache->RefreshInode(request.inode),
                            session.peer_refresh_count > 0 ? kDeadlockTimeout : kRefreshTimeout);
  }
  co_return rpc::EmptyResponse{};
}

Task<> AppendHolders(Session& session, RefreshInodeRequest request,
                     std::vector<PeerRefresh>& refreshes) {
  const lock::LockRights rights = request.is_for_move ? lock::kNameRead : lock::kOpen;
  if (session.membership.GetMap().feature_level < RefreshInodeRequest::kFeatureLevel ||
      (session.locks.GetRights(request.inode) & lock::GetConflictingRights(rights)) != 0) {
    co_return;
  }
  const Result<lock::LockStatus> status =
      co_await lock::QueryLockStatus(session.membership, request.inode);
  if (!status) co_return;
  for (const NodeId node : ListHolders(*status, rights)) {
    if (node != session.membership.GetNodeId()) refreshes.push_back({node, request});
  }
}

// The local kernel applies a rename only when it returns, and peers can see it from now on.
void InvalidateLocalNames(Session& session, const std::vector<PeerRefresh>& refreshes) {
  std::set<InodeNumber> directories;
  for (const auto& [node, request] : refreshes) {
    if (request.is_for_move) directories.insert(request.inode);
  }
  for (const InodeNumber directory : directories) {
    session.kernel_cache->InvalidateName(directory);
    if (const NameCache::Location* location = session.names.FindLocation(directory)) {
      session.kernel_cache->InvalidateAbsences(location->first);
    }
  }
}

Task<Result<>> RefreshSize(Session& session, InodeNumber inode) {
  std::vector<PeerRefresh> refreshes = co_await ListOwnerRefreshes(session, inode);
  for (PeerRefresh& refresh : refreshes) refresh.request.is_for_readers = true;
  co_return co_await RefreshPeers(session, std::move(refreshes));
}

}  // namespace

void ServeInodeRefreshes(Session& session) {
  session.membership.Serve<RefreshInodeRequest>(std::bind_front(HandleRefresh, std::ref(session)));
}

Task<> AppendMoveRefreshes(Session& session, const RenameRequest& request,
                           std::vector<PeerRefresh>& refreshes) {
  if (!IsRuleEnabled("peer_refresh")) co_return;
  if (const auto source = session.names.Find({request.source_parent, request.source_name})) {
    co_await AppendHolders(session, {.inode = *source, .is_for_move = true}, refreshes);
  }
  const auto target = session.names.Find({request.target_parent, request.target_name});
  if (!target) co_return;
  const RefreshInodeRequest refresh{.inode = *target, .is_for_move = true};
  if (request.mode == RenameMode::kExchange) co_await AppendHolders(session, refresh, refreshes);
  // For InvalidateLocalNames.
  if (!refreshes.empty()) refreshes.push_back({session.membership.GetNodeId(), refresh});
}

Task<std::vector<PeerRefresh>> ListOwnerRefreshes(Session& session, InodeNumber inode) {
  std::vector<PeerRefresh> refreshes;
  co_await AppendHolders(session, {inode}, refreshes);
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

bool NeedsSizeRefresh(const Session& session, const OpenFile& file) {
  if (file.growth_count == file.refreshed_growth_count) return false;
  const std::shared_ptr<CachedInode> cached = session.inodes.Find(file.inode);
  return !cached || !cached->is_unshared;
}

Task<Result<>> FlushAndRefreshSize(Session& session, OpenFile& file, Task<Result<>> flush) {
  const uint64_t growth_count = file.growth_count;
  std::vector<Task<Result<>>> tasks;
  tasks.push_back(std::move(flush));
  tasks.push_back(RefreshSize(session, file.inode));
  CO_TRY(co_await WhenAllSucceed(std::move(tasks)));
  file.refreshed_growth_count = std::max(file.refreshed_growth_count, growth_count);
  co_return {};
}

}  // namespace wutong::fs
