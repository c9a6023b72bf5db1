#include "wal/write_back_queue.h"

#include "runtime/combinators.h"
#include "wal/block_io.h"

namespace wutong {
namespace {

constexpr Duration kMinWriteBackDelay = 200ms;
// Every writer of a shared directory calls each of its replicas once per batch. A delay that grows
// with the cluster bounds the calls that such a replica receives, at 400 a second.
constexpr Duration kWriteBackDelayPerNode = 2500us;
constexpr Duration kBatchTimeout = 1s;
// Tombstones are small, so a mass deletion would put thousands in a batch of `batch_bytes`, and
// each receiver applies its part in one turn of its event loop.
constexpr size_t kBatchTombstoneCount = 256;

}  // namespace

Duration GetWriteBackDelay(const ClusterMap& map) {
  return std::max<Duration>(kMinWriteBackDelay, kWriteBackDelayPerNode * map.nodes.size());
}

WriteBackQueue::WriteBackQueue(Membership& membership, BlockClient& client, size_t batch_bytes,
                               Condition& progress)
    : membership_(membership),
      client_(client),
      batch_bytes_(batch_bytes),
      progress_(progress),
      batch_count_(membership.GetLoop().GetMetrics().GetValue("wal_write_backs_total")),
      block_count_(membership.GetLoop().GetMetrics().GetValue("wal_write_back_blocks_total")) {
  membership_.GetScope().Spawn(RunBatches());
}

void WriteBackQueue::Add(std::vector<Block> blocks) {
  if (blocks.empty()) return;
  for (Block& block : blocks) {
    added_bytes_ += sizeof(Block) + block.data.size();
    added_tombstone_count_ += !block.IsPresent();
    blocks_.Insert(std::move(block));
  }
  if (!std::exchange(has_unsent_blocks_, true)) batch_condition_.NotifyAll();
  if (added_bytes_ >= batch_bytes_ || added_tombstone_count_ >= kBatchTombstoneCount)
    RequestBatch();
}

void WriteBackQueue::RequestBatch() {
  if (!has_unsent_blocks_) return;
  is_batch_requested_ = true;
  batch_condition_.NotifyAll();
}

Task<> WriteBackQueue::WriteHome(BlockRange range, Durability durability) {
  std::vector<Block> blocks;
  blocks_.CopyRange(range, blocks);
  if (!blocks.empty()) co_await WriteAndRemove(std::move(blocks), durability);
}

Task<> WriteBackQueue::RunBatches() {
  EventLoop& loop = membership_.GetLoop();
  while (true) {
    while (!has_unsent_blocks_) co_await batch_condition_.Wait();
    const TimePoint deadline = loop.GetTime() + GetWriteBackDelay(membership_.GetMap());
    while (!is_batch_requested_ && loop.GetTime() < deadline) {
      co_await batch_condition_.WaitUntil(deadline);
    }
    has_unsent_blocks_ = is_batch_requested_ = false;
    added_bytes_ = added_tombstone_count_ = 0;

    std::vector<Block> batch;
    blocks_.ForEachEntry([&](BlockStateMap::Entry& entry) {
      if (stalled_groups_.contains(GetGroupId(entry.block.range.first))) return;
      if (!std::exchange(entry.is_being_written, true)) batch.push_back(entry.block);
    });
    if (!batch.empty()) membership_.GetScope().Spawn(WriteBatch(std::move(batch)));
  }
}

Task<> WriteBackQueue::WriteBatch(std::vector<Block> batch) {
  std::set<GroupId> groups;
  for (const Block& block : batch) groups.insert(groups.end(), GetGroupId(block.range.first));
  if (co_await RunWithTimeout(WriteAndRemove(std::move(batch), Durability::kDeferred),
                              kBatchTimeout)) {
    co_return;
  }
  for (const GroupId group : groups) {
    if (stalled_groups_.insert(group).second) {
      membership_.GetScope().Spawn(WriteStalledGroup(group));
    }
  }
}

Task<> WriteBackQueue::WriteStalledGroup(GroupId group) {
  co_await WriteHome(GetHomeRange(group), Durability::kDeferred);
  stalled_groups_.erase(group);
  // Batches skipped the blocks that were added to the group meanwhile.
  if (blocks_.Intersects(GetHomeRange(group))) {
    has_unsent_blocks_ = true;
    RequestBatch();
  }
}

Task<> WriteBackQueue::WriteAndRemove(std::vector<Block> blocks, Durability durability) {
  std::vector<std::pair<BlockRange, Version>> written;
  written.reserve(blocks.size());
  for (const Block& block : blocks) written.emplace_back(block.range, block.version);
  co_await WriteInBatches(client_, std::move(blocks), durability);
  for (const auto& [range, version] : written) blocks_.Remove(range, version);
  ++batch_count_;
  block_count_ += std::ssize(written);
  progress_.NotifyAll();
}

}  // namespace wutong
