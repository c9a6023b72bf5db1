#include "block/copy_space.h"

#include <ranges>

#include "cluster/member/space_ledger.h"

namespace wutong::block {
namespace {

// Of the store's reserve. It is below that of home writes, which must fit after a resync.
constexpr double kResyncReserveShare = 0.375;
// A smaller block may be metadata, which must fit on a disk that is full for file data.
constexpr size_t kMinFileDataBytes = 16 * kKiB;
// Of the capacity, for each group. The 32 groups of a failed disk then take half of the space
// between kRepairFillLimit and kFullSubstituteUtilization.
constexpr double kMaxExcessShare = 0.005 / 32;
constexpr uint64_t kMinExcessBytes = 8 * kKiB;

// Logs have their own limit, and are trimmed.
bool IsHomeBlock(const Block& block) {
  return block.IsPresent() && GetBlockIndex(block.range.first) < kFirstCommitRecordIndex;
}

// Whether the disk had a copy of the group before it joined the present write set.
bool IsReturningReplica(const ServerContext& server, SyncContext context) {
  const auto has_this_disk = [&](const cluster::PastWriteSet& set) {
    return (set.end_epoch <= context.epoch && set.Contains(server.disk)) ||
           std::ranges::count(set.former_members, server.store.GetDiskId(),
                              &cluster::FormerMember::uuid) > 0;
  };
  return server.store.GetFloor(context.group) > 0 ||
         std::ranges::any_of(server.membership.GetMap().groups[context.group].past_write_sets,
                             has_this_disk);
}

// Whether the copy must leave the space that a substitute needs for tombstones, because discards
// are paced beyond kFullSubstituteUtilization. A returning replica need not: the copies that fill
// its disk, such as a substitute's, are dropped only once their groups are healthy.
bool MustLeaveSpaceForTombstones(const ServerContext& server, SyncContext context) {
  if (context.kind != SyncKind::kResync) return context.kind == SyncKind::kRecentWrites;
  const auto is_substitute = [&](GroupId group) {
    const cluster::Replica* replica = FindReplica(server.membership.GetMap(), group, server.disk);
    return replica != nullptr && replica->role == cluster::ReplicaRole::kSubstitute;
  };
  const cluster::Replica* own = FindReplica(server.membership.GetMap(), context.group, server.disk);
  return own != nullptr && !own->is_complete && !IsReturningReplica(server, context) &&
         std::ranges::any_of(std::views::iota(size_t{0}, server.membership.GetMap().groups.size()),
                             is_substitute);
}

// Nothing in a group can be deleted before its merge ends, so a merge may use at most half of the
// space that the store reserves for logs and metadata. A resync may use less, if that lets it end.
bool FitsInReserve(store::StoreUsage usage, SyncKind kind, uint64_t remaining_bytes) {
  const bool is_merge = kind == SyncKind::kMerge;
  return usage.used_bytes + std::max<uint64_t>(is_merge ? 0 : remaining_bytes, kMaxBlockSize) <
         usage.capacity_bytes + (usage.reserved_bytes * (is_merge ? 0.5 : kResyncReserveShare));
}

}  // namespace

Result<store::StoreWriteOptions> AdmitCopiedBlocks(const ServerContext& server, SyncContext context,
                                                   std::span<const Block> blocks,
                                                   SyncProgress& progress) {
  const store::StoreUsage usage = server.store.GetUsage();
  uint64_t byte_count = 0;
  bool has_file_data = false;
  for (const Block& block : blocks | std::views::filter(IsHomeBlock)) {
    byte_count += GetTransferBytes(block.data.size());
    has_file_data |= block.data.size() >= kMinFileDataBytes;
  }
  store::StoreWriteOptions options{
      .is_file_data =
          has_file_data && !FitsInReserve(usage, context.kind, progress.remaining_bytes)};
  if (context.kind == SyncKind::kMerge) return options;
  // Otherwise a copy would take the space that the log record of a deletion needs.
  options.reserve_share = kResyncReserveShare;
  if (usage.used_bytes + byte_count <= cluster::kRepairFillLimit * usage.capacity_bytes) {
    return options;
  }

  // The planner's sizes can be outdated, and a substitute is chosen without room. A copy that
  // cannot finish leaves space for writers, and for the tombstones of the deletions that free it.
  bool is_refused = options.is_file_data;
  if (!is_refused && byte_count > 0 && MustLeaveSpaceForTombstones(server, context)) {
    is_refused = has_file_data ||
                 progress.excess_bytes + byte_count >
                     std::max<uint64_t>(kMaxExcessShare * usage.capacity_bytes, kMinExcessBytes);
    if (!is_refused) progress.excess_bytes += byte_count;
  }
  if (!is_refused) return options;
  return MakeError(ErrorCode::kNoSpace,
                   "the disk is full: remaining_bytes={} used_bytes={} capacity_bytes={}",
                   progress.remaining_bytes, usage.used_bytes, usage.capacity_bytes);
}

}  // namespace wutong::block
