#include "block/sync_source.h"

#include "block/past_members.h"
#include "block/store_access.h"

namespace wutong::block {
namespace {

// Checked after each operation too: the group may have been dropped from the store meanwhile.
Result<> CheckContext(const ServerContext& server, SyncContext context) {
  const cluster::ClusterMap& map = server.membership.GetMap();
  const cluster::DiskId source = server.disk;
  const cluster::DiskId target = context.target;
  if (context.group < map.groups.size()) {
    const cluster::GroupRecord& group = map.groups[context.group];
    const cluster::Replica* source_replica = group.FindReplica(source);
    const cluster::Replica* target_replica = group.FindReplica(target);
    const bool is_target_member =
        target_replica != nullptr && target_replica->join_epoch == context.epoch;
    const auto is_merge_source = [&] {
      if (is_target_member) {
        return target_replica->NeedsResync() && std::ranges::count(ListMembers(group), source) > 0;
      }
      return group.merge_epoch == context.epoch &&
             std::ranges::count(group.merge_disks, source) > 0;
    };
    if (context.kind == SyncKind::kMerge
            ? is_merge_source()
            : source_replica != nullptr && source_replica->is_complete && is_target_member) {
      return {};
    }
  }
  return MakeError(ErrorCode::kStaleEpoch,
                   "in epoch {}, disk {} is not a source of group {} for disk {} as of epoch {}",
                   map.epoch, source, context.group, target, context.epoch);
}

Result<> CheckLimit(std::string_view name, size_t value, size_t limit) {
  if (value <= limit) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} is {}, above the limit {}", name, value, limit);
}

rpc::ResponseTask<BeginSyncRequest> BeginSync(ServerContext& server, BeginSyncRequest request) {
  const SyncContext context = request.context;
  CO_TRY(CheckContext(server, context));
  // Every write below the horizon has reached each complete replica, or has been abandoned.
  const bool is_resync = context.kind == SyncKind::kResync;
  const Version horizon = is_resync ? server.membership.GetHorizon() : 0;
  CO_TRY(co_await server.replicas.DrainGroup(context.group));
  CO_TRY(CheckContext(server, context));
  const Version floor = std::max(horizon, server.store.GetFloor(context.group));
  co_return BeginSyncResponse{floor, is_resync ? GetGroupBytes(server.store, context.group) : 0};
}

rpc::ResponseTask<RefreshDigestsRequest> RefreshDigests(ServerContext& server,
                                                        RefreshDigestsRequest request) {
  CO_TRY(co_await server.refresh_digests.Run());
  if (request.context.kind != SyncKind::kResync) co_return rpc::EmptyResponse{};
  // The target may have the valid copy of a placeholder, and the disk that it replaces too. Either
  // can drop the group once the target is complete.
  for (const BlockNumber number : server.store.ListPlaceholders(request.context.group)) {
    std::ignore = co_await server.replicas.RepairBlock(number);
  }
  co_return rpc::EmptyResponse{};
}

rpc::ResponseTask<ListDigestsRequest> ListDigests(ServerContext& server,
                                                  ListDigestsRequest request) {
  CO_TRY(CheckLimit("parent count", request.parents.size(), request.kMaxParentCount));
  // The listing may find damage, and a repair may end while it runs.
  DigestListing listing{.damaged_ranges = server.store.ListDamagedRanges(request.context.group)};
  auto digests = co_await ListChildDigests(server.store, std::move(request.parents),
                                           SelectListingThrottle(server, request.context));
  CO_TRY(CheckContext(server, request.context));
  listing.digests = CO_TRY(std::move(digests));
  listing.damaged_ranges.merge(server.store.ListDamagedRanges(request.context.group));
  co_return listing;
}

rpc::ResponseTask<ListRangesRequest> ListRequestedRanges(ServerContext& server,
                                                         ListRangesRequest request) {
  CO_TRY(CheckLimit("range count", request.ranges.size(), request.kMaxRangeCount));
  for (const BlockRange range : request.ranges) CO_TRY(ValidateRange(range));
  RangeListing listing =
      CO_TRY(co_await ListRanges(server.store, std::move(request.ranges), request.first_version,
                                 SelectListingThrottle(server, request.context)));
  CO_TRY(CheckContext(server, request.context));
  listing.floor = server.store.GetFloor(request.context.group);
  co_return listing;
}

rpc::ResponseTask<FetchBlocksRequest> FetchBlocks(ServerContext& server,
                                                  FetchBlocksRequest request) {
  size_t byte_count = 0;
  for (const store::BlockSummary& summary : request.blocks)
    byte_count += GetTransferBytes(summary.size);
  CO_TRY(CheckLimit("block count", request.blocks.size(), request.kMaxBlockCount));
  CO_TRY(CheckLimit("byte count", byte_count, request.kMaxByteCount));
  CO_TRY(CheckContext(server, request.context));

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
  CO_TRY(CheckContext(server, request.context));
  co_return response;
}

rpc::ResponseTask<FetchSliceRequest> FetchSlice(ServerContext& server, FetchSliceRequest request) {
  CO_TRY(CheckContext(server, request.context));
  Result<Block> part =
      co_await ReadSlicePrefix(server.store, *server.throttle, request.slice, request.byte_count);
  CO_TRY(CheckContext(server, request.context));
  co_return part;
}

template <typename Request>
void Serve(cluster::Membership& membership, DiskServers& disks,
           rpc::ResponseTask<Request> (*handler)(ServerContext&, Request)) {
  membership.Serve<Request>([&disks, handler](rpc::CallHeader, Request request) {
    const cluster::DiskId disk = request.context.source;
    return disks.RunOnDisk(disk,
                           [handler, request = std::move(request)](ServerContext& server) mutable {
                             return handler(server, std::move(request));
                           });
  });
}

}  // namespace

void ServeSyncRequests(cluster::Membership& membership, DiskServers& disks) {
  Serve(membership, disks, BeginSync);
  Serve(membership, disks, RefreshDigests);
  Serve(membership, disks, ListDigests);
  Serve(membership, disks, ListRequestedRanges);
  Serve(membership, disks, FetchBlocks);
  Serve(membership, disks, FetchSlice);
}

}  // namespace wutong::block
