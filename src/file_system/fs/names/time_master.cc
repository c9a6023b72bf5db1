#include "fs/names/time_master.h"

#include <set>

#include "fs/caching/inode_locks.h"
#include "fs/change.h"
#include "fs/names/idle_writers.h"
#include "fs/names/stored_time.h"
#include "fs/names/time_messages.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// A settling costs a few calls for each node that uses the directory. So within kRepetitionWindow
// of the last, the next one without a listing needs this much idle time for each of them.
constexpr Duration kIdleTimePerNode = 25ms;
constexpr Duration kRepetitionWindow = 1min;
// Between the checks whether a node still holds IX, which cost no message.
constexpr Duration kMinCheckInterval = 1s;
// While the master ends the estimates, each one costs a query. A node that does not answer prolongs
// that to this time at most.
constexpr Duration kMaxPermitPause = 1s;

bool HasWriters(const lock::LockStatus& status) {
  return !ListHolders(status, lock::kIntentWrite).empty();
}

}  // namespace

// The state of one directory. It ends with the master's own IS, so X ends it with all permits.
class TimeMaster : public std::enable_shared_from_this<TimeMaster> {
 public:
  TimeMaster(Session& session, InodeNumber directory)
      : session_(session), directory_(directory), primary_epoch_(GetPrimaryEpoch()) {}

  bool IsCurrent() const {
    const std::shared_ptr<CachedInode> cached = session_.inodes.Find(directory_);
    return cached && cached->time.master.get() == this && primary_epoch_ == GetPrimaryEpoch();
  }
  bool IsSettled() const { return !estimates_; }

  // Finds out whether the directory has been settled at some time during the call. The caller pins
  // IS.
  Task<Result<>> RefreshState(CachedInode& cached) {
    const uint64_t earlier_check_count = started_check_count_;
    if (IsSettled()) {
      const Semaphore::Permit permit = co_await block_mutex_.Acquire();
      // Concurrent calls share a check that started after them.
      if (IsSettled() && last_complete_check_ <= earlier_check_count) {
        const uint64_t check = ++started_check_count_;
        CO_TRY(co_await CheckStoredTime(cached));
        last_complete_check_ = check;
      }
    }
    co_return CheckMastership();
  }

  QueryTimeRequest::Response AnswerQuery(NodeId node) {
    if (IsSettled()) {
      return {.is_settled = true,
              .time = stored_.time.value_or(Timestamp()),
              .version = stored_.max_version};
    }
    RecordUnknownEstimate();
    const bool has_permit = session_.loop.GetTime() >= estimates_->permit_pause_end;
    if (has_permit) estimates_->permit_holders.insert(node);
    return {.has_permit = has_permit};
  }

  void DiscardCachedTime() { checked_change_counters_.reset(); }

  void RecordStat() {
    if (estimates_ && !std::exchange(estimates_->has_stat, true)) stat_recorded_.NotifyAll();
  }

  // Settles unless a writer other than `idle_node` is active. The caller pins no lock.
  Task<> TrySettle(Duration min_idle_time, std::optional<NodeId> idle_node = {}) {
    const uint64_t earlier_attempt_count = attempt_count_;
    const Semaphore::Permit permit = co_await settle_mutex_.Acquire();
    if (attempt_count_ > earlier_attempt_count) co_return;  // One has started during this call.
    ++attempt_count_;
    // The second round ends the permits that were issued while the first waited for a node. A
    // failure leaves the directory unsettled.
    for (int round = 0; round < 2 && !IsSettled(); ++round) {
      if (!(co_await EndEstimates(min_idle_time, idle_node)).value_or(false)) break;
      std::ignore = co_await StoreSettledTime();
    }
    if (estimates_) estimates_->permit_pause_end = TimePoint();
  }

 private:
  // Exists while the directory is unsettled.
  struct Estimates {
    Version base_version = 0;  // The blocks up to this version precede all of them.
    Timestamp latest_time;     // No estimate that has ended is later.
    std::set<NodeId> permit_holders;
    TimePoint permit_pause_end;
    bool has_stat = false;  // See SettleTrigger::kStat.
  };

  Epoch GetPrimaryEpoch() const {
    return session_.membership.GetMap().groups[GetGroupId(directory_)].primary_epoch;
  }

  // Under X, this node has the time itself. The caller then has to lock the directory again.
  Result<> CheckMastership() const {
    if (IsCurrent() && session_.membership.HasLease() &&
        (session_.locks.GetRights(directory_) & lock::kWrite) == 0) {
      return {};
    }
    return MakeError(ErrorCode::kUnavailable, "node {} no longer keeps the time of directory {}",
                     session_.membership.GetNodeId(), directory_);
  }

  // Does not suspend, because the master is this node.
  Task<Result<lock::LockStatus>> GetLockStatus() const {
    CO_TRY(CheckMastership());
    auto status = CO_TRY(co_await lock::QueryLockStatus(session_.membership, directory_));
    if (status.unreported.empty()) co_return status;
    co_return MakeError(ErrorCode::kUnavailable, "the holders of directory {} are not known yet",
                        directory_);
  }

  // Whether the table has X for this node, which is about to receive it, or to give up IX with it.
  // No peer can estimate then. If estimates started, the next X would store the present.
  bool IsOwnExclusiveLockInTransit(const lock::LockStatus& status) const {
    return (session_.locks.GetRights(directory_) & lock::kIntentWrite) == 0 &&
           ListHolders(status, lock::kWrite) == std::vector{session_.membership.GetNodeId()};
  }

  void RecordEstimate(Timestamp time) {
    estimates_->latest_time = std::max(estimates_->latest_time, time);
  }
  void RecordUnknownEstimate() { RecordEstimate(session_.GetTimestamp()); }

  // Logs `value`, or the block's removal, before it first suspends.
  Task<> WriteMasterBlock(CachedInode& cached, std::optional<DirectoryTime> value) {
    session_.membership.GetVersionClock().Observe(stored_.max_version);
    cached.time.is_current = false;
    const BlockNumber number = cached.inode.time_range + DirectoryTime::kMasterIndex;
    Change change(session_);
    change.PutBlock(number, value ? EncodeTagged(*value) : Buffer());
    change.Commit(Visibility::kImmediate);
    co_await session_.metadata.PublishRanges({{number, 1}}, session_.membership);
  }

  // A node stages its block before it gives up IX, so the lock is checked first.
  Task<Result<>> CheckStoredTime(CachedInode& cached) {
    const lock::LockStatus status = CO_TRY(co_await GetLockStatus());
    if (!HasWriters(status) || IsOwnExclusiveLockInTransit(status)) {
      const std::pair change_counters(status.intent_write_grant_count, cached.version);
      if (checked_change_counters_ == change_counters) co_return {};
      stored_ = CO_TRY(
          co_await ReadStoredTime(session_, cached.inode.GetTimeRange(), cached.inode_version));
      checked_change_counters_ = change_counters;
      if (!stored_.is_unsettled) co_return {};
    }
    DiscardCachedTime();
    co_return co_await StartEstimates(cached);
  }

  // Stores that there may be permits, for holders of S or X and for a later master.
  Task<Result<>> StartEstimates(CachedInode& cached) {
    stored_ = CO_TRY(
        co_await ScanStoredTime(session_, cached.inode.GetTimeRange(), cached.inode_version));
    CO_TRY(CheckMastership());
    const Timestamp time = stored_.time.value_or(cached.inode.status.change_time);
    co_await WriteMasterBlock(cached, DirectoryTime{time, DirectoryTime::Kind::kPermits});
    const lock::LockStatus status = CO_TRY(co_await GetLockStatus());
    const Version base_version = std::max(cached.inode_version, stored_.settled_version);
    auto estimates = std::make_shared<Estimates>(base_version, time);
    if (stored_.has_permits) {  // Their holders are unknown.
      const std::vector<NodeId> holders = ListHolders(status, lock::kModeX);
      estimates->permit_holders.insert(holders.begin(), holders.end());
    }
    // A holder of S can have loaded the time before a block of kPermits was staged: this one, if
    // the last writer has just left without a change, or an earlier one whose author did not get
    // here.
    if ((!stored_.is_unsettled || stored_.has_permits) && !HasWriters(status)) {
      std::vector<rpc::ResponseTask<EndEstimatesRequest>> calls;
      for (const NodeId node : ListHolders(status, lock::kRead)) {
        calls.push_back(session_.membership.Call(node, EndEstimatesRequest{directory_}));
      }
      CO_TRY(co_await WhenAllSucceed(std::move(calls)));
    }
    estimates_ = std::move(estimates);
    session_.membership.GetScope().Spawn(SettleWhenIdle(shared_from_this()));
    co_return {};
  }

  Task<bool> EndEstimatesOfNode(NodeId node, bool is_writer) {
    const bool has_permit = estimates_->permit_holders.erase(node) != 0;
    const auto response =
        co_await session_.membership.Call(node, EndEstimatesRequest{directory_, is_writer});
    if (!response && has_permit) estimates_->permit_holders.insert(node);
    if (!response || (has_permit && !response->had_permit)) RecordUnknownEstimate();
    if (response && response->estimate) RecordEstimate(*response->estimate);
    co_return response.has_value();
  }

  // Returns false if a writer is active or a node does not answer.
  Task<Result<bool>> EndEstimates(Duration min_idle_time, std::optional<NodeId> idle_node) {
    std::vector<NodeId> writers = ListHolders(CO_TRY(co_await GetLockStatus()), lock::kIntentWrite);
    std::erase(writers, idle_node);
    if (!co_await AreWritersIdle(session_, directory_, writers, min_idle_time)) co_return false;

    const lock::LockStatus status = CO_TRY(co_await GetLockStatus());
    std::ranges::sort(writers);
    std::set<NodeId> departed_nodes = estimates_->permit_holders;
    std::vector<Task<bool>> calls;
    for (const lock::LockParticipant& holder : status.holders) {
      const bool is_writer = (holder.rights & lock::kIntentWrite) != 0;
      if (is_writer && holder.node != idle_node &&
          !std::ranges::binary_search(writers, holder.node)) {
        co_return false;
      }
      if (departed_nodes.erase(holder.node) != 0 || is_writer) {
        calls.push_back(EndEstimatesOfNode(holder.node, is_writer));
      }
    }
    // A permit ends with IS.
    for (const NodeId node : departed_nodes) estimates_->permit_holders.erase(node);
    if (!departed_nodes.empty()) RecordUnknownEstimate();
    estimates_->permit_pause_end = session_.loop.GetTime() + kMaxPermitPause;
    co_return std::ranges::count(co_await WhenAll(std::move(calls)), false) == 0;
  }

  // Does nothing if a node has a permit or IX.
  Task<Result<>> StoreSettledTime() {
    co_await session_.log.WaitForCapacity();
    const Semaphore::Permit permit = co_await block_mutex_.Acquire();
    const lock::LockStatus initial_status = CO_TRY(co_await GetLockStatus());
    const std::optional<LockedInode> locked = TryLockInode(session_, {directory_, lock::kModeIS});
    if (!locked || HasWriters(initial_status)) co_return {};
    stored_ = CO_TRY(co_await ScanStoredTime(session_, locked->GetInode().GetTimeRange(),
                                             estimates_->base_version));
    const lock::LockStatus status = CO_TRY(co_await GetLockStatus());
    if (!estimates_->permit_holders.empty() || HasWriters(status)) {
      co_return {};
    }
    // The scan can have missed a writer that came and went, or whose block the master has replaced.
    if (status.intent_write_grant_count != initial_status.intent_write_grant_count ||
        session_.membership.GetMap().nodes.contains(DirectoryTime::kMasterIndex) ||
        HasFenceSince(session_, stored_.min_version)) {
      RecordUnknownEstimate();
    }
    if (stored_.time) RecordEstimate(*stored_.time);
    const Timestamp time = std::exchange(estimates_, nullptr)->latest_time;
    last_complete_check_ = 0;
    repetition_window_end_ = session_.loop.GetTime() + kRepetitionWindow;
    ++session_.loop.GetMetrics().GetValue("fs_directories_settled_total");
    // A holder of IX may have changed nothing. If nobody has estimated either, the inode's two
    // times still apply, which one settled time cannot express.
    const InodeStatus& inode_status = locked->GetInode().status;
    std::optional value(DirectoryTime{time, DirectoryTime::Kind::kSettled});
    if (stored_.has_permits && stored_.min_version == stored_.max_version &&
        time == inode_status.change_time && time != inode_status.modify_time) {
      value.reset();
    }
    co_await WriteMasterBlock(*locked->cached, value);
    co_return {};
  }

  Task<> SettleWhenIdle(std::shared_ptr<TimeMaster> /*self*/) {
    const std::shared_ptr<Estimates> estimates = estimates_;
    for (Duration interval = kMinCheckInterval;;) {
      co_await stat_recorded_.WaitUntil(session_.loop.ComputeDeadline(interval));
      if (estimates != estimates_ || !IsCurrent()) co_return;
      const Result<lock::LockStatus> status = co_await GetLockStatus();
      if (!status) continue;
      const size_t writer_count = ListHolders(*status, lock::kIntentWrite).size();
      const auto node_count =
          static_cast<int64_t>(std::max(writer_count, estimates->permit_holders.size()));
      const Duration scaled_time = std::max(kMinIdleTime, node_count * kIdleTimePerNode);
      if (estimates->has_stat || writer_count == 0) {
        const bool is_repeated = session_.loop.GetTime() < repetition_window_end_;
        co_await TrySettle(is_repeated ? scaled_time : kMinIdleTime);
      }
      interval = estimates->has_stat ? scaled_time : std::max(scaled_time, kMinCheckInterval);
    }
  }

  Session& session_;
  const InodeNumber directory_;
  const Epoch primary_epoch_;
  std::shared_ptr<Estimates> estimates_;

  Semaphore block_mutex_;  // Held while the DirectoryTime blocks are read or written.
  StoredTime stored_;
  // The grants of IX and this node's version of the directory, when `stored_` was found settled.
  std::optional<std::pair<uint64_t, Version>> checked_change_counters_;
  uint64_t started_check_count_ = 0;
  uint64_t last_complete_check_ = 0;

  Semaphore settle_mutex_;
  uint64_t attempt_count_ = 0;
  TimePoint repetition_window_end_;
  Condition stat_recorded_;
};

namespace {

// Returns null if the inode's own times apply.
Task<Result<std::shared_ptr<TimeMaster>>> LoadTimeMaster(Session& session, InodeNumber directory) {
  const auto& groups = session.membership.GetMap().groups;
  const NodeId own_node = session.membership.GetNodeId();
  const auto check_master = [&]() -> Result<> {
    const GroupId group = GetGroupId(directory);
    if (group < groups.size() && groups[group].GetPrimary() == own_node) return {};
    return MakeError(ErrorCode::kUnavailable, "node {} is not the master of directory {}", own_node,
                     directory);
  };
  CO_TRY(check_master());
  const LockedInode locked = CO_TRY(co_await LockInodeBlock(session, {directory, lock::kModeIS}));
  CO_TRY(check_master());
  if (!HasTimeBlocks(locked.GetInode())) co_return nullptr;
  std::shared_ptr<TimeMaster> master = locked.cached->time.master;
  if (!master || !master->IsCurrent()) {
    locked.cached->time.master = master = std::make_shared<TimeMaster>(session, directory);
  }
  CO_TRY(co_await master->RefreshState(*locked.cached));
  co_return master;
}

rpc::ResponseTask<QueryTimeRequest> HandleQuery(Session& session, rpc::CallHeader header,
                                                QueryTimeRequest request) {
  const auto master = CO_TRY(co_await LoadTimeMaster(session, request.directory));
  if (!master) co_return QueryTimeRequest::Response{.is_settled = true};
  co_return master->AnswerQuery(header.sender_node);
}

rpc::ResponseTask<SettleTimeRequest> HandleSettle(Session& session, rpc::CallHeader header,
                                                  SettleTimeRequest request) {
  // X has ended all estimates. The sender requests no lock, so an error would repeat forever.
  if ((session.locks.GetRights(request.directory) & lock::kWrite) != 0) {
    co_return SettleTimeRequest::Response{.is_settled = true};
  }
  // After an upgrade, the sender can have logged an estimate without IX.
  if (const auto cached = session.inodes.Find(request.directory); cached && cached->time.master) {
    cached->time.master->DiscardCachedTime();
  }
  const auto master = CO_TRY(co_await LoadTimeMaster(session, request.directory));
  if (!master) co_return SettleTimeRequest::Response{.is_settled = true};
  if (request.trigger == SettleTrigger::kStat) master->RecordStat();
  if (request.trigger == SettleTrigger::kListing) {
    co_await master->TrySettle(kMinIdleTime, header.sender_node);
  }
  co_return SettleTimeRequest::Response{master->IsSettled()};
}

}  // namespace

void ServeTimeMaster(Session& session) {
  session.membership.Serve<QueryTimeRequest>(std::bind_front(HandleQuery, std::ref(session)));
  session.membership.Serve<SettleTimeRequest>(std::bind_front(HandleSettle, std::ref(session)));
}

}  // namespace wutong::fs
