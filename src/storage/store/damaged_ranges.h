#pragma once

#include "store/block_store.h"

namespace wutong::store {

// File data is written once, so a block that is present has no later version other than a
// tombstone.
inline constexpr BlockRange kFileDataIndexes{uint64_t{1} << 47, uint64_t{1} << 46};

bool OverlapsDamage(const DamagedRanges& damage, BlockRange range);
// Whether `block` reads as corrupt on a disk with `damage`, which may have lost later contents.
bool IsHiddenByDamage(const DamagedRanges& damage, const BlockSummary& block);
// The parts of `damaged` that lie in `others`, with a digest that matches no rows.
DamagedRanges IntersectDamage(const DamagedRange& damaged, const DamagedRanges& others);

// Whether the rows of `store` in another store's damaged range are exactly the lost ones, apart
// from those of later versions.
Task<Result<bool>> HasLostRows(BlockStore& store, DamagedRange damaged);

// Stands for a block of which no valid copy is known: it reads as corrupt, never as absent or as an
// older version, until a repair finds one.
Block MakeCorruptBlock(const BlockSummary& summary);
// Whether these are the contents of a result of MakeCorruptBlock.
bool IsPlaceholder(const Buffer& data, const ChunkChecksums& checksums);

}  // namespace wutong::store
