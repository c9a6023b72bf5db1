// What writers, readers, the cleaner and the checker share about the history of a block.
#pragma once

#include <optional>

#include "fs/files/file_map.h"

namespace wutong::fs {

// Fails with ENOSPC if the next change of a block with `history` stores a pre-image on overfull
// disks. Such a removal would free nothing, and would take the space of log records.
Result<> CheckPreImageSpace(Session& session, const BlockHistory& history);

struct GenerationRange {
  uint64_t first = 0;
  uint64_t end = 0;
};
// No snapshot of another generation has `file`, or needs its map pages.
GenerationRange GetVisibleGenerations(const Inode& file);

// The history of an inode, bucket or map page, and the data blocks that it refers to.
struct BlockReferences {
  BlockHistory history;
  BlockSizes data_blocks;
};
// Returns nullopt for a block of another kind, or one that does not decode.
std::optional<BlockReferences> DecodeReferences(const Buffer& data);

// These return no bytes for a block that has neither contents nor pre-images.
Buffer EncodeBlock(const Bucket& bucket);
Buffer EncodeBlock(const MapPage& page);

// Fails with kNotFound if it has been freed.
Task<Result<Buffer>> ReadPreImage(Session& session, const PreImage& image);

}  // namespace wutong::fs
