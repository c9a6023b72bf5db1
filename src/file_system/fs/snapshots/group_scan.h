// Visits the blocks that have changed since a snapshot, on the nodes that store them.
#pragma once

#include "cluster/retry_backoff.h"
#include "fs/session.h"
#include "runtime/combinators.h"

namespace wutong::fs {

// Returns the blocks of a prefix of `range` whose versions are at least `min_version`.
Task<Result<ScanPage>> ScanChangedBlocks(Session& session, BlockRange range, Version min_version);

// Calls the primary of the group of `request.range`, and stalls while that is unavailable.
template <typename Request>
rpc::ResponseTask<Request> CallPrimary(Session& session, Request request) {
  constexpr Duration kTimeout = 1min;
  constexpr Duration kRetryInterval = 200ms;
  const cluster::ClusterMap& map = session.membership.GetMap();
  const GroupId group = GetGroupId(request.range.first);
  CO_TRY(ValidateRange(request.range));
  if (group >= map.groups.size()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "group {} does not exist", group);
  }
  for (cluster::RetryBackoff backoff(session.membership, kRetryInterval);;
       co_await backoff.WaitForRetry()) {
    const std::optional<NodeId> primary = map.groups[group].GetPrimary();
    if (!primary) continue;
    auto response =
        co_await session.membership.Call(*primary, request, {rpc::Channel::kBackground, kTimeout});
    if (response || response.error().code == ErrorCode::kNotFound ||
        response.error().code == ErrorCode::kCorrupt) {
      co_return response;
    }
  }
}

// Sends `request` once for each of `ranges`, concurrently.
template <typename Request>
Task<Result<std::vector<typename Request::Response>>> CallPrimaries(
    Session& session, Request request, const std::vector<BlockRange>& ranges) {
  std::vector<rpc::ResponseTask<Request>> calls;
  calls.reserve(ranges.size());
  for (const BlockRange range : ranges) {
    request.range = range;
    calls.push_back(CallPrimary(session, request));
  }
  return WhenAllSucceed(std::move(calls));
}

}  // namespace wutong::fs
