#include "fs/snapshots/pre_image_allocator.h"

#include "fs/session.h"

namespace wutong::fs {
namespace {

constexpr uint64_t kPoolSize = uint64_t{1} << 18;
// Exceeds what the operations in progress can take.
constexpr uint64_t kMinReadyCount = kPoolSize / 4;
// A group's header that takes longer to lock may be held by a failed node.
constexpr Duration kRefillTimeout = 250ms;

// An operation that finds its locks cached does not wait for IsReady.
Task<> RefillAfterMapChanges(Session& session) {
  while (true) {
    co_await session.membership.GetChangeCondition().Wait();
    co_await session.pre_images.WaitUntilReady();
  }
}

}  // namespace

bool PreImageAllocator::IsReady() const {
  const cluster::ClusterMap& map = session_.membership.GetMap();
  return map.snapshots.records.empty() || std::ranges::any_of(pools_, [&map](const auto& pool) {
           return pool.second.count >= kMinReadyCount && map.IsWritable(pool.first);
         });
}

Task<> PreImageAllocator::WaitUntilReady() {
  for (bool is_first_attempt = true; !IsReady(); is_first_attempt = false) {
    co_await session_.groups.WaitForGroups();
    StartRefillIfLow(is_first_attempt ? SelectGroup().value_or(0)
                                      : session_.groups.SelectSpreadGroups(1).front());
    co_await refilled_.WaitUntil(session_.loop.GetTime() + kRefillTimeout);
  }
}

BlockNumber PreImageAllocator::TakeNumber() {
  const std::optional<GroupId> selected = SelectGroup();
  if (selected) StartRefillIfLow(*selected);
  CHECK(!pools_.empty());
  const cluster::ClusterMap& map = session_.membership.GetMap();
  // A block does not go home while the group of its pre-image is unavailable.
  BlockRange& pool = std::ranges::max_element(pools_, {}, [&](const auto& entry) {
                       return std::tuple(entry.second.count > 0, entry.first == selected,
                                         map.IsWritable(entry.first), entry.second.count);
                     })->second;
  CHECK(pool.count > 0);
  const BlockNumber number = pool.first;
  pool = pool.GetSuffix(number + 1);
  return number;
}

bool PreImageAllocator::HasSpace() {
  const std::optional<GroupId> group = SelectGroup();
  return !group || session_.groups.HasMetadataSpace(MakeBlockNumber(*group, 0));
}

std::optional<GroupId> PreImageAllocator::SelectGroup() {
  GroupSelector& groups = session_.groups;
  if (!groups.HasGroups()) return std::nullopt;
  if (const auto group = session_.log.GetGroup(); group && groups.IsAcceptable(*group))
    return group;
  if (!other_group_ || !groups.IsAcceptable(*other_group_)) {
    other_group_ = groups.PeekGroup(GroupUse::kData, {});
  }
  return other_group_;
}

void PreImageAllocator::StartRefillIfLow(GroupId group) {
  const auto pool = pools_.find(group);
  if ((pool == pools_.end() || pool->second.count < kPoolSize / 2) &&
      refilling_groups_.insert(group).second) {
    session_.membership.GetScope().Spawn(RefillPool(group));
  }
}

Task<> PreImageAllocator::RefillPool(GroupId group) {
  co_await Sleep(0ns);  // The caller can be in the middle of a Change.
  const Result<ReservedNumbers> numbers =
      co_await session_.counters.ReserveNumbers(group, Region::kData, kPoolSize);
  if (numbers) {
    co_await session_.log.WaitUntilDurable(numbers->sequence);
    if (pools_.empty()) session_.membership.GetScope().Spawn(RefillAfterMapChanges(session_));
    pools_[group] = numbers->range;
    refilled_.NotifyAll();
  } else {
    co_await Sleep(kRefillTimeout);
  }
  refilling_groups_.erase(group);
}

}  // namespace wutong::fs
