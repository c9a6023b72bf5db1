#include "block/staged_blocks.h"

#include "cluster/retry_backoff.h"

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

std::vector<StagedBlocks::Entry> StagedBlocks::ListEntries(GroupId group) {
  RemoveWrittenBlocks();
  std::vector<Entry> entries;
  for (auto entry = states_.lower_bound({MakeBlockNumber(group, 0), 0});
       entry != states_.end() && GetGroupId(entry->first.first) == group; ++entry) {
    entries.emplace_back(*entry);
  }
  return entries;
}

Task<Result<Block>> StagedBlocks::ReadBlock(Entry entry) {
  const auto& [range, state] = entry;
  if (!state.is_present) co_return MakeTombstone(range, state.version);
  co_return co_await store_.Read({range.first});
}

Task<Result<std::vector<Block>>> StagedBlocks::ListGroup(GroupId group, size_t max_bytes) {
  std::vector<Block> blocks;
  size_t byte_count = 0;
  for (const Entry& entry : ListEntries(group)) {
    const Block& block = blocks.emplace_back(CO_TRY(co_await ReadBlock(entry)));
    byte_count += sizeof(block) + block.data.size();
    // The store may still be staging the block, or may have dropped the group.
    if (block.version < entry.second.version || byte_count > max_bytes) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "staged block {:#x} is not stored, or is beyond {} bytes of its group",
                          entry.first.first, max_bytes);
    }
  }
  co_return blocks;
}

Task<Result<>> StagedBlocks::PersistGroup(GroupId group) {
  constexpr size_t kBatchSize = 256;
  const std::vector<Entry> entries = ListEntries(group);
  if (!entries.empty()) CO_TRY(co_await store_.Drain());
  for (size_t index = 0; index < entries.size(); index += kBatchSize) {
    CO_TRY(co_await PersistBatch(
        std::span(entries).subspan(index, std::min(kBatchSize, entries.size() - index))));
  }
  co_return {};
}

Task<Result<>> StagedBlocks::PersistBatch(std::span<const Entry> batch) {
  std::vector<Block> blocks;
  for (const Entry& entry : batch) blocks.push_back(CO_TRY(co_await ReadBlock(entry)));
  // The horizon can pass another node's versions at any time, and a peer can learn of it first.
  for (cluster::RetryBackoff backoff(membership_);;) {
    const Version horizon = membership_.GetHorizon();
    std::erase_if(blocks, [horizon](const Block& block) { return block.version < horizon; });
    const Result<Epoch> result = co_await client_->Write(blocks);
    if (result) co_return {};
    if (result.error().code != ErrorCode::kConflict) co_return std::unexpected(result.error());
    co_await backoff.WaitForRetry();
  }
}

}  // namespace wutong::block
