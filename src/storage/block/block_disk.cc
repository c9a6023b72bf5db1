#include "block/block_disk.h"

#include "base/concatenate_buffers.h"
#include "store/reserved_group.h"

namespace wutong::block {
namespace {

static_assert(store::kReservedGroup >=
              kMaxGroupCount - (kMaxGroupCount % cluster::kHomeGroupCount));

// A map is the first block of this range, and the following ones that have its version.
constexpr BlockRange kMapRange{MakeBlockNumber(store::kReservedGroup, 0), 64};
constexpr BlockNumber kMapDeltasBlock = kMapRange.first + kMapRange.count - 1;

}  // namespace

Task<Result<>> BlockDisk::LoadVersionOfDamagedMap() {
  const store::SummaryPage page =
      CO_TRY(co_await store_->ListSummaries(kMapRange, kMapRange.count));
  for (const store::BlockSummary& summary : page.summaries) {
    map_version_ = std::max(map_version_, summary.version);
  }
  for (const store::DamagedRange& damaged : page.damaged_ranges) {
    map_version_ = std::max(map_version_, damaged.end_version);
  }
  co_return {};
}

Task<Result<Buffer>> BlockDisk::LoadMap() {
  std::ignore = co_await LoadMapDeltas();  // For its version, which can be the highest.
  const Result<Block> first = co_await store_->Read({kMapRange.first});
  if (!first) {
    CO_TRY(co_await LoadVersionOfDamagedMap());
    co_return std::unexpected(first.error());
  }
  map_version_ = std::max(map_version_, first->version);
  if (!first->IsPresent()) co_return MakeError(ErrorCode::kNotFound, "the disk has no map");
  std::vector<Buffer> parts = {first->data};
  while (parts.back().size() == kMaxBlockSize) {
    const Block next = CO_TRY(co_await store_->Read({kMapRange.first + parts.size()}));
    if (next.version != first->version) break;
    parts.push_back(next.data);
  }
  co_return ConcatenateBuffers(parts);
}

Task<Result<>> BlockDisk::SaveMap(Buffer contents) {
  ++map_version_;
  std::vector<Block> blocks;
  for (size_t offset = 0; offset < contents.size(); offset += kMaxBlockSize) {
    const size_t size = std::min(kMaxBlockSize, contents.size() - offset);
    blocks.push_back(
        MakeBlock(kMapRange.first + blocks.size(), map_version_, contents.Slice(offset, size)));
  }
  if (may_have_map_deltas_) {
    blocks.push_back(MakeTombstone({kMapDeltasBlock, 1}, map_version_));
  }
  return store_->Write(std::move(blocks), {});
}

Task<Result<Buffer>> BlockDisk::LoadMapDeltas() {
  const Result<Block> block = co_await store_->Read({kMapDeltasBlock});
  may_have_map_deltas_ |= !block || block->IsPresent();
  if (!block) {
    CO_TRY(co_await LoadVersionOfDamagedMap());
    co_return std::unexpected(block.error());
  }
  map_version_ = std::max(map_version_, block->version);
  co_return block->data;
}

Task<Result<>> BlockDisk::SaveMapDeltas(Buffer contents) {
  may_have_map_deltas_ = true;
  return store_->Write({MakeBlock(kMapDeltasBlock, ++map_version_, std::move(contents))}, {});
}

}  // namespace wutong::block
