#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <vector>

#include "base/bit_mixing.h"
#include "base/buffer.h"
#include "base/ids.h"
#include "base/result.h"

namespace wutong {

// A block holds 1 to kMaxBlockSize bytes, is written and discarded as a whole, and has one CRC32C
// per kChecksumChunkSize bytes, so that a part of it can be read and verified.
inline constexpr size_t kMaxBlockSize = kMiB;
inline constexpr size_t kChecksumChunkSize = 32 * kKiB;

using ChunkChecksums = boost::container::small_vector<uint32_t, 2>;

ChunkChecksums ComputeChunkChecksums(const Buffer& data);

// The state of a block at a version: its contents, or a tombstone if `data` is empty. As a write,
// it takes effect wherever the stored version is lower. Only a tombstone may cover several blocks.
struct Block {
  BlockRange range;
  Version version = 0;
  Buffer data;
  ChunkChecksums checksums;

  bool IsPresent() const { return !data.empty(); }
  bool HasValidChecksums() const { return checksums == ComputeChunkChecksums(data); }
};

Block MakeBlock(BlockNumber number, Version version, Buffer data);
inline Block MakeTombstone(BlockRange range, Version version) { return {range, version}; }

// Fails with kInvalidArgument unless `range` is non-empty and within one group.
Result<> ValidateRange(BlockRange range);
// Fails with kInvalidArgument if the range is not valid, or if `block` has data and covers several
// numbers or exceeds kMaxBlockSize.
Result<> ValidateBlockSize(const Block& block);
// As ValidateBlockSize, and fails with kCorrupt if the checksums differ.
Result<> ValidateBlock(const Block& block);

// Selects the checksum chunks [first_chunk, first_chunk + chunk_count) of a block, clipped to its
// size. The Block that a read returns holds only those chunks and their checksums.
struct BlockSlice {
  BlockNumber number = 0;
  uint32_t first_chunk = 0;
  uint32_t chunk_count = kMaxBlockSize / kChecksumChunkSize;

  friend bool operator==(const BlockSlice&, const BlockSlice&) = default;
  // NOLINTNEXTLINE(readability-identifier-naming): Boost looks it up by this name.
  friend size_t hash_value(const BlockSlice& slice) {
    const uint64_t chunks = (uint64_t{slice.first_chunk} << 32) | slice.chunk_count;
    return (slice.number + (chunks * kGoldenRatio)) * kGoldenRatio;
  }
};

struct ScanRequest {
  BlockRange range;
  uint32_t max_block_count = 1024;
  bool includes_data = true;  // If false, each Block has only `range` and `version`.
};

// The present blocks of a prefix of the requested range, in ascending order.
struct ScanPage {
  std::vector<Block> blocks;
  BlockRange remainder{0, 0};  // What is left to scan. A page may be empty before the end.
};

}  // namespace wutong
