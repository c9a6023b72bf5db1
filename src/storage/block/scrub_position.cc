#include "block/scrub_position.h"

#include "base/codec.h"
#include "store/reserved_group.h"

namespace wutong::block {
namespace {

// Beyond the blocks of the disk's copy of the map.
constexpr BlockNumber kPositionNumber = MakeBlockNumber(store::kReservedGroup, uint64_t{1} << 32);

}  // namespace

Task<ScrubPosition> LoadScrubPosition(store::BlockStore& store) {
  const Result<Block> block = co_await store.Read({kPositionNumber});
  if (!block || !block->IsPresent()) co_return ScrubPosition{};
  co_return DecodeTagged<ScrubPosition>(block->data).value_or(ScrubPosition{});
}

Task<> SaveScrubPosition(ServerContext& server, ScrubPosition position) {
  std::vector<Block> blocks{MakeBlock(
      kPositionNumber, server.membership.GetVersionClock().IssueVersion(), EncodeTagged(position))};
  std::ignore = co_await server.store.Write(std::move(blocks), {store::Durability::kDeferred});
}

}  // namespace wutong::block
