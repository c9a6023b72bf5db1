#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "lock/lock_client.h"
#include "lock/lock_messages.h"

namespace wutong::lock {

// The lock client's side of the protocol, apart from its table of locks: it routes messages to the
// current masters, runs reads and scans, answers collects, and reports to new masters.
class MasterRouter {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void OnGrant(GrantMessage grant, std::optional<uint64_t> tag) = 0;
    virtual void OnRevoke(const RevokeMessage& revoke) = 0;
    // The requests that were sent for `groups`, which is sorted, will not be answered.
    virtual void OnMastersChanged(const std::vector<GroupId>& groups) = 0;
    // Every right of `group` that has been received, and whose release has not been sent.
    virtual std::vector<HeldLock> ListHeldLocks(GroupId group) const = 0;
  };

  MasterRouter(cluster::Membership& membership, LockOwner& owner, Listener& listener);

  RequestId IssueRequestId() { return ++last_request_id_; }
  // Drops the message if the group has no master; OnMastersChanged follows when it has one.
  void Send(GroupId group, ClientBody body, Urgency urgency);
  void Flush(GroupId group);

  // Whether the cluster is large, and this node calls the masters so often that a message is likely
  // to find a call to share within block::kMaxPiggybackDelay.
  bool ExpectsSharedCalls() const;

  // Passes `request.absent_lock_tag` to OnGrant.
  Task<Result<BlockOrHint>> Read(ReferenceRead request);
  // Sets `scan.id`.
  Task<Result<ScanPage>> Scan(ScanMessage scan);
  // Returns true a few times after each collection of a single block, which a peer's Read causes.
  bool TakeReaderCredit() {
    return std::exchange(reader_credit_, std::max(reader_credit_ - 1, 0)) > 0;
  }

 private:
  struct PendingRead {
    GroupId group = 0;
    ClientBody request;
    std::optional<uint64_t> tag;
    std::optional<Result<ScanPage>> result;
    BlockNumber hint = 0;
    Condition completed;
  };

  StreamToMaster& GetStream(NodeId node, Incarnation incarnation);
  StreamToMaster* FindMasterStream(GroupId group);
  // Called for each call to `master`.
  std::vector<ClientMessage> TakeRelayMessages(NodeId master);
  bool IsCurrent(GroupId group, Epoch primary_epoch) const;
  std::shared_ptr<PendingRead> StartRead(RequestId id, GroupId group, ClientBody request);

  void HandleMessage(MasterMessage&& message);
  Task<> DispatchWhenDeclared(GroupId group);
  void DispatchMessage(MasterMessage&& message);
  void HandleReadResult(ReadResultMessage result);
  Task<> AnswerCollect(GroupId group, Epoch primary_epoch, CollectMessage collect);

  void HandleMapChange(const std::vector<GroupId>& changed_groups);
  // `groups` is ascending. Their masters have changed since `report.first_epoch`.
  Task<> ReportToNewMasters(std::vector<GroupId> groups, cluster::EmptyReport report);
  // Sends no report if it is empty before the first suspension, but sets `is_relayed_[group]`.
  Task<> ReportGroup(GroupId group, Epoch primary_epoch);
  void SendReport(GroupId group, const std::vector<HeldLock>& locks);
  void ResendRelayedReport(GroupId group);

  cluster::Membership& membership_;
  cluster::FootprintTracker& footprint_ = membership_.GetFootprint();
  LockOwner& owner_;
  Listener& listener_;
  RequestId last_request_id_ = 0;
  boost::unordered_flat_map<Incarnation, std::shared_ptr<StreamToMaster>> streams_;
  std::vector<Epoch> primary_epochs_;  // By GroupId, as of the last map change.
  std::vector<bool> is_relayed_;       // By GroupId: the report went only to the controller.
  Epoch last_epoch_ = 0;
  bool is_starting_reports_ = false;
  int reader_credit_ = 0;
  // From the masters of the groups whose first use is not declared yet.
  std::map<GroupId, std::deque<MasterMessage>> postponed_messages_;
  // Of the latest calls to remote masters; the oldest is first.
  std::deque<TimePoint> call_times_;
  // An entry stays until it is answered, even if its caller is cancelled, since it may be granted.
  std::map<RequestId, std::shared_ptr<PendingRead>> pending_reads_;
  int64_t& message_count_ =
      membership_.GetLoop().GetMetrics().GetValue("lock_client_messages_total");
};

}  // namespace wutong::lock
