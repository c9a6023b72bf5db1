#pragma once

#include <map>
#include <vector>

#include "base/block.h"
#include "base/ids.h"
#include "runtime/event_loop.h"

namespace wutong::wal {

// The blocks that batches omit for a while, because a call that this node makes anyway is likely to
// carry them to their primary, which writes them home. Only delays writes: a block that has no
// entry here, or whose entry has expired, is written like any other.
class PiggybackSchedule {
 public:
  enum class State : uint8_t { kUnknown, kWaiting, kExpired };

  // Whether a call has lately offered to carry blocks.
  bool HasRecentCall(TimePoint now) const;
  // A block that replaces an unsent one keeps its deadline.
  void AddBlock(NodeId primary, const Block& block, TimePoint now);
  // Returns the unsent blocks of `primary`, which then wait for its acknowledgement.
  std::vector<BlockNumber> TakeUnsent(NodeId primary, TimePoint now);
  // Does nothing unless the entry has `version`.
  void RemoveBlock(NodeId primary, BlockNumber number, Version version);
  State GetState(NodeId primary, const Block& block, TimePoint now) const;
  void RemoveExpired(TimePoint now);
  void Clear() { entries_.clear(); }

 private:
  struct Entry {
    Version version = 0;
    TimePoint deadline;
    bool is_sent = false;
  };

  std::map<std::pair<NodeId, BlockNumber>, Entry> entries_;
  TimePoint last_call_time_ = TimePoint::min();
};

}  // namespace wutong::wal
