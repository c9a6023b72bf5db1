#pragma once

#include <cstdint>
#include <vector>

#include "store/block_store.h"
#include "store/journal.h"
#include "store/store_state.h"

namespace wutong::store {

// Implements the read calls of BlockStore. Each one reads the memtable and takes the root of the
// index without suspending in between, so that it sees one consistent state.
class StoreReader {
 public:
  StoreReader(StoreState& state, Journal& journal) : state_(state), journal_(journal) {}

  Task<Result<Block>> Read(BlockSlice slice, bool ignores_damage = false);
  Task<Result<ScanPage>> Scan(ScanRequest request);
  Task<Result<SummaryPage>> ListSummaries(BlockRange range, uint32_t max_count,
                                          Version first_version);
  Task<Result<std::vector<RangeDigest>>> ListDigests(BlockRange parent);
  Task<Result<IndexVerification>> VerifyIndex(BlockRange range);

 private:
  // The state of the numbers from the start of the requested range up to `last`, inclusive.
  struct Listing {
    std::map<BlockNumber, JournaledEntry> entries;
    RangeTombstones range_tombstones;
    DamagedRanges damaged_ranges;
    BlockNumber last = 0;
  };

  Task<Result<Listing>> ListRange(BlockRange range, size_t max_count, Version first_version = 0);
  Task<Result<Block>> ReadBlock(BlockSlice slice, JournaledEntry found);

  StoreState& state_;
  Journal& journal_;
};

}  // namespace wutong::store
