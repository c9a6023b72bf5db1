#include "fs/files/peer_flush.h"

#include <ranges>

#include "lock/lock_master.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

constexpr Duration kRetryInterval = 100ms;
// With more, waiting for their reports to the lock master costs less than calling them.
constexpr size_t kMaxUnreportedNodeCount = 8;

Task<Result<FlushFileRequest::Response>> HandleFlushFile(Session& session,
                                                         rpc::CallHeader /*header*/,
                                                         FlushFileRequest request) {
  const std::shared_ptr<OpenFile> file = session.open_files.FindFile(request.inode);
  if (!file || !file->NeedsFlush()) co_return FlushFileRequest::Response{};
  if (file->fence_state != FenceState::kCurrent) {
    co_return MakeError(ErrorCode::kUnavailable, "inode {} is being revalidated", request.inode);
  }
  co_return FlushFileRequest::Response{!co_await session.write_back.Flush(*file)};
}

// Returns the live nodes that may have `inode` open.
Task<Result<std::vector<NodeId>>> ListOpeningNodes(Session& session, InodeNumber inode) {
  const cluster::ClusterMap& map = session.membership.GetMap();
  std::vector<NodeId> nodes;
  // No lock master answers until a replica returns, but a flush needs only the logs.
  if (!map.IsWritable(GetGroupId(inode))) {
    for (const auto& [id, node] : map.nodes) {
      if (node.incarnation != 0) nodes.push_back(id);
    }
    co_return nodes;
  }
  const lock::LockStatus status = CO_TRY(co_await lock::QueryLockStatus(session.membership, inode));
  for (const Incarnation unreported : status.unreported) {
    if (map.IsLive(unreported)) nodes.push_back(map.incarnations.at(unreported).node);
  }
  if (nodes.size() > kMaxUnreportedNodeCount) {
    co_return MakeError(ErrorCode::kUnavailable, "the master of inode {} is rebuilding", inode);
  }
  for (const lock::LockParticipant& holder : status.holders) {
    if ((holder.rights & lock::kOpen) != 0 && map.IsLive(holder.incarnation)) {
      nodes.push_back(holder.node);
    }
  }
  co_return nodes;
}

// Fails with kPosix if a flush has failed, and otherwise if the attempt must be repeated.
Task<Result<>> TryFlushOnPeers(Session& session, InodeNumber inode) {
  const std::vector<NodeId> nodes = CO_TRY(co_await ListOpeningNodes(session, inode));
  std::vector<Task<Result<FlushFileRequest::Response>>> calls;
  const auto& records = session.membership.GetMap().nodes;
  for (const NodeId node : nodes) {
    if (node == session.membership.GetNodeId() || !records.contains(node)) continue;
    calls.push_back(session.membership.Call(node, FlushFileRequest{inode}));
  }
  const auto responses = CO_TRY(co_await WhenAllSucceed(std::move(calls)));
  if (std::ranges::any_of(responses, &FlushFileRequest::Response::has_failed)) {
    co_return MakePosixError(EIO);
  }
  co_return {};
}

bool AreAllGroupsHealthy(const cluster::ClusterMap& map) {
  return std::ranges::all_of(std::views::iota(size_t{0}, map.groups.size()),
                             [&map](GroupId group) { return map.IsHealthy(group); });
}

}  // namespace

void ServeFileFlushes(Session& session) {
  session.membership.Serve<FlushFileRequest>(std::bind_front(HandleFlushFile, std::ref(session)));
}

Task<Result<>> FlushOnPeers(Session& session, InodeNumber inode) {
  const cluster::ClusterMap& map = session.membership.GetMap();
  while (!AreAllGroupsHealthy(map)) {
    const Result<> result = co_await TryFlushOnPeers(session, inode);
    if (result || result.error().code == ErrorCode::kPosix) co_return result;
    co_await Sleep(kRetryInterval);
  }
  co_return {};
}

}  // namespace wutong::fs
