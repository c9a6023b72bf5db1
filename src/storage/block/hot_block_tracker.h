#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "base/block.h"
#include "runtime/event_loop.h"

namespace wutong::block {

// Where a reader finds a slice of a hot data block.
struct Redirect {
  // Nodes that requested the slice earlier, the assigned parent first. Empty: no redirect.
  std::vector<NodeId> peers;
  // The number of earlier readers. A fetch waits only for one with a lower rank, which rules out
  // cycles.
  uint32_t rank = 0;
};

// Where a reader finds several blocks. Their parents differ, so that a fan-out need not be whole.
struct SegmentRedirect {
  Redirect SelectRedirect(BlockSlice slice) const;

  Redirect redirect;
  // The parent of the slices whose phase, from 0 to 255, is at least `second_parent_phase`.
  NodeId second_parent = 0;
  uint16_t second_parent_phase = 0;
};

// Arranges the recent readers of each slice of a data block in a distribution tree. `stream_size`
// is how many bytes the reader expects to get through such trees, or 0 if it does not say.
class HotBlockTracker {
 public:
  // Records that `reader` requests `slice`, which has `size` bytes.
  Redirect AddReader(BlockSlice slice, size_t size, uint64_t stream_size, NodeId reader,
                     TimePoint now);
  // Records that `reader` requests the whole blocks that `key` stands for.
  SegmentRedirect AddSegmentReader(uint64_t key, uint64_t stream_size, NodeId reader,
                                   TimePoint now);

 private:
  using ReaderMap = boost::unordered_flat_map<uint64_t, std::vector<NodeId>>;

  std::vector<NodeId>& GetReaders(uint64_t key, TimePoint now);
  // Returns the readers of `key`, with `reader` as the last.
  const std::vector<NodeId>& AppendReader(uint64_t key, NodeId reader, TimePoint now);

  // In order of arrival, by the slice's hash. A collision costs a reader one miss at a peer.
  ReaderMap current_;
  ReaderMap previous_;
  TimePoint rotation_time_;
};

}  // namespace wutong::block
