#pragma once

#include <string>

#include "wal_testing/log_cluster.h"

namespace wutong::wal {

// Commits numbered transactions in one node's log, and checks after a failure that the cluster
// holds exactly the effects of a prefix of them that includes every acknowledged one.
//
// Each transaction writes a counter in one group and a new block in another, discards an earlier
// block and an earlier attachment, attaches data in the log's initial group or elsewhere, and
// changes the orphans.
class LogWorkload {
 public:
  // Durably reserves data addresses.
  LogWorkload(LogCluster& cluster, size_t writer_index);

  // Starts a task in the writer's incarnation that commits `count` transactions, one at a time.
  void StartCommits(size_t count);
  // Returns false if the commits are not all acknowledged within a minute.
  [[nodiscard]] bool Commit(size_t count);
  // Starts to move the records to `group`, with a checkpoint of the transactions so far.
  void StartSwitch(GroupId group);
  size_t GetAcknowledgedCount() const { return acknowledged_count_; }

  BlockNumber GetCounterBlock() const { return MakeBlockNumber(counter_group_, 0); }
  BlockNumber GetAttachmentBlock(size_t number) const;

  // Restarts the cluster's nodes, and describes the first violation; empty if there is none.
  std::string FindViolation();

 private:
  Transaction MakeTransaction(size_t number) const;
  Task<> RunCommits(size_t count);
  std::string CompareWithPrefix(const std::map<BlockNumber, Buffer>& contents, size_t prefix_count);

  LogCluster& cluster_;
  size_t writer_index_;
  GroupId log_group_;
  GroupId counter_group_;
  GroupId other_group_;
  size_t appended_count_ = 0;
  size_t acknowledged_count_ = 0;  // The highest acknowledged transaction number.
};

}  // namespace wutong::wal
