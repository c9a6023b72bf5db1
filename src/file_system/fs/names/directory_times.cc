#include "fs/names/directory_times.h"

#include "cluster/retry_backoff.h"
#include "fs/change.h"
#include "fs/names/idle_writers.h"
#include "fs/names/stored_time.h"
#include "fs/names/time_master.h"
#include "fs/names/time_messages.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// The lookup of a path walk follows its request for the attributes within this time.
constexpr Duration kPathWalkTime = 20ms;
// A node repeats SettleTrigger::kStat after this time for each node of the cluster, because a new
// master does not know of it.
constexpr Duration kRequestIntervalPerNode = 250ms;
constexpr Duration kQueryRetryInterval = 50ms;
// After this many queries of a settled time, a node asks for S, under which it can cache the time.
// The grant, the load of the time and the later release cost as many calls.
constexpr uint8_t kMaxSettledAnswerCount = 3;
// After a settling, a node waits this long before it asks for S for another reason. A slow node
// thus stays without S, for which a writer would have to wait.
constexpr Duration kUpgradeDelay = 2s;

lock::LockRights GetNodeRights(const Session& session, const LockedInode& locked) {
  return locked.pin.GetRights() | session.locks.GetRights(locked.cached->number);
}

// The rights can have changed since `locked` was loaded, so the times can be absent under S.
bool CanReportStoredTimes(const Session& session, const LockedInode& locked) {
  const Inode& directory = locked.GetInode();
  if (!HasTimeBlocks(directory) || locked.HasRights(lock::kWrite)) return true;
  return locked.cached->time.is_current &&
         !ForcesPeersToEstimate(directory, GetNodeRights(session, locked));
}

bool MayEstimate(const DirectoryTimeState& state) {
  return state.has_permit || state.has_logged_change;
}

void InvalidateStoredTimes(Session& session, CachedInode& directory) {
  if (std::exchange(directory.time.is_current, false) && session.kernel_cache != nullptr) {
    session.kernel_cache->InvalidateInode(directory.number);
  }
}

void StopEstimating(DirectoryTimeState& state) {
  state.has_permit = state.has_logged_change = state.is_unsettled = false;
  state.estimate.reset();
  state.next_request_time = TimePoint();
  ++state.generation;
}

void LogEstimate(Session& session, CachedInode& directory) {
  if (!directory.time.estimate) return;
  Change change(session);
  change.PutDirectoryTime(directory, *directory.time.estimate);
  change.Commit(Visibility::kImmediate);
}

template <typename Request>
rpc::ResponseTask<Request> CallMaster(Session& session, Request request) {
  const GroupId group = GetGroupId(request.directory);
  const std::optional<NodeId> master = session.membership.GetMap().groups[group].GetPrimary();
  if (!master) co_return MakeError(ErrorCode::kUnavailable, "group {} has no lock master", group);
  co_return co_await session.membership.Call(*master, request);
}

Task<> RequestSettling(Session& session, InodeNumber inode, SettleTrigger trigger) {
  const auto response = co_await CallMaster(session, SettleTimeRequest{inode, trigger});
  if (trigger == SettleTrigger::kListing && response && response->is_settled &&
      session.kernel_cache != nullptr) {
    session.kernel_cache->InvalidateInode(inode);
    co_await session.kernel_cache->WaitForInodeInvalidation(inode);
  }
}

Task<> SettleUnlessPathWalk(Session& session, InodeNumber inode) {
  co_await Sleep(kPathWalkTime);
  const std::shared_ptr<CachedInode> directory = session.inodes.Find(inode);
  if (!directory) co_return;
  DirectoryTimeState& state = directory->time;
  const TimePoint now = session.loop.GetTime();
  if (std::exchange(state.estimate_use, EstimateUse::kNone) != EstimateUse::kStat ||
      now < state.next_request_time || GetIdleTime(session, inode) < kMinIdleTime ||
      !MayEstimate(state) || !IsSharedDirectory(session, inode)) {
    co_return;
  }
  state.next_request_time =
      now + std::ssize(session.membership.GetMap().nodes) * kRequestIntervalPerNode;
  co_await RequestSettling(session, inode, SettleTrigger::kStat);
}

Timestamp EstimateDirectoryTime(Session& session, CachedInode& directory) {
  DirectoryTimeState& state = directory.time;
  if (std::exchange(state.estimate_use, EstimateUse::kStat) == EstimateUse::kNone) {
    session.membership.GetScope().Spawn(SettleUnlessPathWalk(session, directory.number));
  }
  state.is_current = false;
  return state.estimate.emplace(session.GetTimestamp());
}

rpc::ResponseTask<EndEstimatesRequest> HandleEndEstimates(Session& session,
                                                          rpc::CallHeader /*header*/,
                                                          EndEstimatesRequest request) {
  const InodeNumber inode = request.directory;
  EndEstimatesRequest::Response response;
  const std::shared_ptr<CachedInode> directory = session.inodes.Find(inode);
  if (directory && directory->inode.IsStriped() &&
      (session.locks.GetRights(inode) & lock::kWrite) == 0) {
    session.locks.Release(inode, lock::kIntentWrite);
    if ((session.locks.GetRights(inode) & lock::kIntentWrite) != 0) {
      co_return MakeError(ErrorCode::kConflict, "node {} is changing directory {}",
                          session.membership.GetNodeId(), inode);
    }
    response = {directory->time.has_permit, directory->time.estimate};
    StopEstimating(directory->time);
    InvalidateStoredTimes(session, *directory);
    session.locks.PostponeUpgrade(inode, kUpgradeDelay);
  }
  if (request.awaits_release) co_await session.locks.FlushReleases(inode);
  co_return response;
}

Task<> SettleWrittenDirectories(Session& session, std::shared_ptr<Event> completion) {
  std::vector<Task<>> tasks;
  for (const InodeNumber inode : session.inodes.ListStripedDirectories()) {
    co_await session.log.WaitForCapacity();
    const std::shared_ptr<CachedInode> directory = session.inodes.Find(inode);
    const lock::LockRights rights = session.locks.GetRights(inode);
    if (!directory || directory->inode.status.link_count == 0) continue;
    if (const lock::LockPin pin = session.locks.TryPin(inode, lock::kModeIS, lock::kModeIS);
        pin && !directory->time.has_permit) {
      LogEstimate(session, *directory);
    }
    if (ForcesPeersToEstimate(directory->inode, rights) || directory->time.master) {
      tasks.push_back(RequestSettling(session, inode, SettleTrigger::kListing));
    }
  }
  co_await WhenAll(std::move(tasks));
  completion->Set();
}

}  // namespace

void ServeDirectoryTimes(Session& session) {
  ServeIdleTimes(session);
  ServeTimeMaster(session);
  session.membership.Serve<EndEstimatesRequest>(
      std::bind_front(HandleEndEstimates, std::ref(session)));
}

void PrepareForIntentWrite(Session& session, InodeNumber inode) {
  if ((session.locks.GetRights(inode) & lock::kIntentWrite) != 0) return;
  if (const auto directory = session.inodes.Find(inode)) InvalidateStoredTimes(session, *directory);
}

bool NeedsTimeLoad(const Session& session, const LockedInode& locked) {
  const DirectoryTimeState& state = locked.cached->time;
  if (!locked.GetInode().IsStriped() || !locked.HasRights(lock::kRead) || state.is_current) {
    return false;
  }
  const lock::LockRights rights = GetNodeRights(session, locked);
  return (rights & lock::kWrite) != 0 || (!ForcesPeersToEstimate(locked.GetInode(), rights) &&
                                          !state.has_permit && !state.is_unsettled);
}

Task<Result<>> LoadDirectoryTimes(Session& session, const LockedInode& locked) {
  CachedInode& directory = *locked.cached;
  DirectoryTimeState& state = directory.time;
  const Semaphore::Permit permit = co_await state.load_mutex.Acquire();
  if (!NeedsTimeLoad(session, locked)) co_return {};
  const lock::LockPin write_pin = session.locks.TryPin(directory.number, lock::kModeX);
  const bool is_exclusive = write_pin || locked.HasRights(lock::kWrite);
  const uint32_t generation = state.generation;
  StoredTime stored;
  if (HasTimeBlocks(directory.inode)) {
    stored = CO_TRY(
        co_await ReadStoredTime(session, directory.inode.GetTimeRange(), directory.inode_version));
  }
  if (!is_exclusive) {
    if (generation != state.generation) co_return {};
    state.is_unsettled = stored.is_unsettled;
    if (stored.is_unsettled || session.locks.MayHoldRights(directory.number, lock::kIntentWrite)) {
      co_return {};
    }
  }

  InodeStatus& status = directory.inode.status;
  std::optional<Timestamp> time = std::max(stored.time, state.estimate);
  // This node can have made a change during the scan. Without `time`, `status` is current: the
  // version also rises with a change of a bucket's history, after which the two times can differ.
  if (time && directory.version > directory.inode_version) {
    time = std::max(time, std::optional(status.change_time));
  }
  if (stored.is_unsettled) time = std::max(time, std::optional(session.GetTimestamp()));
  if (time) status.modify_time = status.change_time = *time;
  directory.version = std::max(directory.version, stored.max_version);
  state.is_current = true;
  if (!is_exclusive) co_return {};

  // X has ended the estimates of all peers.
  StopEstimating(state);
  state.master.reset();
  if (stored.is_unsettled) {
    Change change(session);
    change.PutInode(directory);
    change.Commit(Visibility::kImmediate);
    ++session.loop.GetMetrics().GetValue("fs_directories_settled_total");
  }
  co_return {};
}

bool NeedsTimeQuery(const Session& session, const LockedInode& locked) {
  return !CanReportStoredTimes(session, locked) && !MayEstimate(locked.cached->time);
}

Task<Result<std::optional<QueriedTime>>> QueryDirectoryTime(Session& session,
                                                            CachedInode& directory) {
  DirectoryTimeState& state = directory.time;
  const uint32_t generation = state.generation;
  const Timestamp request_time = session.GetTimestamp();
  const auto response = co_await CallMaster(session, QueryTimeRequest{directory.number});
  if (!response) {
    if (response.error().code == ErrorCode::kCorrupt) co_return std::unexpected(response.error());
    co_return std::nullopt;
  }
  if (!response->is_settled) {
    state.has_permit |= response->has_permit && generation == state.generation;
    state.settled_answer_count = 0;
    co_return QueriedTime{request_time};
  }
  state.is_unsettled = false;
  if (++state.settled_answer_count == kMaxSettledAnswerCount) {
    state.settled_answer_count = 0;
    session.locks.RequestUpgrade(directory.number, lock::kModeS);
  }
  co_return QueriedTime{response->time, response->version};
}

void ReportDirectoryTimes(Session& session, const LockedInode& locked, Attributes& attributes) {
  if (CanReportStoredTimes(session, locked)) return;
  CachedInode& directory = *locked.cached;
  InodeStatus& status = attributes.status;
  attributes.is_cacheable = false;
  attributes.data_version = session.membership.GetVersionClock().IssueVersion();
  if (MayEstimate(directory.time)) {
    status.modify_time = status.change_time = EstimateDirectoryTime(session, directory);
  } else if (const std::optional<QueriedTime>& queried = locked.queried_time) {
    // A holder of X can have written the inode since the query.
    const bool is_latest = queried->settled_version
                               ? *queried->settled_version > directory.inode_version
                               : queried->time > status.modify_time;
    if (is_latest) status.modify_time = status.change_time = queried->time;
  }
}

bool ForcesPeersToEstimate(const Inode& directory, lock::LockRights rights) {
  return directory.IsStriped() && !directory.has_explicit_time &&
         (rights & (lock::kIntentWrite | lock::kWrite)) == lock::kIntentWrite;
}

void ReleaseDirectoryTimes(Session& session, CachedInode& directory,
                           const lock::LockRelease& release) {
  DirectoryTimeState& state = directory.time;
  if ((release.dropped & lock::kModeX) != 0) ++state.generation;
  if (!directory.inode.IsStriped() || directory.inode.status.link_count == 0) return;
  if ((release.dropped & lock::kIntentWrite) == 0 ||
      !std::exchange(state.has_logged_change, false)) {
    return;
  }
  if (!state.has_permit) LogEstimate(session, directory);
  // Otherwise the next access, which can be hours later, would become the directory's time.
  if ((release.requested & lock::kWrite) == 0) {
    session.membership.GetScope().Spawn(
        RequestSettling(session, directory.number, SettleTrigger::kRelease));
  }
}

Task<> SettleBeforeLeaving(Session& session) {
  constexpr Duration kTimeout = 1s;  // A holder may be unreachable.
  const auto completion = std::make_shared<Event>();
  session.membership.GetScope().Spawn(SettleWrittenDirectories(session, completion));
  co_await RunWithTimeout(completion->Wait(), kTimeout);
}

void PreventTimeEstimates(Session& session, InodeNumber inode, const AttributeChanges& changes) {
  const std::shared_ptr<CachedInode> cached = session.inodes.Find(inode);
  if (!cached || !cached->inode.IsStriped()) return;
  if (changes.modify_time) cached->last_write_lock_time = TimePoint();
  if (GetIdleTime(session, inode) >= kMinIdleTime) {
    session.locks.ReleaseWhenUnpinned(inode, lock::kIntentWrite);
  }
}

bool IsSharedDirectory(const Session& session, InodeNumber inode) {
  const std::shared_ptr<CachedInode> cached = session.inodes.Find(inode);
  if (!cached || !HasTimeBlocks(cached->inode)) return false;
  const lock::LockRights mode = session.locks.GetRights(inode) & lock::kModeX;
  if (mode == lock::kModeS) return !cached->time.is_current;
  return mode != 0 && mode != lock::kModeX;
}

Task<> SettleForListing(Session& session, InodeNumber inode) {
  // Under SIX, a job can archive what it has just written.
  const bool is_only_writer = (session.locks.GetRights(inode) & lock::kRead) != 0;
  if (is_only_writer || GetIdleTime(session, inode) >= kMinIdleTime) {
    co_await RequestSettling(session, inode, SettleTrigger::kListing);
  }
}

Task<bool> SettleIfIdle(Session& session, InodeNumber inode) {
  if (GetIdleTime(session, inode) < kMinIdleTime) co_return false;
  cluster::RetryBackoff backoff(session.membership, kQueryRetryInterval);
  while ((session.locks.GetRights(inode) & lock::kWrite) == 0) {
    const auto response =
        co_await CallMaster(session, SettleTimeRequest{inode, SettleTrigger::kListing});
    if (response) co_return response->is_settled;
    if (response.error().code == ErrorCode::kCorrupt) break;  // The lock request reports that.
    co_await backoff.WaitForRetry();
  }
  // Otherwise a peer's settling could leave this node with SIX, and start estimates.
  PreventTimeEstimates(session, inode, {});
  co_return true;
}

}  // namespace wutong::fs
