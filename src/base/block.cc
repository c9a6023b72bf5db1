#include "base/block.h"

#include "base/checksum.h"

namespace wutong {

ChunkChecksums ComputeChunkChecksums(const Buffer& data) {
  ChunkChecksums checksums;
  for (size_t offset = 0; offset < data.size(); offset += kChecksumChunkSize) {
    checksums.push_back(ComputeCrc32c(data.GetView().substr(offset, kChecksumChunkSize)));
  }
  return checksums;
}

Block MakeBlock(BlockNumber number, Version version, Buffer data) {
  CHECK(!data.empty() && data.size() <= kMaxBlockSize);
  ChunkChecksums checksums = ComputeChunkChecksums(data);
  return {{number, 1}, version, std::move(data), std::move(checksums)};
}

}  // namespace wutong
