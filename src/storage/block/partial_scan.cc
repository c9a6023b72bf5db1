#include "block/partial_scan.h"

#include "block/local_replicas.h"
#include "store/damaged_ranges.h"

namespace wutong::block {
namespace {

// A scan fails anywhere in a damaged range, and a read of a later block does not.
Task<Result<ScanPage>> ReadAsPage(BlockClient& client, BlockNumber number) {
  Block block = CO_TRY(co_await client.Read({number}));
  ScanPage page;
  if (block.IsPresent()) page.blocks.push_back(std::move(block));
  co_return page;
}

}  // namespace

// A complete replica is a source for itself, so it answers this request from any node.
Task<Result<RangeListing>> ListReplica(cluster::Membership& membership, BlockRange range,
                                       NodeId node) {
  const GroupId group = GetGroupId(range.first);
  ListRangesRequest request{.ranges = {range}};
  for (const cluster::Replica& replica : membership.GetMap().groups[group].write_set) {
    if (replica.node != node || !replica.is_complete) continue;
    request.context = {group, replica.join_epoch, SyncKind::kResync, replica.disk, replica.disk};
    co_return co_await membership.Call(node, std::move(request), {rpc::Channel::kBackground});
  }
  co_return MakeError(ErrorCode::kUnavailable, "node {} has no complete replica of group {}", node,
                      group);
}

Task<Result<PartialScanPage>> ScanValidBlocks(cluster::Membership& membership, BlockClient& client,
                                              ScanRequest request, NodeId replica) {
  Result<ScanPage> whole = co_await client.Scan(request, replica);
  if (!IsCorrupt(whole)) {
    ScanPage page = CO_TRY(std::move(whole));
    co_return PartialScanPage{std::move(page)};
  }

  constexpr uint32_t kMaxBlockCount = 16;
  const RangeListing listing = CO_TRY(co_await ListReplica(membership, request.range, replica));
  PartialScanPage result;
  if (listing.resume_number)
    result.page.remainder = request.range.GetSuffix(*listing.resume_number);
  for (const store::DamagedRange& damaged : listing.damaged_ranges) {
    result.corrupt_blocks.push_back({damaged.range});
  }
  uint32_t remaining_count = std::clamp(request.max_block_count, 1U, kMaxBlockCount);
  for (const store::BlockSummary& listed : listing.summaries) {
    if (listed.size == 0 || store::IsHiddenByDamage(listing.damaged_ranges, listed)) continue;
    if (remaining_count-- == 0) {
      result.page.remainder = request.range.GetSuffix(listed.range.first);
      break;
    }
    Result<ScanPage> single = ScanPage{{{listed.range, listed.version}}};
    if (request.includes_data) {
      const bool is_in_damage = store::OverlapsDamage(listing.damaged_ranges, listed.range);
      single = co_await (is_in_damage ? ReadAsPage(client, listed.range.first)
                                      : client.Scan({listed.range, 1}, replica));
    }
    if (IsCorrupt(single)) {
      result.corrupt_blocks.push_back({listed.range, listed.version});
      continue;
    }
    ScanPage page = CO_TRY(std::move(single));
    std::ranges::move(page.blocks, std::back_inserter(result.page.blocks));
  }
  co_return result;
}

Task<Result<PartialScanPage>> ScanValidBlocksForCheck(cluster::Membership& membership,
                                                      BlockClient& client, ScanRequest request,
                                                      NodeId replica) {
  Result<PartialScanPage> page = co_await ScanValidBlocks(membership, client, request, replica);
  const cluster::ClusterMap& map = membership.GetMap();
  if (page || page.error().code != ErrorCode::kUnavailable ||
      std::ranges::all_of(map.incarnations,
                          [&map](const auto& entry) { return map.IsLive(entry.first); })) {
    co_return page;
  }
  const std::vector<cluster::Replica> write_set =
      map.groups[GetGroupId(request.range.first)].write_set;
  for (const cluster::Replica& other : write_set) {
    if (page || other.node == replica || !other.is_complete) continue;
    page = co_await ScanValidBlocks(membership, client, request, other.node);
  }
  co_return page;
}

}  // namespace wutong::block
