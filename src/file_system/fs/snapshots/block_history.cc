#include "fs/snapshots/block_history.h"

#include "fs/files/file_map.h"
#include "runtime/combinators.h"

namespace wutong::fs {

Result<> CheckPreImageSpace(Session& session, const BlockHistory& history) {
  const cluster::SnapshotTable& table = session.membership.GetMap().snapshots;
  if (!history.is_excluded && table.HasSnapshotIn(history.generation, table.generation) &&
      !session.pre_images.HasSpace()) {
    return MakePosixError(ENOSPC);
  }
  return {};
}

std::vector<BlockNumber> ListDataBlocks(const MapPage& page) {
  std::vector<BlockNumber> numbers;
  for (const auto& [number, size] : GetBlockSizes(page.extents)) numbers.push_back(number);
  return numbers;
}

std::optional<BlockReferences> DecodeReferences(const Buffer& data) {
  const auto from_page = [](const MapPage& page) {
    return BlockReferences{page.history, ListDataBlocks(page)};
  };
  const auto tag = Decoder(data).ReadValue<uint8_t>();
  if (tag == Inode::kFormatTag) {
    if (const auto inode = DecodeStructure<Inode>(data)) return from_page(inode->first_page);
  } else if (tag == MapPage::kFormatTag) {
    if (const auto page = DecodeStructure<MapPage>(data)) return from_page(*page);
  } else if (tag == SalvagedMapPage::kFormatTag) {
    if (const auto salvaged = DecodeStructure<SalvagedMapPage>(data))
      return from_page(salvaged->page);
  } else if (tag == Bucket::kFormatTag) {
    if (const auto bucket = DecodeStructure<Bucket>(data)) return BlockReferences{bucket->history};
  }
  return std::nullopt;
}

Buffer EncodeBlock(const Bucket& bucket) {
  return bucket.entries.empty() && bucket.history.pre_images.empty() ? Buffer()
                                                                     : EncodeTagged(bucket);
}

Buffer EncodeBlock(const MapPage& page) {
  return page.extents.empty() && page.history.pre_images.empty() ? Buffer() : EncodeTagged(page);
}

Task<Result<ScanPage>> ScanChangedBlocks(Session& session, BlockRange range, Version min_version) {
  constexpr uint32_t kListedBlockCount = 4096;
  constexpr size_t kMaxReadCount = 64;
  ScanPage page = CO_TRY(co_await session.blocks.Scan({range, kListedBlockCount, false}));
  std::vector<Task<Result<Block>>> reads;
  for (const Block& block : page.blocks) {
    if (block.version < min_version) continue;
    if (reads.size() == kMaxReadCount) {
      page.remainder = range.GetSuffix(block.range.first);
      break;
    }
    reads.push_back(session.blocks.Read({block.range.first}));
  }
  page.blocks = CO_TRY(co_await WhenAllSucceed(std::move(reads)));
  std::erase_if(page.blocks, [](const Block& block) { return !block.IsPresent(); });
  co_return page;
}

}  // namespace wutong::fs
