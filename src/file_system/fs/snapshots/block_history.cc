#include "fs/snapshots/block_history.h"

#include "fs/files/data_blocks.h"

namespace wutong::fs {

Result<> CheckPreImageSpace(Session& session, const BlockHistory& history) {
  const cluster::SnapshotTable& table = session.membership.GetMap().snapshots;
  if (!history.is_excluded && table.HasSnapshotIn(history.generation, table.generation) &&
      !session.pre_images.HasSpace()) {
    return MakePosixError(ENOSPC);
  }
  return {};
}

GenerationRange GetVisibleGenerations(const Inode& file) {
  const BlockHistory& history = file.GetHistory();
  return {
      history.pre_images.empty() ? history.generation : history.pre_images.front().first_generation,
      history.is_excluded || file.status.link_count == 0 ? history.generation : UINT64_MAX};
}

std::optional<BlockReferences> DecodeReferences(const Buffer& data) {
  const auto from_page = [](const MapPage& page) {
    return BlockReferences{page.history, GetBlockSizes(page.extents)};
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

Task<Result<Buffer>> ReadPreImage(Session& session, const PreImage& image) {
  return ReadDataBlock(session, {image.number, image.size, 0, image.size},
                       /*fetches_whole_block=*/true);
}

}  // namespace wutong::fs
