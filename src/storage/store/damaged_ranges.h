#pragma once

#include "store/block_store.h"

namespace wutong::store {

bool OverlapsDamage(const DamagedRanges& damage, BlockRange range);

// Whether the rows of `store` in another store's damaged range are exactly the lost ones, apart
// from those of later versions.
Task<Result<bool>> HasLostRows(BlockStore& store, DamagedRange damaged);

}  // namespace wutong::store
