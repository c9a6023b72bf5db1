#pragma once

#include <map>

#include "fs/caching/metadata_reader.h"
#include "fs/space/regions.h"

namespace wutong::fs {

struct Session;

// Block numbers that have never been used, and the log record that takes them from their counter.
// Nothing outside this node's log may refer to them before that record is durable.
struct ReservedNumbers {
  BlockRange range{0, 0};
  wal::Sequence sequence = 0;

  // Removes and returns up to `count` numbers.
  ReservedNumbers ExtractPrefix(uint64_t count);
};

// Advances the counters in the groups' headers, whose locks are the last in the lock order.
class GroupCounters {
 public:
  explicit GroupCounters(Session& session) : session_(session) {}

  // Fails with ENOSPC if `region` of `group` is used up. A transaction must claim each number of
  // Region::kData that is used.
  Task<Result<ReservedNumbers>> ReserveNumbers(GroupId group, Region region, uint64_t count);
  // Call for the block of each grant that no cache keeps.
  void RecordGrantedBlock(const Block& block);
  // The largest used share of Region::kRanges in the headers that this node has read.
  double GetUsedRangeShare() const { return used_range_share_; }

 private:
  Session& session_;
  std::map<GroupId, Semaphore> header_mutexes_;
  // The headers whose locks are being acquired, and the block that the grant has brought.
  std::map<BlockNumber, std::optional<Block>> granted_headers_;
  double used_range_share_ = 0;
};

}  // namespace wutong::fs
