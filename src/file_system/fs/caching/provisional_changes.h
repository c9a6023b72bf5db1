// A change is *provisional* from its Commit until its record is durable, if a fence in between
// would roll it back. It is already in the cache, so an operation must not report anything that
// depends on it. Creates, writes and O_TRUNC are never provisional: they are restored after a
// fence.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/safety_rules.h"
#include "wal/write_ahead_log.h"

namespace wutong::fs {

// Tracks the provisional changes to buckets. Those to an inode are in its CachedInode.
class ProvisionalChanges {
 public:
  explicit ProvisionalChanges(const wal::WriteAheadLog& log) : log_(log) {}

  // Whether the changes that were recorded with `sequence` are still provisional.
  bool IsProvisional(wal::Sequence sequence) const {
    return sequence > log_.GetDurableSequence() && IsRuleEnabled("durable_observations");
  }

  void RecordChange(wal::Sequence sequence) { last_sequence_ = sequence; }
  // The record of the latest change of any kind.
  wal::Sequence GetLastSequence() const { return last_sequence_; }

  void RecordBucketChange(BlockNumber bucket, wal::Sequence sequence) {
    for (; !order_.empty() && !IsProvisional(order_.front().first); order_.pop_front()) {
      const auto [durable_sequence, durable_bucket] = order_.front();
      if (GetBucketSequence(durable_bucket) == durable_sequence) buckets_.erase(durable_bucket);
    }
    buckets_[bucket] = sequence;
    order_.emplace_back(sequence, bucket);
  }
  // The record of the latest change to `bucket`; may be 0 once that is durable.
  wal::Sequence GetBucketSequence(BlockNumber bucket) const {
    const auto entry = buckets_.find(bucket);
    return entry == buckets_.end() ? 0 : entry->second;
  }

 private:
  const wal::WriteAheadLog& log_;
  wal::Sequence last_sequence_ = 0;
  boost::unordered_flat_map<BlockNumber, wal::Sequence> buckets_;
  std::deque<std::pair<wal::Sequence, BlockNumber>> order_;
};

}  // namespace wutong::fs
