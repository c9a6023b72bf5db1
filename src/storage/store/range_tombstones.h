#pragma once

#include <algorithm>
#include <boost/icl/interval_map.hpp>
#include <limits>
#include <vector>

#include "store/format.h"

namespace wutong::store {

struct RangeTombstone {
  BlockRange range;
  Version version = 0;
};

// The highest tombstone version of each block number of one group, as maximal disjoint ranges.
class RangeTombstones {
 public:
  void Add(const RangeTombstone& tombstone) {
    versions_.add({MakeInterval(tombstone.range), tombstone.version});
  }

  // Removes the parts of `tombstone.range` that have exactly `tombstone.version`.
  void Remove(const RangeTombstone& tombstone) {
    versions_.erase(std::pair(MakeInterval(tombstone.range), tombstone.version));
  }

  // Returns 0 if no tombstone covers `number`.
  Version GetVersion(BlockNumber number) const { return versions_(GetBlockIndex(number)); }

  // The first tombstones that intersect `range`, unclipped.
  std::vector<RangeTombstone> List(BlockRange range,
                                   size_t max_count = std::numeric_limits<size_t>::max()) const {
    std::vector<RangeTombstone> tombstones;
    auto [segment, end] = versions_.equal_range(MakeInterval(range));
    for (; segment != end && tombstones.size() < max_count; ++segment) {
      const auto& [interval, version] = *segment;
      const BlockNumber first = MakeBlockNumber(GetGroupId(range.first), interval.lower());
      tombstones.push_back({{first, interval.upper() - interval.lower()}, version});
    }
    return tombstones;
  }

  std::vector<RangeTombstone> ListAll(GroupId group) const { return List(GetGroupRange(group)); }

  bool IsEmpty() const { return versions_.empty(); }

 private:
  using Interval = boost::icl::right_open_interval<uint64_t>;

  // Indexes within the group, because the end of the last group overflows a BlockNumber.
  static Interval MakeInterval(BlockRange range) {
    return {GetBlockIndex(range.first), GetBlockIndex(range.first) + range.count};
  }

  boost::icl::interval_map<uint64_t, Version, boost::icl::partial_absorber, std::less,
                           boost::icl::inplace_max, boost::icl::inter_section, Interval>
      versions_;
};

}  // namespace wutong::store
