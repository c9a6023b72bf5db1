#include "fs/space/group_counters.h"

#include "fs/caching/lock_tags.h"
#include "fs/change.h"

namespace wutong::fs {

ReservedNumbers ReservedNumbers::ExtractPrefix(uint64_t count) {
  const BlockRange prefix{range.first, std::min(count, range.count)};
  range = range.GetSuffix(prefix.GetEnd());
  return {prefix, sequence};
}

void GroupCounters::RecordGrantedBlock(const Block& block) {
  const auto header = granted_headers_.find(block.range.first);
  if (header != granted_headers_.end()) header->second = block;
}

Task<Result<ReservedNumbers>> GroupCounters::ReserveNumbers(GroupId group, Region region,
                                                            uint64_t count) {
  const BlockNumber header_number = MakeBlockNumber(group, 0);
  const Semaphore::Permit permit = co_await header_mutexes_[group].Acquire();
  granted_headers_[header_number].reset();
  const lock::LockPin pin = CO_TRY(co_await session_.locks.Acquire(
      {.name = header_number, .minimum = lock::kModeX, .tag = kUncachedTag}));
  // If this node failed while it held the lock, the group could not be used until its recovery.
  session_.idle_locks.Push(header_number);
  std::optional<Block> block = std::move(granted_headers_.extract(header_number).mapped());
  if (!block) block = CO_TRY(co_await session_.metadata.Read(header_number));
  auto header = CO_TRY(DecodeBlock<GroupHeader>(*block));
  const cluster::ClusterMap& map = session_.membership.GetMap();
  const uint32_t loss_count = map.groups[group].CountCounterLosses();
  header.SkipLostReservations(group, loss_count, map.lost_logs.size());
  header.SkipRevertedReservations(group, loss_count, map.groups[group].merge_count);
  const IndexRange ranges = GetAllocatableIndexes(Region::kRanges, loss_count);
  if (header.next_range_index > ranges.first) {
    used_range_share_ = std::max(
        used_range_share_, (header.next_range_index - ranges.first) / (ranges.GetCount() + 1.0));
  }

  const IndexRange allocatable = GetAllocatableIndexes(region, loss_count);
  uint64_t& next_index = header.GetNextIndex(region);
  const uint64_t first_index = std::max(next_index, ComputeFirstIndex(group, allocatable));
  next_index = first_index + count;
  if (next_index > allocatable.end) co_return MakePosixError(ENOSPC);

  const BlockRange range{MakeBlockNumber(group, first_index), count};
  Change change(session_);
  change.PutBlock(header_number, EncodeTagged(header));
  if (region == Region::kData) change.ReserveDataBlocks(range);
  co_return ReservedNumbers{range, change.Commit(Visibility::kImmediate)};
}

}  // namespace wutong::fs
