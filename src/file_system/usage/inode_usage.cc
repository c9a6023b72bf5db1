#include "usage/inode_usage.h"

#include "fs/caching/metadata_reader.h"
#include "fs/stored_size.h"

namespace wutong::usage {

Result<std::optional<fs::Inode>> DecodeLinkedInode(const Block& block) {
  const BlockNumber number = block.range.first;
  if ((number != fs::kRootInode && !fs::FindRegion(GetBlockIndex(number))) ||
      Decoder(block.data).ReadValue<uint8_t>() != fs::Inode::kFormatTag) {
    return std::nullopt;
  }
  fs::Inode inode = TRY(fs::DecodeBlock<fs::Inode>(block));
  if (inode.status.link_count == 0) return std::nullopt;
  return inode;
}

uint64_t ComputeAllocatedBytes(const fs::Inode& inode) {
  constexpr uint64_t kSectorSize = 512;
  return (fs::GetStoredBytes(inode) + kSectorSize - 1) / kSectorSize * kSectorSize;
}

}  // namespace wutong::usage
