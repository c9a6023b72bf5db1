#include "fs/space/allocator.h"

#include "base/safety_rules.h"
#include "cluster/cluster_scale.h"
#include "cluster/member/footprint_tracker.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// Consecutive inodes share a group, so that they go home in one message. Large files end a run
// early, so that the loss of a group takes few of them.
constexpr uint64_t kInodeRunLength = 32;
constexpr uint64_t kMaxInodeRunBytes = 16 * kMiB;

// In a smaller cluster, one master suffices, and a local inode saves mkdir a round trip.
constexpr size_t kMinSpreadNodeCount = 32;
constexpr size_t kDirectoryGroupCount = 32;

// A larger file changes its group after this many bytes.
constexpr uint64_t kMaxFileBytesPerGroup = 256 * kMiB;

constexpr Duration kRefillTimeout = 250ms;

// Only a group that has been lost repeatedly runs out of ranges before the others.
constexpr int kMaxRangeAttemptCount = 8;

// The bytes of small files after which the log's records move to another group: little beside what
// a group can hold.
uint64_t GetLogRotationBytes(const cluster::Membership& membership) {
  constexpr uint64_t kTurnCountPerGroup = 64;
  const uint64_t group_bytes =
      membership.GetClusterSpace().capacity_bytes / membership.GetMap().groups.size();
  return std::clamp<uint64_t>(group_bytes / kTurnCountPerGroup, kMiB, kMaxFileBytesPerGroup);
}

template <typename T>
Task<> IgnoreResult(Task<T> task) {
  std::ignore = co_await task;
}

}  // namespace

Allocator::Pool& Allocator::PreparePool(GroupId group, Region region) {
  Pool& pool = pools_[{group, region}];
  if (pool.numbers.range.count == 0 && !std::exchange(pool.is_refilling, true)) {
    membership_.GetScope().Spawn(RefillPool(pool, group, region));
  }
  return pool;
}

Task<> Allocator::RefillPool(Pool& pool, GroupId group, Region region) {
  const Result<ReservedNumbers> numbers = co_await counters_.ReserveNumbers(
      group, region, region == Region::kData ? kDataPoolSize : kInodePoolSize);
  pool.refill_result = numbers ? Result<>() : std::unexpected(numbers.error());
  pool.numbers = numbers.value_or(ReservedNumbers());
  pool.is_refilling = false;
  pool.refill_ended.NotifyAll();
  groups_.SetStalled(group, false);
}

Task<Result<ReservedNumbers>> Allocator::TakeNumbers(GroupId group, Region region, uint64_t count) {
  Pool& pool = PreparePool(group, region);
  if (pool.is_refilling) {
    co_await pool.refill_ended.WaitUntil(membership_.GetLoop().GetTime() + kRefillTimeout);
    groups_.SetStalled(group, pool.is_refilling);
  }
  CO_TRY(pool.refill_result);
  co_return pool.numbers.ExtractPrefix(count);
}

Task<> Allocator::PrefetchLock(InodeNumber inode) {
  if (!IsRuleEnabled("new_inode_locks")) co_return;
  std::ignore = co_await locks_.Acquire({.name = inode, .minimum = kNewInodeRights});
}

Task<Result<>> Allocator::PrepareInodeRuns(size_t run_count) {
  const Semaphore::Permit permit = co_await inode_mutex_.Acquire();
  while (inode_runs_.size() < run_count) {
    co_await groups_.WaitForGroups();
    const ReservedNumbers run = CO_TRY(co_await TakeNumbers(groups_.SelectGroup(GroupUse::kInodes),
                                                            Region::kInodes, kInodeRunLength));
    if (run.range.count == 0) continue;
    inode_runs_.push_back(run);
    // One declaration covers the rest of the pool, and none of the numbers of its next owner.
    const BlockRange rest = pools_.at({GetGroupId(run.range.first), Region::kInodes}).numbers.range;
    membership_.GetFootprint().AddRange({run.range.first, run.range.count + rest.count});
    for (InodeNumber inode = run.range.first; inode < run.range.GetEnd(); ++inode) {
      membership_.GetScope().Spawn(PrefetchLock(inode));
    }
  }
  co_return {};
}

void Allocator::DropInodeRun() {
  const BlockRange unused = inode_runs_.front().range;
  inode_runs_.pop_front();
  inode_run_bytes_ = 0;
  for (InodeNumber inode = unused.first; inode < unused.GetEnd(); ++inode) {
    if (const lock::LockRights rights = locks_.GetRights(inode)) locks_.Release(inode, rights);
  }
}

Task<Result<InodeNumber>> Allocator::AllocateInode() {
  while (!inode_runs_.empty() &&
         (inode_run_bytes_ >= kMaxInodeRunBytes ||
          !groups_.IsPreferred(GetGroupId(inode_runs_.front().range.first)))) {
    DropInodeRun();
  }
  while (inode_runs_.empty()) CO_TRY(co_await PrepareInodeRuns(1));
  const ReservedNumbers inode = inode_runs_.front().ExtractPrefix(1);
  const uint64_t remaining_count = inode_runs_.front().range.count;
  if (remaining_count == 0) DropInodeRun();
  if (remaining_count == kInodeRunLength / 2) {
    membership_.GetScope().Spawn(IgnoreResult(PrepareInodeRuns(2)));
  }
  // A create that is redone after a fence keeps its number.
  if (inode.sequence > log_.GetDurableSequence()) co_await log_.WaitUntilDurable(inode.sequence);
  co_return inode.range.first;
}

Task<Result<InodeNumber>> Allocator::AllocateDirectoryInode() {
  const cluster::ClusterMap& map = membership_.GetMap();
  // The first is local, because many nodes may race to create the same directory.
  if (cluster::ScaleNodeCount(map.groups.size() / cluster::kHomeGroupCount) < kMinSpreadNodeCount ||
      directory_count_++ == 0) {
    co_return co_await AllocateInode();
  }
  const size_t index = directory_count_ % kDirectoryGroupCount;
  ReservedNumbers inode;
  while (inode.range.count == 0) {
    co_await groups_.WaitForGroups();
    const auto [slot, is_new] = directory_groups_.try_emplace(index);
    if (is_new || !groups_.IsAcceptable(slot->second)) {
      slot->second = groups_.SelectSpreadGroups(1).front();
    }
    inode = CO_TRY(co_await TakeNumbers(slot->second, Region::kInodes, 1));
  }
  co_await log_.WaitUntilDurable(inode.sequence);
  co_return inode.range.first;
}

void Allocator::AvoidGroupOfInode(InodeNumber inode) {
  const GroupId group = GetGroupId(inode);
  // The group stays preferred if all others are degraded.
  if (!inode_runs_.empty() && GetGroupId(inode_runs_.front().range.first) == group) DropInodeRun();
  membership_.GetScope().Spawn(AvoidGroupDuring(group, PrefetchLock(inode)));
}

Task<> Allocator::AvoidGroupDuring(GroupId group, Task<> wait) {
  groups_.SetStalled(group, true);
  co_await wait;
  groups_.SetStalled(group, false);
}

Task<> Allocator::RotateLogGroup() {
  is_rotating_log_ = true;
  const GroupId group = groups_.SelectGroup(GroupUse::kLogRecords, {log_.GetGroup()});
  if (co_await TakeNumbers(group, Region::kData, 0) && groups_.IsPreferred(group))
    co_await log_.SwitchGroup(group);
  attached_bytes_ = 0;
  is_rotating_log_ = false;
}

GroupId Allocator::SelectDataGroup(std::optional<GroupId> previous) {
  // In the log's group, records would queue behind the file's blocks on both replicas.
  const GroupId group = groups_.SelectGroup(GroupUse::kData, {previous, log_.GetGroup()});
  // The next file then need not wait for its numbers.
  PreparePool(groups_.PeekGroup(GroupUse::kData, {log_.GetGroup()}), Region::kData);
  return group;
}

void Allocator::PlaceData(CachedInode& file, DataBlockRequest request) {
  DataPlacement& placement = file.data_placement;
  if (request.preferred_group && groups_.HasHeadroom(*request.preferred_group)) {
    placement = {request.preferred_group};
    return;
  }
  const std::optional<GroupId> log_group = log_.GetGroup();
  const std::vector<Extent>& extents = file.inode.first_page.extents;
  if (!placement.group && !extents.empty()) {
    // Another writer's group would cost each small write a second flush.
    const GroupId group = GetGroupId(extents.back().block);
    if (group == log_group || groups_.IsLocal(group) || groups_.IsPreferred(group)) {
      placement = {group, file.inode.status.allocated_bytes};
    }
  }
  const uint64_t file_size = std::max(file.inode.status.size, request.offset + request.size);
  if (!placement.group || !groups_.IsAcceptable(*placement.group) ||
      (file_size > kMaxFileBytesPerGroup && placement.byte_count >= kMaxFileBytesPerGroup)) {
    const bool may_attach = request.may_attach && log_group;
    placement = {may_attach && groups_.IsAcceptable(*log_group) ? *log_group
                                                                : SelectDataGroup(placement.group)};
    if (may_attach && !is_rotating_log_) {
      attached_bytes_ += request.size;
      if (attached_bytes_ >= GetLogRotationBytes(membership_) || !groups_.IsPreferred(*log_group)) {
        membership_.GetScope().Spawn(RotateLogGroup());
      }
    }
  }
  placement.byte_count += request.size;
  inode_run_bytes_ += request.size;
}

Task<Result<BlockNumber>> Allocator::AllocateDataBlock(CachedInode& file,
                                                       DataBlockRequest request) {
  ReservedNumbers block;
  while (block.range.count == 0) {
    if (request.disk_limit == DiskLimit::kExhausted && groups_.IsExhausted()) {
      CO_TRY(co_await space_.WaitForDiskSpace());
    }
    if (!groups_.HasGroups()) co_await groups_.WaitForGroups();
    PlaceData(file, request);
    block = CO_TRY(co_await TakeNumbers(*file.data_placement.group, Region::kData, 1));
  }
  if (block.sequence > log_.GetDurableSequence() && IsRuleEnabled("durable_data_reservation")) {
    co_await log_.WaitUntilDurable(block.sequence);
  }
  co_return block.range.first;
}

Task<Result<BlockNumber>> Allocator::AllocateRange(GroupId group, uint64_t size) {
  for (int failure_count = 0, stall_count = 0;;) {
    std::optional<Result<ReservedNumbers>> numbers =
        co_await stalls_.Watch(counters_.ReserveNumbers(group, Region::kRanges, size), stall_count);
    if (!numbers) {
      ++stall_count;
      membership_.GetScope().Spawn(AvoidGroupDuring(
          group, IgnoreResult(counters_.ReserveNumbers(group, Region::kRanges, 0))));
    } else if (*numbers || ++failure_count == kMaxRangeAttemptCount) {
      co_return CO_TRY(*std::move(numbers)).range.first;
    }
    co_await groups_.WaitForGroups();
    group = groups_.SelectSpreadGroups(1).front();
  }
}

Task<Result<BlockNumber>> Allocator::AllocateMapRange(InodeNumber owner, uint64_t size) {
  co_await groups_.WaitForGroups();
  GroupId group = GetGroupId(owner);
  if (!groups_.IsAcceptable(group)) group = groups_.SelectGroup(GroupUse::kData);
  co_return co_await AllocateRange(group, size);
}

Task<Result<std::vector<BlockNumber>>> Allocator::AllocateSpreadRanges(
    std::vector<uint64_t> sizes) {
  co_await groups_.WaitForGroups();
  std::vector<Task<Result<BlockNumber>>> allocations;
  for (const GroupId group : groups_.SelectSpreadGroups(sizes.size())) {
    allocations.push_back(AllocateRange(group, sizes[allocations.size()]));
  }
  co_return co_await WhenAllSucceed(std::move(allocations));
}

}  // namespace wutong::fs
