#include "fs/caching/peer_refresh.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "base/safety_rules.h"
#include "cluster/retry_backoff.h"
#include "fs/caching/inode_locks.h"
#include "fs/caching/possible_holders.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

constexpr Duration kRetryInterval = 100ms;
// Two calls that block refreshes can wait for each other. Renames in one tree often do.
constexpr Duration kDirectoryDeadlockTimeout = 20ms;
constexpr Duration kTruncationDeadlockTimeout = 1s;
// In Session::blocked_refreshes.
constexpr InodeNumber kAllDirectories = 0;

// Records a call that blocks the refreshes of `inode`, until the result is destroyed.
auto BlockRefreshes(Session& session, InodeNumber inode) {
  return absl::Cleanup([&session, position = session.blocked_refreshes.insert(inode)] {
    session.blocked_refreshes.erase(position);
    session.refreshes_unblocked.NotifyAll();
  });
}

// Returns once a local call that waits for peers may have blocked `request` for a timeout.
Task<> WaitForPossibleDeadlock(Session& session, RefreshInodeRequest request) {
  const InodeNumber inode = request.is_for_readers ? request.inode : kAllDirectories;
  for (;;) {
    const bool was_blocked = session.blocked_refreshes.contains(inode);
    co_await Sleep(request.is_for_readers ? kTruncationDeadlockTimeout : kDirectoryDeadlockTimeout);
    if (was_blocked && session.blocked_refreshes.contains(inode)) co_return;
  }
}

bool HasReservedInode(const Session& session, NodeId node, InodeNumber inode) {
  return std::ranges::count(session.restart_reservations.ListNodesReserving(inode), node) > 0;
}

rpc::ResponseTask<RefreshInodeRequest> HandleRefresh(Session& session, rpc::CallHeader /*header*/,
                                                     RefreshInodeRequest request) {
  // The reply to a local truncation would restore the attributes from before the peer's change.
  while (!request.blocks_refreshes && session.blocked_refreshes.contains(request.inode)) {
    co_await session.refreshes_unblocked.Wait();
  }
  // A new incarnation has its open files before their pins.
  if (!request.is_for_move && !session.open_pins.contains(request.inode) &&
      !session.open_files.FindFile(request.inode)) {
    // Otherwise each close of a shared log would call every node that has ever opened it.
    if (request.is_for_readers) session.locks.Release(request.inode, lock::kOpen);
  } else if (KernelCache* const cache = session.kernel_cache) {
    Task<> refresh = request.is_for_readers ? cache->RefreshContents(request.inode, request.size)
                                            : cache->RefreshInode(request.inode);
    if (request.blocks_refreshes) {
      co_await RunUntil(std::move(refresh), WaitForPossibleDeadlock(session, request));
    } else {
      co_await refresh;
    }
  }
  // The handover of the mount also cancels a refresh that is in progress.
  if (request.is_for_readers && session.kernel_cache == nullptr &&
      HasReservedInode(session, session.membership.GetNodeId(), request.inode)) {
    co_return MakeError(ErrorCode::kUnavailable, "this node's next process has inode {} open",
                        request.inode);
  }
  co_return rpc::EmptyResponse{};
}

// Whether no peer can have `inode` open.
bool IsUnshared(const Session& session, InodeNumber inode) {
  const std::shared_ptr<CachedInode> cached = session.inodes.Find(inode);
  return cached && cached->is_unshared;
}

Task<> AppendHolders(Session& session, RefreshInodeRequest request,
                     std::vector<PeerRefresh>& refreshes) {
  const lock::LockRights rights = request.is_for_move ? lock::kNameRead : lock::kOpen;
  if ((session.locks.GetRights(request.inode) & lock::GetConflictingRights(rights)) != 0) {
    co_return;
  }
  const std::optional<uint64_t> file_size =
      request.is_for_readers ? std::optional(std::min(request.size, kMaxFileSize)) : std::nullopt;
  for (cluster::RetryBackoff backoff(session.membership, kRetryInterval);;
       co_await backoff.WaitForRetry()) {
    // A peer's open revokes X, so an empty list stays valid for as long as this node holds it.
    const std::optional<LockedInode> locked =
        request.is_for_readers ? TryLockInode(session, {request.inode, lock::kModeX})
                               : std::nullopt;
    const auto targets = co_await ListRefreshTargets(session, request.inode, rights, file_size);
    if (!targets) continue;
    if (locked && targets->nodes.empty() && !targets->omits_holders &&
        !session.restart_reservations.IsInodeReserved(request.inode)) {
      locked->cached->is_unshared = true;
    }
    for (const NodeId node : targets->nodes) refreshes.push_back({node, request});
    co_return;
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

// A node drops the pages of its open files when its lease ends. During a restart, its kernel keeps
// their sizes, so the restart is awaited unless it has failed.
Task<> RefreshPeer(Session& session, PeerRefresh refresh) {
  const auto is_restarting = [&] {
    return refresh.request.is_for_readers &&
           HasReservedInode(session, refresh.node, refresh.request.inode) &&
           !session.restart_monitor.HasFailed(refresh.node);
  };
  const auto needs_answer = [&] {
    const auto& nodes = session.membership.GetMap().nodes;
    return is_restarting() ||
           (nodes.contains(refresh.node) && nodes.at(refresh.node).incarnation != 0);
  };
  cluster::RetryBackoff backoff(session.membership, kRetryInterval);
  std::ignore = is_restarting();  // Its timeout must not follow that of the node's lease.
  while (!co_await session.membership.Call(refresh.node, refresh.request) && needs_answer()) {
    // A longer delay would add to the timeout of a failed restart.
    co_await (is_restarting() ? SleepFor(kRetryInterval) : backoff.WaitForRetry());
  }
}

Task<> CallPeers(Session& session, std::vector<PeerRefresh> refreshes) {
  std::vector<Task<>> calls;
  for (const PeerRefresh& refresh : refreshes) {
    if (refresh.node == session.membership.GetNodeId()) continue;
    calls.push_back(RefreshPeer(session, refresh));
  }
  co_await WhenAll(std::move(calls));
}

// Such a node holds no lock between its incarnations.
void AppendRestartingNodes(const Session& session, const RefreshInodeRequest& request,
                           std::vector<PeerRefresh>& refreshes) {
  for (const NodeId node : session.restart_reservations.ListNodesReserving(request.inode)) {
    if (std::ranges::count(refreshes, node, &PeerRefresh::node) == 0) {
      refreshes.push_back({node, request});
    }
  }
}

Task<Result<>> RefreshReaders(Session& session, InodeNumber inode, bool blocks_refreshes) {
  RefreshInodeRequest request{
      .inode = inode, .is_for_readers = true, .blocks_refreshes = blocks_refreshes};
  if (const std::optional<LockedInode> locked = TryLockInode(session, {inode, lock::kModeS})) {
    request.size = MakeAttributes(session, *locked).status.size;
  }
  std::vector<PeerRefresh> refreshes;
  // A reservation can both end and start while the lock's master answers.
  AppendRestartingNodes(session, request, refreshes);
  co_await AppendHolders(session, request, refreshes);
  AppendRestartingNodes(session, request, refreshes);
  co_await CallPeers(session, std::move(refreshes));
  co_return {};
}

}  // namespace

void ServeInodeRefreshes(Session& session) {
  session.membership.Serve<RefreshInodeRequest>(std::bind_front(HandleRefresh, std::ref(session)));
}

Task<> AppendMoveRefreshes(Session& session, const RenameRequest& request,
                           std::vector<PeerRefresh>& refreshes) {
  if (!IsRuleEnabled("peer_refresh")) co_return;
  RefreshInodeRequest refresh{.is_for_move = true, .blocks_refreshes = true};
  if (const auto source = session.names.Find({request.source_parent, request.source_name})) {
    refresh.inode = *source;
    co_await AppendHolders(session, refresh, refreshes);
  }
  const auto target = session.names.Find({request.target_parent, request.target_name});
  if (!target) co_return;
  refresh.inode = *target;
  if (request.mode == RenameMode::kExchange) co_await AppendHolders(session, refresh, refreshes);
  // For InvalidateLocalNames.
  if (!refreshes.empty()) refreshes.push_back({session.membership.GetNodeId(), refresh});
}

Task<std::vector<PeerRefresh>> ListOwnerRefreshes(Session& session, InodeNumber inode) {
  const std::shared_ptr<CachedInode> known = session.inodes.Find(inode);
  std::vector<PeerRefresh> refreshes;
  co_await AppendHolders(session,
                         {.inode = inode, .blocks_refreshes = !known || known->inode.IsDirectory()},
                         refreshes);
  co_return refreshes;
}

Task<Result<>> RefreshPeers(Session& session, std::vector<PeerRefresh> refreshes) {
  if (session.kernel_cache != nullptr) InvalidateLocalNames(session, refreshes);
  if (refreshes.front().request.blocks_refreshes) {
    const auto block = BlockRefreshes(session, kAllDirectories);
    co_await CallPeers(session, std::move(refreshes));
  } else {
    co_await CallPeers(session, std::move(refreshes));
  }
  co_return {};
}

bool NeedsRefreshAfterTruncation(const Session& session, InodeNumber inode,
                                 const AttributeChanges& changes) {
  if (!changes.size || IsUnshared(session, inode)) return false;
  // An open with O_RDONLY and O_TRUNC has a handle whose close flushes nothing.
  const std::shared_ptr<OpenFile> file = session.open_files.FindFile(inode);
  if (!file || file->writable_handle_count == 0) return true;
  // The truncation of an open with O_TRUNC names no handle.
  return !changes.is_through_handle && *changes.size > 0;
}

Task<Result<>> RefreshAfterTruncation(Session& session, InodeNumber inode) {
  const auto block = BlockRefreshes(session, inode);
  // A peer reads the file's attributes to raise its kernel's size.
  session.locks.LimitDeferralToReading(inode);
  co_return co_await RefreshReaders(session, inode, /*blocks_refreshes=*/true);
}

Task<Result<>> FlushAndRefreshReaders(Session& session, OpenFile& file, Task<Result<>> flush) {
  const uint64_t change_count = file.change_count;
  if (!HasUnrefreshedChanges(file) || IsUnshared(session, file.inode)) {
    CO_TRY(co_await flush);
  } else {
    std::vector<Task<Result<>>> tasks;
    tasks.push_back(std::move(flush));
    tasks.push_back(RefreshReaders(session, file.inode, /*blocks_refreshes=*/false));
    CO_TRY(co_await WhenAllSucceed(std::move(tasks)));
  }
  file.refreshed_change_count = std::max(file.refreshed_change_count, change_count);
  co_return {};
}

}  // namespace wutong::fs
