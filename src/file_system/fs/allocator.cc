#include "fs/allocator.h"

#include "base/bit_mixing.h"
#include "base/safety_rules.h"
#include "fs/caching/lock_tags.h"
#include "fs/layout.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

constexpr uint64_t kDataReservationSize = uint64_t{1} << 24;
// Small, so that a node's inodes rotate over its groups.
constexpr uint64_t kInodeReservationSize = uint64_t{1} << 14;
constexpr uint64_t kInodePrefetchCount = 32;
// In a smaller cluster, one master suffices, and a local inode saves mkdir a round trip.
constexpr size_t kMinSpreadNodeCount = 32;
constexpr size_t kDirectoryRangeCount = 32;

BlockNumber TakeFirst(BlockRange& range) {
  --range.count;
  return range.first++;
}

// The kernel's hash of an inode number ignores the top bits, which hold the group. If all groups
// started at one index, their inodes would share hash chains, which one global spinlock protects.
uint64_t ComputeFirstIndex(GroupId group, IndexRange allocatable) {
  constexpr uint64_t kMaxOffsetDivisor = 256;
  const uint64_t max_offset = (allocatable.end - allocatable.first) / kMaxOffsetDivisor;
  return allocatable.first + (MixBits(group) % (max_offset + 1));
}

}  // namespace

Task<Result<BlockNumber>> Allocator::ReserveRange(GroupId group, uint64_t count,
                                                  bool waits_until_durable, bool is_for_data) {
  const BlockNumber header_number = MakeBlockNumber(group, 0);
  Semaphore::Permit permit = co_await group_states_[group].header_mutex.Acquire();
  lock::LockPin pin = CO_TRY(co_await locks_.Acquire(
      {.name = header_number, .minimum = lock::kModeX, .tag = kUncachedTag}));
  auto header = CO_TRY(DecodeBlock<GroupHeader>(CO_TRY(co_await metadata_.Read(header_number))));
  uint64_t& next_index = is_for_data ? header.next_data_index : header.next_metadata_index;
  const IndexRange allocatable =
      GetAllocatableIndexes(is_for_data, membership_.GetMap().groups[group].loss_count);
  next_index = std::max(next_index, ComputeFirstIndex(group, allocatable));
  // Ranges are aligned, so that a lock master finds the holders in a stripe by its top bits.
  const uint64_t first_index = (next_index + count - 1) / count * count;
  next_index = first_index + count;
  if (next_index > allocatable.end) co_return MakePosixError(ENOSPC);

  const BlockRange range{MakeBlockNumber(group, first_index), count};
  wal::Transaction transaction;
  transaction.images.emplace_back(header_number, EncodeTagged(header));
  if (is_for_data) transaction.reserved.push_back(range);
  const wal::Sequence sequence = log_.Append(std::move(transaction)).sequence;
  pin = {};
  permit.reset();
  if (waits_until_durable) co_await log_.WaitUntilDurable(sequence);
  co_return range.first;
}

Task<> Allocator::PrefetchLock(InodeNumber inode) {
  if (!IsRuleEnabled("new_inode_locks")) co_return;
  std::ignore = co_await locks_.Acquire({.name = inode, .minimum = kNewInodeRights});
}

Task<Result<InodeNumber>> Allocator::AllocateInode() {
  const Semaphore::Permit permit = co_await inode_mutex_.Acquire();
  if (inodes_.count == 0 || !groups_.IsSuitable(GetGroupId(inodes_.first))) {
    // Durable, because a create that is redone after a fence keeps its number.
    prefetch_end_ = CO_TRY(
        co_await ReserveRange(co_await groups_.SelectMetadataGroup(), kInodeReservationSize, true));
    inodes_ = {prefetch_end_, kInodeReservationSize};
  }
  const InodeNumber inode = TakeFirst(inodes_);
  if (prefetch_end_ < inode + (kInodePrefetchCount / 2)) {
    const InodeNumber end = std::min(inodes_.GetEnd(), inode + kInodePrefetchCount);
    for (prefetch_end_ = std::max(prefetch_end_, inode + 1); prefetch_end_ < end; ++prefetch_end_) {
      membership_.GetScope().Spawn(PrefetchLock(prefetch_end_));
    }
  }
  co_return inode;
}

Task<Result<InodeNumber>> Allocator::AllocateDirectoryInode() {
  const cluster::ClusterMap& map = membership_.GetMap();
  // The first is local, because many nodes may race to create the same directory.
  if (map.groups.size() < kMinSpreadNodeCount * cluster::kHomeGroupCount ||
      directory_count_++ == 0) {
    co_return co_await AllocateInode();
  }
  const size_t index = directory_count_ % kDirectoryRangeCount;
  BlockRange& range = directory_inodes_.try_emplace(index, BlockRange{0, 0}).first->second;
  if (range.count == 0 || !map.IsHealthy(GetGroupId(range.first))) {
    const GroupId group = (co_await groups_.SelectSpreadGroups(1)).front();
    const BlockNumber first = CO_TRY(co_await ReserveRange(group, kInodeReservationSize, true));
    range = {first, kInodeReservationSize};
  }
  co_return TakeFirst(range);
}

Task<Result<BlockNumber>> Allocator::AllocateDataBlock(std::optional<GroupId> preferred_group) {
  const std::optional<GroupId> group = co_await groups_.SelectDataGroup(preferred_group);
  if (!group) co_return MakePosixError(ENOSPC);
  GroupState& state = group_states_[*group];
  const Semaphore::Permit permit = co_await state.data_mutex.Acquire();
  if (state.data.count == 0) {
    const BlockNumber first = CO_TRY(co_await ReserveRange(
        *group, kDataReservationSize, IsRuleEnabled("durable_data_reservation"), true));
    state.data = {first, kDataReservationSize};
  }
  co_return TakeFirst(state.data);
}

Task<Result<BlockNumber>> Allocator::AllocateLocalRange() {
  co_return co_await ReserveRange(co_await groups_.SelectMetadataGroup(), kRangeSize, false);
}

Task<Result<std::vector<BlockNumber>>> Allocator::AllocateSpreadRanges(size_t count) {
  std::vector<Task<Result<BlockNumber>>> reservations;
  for (const GroupId group : co_await groups_.SelectSpreadGroups(count)) {
    reservations.push_back(ReserveRange(group, kRangeSize, false));
  }
  co_return co_await WhenAllSucceed(std::move(reservations));
}

}  // namespace wutong::fs
