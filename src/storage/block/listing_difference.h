#pragma once

#include <vector>

#include "store/block_store.h"

namespace wutong::block {

struct SyncPolicy {
  // The source has the final state of every version below this one.
  Version floor = 0;
  // If true, the source is the authority below `floor`. If false, the target is, and takes only the
  // versions from `floor` on.
  bool is_source_authoritative = true;
  // If true, the target has every write of the source from elsewhere, and ignores its damage.
  bool is_source_redundant = false;
};

// What a target must do, in this order, to have everything that a source has.
struct ListingDifference {
  std::vector<store::BlockSummary> deleted_blocks;  // The target's, to prune.
  std::vector<Block> missing_tombstones;
  std::vector<store::BlockSummary> missing_blocks;  // The source's, to fetch.
};

// Appends to `difference`. Both listings cover the same block numbers. In `source_damage`, a
// missing block proves no deletion, so the target also takes the tombstones below the floor.
void CompareListings(const std::vector<store::BlockSummary>& target,
                     const std::vector<store::BlockSummary>& source, SyncPolicy policy,
                     ListingDifference& difference, const store::DamagedRanges& source_damage = {});

}  // namespace wutong::block
