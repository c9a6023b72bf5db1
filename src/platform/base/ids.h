#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

namespace wutong {

using NodeId = uint32_t;       // A machine; stable across restarts. Below kMaxNodeCount.
using Incarnation = uint64_t;  // One membership of a node, from join to fence. Unique; 0 is none.
using Epoch = uint64_t;        // A revision of the cluster map.
using GroupId = uint16_t;      // A placement group.
using BlockNumber = uint64_t;  // The GroupId in the top 16 bits, then an index in the group.
using Version = uint64_t;      // The controller's tick in the top 32 bits, then a counter.

inline constexpr NodeId kMaxNodeCount = 4096;
// The highest GroupId is not used, because the end of that group would overflow a BlockNumber.
inline constexpr size_t kMaxGroupCount = std::numeric_limits<GroupId>::max();
inline constexpr int kBlockIndexBitCount = 48;
inline constexpr uint64_t kGroupBlockCount = uint64_t{1} << kBlockIndexBitCount;

constexpr GroupId GetGroupId(BlockNumber number) { return number >> kBlockIndexBitCount; }
constexpr uint64_t GetBlockIndex(BlockNumber number) { return number % kGroupBlockCount; }

constexpr BlockNumber MakeBlockNumber(GroupId group, uint64_t index) {
  return (BlockNumber{group} << kBlockIndexBitCount) | index;
}

constexpr Version GetFirstVersion(uint64_t tick) { return tick << 32; }

// `count` consecutive blocks of one group.
struct BlockRange {
  BlockNumber first = 0;
  uint64_t count = 1;

  // Wraps to 0 only in a group that no cluster has; see kMaxGroupCount.
  BlockNumber GetEnd() const { return first + count; }
  bool Contains(BlockNumber number) const { return number - first < count; }
  bool IsWithinGroup() const { return count <= kGroupBlockCount - GetBlockIndex(first); }
  // The part from `number` on. `number` must be in the range, or be its end.
  BlockRange GetSuffix(BlockNumber number) const { return {number, GetEnd() - number}; }
  friend auto operator<=>(const BlockRange&, const BlockRange&) = default;
};

constexpr BlockRange GetGroupRange(GroupId group) {
  return {MakeBlockNumber(group, 0), kGroupBlockCount};
}

}  // namespace wutong
