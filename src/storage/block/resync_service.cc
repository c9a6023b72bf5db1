#include "block/resync_service.h"

#include "block/coalesced_operation.h"
#include "block/group_sync.h"
#include "block/scrubber.h"
#include "cluster/retry_backoff.h"

namespace wutong::block {
namespace {

constexpr Duration kFailureRetryInterval = 5s;

class ResyncService {
 public:
  ResyncService(ServerContext& server, ResyncMeter& meter)
      : server_(server),
        map_(server.membership.GetMap()),
        disk_(server.disk),
        meter_(meter),
        scope_(server.membership.GetLoop()) {}

  Task<> FollowMap(GroupChanges& changes) {
    for (const GroupId group : server_.store.ListGroups()) stored_groups_.insert(group);
    while (true) {
      while (changes.groups.empty()) co_await changes.added.Wait();
      for (const GroupId group : std::exchange(changes.groups, {})) UpdateGroup(group);
    }
  }

 private:
  struct Session {
    Session(EventLoop& loop, SyncContext context) : context(context), scope(loop) {}

    SyncContext context;
    SyncProgress progress;
    bool has_unverified_copy = false;  // From before the session. A resync does not read it.
    bool is_copy_complete = false;
    TaskScope scope;
  };

  std::optional<SyncContext> FindRequiredSync(GroupId group) const {
    const cluster::GroupRecord& record = map_.groups[group];
    if (!record.merge_disks.empty() && record.merge_disks.front() == disk_) {
      return SyncContext{group, record.merge_epoch, SyncKind::kMerge, disk_};
    }
    const cluster::Replica* replica = record.FindReplica(disk_);
    if (replica == nullptr || !(replica->NeedsResync() || replica->NeedsRecentWrites())) {
      return std::nullopt;
    }
    return SyncContext{group, replica->join_epoch,
                       replica->NeedsResync() ? SyncKind::kResync : SyncKind::kRecentWrites, disk_};
  }

  void UpdateGroup(GroupId group) {
    const std::optional<SyncContext> context = FindRequiredSync(group);
    if (const auto session = sessions_.find(group);
        session != sessions_.end() && session->second.context != context) {
      sessions_.erase(session);
    }
    if (context && !sessions_.contains(group)) {
      Session& session = sessions_.try_emplace(group, scope_.GetLoop(), *context).first->second;
      session.has_unverified_copy = stored_groups_.contains(group);
      meter_.AddSync(session.progress);
      session.scope.Spawn(RunSession(session));
    }
    if (context || map_.groups[group].FindReplica(disk_) != nullptr) {
      stored_groups_.insert(group);
    } else if (map_.MayDropGroup(disk_, group) && stored_groups_.erase(group) > 0) {
      scope_.Spawn(DropGroup(group));
    }
  }

  Task<> DropGroup(GroupId group) {
    // The drop waits for the paced writes of other groups. If `group` returns to this disk
    // meanwhile, its foreground writes wait for the drop.
    const BackgroundThrottle::Suspension suspension(*server_.throttle);
    if (const Result<> result = co_await server_.store.DropGroup(group); !result) {
      Log(LogLevel::kError, "dropping group {} failed: {}", group, result.error().message);
    }
  }

  // Sends one Change for all sessions of `kind` whose copy is complete.
  template <typename Change>
  Task<Result<>> ReportCompleteCopies(SyncKind kind) {
    // After a restart, many copies complete within this time.
    co_await Sleep(2ms);
    Change change;
    for (const auto& [group, session] : sessions_) {
      if (session.is_copy_complete && session.context.kind == kind) {
        change.groups.push_back({group, session.context.epoch, disk_});
      }
    }
    co_return co_await server_.membership.ChangeMap(std::move(change));
  }

  // Whether this disk may have more of `group` than a merge has copied to it. Even an old copy is
  // all that remains if the merge disks fail.
  bool MayHaveEarlierCopy(const cluster::GroupRecord& group) const {
    const auto has_this_disk = [this](const cluster::PastWriteSet& set) {
      return set.Contains(disk_) ||
             std::ranges::count(set.former_members, server_.store.GetDiskId(),
                                &cluster::FormerMember::uuid) > 0;
    };
    return std::ranges::any_of(group.past_write_sets, has_this_disk) ||
           std::ranges::count(group.absent_disks, disk_) > 0;
  }

  Task<Result<>> AttemptMerge(Session& session) {
    const cluster::GroupEpoch group{session.context.group, session.context.epoch, disk_};
    const Result<> result =
        co_await MergeGroup(server_, resources_, session.context, session.progress);
    session.is_copy_complete = result.has_value();
    if (result) co_return co_await merge_report_.Run();
    if (result.error().code != ErrorCode::kNoSpace) co_return result;
    Log(LogLevel::kWarning, "declining to merge group {}: {}", group.group, result.error().message);
    const cluster::GroupRecord& record = map_.groups[group.group];
    if (record.is_merge_target_full && !MayHaveEarlierCopy(record)) co_await DropGroup(group.group);
    // Limits the rate of epochs while no disk has space.
    if (map_.groups[group.group].is_merge_target_full) co_await Sleep(kFailureRetryInterval);
    co_return co_await server_.membership.ChangeMap(cluster::DeclineMerge{group});
  }

  Task<Result<>> AttemptSync(Session& session, size_t attempt_index) {
    SyncContext context = session.context;
    session.is_copy_complete = false;
    if (context.kind == SyncKind::kMerge) co_return co_await AttemptMerge(session);
    if (context.kind == SyncKind::kResync && session.has_unverified_copy) {
      CO_TRY(co_await VerifyEarlierCopy(server_, context.group));
      session.has_unverified_copy = false;
    }
    cluster::DiskList sources;
    for (const cluster::Replica& replica : map_.groups[context.group].write_set) {
      if (replica.is_complete) sources.push_back(replica.disk);
    }
    if (sources.empty()) co_return MakeError(ErrorCode::kUnavailable, "no replica is complete");
    context.source = sources[(context.group + attempt_index) % sources.size()];
    if (context.kind == SyncKind::kResync) {
      CO_TRY(co_await ResyncGroup(server_, resources_, context, session.progress));
      session.is_copy_complete = true;
      co_return co_await resync_report_.Run();
    }
    const Version first_version =
        CO_TRY(co_await CopyRecentWrites(server_, resources_, context, session.progress));
    co_return co_await server_.membership.ChangeMap(
        cluster::MarkRecentWritesCopied{{context.group, context.epoch, disk_}, first_version});
  }

  // Runs until the map no longer asks for `session`.
  Task<> RunSession(Session& session) {
    cluster::RetryBackoff backoff(server_.membership);
    // The map can change during the backoff, and before FollowMap cancels this task.
    for (size_t attempt_index = 0; FindRequiredSync(session.context.group) == session.context;
         ++attempt_index) {
      const Epoch epoch = map_.epoch;
      const Result<> result = co_await AttemptSync(session, attempt_index);
      if (FindRequiredSync(session.context.group) != session.context) co_return;
      if (!result) {
        const ErrorCode code = result.error().code;
        const bool is_transient = code == ErrorCode::kUnavailable ||
                                  code == ErrorCode::kStaleEpoch || code == ErrorCode::kFenced;
        Log(is_transient ? LogLevel::kDebug : LogLevel::kWarning, "resync of group {} failed: {}",
            session.context.group, result.error().message);
        if (!is_transient) co_await Sleep(kFailureRetryInterval);
      }
      co_await backoff.WaitForRetry(epoch);
    }
  }

  ServerContext& server_;
  const cluster::ClusterMap& map_;
  cluster::DiskId disk_;
  ResyncMeter& meter_;
  SyncResources resources_;
  std::set<GroupId> stored_groups_;
  // When a cluster restarts, the controller would otherwise hold one request for each group.
  CoalescedOperation merge_report_{
      [this] { return ReportCompleteCopies<cluster::MarkMerged>(SyncKind::kMerge); }};
  CoalescedOperation resync_report_{
      [this] { return ReportCompleteCopies<cluster::MarkComplete>(SyncKind::kResync); }};
  std::map<GroupId, Session> sessions_;
  TaskScope scope_;
};

}  // namespace

Task<> RunResyncService(ServerContext& server, GroupChanges& changes, ResyncMeter& meter) {
  ResyncService service(server, meter);
  co_await service.FollowMap(changes);
}

}  // namespace wutong::block
