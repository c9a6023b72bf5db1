// A master that loses a group while it is running passes its table to the next one, which then
// serves without waiting for every client's report. See docs/locks.md.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "lock/report_collection.h"

namespace wutong::lock {

struct HandoverRequest {
  static constexpr rpc::MethodId kMethod = 50;
  using Response = rpc::EmptyResponse;

  GroupId group = 0;
  Epoch primary_epoch = 0;  // Of the sender's mastership, which grants nothing any more.
  Version highest_version = 0;
  std::vector<LockHolder> holders;
  std::vector<Block> staged_blocks;
};

// `master` must have stopped, or its node must have released its lease. A failure only makes the
// next master wait for the reports.
Task<> SendTable(std::shared_ptr<GroupMaster> master, cluster::NodeList receivers);

// Passes each table that this node receives to the mastership that directly follows its sender's.
class TableReceiver {
 public:
  // `masters` must outlive this object.
  TableReceiver(cluster::Membership& membership, const GroupMasters& masters);

  // Call it for each installed map, after `masters` has been updated.
  void HandleMapChange(const std::vector<GroupId>& changed_groups);

 private:
  struct Succession {
    Epoch primary_epoch = 0;
    Epoch previous_primary_epoch = 0;  // 0 if this node may have skipped a mastership.
  };

  rpc::ResponseTask<HandoverRequest> HandleRequest(rpc::CallHeader header, HandoverRequest request);
  Task<> ApplyTable(HandoverRequest request);

  cluster::Membership& membership_;
  const GroupMasters& masters_;
  Epoch last_epoch_ = 0;
  std::vector<Succession> successions_;  // By GroupId.
  // From masters that are leaving, and still are the primary in the map.
  std::map<GroupId, HandoverRequest> early_requests_;
};

}  // namespace wutong::lock
