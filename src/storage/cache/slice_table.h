#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>

#include "base/block.h"
#include "base/result.h"
#include "runtime/sync.h"

namespace wutong::cache {

// A slice of a data block that is cached or being fetched.
struct CachedSlice : IntrusiveListHook {
  BlockSlice slice;
  size_t size = 0;
  std::optional<Result<Block>> result;  // Unset during the fetch.
  Condition fetched;
  uint32_t rank = 0;  // See Redirect. It is 0 while the fetch depends on no peer.
  TimePoint last_use_time;
  bool is_consumed = false;  // A local reader has reached its end.
};

// The slices of one node, within a memory budget. The kernel keeps what a local reader has
// consumed, so those slices are evicted first, and few are kept unless peers are asking for them.
class SliceTable {
 public:
  SliceTable(EventLoop& loop, size_t budget_bytes);

  // Returns the entry of the whole block, or else that of exactly `slice`, or else null.
  std::shared_ptr<CachedSlice> Find(BlockSlice slice) const;
  // The entry is not evicted before CompleteFetch.
  std::shared_ptr<CachedSlice> Insert(BlockSlice slice, size_t size);
  // Resumes the waiters. An error or an absent block is not kept.
  void CompleteFetch(CachedSlice& entry, Result<Block> result);
  // The entry has been fetched; it may have been evicted.
  void RecordUse(CachedSlice& entry, bool is_consumed);
  // Lets consumed slices fill the budget for a while.
  void RecordPeerDemand();
  // Whether unconsumed slices leave room for `size` more bytes: in the budget, and in half of it.
  bool HasFetchSpace(size_t size);
  bool HasPrefetchSpace(size_t size);

 private:
  void Erase(CachedSlice& entry);
  void EvictExcessSlices();

  EventLoop& loop_;
  const size_t budget_bytes_;
  int64_t& total_bytes_;
  size_t consumed_bytes_ = 0;
  TimePoint peer_demand_deadline_;
  // Fetched entries, the least recently used first.
  IntrusiveList<CachedSlice> unconsumed_slices_;
  IntrusiveList<CachedSlice> consumed_slices_;
  boost::unordered_flat_map<BlockSlice, std::shared_ptr<CachedSlice>> entries_;
};

}  // namespace wutong::cache
