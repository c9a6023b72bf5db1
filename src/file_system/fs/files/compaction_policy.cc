#include "fs/files/compaction_policy.h"

#include <algorithm>
#include <cmath>

#include "fs/files/file_map.h"

namespace wutong::fs {
namespace {

constexpr size_t kMaxWindowExtentCount = 384;
constexpr size_t kMinWindowExtentCount = 6;
constexpr size_t kJoinableCountForOneRun = 32;
constexpr size_t kToleratedGarbageBytes = 64 * kKiB;

size_t CountJoinableRanges(std::span<const Extent> kept, std::span<const ByteRange> runs) {
  std::vector<ByteRange> ranges(runs.begin(), runs.end());
  for (const Extent& extent : kept) ranges.push_back({extent.offset, extent.GetEnd()});
  std::ranges::sort(ranges, {}, &ByteRange::begin);
  size_t count = 0;
  for (size_t i = 1; i < ranges.size(); ++i) count += ranges[i - 1].end == ranges[i].begin;
  return count;
}

// Returns a factor from 0.5 to 1 that usually stays the same until the window is rewritten. Windows
// that are written alike then reach their limits in different commits.
double ComputeLimitFactor(const BlockSizes& blocks) {
  constexpr uint64_t kFibonacciHashMultiplier = 0x9e3779b97f4a7c15;
  const auto largest = std::ranges::max_element(blocks, {}, &BlockSizes::value_type::second);
  return 1 - std::ldexp(static_cast<double>(largest->first * kFibonacciHashMultiplier), -65);
}

}  // namespace

// With a limit of N extents, a write pays for 1/N of a compaction, and for N/`runs_per_page` of the
// logged page. The sum is least if N grows with the square root of `runs_per_page`.
CompactionPolicy::CompactionPolicy(size_t log_slot_bytes, size_t runs_per_page)
    : max_extent_count_(std::max(kMaxWindowExtentCount * log_slot_bytes / wal::kMaxSlotBytes,
                                 kMinWindowExtentCount)),
      max_joinable_count_(static_cast<size_t>(kJoinableCountForOneRun *
                                              std::sqrt(std::max<size_t>(runs_per_page, 1)))) {}

bool CompactionPolicy::PrefersCompaction(std::span<const Extent> kept,
                                         std::span<const ByteRange> runs) const {
  if (kept.empty()) return false;
  size_t live_bytes = 0;
  for (const ByteRange run : runs) live_bytes += run.end - run.begin;
  size_t stored_bytes = live_bytes;
  for (const Extent& extent : kept) live_bytes += extent.size;
  const BlockSizes blocks = GetBlockSizes(kept);
  for (const auto& [block, size] : blocks) stored_bytes += size;
  const double factor = ComputeLimitFactor(blocks);
  // Each block costs a reader a request, and a truncation a tombstone.
  return blocks.size() >= std::max(2.0, factor * max_extent_count_ / 3) ||
         stored_bytes > ((1 + factor) * live_bytes) + kToleratedGarbageBytes ||
         CountJoinableRanges(kept, runs) >=
             factor * std::min(max_joinable_count_, kMaxWindowExtentCount);
}

std::vector<ByteRange> CompactionPolicy::FillHoles(std::vector<ByteRange> runs,
                                                   size_t budget_bytes) const {
  if (runs.size() <= max_extent_count_ / 4 * 3) return runs;
  std::vector<std::pair<uint64_t, size_t>> holes;  // The size, and the index of the next run.
  for (size_t i = 1; i < runs.size(); ++i) holes.emplace_back(runs[i].begin - runs[i - 1].end, i);
  std::ranges::sort(holes);

  std::vector<bool> joins_previous_run(runs.size());
  size_t run_count = runs.size();
  for (size_t filled_bytes = 0; const auto& [size, index] : holes) {
    filled_bytes += size;
    if (filled_bytes > budget_bytes && run_count <= max_extent_count_) break;
    joins_previous_run[index] = true;
    --run_count;
  }
  std::vector<ByteRange> filled_runs;
  for (size_t i = 0; i < runs.size(); ++i) {
    if (!joins_previous_run[i]) filled_runs.push_back(runs[i]);
    filled_runs.back().end = runs[i].end;
  }
  return filled_runs;
}

}  // namespace wutong::fs
