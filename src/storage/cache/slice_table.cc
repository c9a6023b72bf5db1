#include "cache/slice_table.h"

#include <algorithm>

namespace wutong::cache {
namespace {

// Memory that is reused soon stays in the processor's caches and causes no page faults.
constexpr size_t kMaxUnsharedBytes = 8 * kMiB;
constexpr Duration kPeerDemandDuration = 10s;
// A slice that no reader has touched for this long no longer holds back prefetches.
constexpr Duration kAbandonmentTimeout = 1s;

}  // namespace

SliceTable::SliceTable(EventLoop& loop, size_t budget_bytes)
    : loop_(loop),
      budget_bytes_(budget_bytes),
      total_bytes_(loop.GetMetrics().GetValue("cache_bytes")) {
  total_bytes_ = 0;
}

std::shared_ptr<CachedSlice> SliceTable::Find(BlockSlice slice) const {
  auto entry = entries_.find(BlockSlice{slice.number});
  if (entry == entries_.end()) entry = entries_.find(slice);
  return entry == entries_.end() ? nullptr : entry->second;
}

std::shared_ptr<CachedSlice> SliceTable::Insert(BlockSlice slice, size_t size) {
  auto entry = std::make_shared<CachedSlice>();
  entry->slice = slice;
  entry->size = size;
  CHECK(entries_.emplace(slice, entry).second);
  total_bytes_ += static_cast<int64_t>(size);
  EvictExcessSlices();
  return entry;
}

void SliceTable::CompleteFetch(CachedSlice& entry, Result<Block> result) {
  entry.result = std::move(result);
  entry.fetched.NotifyAll();
  if (!*entry.result || !(*entry.result)->IsPresent()) return Erase(entry);
  entry.last_use_time = loop_.GetTime();
  unconsumed_slices_.push_back(entry);
  EvictExcessSlices();
}

void SliceTable::RecordUse(CachedSlice& entry, bool is_consumed) {
  if (!entry.is_linked()) return;
  if (is_consumed && !std::exchange(entry.is_consumed, true)) consumed_bytes_ += entry.size;
  entry.last_use_time = loop_.GetTime();
  entry.unlink();
  (entry.is_consumed ? consumed_slices_ : unconsumed_slices_).push_back(entry);
}

void SliceTable::RecordPeerDemand() {
  peer_demand_deadline_ = loop_.GetTime() + kPeerDemandDuration;
}

bool SliceTable::HasFetchSpace(size_t size) {
  EvictExcessSlices();
  return total_bytes_ - consumed_bytes_ + size <= budget_bytes_;
}

bool SliceTable::HasPrefetchSpace(size_t size) {
  return HasFetchSpace(size + budget_bytes_ - (budget_bytes_ / 2));
}

void SliceTable::Erase(CachedSlice& entry) {
  total_bytes_ -= static_cast<int64_t>(entry.size);
  if (entry.is_consumed) consumed_bytes_ -= entry.size;
  entry.unlink();
  entries_.erase(BlockSlice(entry.slice));
}

void SliceTable::EvictExcessSlices() {
  const TimePoint now = loop_.GetTime();
  while (!unconsumed_slices_.empty() &&
         unconsumed_slices_.front().last_use_time + kAbandonmentTimeout <= now) {
    RecordUse(unconsumed_slices_.front(), true);
  }
  const size_t max_consumed_bytes = now < peer_demand_deadline_ ? budget_bytes_ : kMaxUnsharedBytes;
  const auto is_over_budget = [this] { return std::cmp_greater(total_bytes_, budget_bytes_); };
  while (!consumed_slices_.empty() && (consumed_bytes_ > max_consumed_bytes || is_over_budget())) {
    Erase(consumed_slices_.front());
  }
  while (!unconsumed_slices_.empty() && is_over_budget()) Erase(unconsumed_slices_.front());
}

}  // namespace wutong::cache
