#include "block/lost_ranges.h"

#include "block/block_regions.h"
#include "block/local_replicas.h"
#include "block/messages.h"
#include "block/partial_scan.h"
#include "block/past_members.h"
#include "store/damaged_ranges.h"

namespace wutong::block {
namespace {

static_assert(store::kFileDataIndexes.first == kFirstFileDataIndex &&
              store::kFileDataIndexes.count == kFirstCommitRecordIndex - kFirstFileDataIndex);

// Covers `damaged` except for its file data, of which every remaining block is valid.
std::vector<Block> MakeTombstones(const store::DamagedRange& damaged) {
  const GroupId group = GetGroupId(damaged.range.first);
  std::vector<Block> tombstones;
  const auto add_tombstone = [&](BlockNumber first, BlockNumber end) {
    if (first < end) tombstones.push_back(MakeTombstone({first, end - first}, damaged.end_version));
  };
  add_tombstone(damaged.range.first,
                std::min(damaged.range.GetEnd(), MakeBlockNumber(group, kFirstFileDataIndex)));
  add_tombstone(std::max(damaged.range.first, MakeBlockNumber(group, kFirstCommitRecordIndex)),
                damaged.range.GetEnd());
  return tombstones;
}

Task<Result<bool>> IsLostOnEveryReplica(cluster::Membership& membership,
                                        store::DamagedRange damaged) {
  const cluster::ClusterMap& map = membership.GetMap();
  const GroupId group = GetGroupId(damaged.range.first);
  // A log may still need a record in the range, or write an earlier version home.
  if (damaged.end_version >= membership.GetHorizon()) co_return false;
  const auto covers_damage = [&damaged](const store::DamagedRange& other) {
    return other.range.first <= damaged.range.first &&
           other.range.GetEnd() >= damaged.range.GetEnd() &&
           other.end_version >= damaged.end_version;
  };
  const std::vector<cluster::Replica> write_set = map.groups[group].write_set;
  for (const cluster::Replica& replica : write_set) {
    if (!replica.is_complete) co_return false;
    const RangeListing listing =
        CO_TRY(co_await ListReplica(membership, {damaged.range.first, 1}, replica.node));
    if (std::ranges::none_of(listing.damaged_ranges, covers_damage)) co_return false;
  }
  co_return map.groups[group].write_set == write_set && !MayHaveAbsentCopy(map, group);
}

// Stores what `salvage` keeps of the blocks that `tombstone` is going to delete, with a version
// that outlasts it.
Task<Result<>> SalvageBlocks(cluster::Membership& membership, store::BlockStore& store,
                             const Block& tombstone, const SalvageFunction& salvage) {
  const std::vector<cluster::Replica> write_set =
      membership.GetMap().groups[GetGroupId(tombstone.range.first)].write_set;
  for (BlockRange range = tombstone.range; range.count > 0;) {
    BlockNumber end = range.GetEnd();
    std::set<BlockNumber> numbers;
    for (const cluster::Replica& replica : write_set) {
      const RangeListing listing = CO_TRY(co_await ListReplica(membership, range, replica.node));
      end = std::min(end, listing.resume_number.value_or(end));
      for (const store::BlockSummary& summary : listing.summaries) {
        if (summary.size > 0 && summary.version < tombstone.version) {
          numbers.insert(summary.range.first);
        }
      }
    }
    numbers.erase(numbers.lower_bound(end), numbers.end());
    for (const BlockNumber number : numbers) {
      Block latest;
      for (const cluster::Replica& replica : write_set) {
        Result<Block> copy = co_await membership.Call(
            replica.node, ReadCopyRequest{number, replica.disk, /*is_hidden=*/true},
            {rpc::Channel::kBackground});
        if (IsCorrupt(copy)) continue;
        Block block = CO_TRY(std::move(copy));
        if (ValidateBlock(block) && block.version > latest.version) latest = std::move(block);
      }
      if (!latest.IsPresent() || latest.version >= tombstone.version) continue;
      Buffer data = salvage(latest);
      if (data.empty()) continue;
      std::vector<Block> blocks{MakeBlock(number, tombstone.version + 1, std::move(data))};
      CO_TRY(co_await store.Write(std::move(blocks), {}));
    }
    range = range.GetSuffix(end);
  }
  co_return {};
}

}  // namespace

Task<Result<bool>> DiscardLostRanges(cluster::Membership& membership, cluster::DiskId disk,
                                     store::BlockStore& store, BlockRange range,
                                     SalvageFunction salvage) {
  const GroupId group = GetGroupId(range.first);
  if (FindReplica(membership.GetMap(), group, disk) == nullptr) co_return false;
  const uint64_t lost_page_count = store.GetLostPageCount();
  for (const store::DamagedRange& damaged : store.ListDamagedRanges(group)) {
    if (!damaged.Overlaps(range)) continue;
    if (!CO_TRY(co_await IsLostOnEveryReplica(membership, damaged))) continue;
    Log(LogLevel::kWarning, "discarding the lost range first={:#x} count={}", damaged.range.first,
        damaged.range.count);
    std::vector<Block> tombstones = MakeTombstones(damaged);
    for (const Block& tombstone : tombstones) {
      if (salvage) CO_TRY(co_await SalvageBlocks(membership, store, tombstone, salvage));
    }
    if (!tombstones.empty()) CO_TRY(co_await store.Write(std::move(tombstones), {}));
    store::DamagedRanges discarded{damaged};
    CO_TRY(co_await store.MarkRepaired(std::move(discarded), lost_page_count));
  }
  co_return store::OverlapsDamage(store.ListDamagedRanges(group), range);
}

Task<Result<bool>> CopyLatestVersion(cluster::Membership& membership, cluster::DiskId disk,
                                     store::BlockStore& store, BlockNumber number) {
  const cluster::ClusterMap& map = membership.GetMap();
  const GroupId group = GetGroupId(number);
  const cluster::Replica* own = FindReplica(map, group, disk);
  if (own == nullptr || !own->is_complete) co_return false;
  const std::vector<cluster::Replica> write_set = map.groups[group].write_set;
  const Version floor = store.GetFloor(group);
  std::optional<Block> latest;
  Version own_version = 0;
  for (const cluster::Replica& replica : write_set) {
    if (!replica.is_complete) continue;
    Block copy = CO_TRY(co_await membership.Call(
        replica.node, ReadCopyRequest{number, replica.disk}, {rpc::Channel::kBackground}));
    CO_TRY(ValidateBlock(copy));
    if (replica.disk == disk) own_version = copy.version;
    if (!latest || copy.version > latest->version) latest = std::move(copy);
  }
  // A higher floor may have dropped the tombstone of a discard that followed the reads.
  if (map.groups[group].write_set != write_set || store.GetFloor(group) != floor) {
    co_return MakeError(ErrorCode::kUnavailable, "the write set or floor of group {} has changed",
                        group);
  }
  if (latest->version <= own_version) co_return false;
  Log(LogLevel::kWarning, "replacing version {:#x} of block {:#x} by another replica's {:#x}",
      own_version, number, latest->version);
  std::vector<Block> blocks{*std::move(latest)};
  CO_TRY(co_await store.Write(std::move(blocks), {}));
  co_return true;
}

}  // namespace wutong::block
