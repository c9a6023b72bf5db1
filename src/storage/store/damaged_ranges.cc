#include "store/damaged_ranges.h"

#include <algorithm>

#include "store/format.h"

namespace wutong::store {
namespace {

constexpr std::string_view kPlaceholderData = "corrupt";

}  // namespace

bool OverlapsDamage(const DamagedRanges& damage, BlockRange range) {
  return std::ranges::any_of(damage, [range](const auto& item) { return item.Overlaps(range); });
}

bool IsHiddenByDamage(const DamagedRanges& damage, const BlockSummary& block) {
  if (block.size > 0 && kFileDataIndexes.Contains(GetBlockIndex(block.range.first))) return false;
  return std::ranges::any_of(damage, [&block](const DamagedRange& damaged) {
    return damaged.Overlaps(block.range) && block.version < damaged.end_version;
  });
}

DamagedRanges IntersectDamage(const DamagedRange& damaged, const DamagedRanges& others) {
  DamagedRanges parts;
  for (const DamagedRange& other : others) {
    if (!damaged.Overlaps(other.range)) continue;
    const BlockNumber first = std::max(damaged.range.first, other.range.first);
    const BlockNumber end = std::min(damaged.range.GetEnd(), other.range.GetEnd());
    parts.insert({{first, end - first}, damaged.end_version, ~uint64_t{0}});
  }
  return parts;
}

Task<Result<bool>> HasLostRows(BlockStore& store, DamagedRange damaged) {
  CO_TRY(ValidateRange(damaged.range));
  uint64_t digest = 0;
  for (BlockRange range = damaged.range; range.count > 0;) {
    const SummaryPage page = CO_TRY(co_await store.ListSummaries(range, 1024));
    for (const BlockSummary& summary : page.summaries) {
      if (summary.range.count == 1 && summary.version < damaged.end_version) {
        digest ^= ComputeDigestTerm(summary.range, summary.version);
      }
    }
    range = page.remainder;
  }
  co_return digest == damaged.digest;
}

Block MakeCorruptBlock(const BlockSummary& summary) {
  Block block = MakeBlock(summary.range.first, summary.version, Buffer::CopyFrom(kPlaceholderData));
  block.checksums.front() ^= 1;
  return block;
}

bool IsPlaceholder(const Buffer& data, const ChunkChecksums& checksums) {
  return data.GetView() == kPlaceholderData && checksums != ComputeChunkChecksums(data);
}

}  // namespace wutong::store
