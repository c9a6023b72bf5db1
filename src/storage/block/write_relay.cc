#include "block/write_relay.h"

#include "block/messages.h"
#include "runtime/combinators.h"

namespace wutong::block {
namespace {

constexpr Duration kBatchInterval = 50ms;  // A call that waits much longer starts a probe.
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
  for (const Block& block : request.blocks) {
    CO_TRY(ValidateBlock(block));
    if (block.range.count != 1) {
      co_return MakeError(ErrorCode::kInvalidArgument, "cannot relay the {} blocks from {:#x}",
                          block.range.count, block.range.first);
    }
  }
  if (!open_batch_) {
    open_batch_ = std::make_shared<Batch>();
    membership_.GetScope().Spawn(WriteBatch(open_batch_));
  }
  const std::shared_ptr<Batch> batch = open_batch_;
  for (Block& block : request.blocks) {
    batch->byte_count += kBlockOverheadBytes + block.data.size();
    Block& latest = batch->blocks[block.range.first];
    if (block.version >= latest.version) latest = std::move(block);
  }
  if (batch->byte_count >= kBatchBytes) std::exchange(open_batch_, nullptr)->filled.Set();
  co_await batch->completed.Wait();
  if (!batch->result) co_return std::unexpected(batch->result.error());
  co_return rpc::EmptyResponse{};
}

// After an error, each sender writes its own blocks.
Task<> WriteRelay::WriteBatch(std::shared_ptr<Batch> batch) {
  co_await RunWithTimeout(WaitForEvent(batch->filled), kBatchInterval);
  if (open_batch_ == batch) open_batch_.reset();
  std::vector<Block> blocks;
  for (auto& [number, block] : std::exchange(batch->blocks, {})) blocks.push_back(std::move(block));
  const size_t block_count = blocks.size();
  membership_.GetLoop().GetMetrics().GetValue("block_relayed_blocks_total") += std::ssize(blocks);
  std::optional<Result<Epoch>> result = co_await RunWithTimeout(
      client_.Write(std::move(blocks), {.durability = store::Durability::kDeferred}),
      kMaxDuration - kBatchInterval);
  batch->result = result ? *std::move(result)
                         : MakeError(ErrorCode::kUnavailable,
                                     "the write of {} relayed blocks timed out", block_count);
  batch->completed.Set();
}

}  // namespace wutong::block
