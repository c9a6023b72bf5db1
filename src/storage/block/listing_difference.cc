#include "block/listing_difference.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "store/damaged_ranges.h"
#include "store/range_tombstones.h"

namespace wutong::block {
namespace {

bool IsCovered(const store::RangeTombstones& ranges, const store::BlockSummary& tombstone) {
  return std::ranges::any_of(ranges.List(tombstone.range, 1), [&](const auto& cover) {
    return cover.version >= tombstone.version && cover.range.first <= tombstone.range.first &&
           cover.range.GetEnd() >= tombstone.range.GetEnd();
  });
}

}  // namespace

void CompareListings(const std::vector<store::BlockSummary>& target,
                     const std::vector<store::BlockSummary>& source, SyncPolicy policy,
                     ListingDifference& difference, const store::DamagedRanges& source_damage) {
  boost::unordered_flat_map<BlockNumber, Version> source_versions;
  for (const store::BlockSummary& summary : source) {
    if (summary.size > 0) source_versions[summary.range.first] = summary.version;
  }

  boost::unordered_flat_map<BlockNumber, Version> target_versions;
  std::set<std::pair<BlockRange, Version>> target_tombstones;
  store::RangeTombstones target_ranges;  // A full substitute has joined its tombstones into these.
  for (const store::BlockSummary& summary : target) {
    if (summary.size == 0) {
      target_tombstones.emplace(summary.range, summary.version);
      if (summary.range.count > 1) target_ranges.Add({summary.range, summary.version});
      continue;
    }
    const auto source_version = source_versions.find(summary.range.first);
    const bool is_only_on_target =
        source_version == source_versions.end() || source_version->second < summary.version;
    if (is_only_on_target && policy.is_source_authoritative && summary.version < policy.floor) {
      difference.deleted_blocks.push_back(summary);
    } else {
      target_versions[summary.range.first] = summary.version;
    }
  }

  for (const store::BlockSummary& summary : source) {
    const bool is_below_floor = summary.version < policy.floor;
    if (summary.size == 0) {
      if ((!is_below_floor || store::OverlapsDamage(source_damage, summary.range)) &&
          !IsCovered(target_ranges, summary) &&
          target_tombstones.emplace(summary.range, summary.version).second) {
        difference.missing_tombstones.push_back(MakeTombstone(summary.range, summary.version));
      }
    } else if (!is_below_floor || policy.is_source_authoritative) {
      const auto target_version = target_versions.find(summary.range.first);
      if (target_version == target_versions.end() || target_version->second < summary.version) {
        difference.missing_blocks.push_back(summary);
      }
    }
  }
}

}  // namespace wutong::block
