#include "block/staged_blocks.h"

#include "block/retry_backoff.h"

namespace wutong::block {

void StagedBlocks::AddBlocks(const std::vector<Block>& blocks) {
  for (const Block& block : blocks) {
    State& state = states_[block.range];
    if (block.version > state.version) state = {block.version, block.IsPresent()};
  }
  if (states_.size() >= trim_size_) RemoveWrittenBlocks();
}

void StagedBlocks::RemoveWrittenBlocks() {
  const Version horizon = membership_.GetHorizon();
  std::erase_if(states_, [horizon](const auto& entry) { return entry.second.version < horizon; });
  trim_size_ = 2 * states_.size() + 256;
}

Task<Result<>> StagedBlocks::PersistGroup(GroupId group) {
  constexpr size_t kBatchSize = 256;
  RemoveWrittenBlocks();
  std::vector<std::vector<std::pair<BlockRange, State>>> batches;
  for (auto entry = states_.lower_bound({MakeBlockNumber(group, 0), 0});
       entry != states_.end() && GetGroupId(entry->first.first) == group; ++entry) {
    if (batches.empty() || batches.back().size() == kBatchSize) batches.emplace_back();
    batches.back().emplace_back(*entry);
  }
  if (!batches.empty()) CO_TRY(co_await store_.Drain());
  for (auto& batch : batches) CO_TRY(co_await PersistBatch(std::move(batch)));
  co_return {};
}

Task<Result<>> StagedBlocks::PersistBatch(std::vector<std::pair<BlockRange, State>> batch) {
  std::vector<Block> blocks;
  for (const auto& [range, state] : batch) {
    Block block = MakeTombstone(range, state.version);
    if (state.is_present) block = CO_TRY(co_await store_.Read({range.first}));
    blocks.push_back(std::move(block));
  }
  // The horizon can pass another node's versions at any time, and a peer can learn of it first.
  for (RetryBackoff backoff(membership_);;) {
    const Version horizon = membership_.GetHorizon();
    std::erase_if(blocks, [horizon](const Block& block) { return block.version < horizon; });
    const Result<Epoch> result = co_await client_->Write(blocks);
    if (result) co_return {};
    if (result.error().code != ErrorCode::kConflict) co_return std::unexpected(result.error());
    co_await backoff.WaitForRetry(membership_.GetMap().epoch);
  }
}

}  // namespace wutong::block
