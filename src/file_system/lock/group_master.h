#pragma once

#include <map>
#include <memory>
#include <set>

#include "block/block_client.h"
#include "cluster/barrier.h"
#include "lock/block_collector.h"
#include "lock/lock_table.h"

namespace wutong::lock {

// The master of one group for one primary epoch. It first rebuilds the lock table from the clients'
// reports, or inherits that of the previous master, and then serves locks, reads and scans. The
// requests of a client wait for its own report. Must be owned by a shared_ptr.
class GroupMaster : public std::enable_shared_from_this<GroupMaster> {
 public:
  GroupMaster(std::shared_ptr<Mastership> mastership, block::BlockClient& block_client,
              Duration stalled_recovery_timeout);

  void Start();
  void Stop();
  // Call when incarnations have been fenced or replayed.
  void HandleDepartures();
  // Records that `client` has nothing more to report.
  void CompleteReport(Incarnation client);
  // Asks the live clients that have not reported. Returns false if there are none.
  bool RequestReports();
  const std::set<Incarnation>& GetUnreported() const { return reports_.GetPending(); }
  bool IsRebuilt() const { return rebuilt_.IsSet(); }
  // Starts to serve with the final `holders` of the previous master, whose staged blocks must be
  // staged here. Each client's report replaces its entries.
  void InheritTable(const std::vector<LockHolder>& holders);
  // Whether the table has every right that a client may believe it holds.
  bool HasTable() const { return has_table_; }

  // See ClientSessions::Handler.
  std::optional<Task<>> HandleMessage(Incarnation client, ClientBody& body);

  const Mastership& GetMastership() const { return *mastership_; }
  LockTable& GetTable() { return *table_; }
  LockStatus GetStatus(BlockNumber name, std::optional<uint64_t> refresh_size) const;

 private:
  using Self = std::shared_ptr<GroupMaster>;

  // Of a client that has not reported.
  struct PendingReport {
    std::vector<HeldLock> locks;
    std::vector<BlockNumber> inherited_names;
    std::vector<ClientBody> postponed_requests;
  };

  bool IsUnreported(Incarnation client) const { return GetUnreported().contains(client); }
  void Spawn(Task<> task) { mastership_->membership.GetScope().Spawn(std::move(task)); }
  Task<> StageBlock(Self self, Incarnation writer, Block block);
  Task<> ServeRead(Self self, Incarnation client, ReadMessage read);
  Task<> ServeScan(Self self, Incarnation client, ScanMessage scan);
  void SendPage(Incarnation client, RequestId id, Result<ScanPage> page);

  void HandleMessageBeforeReport(Incarnation client, ClientBody& body);
  Task<> WaitForReportsOfWriters(BlockRange range);
  Task<> WaitUntilUnblocked(BlockRange range);
  void Activate();
  void ActivateIfRebuilt();
  Task<> LoadFencedLocks(Self self, std::vector<Incarnation> incarnations);
  Task<> LoadFencedFootprints(std::vector<Incarnation> incarnations);
  Task<> StoreFencedLocks(Self self, std::vector<Incarnation> incarnations);
  Task<> CleanUpStoredLocks(Self self);

  std::shared_ptr<Mastership> mastership_;
  block::BlockClient& block_client_;
  Duration stalled_recovery_timeout_;
  std::shared_ptr<LockTable> table_;
  std::shared_ptr<BlockCollector> collector_;
  cluster::BarrierState reports_;
  std::map<Incarnation, PendingReport> pending_reports_;
  Condition report_completed_;
  Condition departed_;  // Also notified when the mastership ends.
  bool has_requested_reports_ = false;
  bool has_table_ = false;
  Event activated_;               // Also set when the mastership ends.
  std::set<Incarnation> fenced_;  // Those whose logs are not replayed.
  Event rebuilt_;                 // Also set when the mastership ends.
  bool may_have_stored_locks_ = false;
};

}  // namespace wutong::lock
