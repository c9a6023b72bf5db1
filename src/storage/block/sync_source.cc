#include "block/sync_source.h"

#include "block/store_access.h"

namespace wutong::block {
namespace {

// Checked after each operation too: the group may have been dropped from the store meanwhile.
Result<> CheckContext(const ServerContext& server, NodeId target, SyncContext context) {
  const cluster::ClusterMap& map = server.membership.GetMap();
  const NodeId source = server.membership.GetNodeId();
  if (context.group < map.groups.size()) {
    const cluster::GroupRecord& group = map.groups[context.group];
    const cluster::Replica* source_replica = group.FindReplica(source);
    const cluster::Replica* target_replica = group.FindReplica(target);
    if (context.kind == SyncKind::kMerge
            ? group.merge_epoch == context.epoch &&
                  std::ranges::count(group.merge_nodes, source) > 0
            : source_replica != nullptr && source_replica->is_complete &&
                  target_replica != nullptr && target_replica->join_epoch == context.epoch) {
      return {};
    }
  }
  return MakeError(ErrorCode::kStaleEpoch,
                   "in epoch {}, node {} is not a source of group {} for node {} as of epoch {}",
                   map.epoch, source, context.group, target, context.epoch);
}

Result<> CheckLimit(std::string_view name, size_t value, size_t limit) {
  if (value <= limit) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} is {}, above the limit {}", name, value, limit);
}

uint64_t ComputeAverageGroupBytes(const ServerContext& server) {
  const auto group_count = std::ranges::count_if(
      server.membership.GetMap().groups, [&](const cluster::GroupRecord& group) {
        const cluster::Replica* replica = group.FindReplica(server.membership.GetNodeId());
        return replica != nullptr && replica->is_complete;
      });
  return server.store.GetUsage().used_bytes / std::max<uint64_t>(1, group_count);
}

rpc::ResponseTask<BeginSyncRequest> BeginSync(ServerContext& server, NodeId target,
                                              BeginSyncRequest request) {
  const SyncContext context = request.context;
  CO_TRY(CheckContext(server, target, context));
  // Every write below the horizon has reached each complete replica, or has been abandoned.
  const bool is_resync = context.kind == SyncKind::kResync;
  const Version horizon = is_resync ? server.membership.GetHorizon() : 0;
  CO_TRY(co_await server.replicas.DrainGroup(context.group));
  CO_TRY(CheckContext(server, target, context));
  const Version floor = std::max(horizon, server.store.GetFloor(context.group));
  co_return BeginSyncResponse{floor, is_resync ? ComputeAverageGroupBytes(server) : 0};
}

rpc::ResponseTask<RefreshDigestsRequest> RefreshDigests(ServerContext& server) {
  CO_TRY(co_await server.refresh_digests.Run());
  co_return rpc::EmptyResponse{};
}

rpc::ResponseTask<ListDigestsRequest> ListDigests(ServerContext& server, NodeId target,
                                                  ListDigestsRequest request) {
  CO_TRY(CheckLimit("parent count", request.parents.size(), request.kMaxParentCount));
  auto digests = co_await ListChildDigests(server.store, std::move(request.parents));
  CO_TRY(CheckContext(server, target, request.context));
  co_return digests;
}

rpc::ResponseTask<ListRangesRequest> ListRequestedRanges(ServerContext& server, NodeId target,
                                                         ListRangesRequest request) {
  CO_TRY(CheckLimit("range count", request.ranges.size(), request.kMaxRangeCount));
  for (const BlockRange range : request.ranges) CO_TRY(ValidateRange(range));
  RangeListing listing = CO_TRY(co_await ListRanges(server.store, std::move(request.ranges)));
  CO_TRY(CheckContext(server, target, request.context));
  std::erase_if(listing.summaries, [&](const store::BlockSummary& summary) {
    return summary.version < request.first_version;
  });
  co_return listing;
}

rpc::ResponseTask<FetchBlocksRequest> FetchBlocks(ServerContext& server, NodeId target,
                                                  FetchBlocksRequest request) {
  size_t byte_count = 0;
  for (const store::BlockSummary& summary : request.blocks)
    byte_count += GetTransferBytes(summary.size);
  CO_TRY(CheckLimit("block count", request.blocks.size(), request.kMaxBlockCount));
  CO_TRY(CheckLimit("byte count", byte_count, request.kMaxByteCount));
  CO_TRY(CheckContext(server, target, request.context));

  auto results = co_await ReadInBackground(server.store, *server.throttle, request.blocks);
  FetchBlocksRequest::Response response;
  for (size_t i = 0; i < results.size(); ++i) {
    if (IsCorrupt(results[i])) {
      const BlockNumber number = request.blocks[i].range.first;
      const Result<> repair = co_await server.replicas.RepairBlock(number);
      if (IsCorrupt(repair)) {
        response.emplace_back();
        continue;
      }
      CO_TRY(repair);
      results[i] = co_await server.store.Read({number});
    }
    response.emplace_back(CO_TRY(std::move(results[i])));
  }
  CO_TRY(CheckContext(server, target, request.context));
  co_return response;
}

rpc::ResponseTask<FetchSliceRequest> FetchSlice(ServerContext& server, NodeId target,
                                                FetchSliceRequest request) {
  CO_TRY(CheckContext(server, target, request.context));
  Result<Block> part =
      co_await ReadSlicePrefix(server.store, *server.throttle, request.slice, request.byte_count);
  CO_TRY(CheckContext(server, target, request.context));
  co_return part;
}

template <typename Request>
void Serve(ServerContext& server,
           rpc::ResponseTask<Request> (*handler)(ServerContext&, NodeId, Request)) {
  server.membership.Serve<Request>([&server, handler](rpc::CallHeader header, Request request) {
    return handler(server, header.sender_node, std::move(request));
  });
}

}  // namespace

void ServeSyncRequests(ServerContext& server) {
  Serve(server, BeginSync);
  Serve(server, ListDigests);
  Serve(server, ListRequestedRanges);
  Serve(server, FetchBlocks);
  Serve(server, FetchSlice);
  server.membership.Serve<RefreshDigestsRequest>(
      [&server](rpc::CallHeader, RefreshDigestsRequest) { return RefreshDigests(server); });
}

}  // namespace wutong::block
