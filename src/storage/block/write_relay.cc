#include "block/write_relay.h"

#include "block/messages.h"
#include "runtime/combinators.h"

namespace wutong::block {
namespace {

constexpr size_t kBatchBytes = 256 * kKiB;
constexpr size_t kBlockOverheadBytes = 1 * kKiB;

Task<> WaitForEvent(Event& event) { co_await event.Wait(); }

}  // namespace

WriteRelay::WriteRelay(cluster::Membership& membership, BlockClient& client)
    : membership_(membership), client_(client) {
  membership.Serve<RelayBlocksRequest>([this](rpc::CallHeader, RelayBlocksRequest request) {
    return HandleRequest(std::move(request));
  });
}

rpc::ResponseTask<RelayBlocksRequest> WriteRelay::HandleRequest(RelayBlocksRequest request) {
  CO_TRY(co_await WriteBlocks(request_queue_, std::move(request.blocks)));
  co_return rpc::EmptyResponse{};
}

Task<Result<>> WriteRelay::WritePiggybackedBlocks(std::vector<Block> blocks) {
  membership_.GetLoop().GetMetrics().GetValue("block_piggybacked_blocks_total") +=
      std::ssize(blocks);
  return WriteBlocks(piggyback_queue_, std::move(blocks));
}

Task<Result<>> WriteRelay::WriteBlocks(BatchQueue& queue, std::vector<Block> blocks) {
  for (const Block& block : blocks) {
    CO_TRY(ValidateBlock(block));
    if (block.range.count != 1) {
      co_return MakeError(ErrorCode::kInvalidArgument, "cannot relay the {} blocks from {:#x}",
                          block.range.count, block.range.first);
    }
  }
  if (!queue.open_batch) {
    queue.open_batch = std::make_shared<Batch>();
    membership_.GetScope().Spawn(WriteBatch(queue, queue.open_batch));
  }
  const std::shared_ptr<Batch> batch = queue.open_batch;
  for (Block& block : blocks) {
    batch->byte_count += kBlockOverheadBytes + block.data.size();
    Block& latest = batch->blocks[block.range.first];
    if (block.version >= latest.version) latest = std::move(block);
  }
  if (batch->byte_count >= kBatchBytes) std::exchange(queue.open_batch, nullptr)->filled.Set();
  co_await batch->completed.Wait();
  if (!batch->result) co_return std::unexpected(batch->result.error());
  co_return {};
}

// After an error, each sender writes its own blocks.
Task<> WriteRelay::WriteBatch(BatchQueue& queue, std::shared_ptr<Batch> batch) {
  co_await RunWithTimeout(WaitForEvent(batch->filled), queue.interval);
  if (queue.open_batch == batch) queue.open_batch.reset();
  std::vector<Block> blocks;
  for (auto& [number, block] : std::exchange(batch->blocks, {})) {
    // The horizon passes a logged block only once it is home, and a replica would fail the batch.
    if (block.version >= membership_.GetHorizon()) blocks.push_back(std::move(block));
  }
  const size_t block_count = blocks.size();
  membership_.GetLoop().GetMetrics().GetValue("block_relayed_blocks_total") += std::ssize(blocks);
  std::optional<Result<Epoch>> result = co_await RunWithTimeout(
      client_.Write(std::move(blocks), {.durability = store::Durability::kDeferred}),
      queue.max_duration - queue.interval);
  batch->result = result ? *std::move(result)
                         : MakeError(ErrorCode::kUnavailable,
                                     "the write of {} relayed blocks timed out", block_count);
  batch->completed.Set();
}

}  // namespace wutong::block
