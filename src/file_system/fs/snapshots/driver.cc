#include "fs/snapshots/driver.h"

#include <fmt/chrono.h>

#include "cluster/barrier.h"
#include "fs/snapshots/cleaner.h"
#include "fs/snapshots/group_scan.h"
#include "fs/snapshots/messages.h"

namespace wutong::fs {
namespace {

using cluster::SnapshotOrigin;
using cluster::SnapshotPhase;
using cluster::SnapshotRecord;

// Release 0.3.0 leaves the snapshots to the lowest live node, even if that is ephemeral.
constexpr uint32_t kPermanentDriverFeatureLevel = 4;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kErrorRetryInterval = 1min;
// For one block. It doubles after each pass that has skipped a block.
constexpr Duration kMinCleaningTimeout = 5s;
constexpr Duration kMaxCleaningTimeout = 40s;

bool RequiresHomeWrites(SnapshotPhase phase) {
  return (phase == SnapshotPhase::kSettling && IsRuleEnabled("snapshot_waits_for_home_writes")) ||
         (phase == SnapshotPhase::kCleaning &&
          IsRuleEnabled("snapshot_cleaner_waits_for_home_writes"));
}

class SnapshotDriver {
 public:
  explicit SnapshotDriver(Session& session)
      : session_(session), membership_(session.membership), map_(membership_.GetMap()) {}

  Task<> AdvancePhases() {
    for (;;) {
      const std::optional<cluster::EndSnapshotPhase> change = SelectPhaseEnd();
      if (!change) {
        co_await membership_.GetChangeCondition().Wait();
      } else if (co_await RunUntil(RunPhaseBarrier(change->phase), WaitUntilSuperseded(*change)) &&
                 !co_await membership_.ChangeMap(*change)) {
        co_await Sleep(kRetryInterval);
      }
    }
  }

  // Separate from AdvancePhases, because it stalls while the deletion record is unavailable.
  Task<> RecordDeletions() {
    for (;;) {
      co_await WaitUntilDriver();
      const SnapshotRecord* record = map_.snapshots.FindInPhase(SnapshotPhase::kDeleting);
      if (record == nullptr) {
        co_await membership_.GetChangeCondition().Wait();
        continue;
      }
      const cluster::EndSnapshotPhase change{record->id, record->phase};
      if (const Result<> result = co_await StoreDeletions(session_); !result) {
        Log(LogLevel::kError, "cannot record the deletion of a snapshot: {}",
            DescribeError(result.error()));
        co_await Sleep(kErrorRetryInterval);
        continue;
      }
      co_await RunPhaseBarrier(change.phase);
      if (!co_await membership_.ChangeMap(change)) co_await Sleep(kRetryInterval);
    }
  }

  // Repeats the deletions that a restore of the map has undone.
  Task<> RepeatLostDeletions() {
    co_await WaitUntilDriver();
    const Result<const DeletionRecord*> deletions = co_await LoadDeletionRecord(session_);
    if (!deletions) co_return;  // Each reader reports that.
    for (const SnapshotRecord& record : std::vector(map_.snapshots.records)) {
      if (record.phase == SnapshotPhase::kDeleting || !(*deletions)->IsDeleted(record)) continue;
      Log(LogLevel::kWarning, "the cluster map is from before the deletion of snapshot {:?}",
          record.name);
      std::ignore = co_await membership_.ChangeMap(cluster::DeleteSnapshot{record.id});
    }
  }

  Task<> CleanDeletedSnapshots() {
    for (Duration timeout = kMinCleaningTimeout;;
         co_await membership_.GetChangeCondition().Wait()) {
      co_await WaitUntilDriver();
      std::vector<cluster::SnapshotId> ids;
      uint64_t min_tick = UINT64_MAX;
      for (const SnapshotRecord& record : map_.snapshots.records) {
        if (record.phase != SnapshotPhase::kCleaning) continue;
        ids.push_back(record.id);
        min_tick = std::min(min_tick, record.tick);
      }
      if (ids.empty()) continue;
      co_await RunPhaseBarrier(SnapshotPhase::kCleaning);
      const Result<bool> is_complete =
          co_await CleanAllGroups({.min_version = GetFirstVersion(min_tick), .timeout = timeout});
      if (!is_complete) {
        Log(LogLevel::kError, "cannot free the space of a deleted snapshot: {}",
            DescribeError(is_complete.error()));
        co_await Sleep(kErrorRetryInterval);
        continue;
      }
      timeout = *is_complete ? kMinCleaningTimeout : std::min(2 * timeout, kMaxCleaningTimeout);
      if (!*is_complete) continue;
      for (const cluster::SnapshotId id : ids) {
        std::ignore =
            co_await membership_.ChangeMap(cluster::EndSnapshotPhase{id, SnapshotPhase::kCleaning});
      }
    }
  }

  Task<> FollowSchedule() {
    for (;; co_await Sleep(1s)) {
      co_await WaitUntilDriver();
      for (const SnapshotOrigin origin : {SnapshotOrigin::kHourly, SnapshotOrigin::kDaily}) {
        const std::optional<cluster::SnapshotChange> change = PlanScheduledChange(origin);
        if (!change) continue;
        if (const Result<> result = co_await RequestSnapshotChange(session_, *change); !result) {
          Log(LogLevel::kWarning, "cannot take a scheduled snapshot: {}", result.error().message);
          co_await Sleep(kErrorRetryInterval);
        }
      }
    }
  }

 private:
  // Returns how many live nodes precede this one as drivers, but at most 2.
  int CountPrecedingDrivers() const {
    const auto get_rank = [this](NodeId id, const cluster::NodeRecord& node) {
      return std::pair(node.is_ephemeral && map_.feature_level >= kPermanentDriverFeatureLevel, id);
    };
    const NodeId own_id = membership_.GetNodeId();
    const auto own_node = map_.nodes.find(own_id);
    if (own_node == map_.nodes.end() || own_node->second.incarnation == 0) return 2;
    const auto own_rank = get_rank(own_id, own_node->second);
    int count = 0;
    for (const auto& [id, node] : map_.nodes) {
      if (node.incarnation != 0 && get_rank(id, node) < own_rank && ++count == 2) break;
    }
    return count;
  }

  Task<> WaitUntilDriver() {
    while (CountPrecedingDrivers() > 0) co_await membership_.GetChangeCondition().Wait();
  }

  // Writers wait during kStarting. The driver's successor ends that phase too, so that the failure
  // of the driver does not add a second barrier to their wait.
  std::optional<cluster::EndSnapshotPhase> SelectPhaseEnd() const {
    for (const SnapshotPhase phase :
         {SnapshotPhase::kStarting, SnapshotPhase::kSettling, SnapshotPhase::kPreparing}) {
      const SnapshotRecord* const record = map_.snapshots.FindInPhase(phase);
      if (record == nullptr) continue;
      if (CountPrecedingDrivers() > (phase == SnapshotPhase::kStarting ? 1 : 0)) break;
      return cluster::EndSnapshotPhase{record->id, phase};
    }
    return std::nullopt;
  }

  Task<> WaitUntilSuperseded(cluster::EndSnapshotPhase change) {
    for (;; co_await membership_.GetChangeCondition().Wait()) {
      const std::optional<cluster::EndSnapshotPhase> selected = SelectPhaseEnd();
      if (!selected || selected->id != change.id || selected->phase != change.phase) co_return;
    }
  }

  Task<> RunPhaseBarrier(SnapshotPhase phase) {
    cluster::BarrierState barrier(map_, RequiresHomeWrites(phase) ? cluster::EndState::kReplayed
                                                                  : cluster::EndState::kFenced);
    co_await cluster::RunBarrier(membership_, barrier, SnapshotBarrierRequest{phase});
  }

  // Each node cleans one of its groups at a time. Returns CleanedPage::is_complete.
  Task<Result<bool>> CleanAllGroups(CleanHistoryRequest request) {
    std::map<NodeId, std::vector<GroupId>> groups;
    for (size_t group = 0; group < map_.groups.size(); ++group) {
      groups[map_.groups[group].GetPrimary().value_or(0)].push_back(group);
    }
    std::vector<Task<Result<bool>>> tasks;
    tasks.reserve(groups.size());
    for (auto& [node, own] : groups) tasks.push_back(CleanGroups(std::move(own), request));
    const std::vector<bool> completions = CO_TRY(co_await WhenAllSucceed(std::move(tasks)));
    co_return std::ranges::count(completions, false) == 0;
  }

  // Continues with the other groups after damage in one.
  Task<Result<bool>> CleanGroups(std::vector<GroupId> groups, CleanHistoryRequest request) {
    Result<bool> is_complete = true;
    for (const GroupId group : groups) {
      for (request.range = GetHistoryRange(group); request.range.count > 0;) {
        const Result<CleanedPage> page = co_await CallPrimary(session_, request);
        if (!page) {
          is_complete = std::unexpected(page.error());
          break;
        }
        if (is_complete && !page->is_complete) is_complete = false;
        request.range = page->remainder;
      }
    }
    co_return is_complete;
  }

  std::optional<cluster::SnapshotChange> PlanScheduledChange(SnapshotOrigin origin) const {
    const cluster::SnapshotTable& table = map_.snapshots;
    const bool is_hourly = origin == SnapshotOrigin::kHourly;
    const uint32_t kept_count =
        is_hourly ? table.schedule.hourly_count : table.schedule.daily_count;
    if (kept_count == 0) return std::nullopt;
    std::vector<cluster::SnapshotId> ready_ids;
    for (const SnapshotRecord& record : table.records) {
      if (record.origin != origin) continue;
      if (record.phase < SnapshotPhase::kReady) return std::nullopt;
      if (record.phase == SnapshotPhase::kReady) ready_ids.push_back(record.id);
    }
    if (ready_ids.size() > kept_count) return cluster::DeleteSnapshot{ready_ids.front()};
    const int64_t period = (is_hourly ? 1h : 24h) / 1s;
    const int64_t now = session_.GetTimestamp().seconds;
    const int64_t last = is_hourly ? table.last_hourly_seconds : table.last_daily_seconds;
    // A time far in the future is from a wrong clock, and must not stop the schedule.
    if (last / period == now / period || last / period == (now / period) + 1) return std::nullopt;
    const std::tm time = fmt::gmtime(now);
    return cluster::CreateSnapshot{
        session_.loop.GenerateRandom(),
        is_hourly ? fmt::format("hourly-{:%FT%H}", time) : fmt::format("daily-{:%F}", time), origin,
        now};
  }

  Session& session_;
  cluster::Membership& membership_;
  const cluster::ClusterMap& map_;
};

}  // namespace

rpc::ResponseTask<SnapshotBarrierRequest> PassBarrier(Session& session,
                                                      SnapshotBarrierRequest request) {
  if (request.phase == SnapshotPhase::kPreparing) co_await session.pre_images.WaitUntilReady();
  if (RequiresHomeWrites(request.phase)) co_await session.log.Checkpoint();
  co_return rpc::EmptyResponse{};
}

Task<Result<>> RequestSnapshotChange(Session& session, cluster::SnapshotChange change) {
  const Semaphore::Permit permit = co_await session.snapshot_request_mutex.Acquire();
  co_return co_await session.membership.ChangeMap(std::move(change));
}

Task<> RunSnapshotDriver(Session& session) {
  SnapshotDriver driver(session);
  std::vector<Task<>> tasks;
  tasks.push_back(driver.AdvancePhases());
  tasks.push_back(driver.RecordDeletions());
  tasks.push_back(driver.RepeatLostDeletions());
  tasks.push_back(driver.CleanDeletedSnapshots());
  tasks.push_back(driver.FollowSchedule());
  co_await WhenAll(std::move(tasks));
}

}  // namespace wutong::fs
