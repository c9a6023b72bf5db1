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

Result<> ValidateRange(BlockRange range) {
  if (range.count > 0 && range.IsWithinGroup()) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "block range first={:#x} count={} is empty or crosses a group boundary",
                   range.first, range.count);
}

Result<> ValidateBlockSize(const Block& block) {
  TRY(ValidateRange(block.range));
  if (!block.IsPresent() || (block.range.count == 1 && block.data.size() <= kMaxBlockSize))
    return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "block {:#x} has count={} size={}, expected count=1 and size <= {}",
                   block.range.first, block.range.count, block.data.size(), kMaxBlockSize);
}

Result<> ValidateBlock(const Block& block) {
  TRY(ValidateBlockSize(block));
  if (block.HasValidChecksums()) return {};
  return MakeError(ErrorCode::kCorrupt, "checksum mismatch in received block {:#x}",
                   block.range.first);
}

}  // namespace wutong
