#pragma once

#include <cstdint>
#include <vector>

#include "store/block_store.h"
#include "store/journal.h"
#include "store/store_state.h"

namespace wutong::store {

// Implements the read calls of BlockStore. Each one reads the memtable before the index, so that it
// cannot miss an entry that a checkpoint moves meanwhile.
class StoreReader {
 public:
  StoreReader(StoreState& state, Journal& journal);

  Task<Result<Block>> Read(BlockSlice slice);
  Task<Result<ScanPage>> Scan(ScanRequest request);
  Task<Result<SummaryPage>> ListSummaries(BlockRange range, uint32_t max_count);
  Task<Result<std::vector<RangeDigest>>> ListDigests(BlockRange parent);

 private:
  // The state of the numbers from the start of the requested range up to `last`, inclusive.
  struct Listing {
    std::map<BlockNumber, JournaledEntry> entries;
    RangeTombstones range_tombstones;
    BlockNumber last = 0;
  };

  Task<Result<Listing>> ListRange(BlockRange range, size_t max_count);
  Task<Result<Block>> ReadBlock(BlockSlice slice, JournaledEntry found);

  StoreState& state_;
  Journal& journal_;
  int64_t& cache_miss_count_;
};

}  // namespace wutong::store
