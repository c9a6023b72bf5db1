#include "wal/write_back_queue.h"

#include "block/write_relay.h"
#include "cluster/cluster_scale.h"
#include "runtime/combinators.h"
#include "wal/block_io.h"

namespace wutong::wal {
namespace {

constexpr Duration kBatchInterval = 200ms;
// Every writer of a shared directory calls each of its replicas once per delay. A delay that grows
// with the cluster bounds the calls that such a replica receives (journal/120-burst.md).
constexpr Duration kWriteBackDelayPerNode = 10ms;
constexpr Duration kMaxWriteBackDelay = 4s;
// For a group with a replica on a busy node of a large cluster: its new inodes then cost one call
// for each checkpoint.
constexpr uint64_t kMaxLocalSkippedBatchCount = 4;
constexpr Duration kBatchTimeout = 1s;
// More than this is worth its own call to each replica.
constexpr size_t kMaxRelayedBlockCount = 32;
constexpr size_t kMaxRelayedBlockSize = 4 * kKiB;

// Tombstones are small, so a mass deletion would put thousands in a batch of `batch_bytes`, and
// each receiver applies its part in one turn of its event loop.
size_t GetBatchTombstoneCount(const cluster::ClusterMap& map) {
  constexpr size_t kTombstonesPerNode = 8;
  return std::clamp<size_t>(kTombstonesPerNode * map.nodes.size(), 64, 256);
}

// Whether the cluster is large, and `group` has no replica on this node.
bool IsDelayedGroup(const cluster::Membership& membership, GroupId group) {
  const cluster::ClusterMap& map = membership.GetMap();
  return GetWriteBackDelay(map) >= 2 * kBatchInterval && group < map.groups.size() &&
         std::ranges::count(map.groups[group].write_set, membership.GetNodeId(),
                            &cluster::Replica::node) == 0;
}

}  // namespace

Duration GetWriteBackDelay(const cluster::ClusterMap& map) {
  return std::clamp<Duration>(kWriteBackDelayPerNode * cluster::ScaleNodeCount(map.nodes.size()),
                              kBatchInterval, kMaxWriteBackDelay);
}

WriteBackQueue::WriteBackQueue(cluster::Membership& membership, block::BlockClient& client,
                               size_t batch_bytes, Condition& progress)
    : membership_(membership),
      client_(client),
      batch_bytes_(batch_bytes),
      progress_(progress),
      batch_count_(membership.GetLoop().GetMetrics().GetValue("wal_write_backs_total")),
      block_count_(membership.GetLoop().GetMetrics().GetValue("wal_write_back_blocks_total")) {
  membership_.GetScope().Spawn(RunBatches());
}

void WriteBackQueue::Add(std::vector<Block> blocks, std::span<const BlockNumber> shared_blocks,
                         std::span<const SpilledAttachment> spilled_attachments) {
  if (blocks.empty()) return;
  for (const SpilledAttachment& spilled : spilled_attachments) dependents_.AddAttachment(spilled);
  std::vector<BlockRange> discards;
  const TimePoint now = membership_.GetLoop().GetTime();
  for (Block& block : blocks) {
    CHECK(block.version != 0);
    added_bytes_ += sizeof(Block) + block.data.size();
    added_tombstone_count_ += !block.IsPresent();
    last_added_version_ = std::max(last_added_version_, block.version);
    if (dependents_.TryInsert(block)) continue;
    if (!block.IsPresent() && GetSpilledBytes() > 0) discards.push_back(block.range);
    if (piggybacks_.HasRecentCall(now) &&
        std::ranges::binary_search(shared_blocks, block.range.first)) {
      if (const auto relay = ChooseRelay(block)) piggybacks_.AddBlock(*relay, block, now);
    }
    blocks_.Insert(std::move(block));
  }
  // Afterwards, so that no released state is one that refers to a discarded attachment.
  for (const BlockRange range : discards) ReleaseDependents(range);
  if (!std::exchange(has_unsent_blocks_, true)) batch_condition_.NotifyAll();
  if (added_bytes_ >= batch_bytes_ ||
      added_tombstone_count_ >= GetBatchTombstoneCount(membership_.GetMap())) {
    RequestBatch();
  }
}

void WriteBackQueue::ReleaseDependents(BlockRange attachments) {
  for (Block& block : dependents_.RemoveAttachments(attachments)) {
    blocks_.Insert(std::move(block));
    has_unsent_blocks_ = true;
    RequestBatch();
    progress_.NotifyAll();
  }
}

bool WriteBackQueue::Intersects(BlockRange range) const {
  return blocks_.Intersects(range) || GetDependentBlocks().Intersects(range);
}

bool WriteBackQueue::HasVersionUpTo(Version max_version) const {
  return blocks_.HasVersionUpTo(max_version) || GetDependentBlocks().HasVersionUpTo(max_version);
}

std::vector<Block> WriteBackQueue::CopyBlocks(Version max_version) const {
  std::vector<Block> blocks = blocks_.CopyBlocks(max_version);
  std::ranges::move(GetDependentBlocks().CopyBlocks(max_version), std::back_inserter(blocks));
  return blocks;
}

size_t WriteBackQueue::GetMemoryBytes() const {
  return blocks_.GetMemoryBytes() + GetDependentBlocks().GetMemoryBytes();
}

std::vector<Block> WriteBackQueue::TakePiggybackedBlocks(NodeId primary) {
  std::vector<Block> blocks;
  for (const BlockNumber number :
       piggybacks_.TakeUnsent(primary, membership_.GetLoop().GetTime())) {
    blocks_.CopyRange({number, 1}, blocks);
  }
  // A later state, such as a part of a range tombstone, may have replaced a block.
  std::erase_if(blocks, [&](const Block& block) {
    return ChooseRelay(block) != primary ||
           GetPiggybackState(block) == PiggybackSchedule::State::kUnknown;
  });
  return blocks;
}

void WriteBackQueue::FinishPiggybackedWrite(BlockNumber number, Version version, bool is_home) {
  if (const auto primary = membership_.GetMap().groups.at(GetGroupId(number)).GetPrimary()) {
    piggybacks_.RemoveBlock(*primary, number, version);
  }
  if (!is_home) return;
  blocks_.Remove({number, 1}, version);
  ++block_count_;
  progress_.NotifyAll();
}

void WriteBackQueue::RequestBatch() {
  if (!has_unsent_blocks_) return;
  is_batch_requested_ = true;
  batch_condition_.NotifyAll();
}

Task<> WriteBackQueue::WriteHome(BlockRange range, store::Durability durability) {
  std::vector<Block> blocks;
  blocks_.CopyRange(range, blocks);
  if (!blocks.empty()) co_await WriteAndRemove(std::move(blocks), durability);
}

Task<> WriteBackQueue::RunBatches() {
  EventLoop& loop = membership_.GetLoop();
  while (true) {
    while (!has_unsent_blocks_) co_await batch_condition_.Wait();
    const TimePoint deadline = loop.GetTime() + kBatchInterval;
    while (!is_batch_requested_ && loop.GetTime() < deadline) {
      co_await batch_condition_.WaitUntil(deadline);
    }
    const bool is_urgent = is_batch_requested_;
    std::vector<Block> batch = TakeBatch();
    if (!batch.empty()) membership_.GetScope().Spawn(WriteBatch(std::move(batch), is_urgent));
  }
}

// A group without a replica on this node waits for a random number of batches, so that nodes which
// started together do not write together.
uint64_t WriteBackQueue::ChooseSkippedBatchCount(GroupId group) const {
  const cluster::ClusterMap& map = membership_.GetMap();
  const uint64_t max_count = (GetWriteBackDelay(map) / kBatchInterval) - 1;
  if (!IsDelayedGroup(membership_, group)) {
    const bool is_busy = piggybacks_.HasRecentCall(membership_.GetLoop().GetTime());
    return is_busy ? std::min(max_count, kMaxLocalSkippedBatchCount) : 0;
  }
  return max_count - (membership_.GetLoop().GenerateRandom() % ((max_count / 2) + 1));
}

std::vector<Block> WriteBackQueue::TakeBatch() {
  const bool takes_all = std::exchange(is_batch_requested_, false);
  added_bytes_ = added_tombstone_count_ = 0;
  if (takes_all) piggybacks_.Clear();
  bool has_piggybacks = false;
  std::vector<Block> batch;
  blocks_.ForEachEntry([&](BlockStateMap::Entry& entry) {
    const GroupId group = GetGroupId(entry.block.range.first);
    if (entry.is_being_written || stalled_groups_.contains(group)) return;
    const PiggybackSchedule::State state = GetPiggybackState(entry.block);
    if (state == PiggybackSchedule::State::kWaiting) {
      has_piggybacks = true;
      return;
    }
    if (!takes_all && state == PiggybackSchedule::State::kUnknown) {
      const auto [remaining_count, is_new] = skipped_batch_counts_.try_emplace(group);
      if (is_new) remaining_count->second = ChooseSkippedBatchCount(group);
      if (remaining_count->second > 0) return;
    }
    entry.is_being_written = true;
    batch.push_back(entry.block);
  });
  std::erase_if(skipped_batch_counts_,
                [&](const auto& entry) { return takes_all || entry.second == 0; });
  for (auto& [group, remaining_count] : skipped_batch_counts_) --remaining_count;
  piggybacks_.RemoveExpired(membership_.GetLoop().GetTime());
  has_unsent_blocks_ = has_piggybacks || !skipped_batch_counts_.empty();
  return batch;
}

std::optional<NodeId> WriteBackQueue::ChooseRelay(const Block& block) const {
  const cluster::ClusterMap& map = membership_.GetMap();
  const GroupId group = GetGroupId(block.range.first);
  if (block.range.count != 1 || block.data.size() > kMaxRelayedBlockSize ||
      !IsDelayedGroup(membership_, group) || !map.IsHealthy(group) ||
      map.groups[group].has_slow_replica) {
    return std::nullopt;
  }
  return map.groups[group].GetPrimary();
}

PiggybackSchedule::State WriteBackQueue::GetPiggybackState(const Block& block) const {
  const std::optional<NodeId> relay = ChooseRelay(block);
  if (!relay) return PiggybackSchedule::State::kUnknown;
  return piggybacks_.GetState(*relay, block, membership_.GetLoop().GetTime());
}

Task<> WriteBackQueue::WriteBatch(std::vector<Block> batch, bool is_urgent) {
  std::set<GroupId> groups;
  std::map<std::optional<NodeId>, std::vector<Block>> blocks_by_relay;
  for (Block& block : batch) {
    groups.insert(groups.end(), GetGroupId(block.range.first));
    blocks_by_relay[is_urgent ? std::nullopt : ChooseRelay(block)].push_back(std::move(block));
  }
  Duration timeout = kBatchTimeout;
  std::vector<Task<>> writes;
  for (auto& [relay, blocks] : blocks_by_relay) {
    if (relay) timeout = kBatchTimeout + block::WriteRelay::kMaxDuration;
    writes.push_back(WriteAndRemove(std::move(blocks), store::Durability::kDeferred, relay));
  }
  if (co_await RunWithTimeout(WhenAll(std::move(writes)), timeout)) co_return;
  for (const GroupId group : groups) {
    if (stalled_groups_.insert(group).second) {
      membership_.GetScope().Spawn(WriteStalledGroup(group));
    }
  }
}

Task<> WriteBackQueue::WriteLaterTombstones(GroupId group, Version last_version) {
  std::vector<Block> blocks;
  while (blocks.empty()) {
    co_await Sleep(kBatchTimeout);
    blocks_.CopyRange(GetGroupRange(group), blocks);
    std::erase_if(blocks, [last_version](const Block& block) {
      return block.IsPresent() || block.version <= last_version;
    });
  }
  co_await WriteAndRemove(std::move(blocks), store::Durability::kDeferred);
}

Task<> WriteBackQueue::WriteStalledGroup(GroupId group) {
  // On a full disk, later deletions free the space that the write needs, or supersede its blocks.
  for (bool is_home = false; !is_home;) {
    is_home = (co_await RunUntil(WriteHome(GetGroupRange(group), store::Durability::kDeferred),
                                 WriteLaterTombstones(group, last_added_version_)))
                  .has_value();
  }
  stalled_groups_.erase(group);
  // Batches skipped the blocks that were added to the group meanwhile.
  if (blocks_.Intersects(GetGroupRange(group))) {
    has_unsent_blocks_ = true;
    RequestBatch();
  }
}

Task<> WriteBackQueue::WriteAndRemove(std::vector<Block> blocks, store::Durability durability,
                                      std::optional<NodeId> relay) {
  std::vector<std::pair<BlockRange, Version>> written;
  written.reserve(blocks.size());
  for (const Block& block : blocks) written.emplace_back(block.range, block.version);
  bool is_home = false;
  if (relay && blocks.size() <= kMaxRelayedBlockCount) {
    block::RelayBlocksRequest request{blocks};
    is_home = (co_await membership_.Call(*relay, std::move(request))).has_value();
  }
  if (!is_home) co_await WriteInBatches(client_, std::move(blocks), durability);
  for (const auto& [range, version] : written) {
    blocks_.Remove(range, version);
    ReleaseDependents(range);
  }
  ++batch_count_;
  block_count_ += std::ssize(written);
  progress_.NotifyAll();
}

}  // namespace wutong::wal
