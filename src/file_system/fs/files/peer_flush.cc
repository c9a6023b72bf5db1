#include "fs/files/peer_flush.h"

#include <ranges>

#include "cluster/retry_backoff.h"
#include "fs/caching/possible_holders.h"
#include "fs/files/redundancy.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

constexpr Duration kRetryInterval = 100ms;

Task<Result<FlushFileRequest::Response>> HandleFlushFile(Session& session,
                                                         rpc::CallHeader /*header*/,
                                                         FlushFileRequest request) {
  const std::shared_ptr<OpenFile> file = session.open_files.FindFile(request.inode);
  if (!file || !PrepareRequestedFlush(session.membership.GetMap(), *file)) {
    co_return FlushFileRequest::Response{};
  }
  if (file->fence_state != FenceState::kCurrent) {
    co_return MakeError(ErrorCode::kUnavailable, "inode {} is being revalidated", request.inode);
  }
  co_return FlushFileRequest::Response{!co_await session.write_back.Flush(*file)};
}

// Fails with kPosix if a flush has failed, and otherwise if the attempt must be repeated.
Task<Result<>> TryFlushOnPeers(Session& session, InodeNumber inode) {
  const std::vector<NodeId> nodes =
      CO_TRY(co_await ListPossibleHolders(session, inode, lock::kOpen));
  std::vector<Task<Result<FlushFileRequest::Response>>> calls;
  calls.reserve(nodes.size());
  for (const NodeId node : nodes) {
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
  for (cluster::RetryBackoff backoff(session.membership, kRetryInterval);
       !AreAllGroupsHealthy(map);) {
    const Result<> result = co_await TryFlushOnPeers(session, inode);
    if (result || result.error().code == ErrorCode::kPosix) co_return result;
    co_await backoff.WaitForRetry();
  }
  co_return {};
}

}  // namespace wutong::fs
