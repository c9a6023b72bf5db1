#include "fsck/accept_loss.h"

#include <fmt/format.h>

#include "cluster/edits/snapshot_edits.h"
#include "cluster/edits/write_sets.h"
#include "fsck/differing_blocks.h"
#include "fsck/range_loss.h"

namespace wutong::fsck {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kRestartTimeout = 10min;
constexpr Duration kAssessmentTimeout = 4 * cluster::kMergeDelay;
// One repair can expose the next: a removed entry leaves an inode without one, for example.
constexpr int kMaxRoundCount = 10;
// With the longest names, a batch still fits in one request to a node.
constexpr size_t kRepairBatchSize = 16;

// Whether every group accepts writes, every log is recovered, and every incarnation from before a
// loss has ended.
bool IsReadyForRepair(const cluster::ClusterMap& map) {
  const Epoch loss_epoch = map.GetLastLossEpoch();
  for (size_t group = 0; group < map.groups.size(); ++group) {
    if (!map.IsWritable(group)) return false;
  }
  return std::ranges::all_of(map.incarnations, [&](const auto& entry) {
    return entry.second.state == cluster::IncarnationState::kLive &&
           entry.second.join_epoch > loss_epoch;
  });
}

// `min_loss_epoch` excludes a map that predates the caller's change.
Task<Result<>> WaitUntilReadyForRepair(CheckSource& source, Epoch min_loss_epoch = 0) {
  const EventLoop& loop = co_await GetCurrentLoop();
  for (const TimePoint deadline = loop.GetTime() + kRestartTimeout; loop.GetTime() < deadline;) {
    const Result<cluster::ClusterMap> map = co_await source.GetMap();
    if (map && map->GetLastLossEpoch() >= min_loss_epoch && IsReadyForRepair(*map)) co_return {};
    co_await Sleep(kPollInterval);
  }
  co_return MakeError(ErrorCode::kTimeout,
                      "after {} s a group is still unavailable or a log is not recovered; see "
                      "'wutong status', and repeat this command",
                      kRestartTimeout / 1s);
}

// Makes every snapshot that has started count as damaged. Every node rejoins if that changes one.
Task<Result<>> MarkSnapshotsDamaged(CheckSource& source) {
  const cluster::ClusterMap map = CO_TRY(co_await source.GetMap());
  const auto is_intact = [&map](const cluster::SnapshotRecord& record) {
    return record.IsPreserved() && !cluster::IsSnapshotDamaged(map, record);
  };
  if (std::ranges::none_of(map.snapshots.records, is_intact)) co_return {};
  // A loss in any group applies to all snapshots. A count of 0 keeps the group's counters.
  CO_TRY(co_await source.ChangeMap(cluster::DeclareRangesLost{{{GetGroupId(fs::kRootInode), 0}}}));
  co_return co_await WaitUntilReadyForRepair(source, map.epoch + 1);
}

// Returns the number of repairs.
Task<Result<size_t>> RepairFindings(CheckSource& source, const std::vector<Finding>& findings,
                                    const std::function<void(const Finding&)>& report_repair) {
  // A snapshot has the damage too, and takes a discarded block for a hole or for absent names.
  const bool affects_snapshots = std::ranges::any_of(findings, [](const Finding& finding) {
    return !finding.repairs.empty() && finding.kind != FindingKind::kOrphanedBlock;
  });
  if (affects_snapshots) CO_TRY(co_await MarkSnapshotsDamaged(source));
  size_t repair_count = 0;
  std::vector<fs::Repair> batch;
  for (const Finding& finding : findings) {
    if (!finding.repairs.empty()) report_repair(finding);
    for (const fs::Repair& repair : finding.repairs) {
      batch.push_back(repair);
      if (++repair_count % kRepairBatchSize == 0) {
        CO_TRY(co_await source.ApplyRepairs(std::exchange(batch, {})));
      }
    }
  }
  CO_TRY(co_await source.ApplyRepairs(std::move(batch)));
  // One may have started during the repairs.
  if (affects_snapshots) CO_TRY(co_await MarkSnapshotsDamaged(source));
  co_return repair_count;
}

// Returns a report without paths.
Result<LossReport> ClassifyGroups(const cluster::ClusterMap& map, std::vector<Incarnation> logs) {
  LossReport loss{.named_logs = logs, .earlier_log_count = map.lost_logs.size()};
  std::vector<GroupId> merging_groups;
  for (size_t id = 0; id < map.groups.size(); ++id) {
    if (map.FindUnverifiedCopy(id)) {
      loss.trusted_groups.push_back(id);
    } else if (map.IsLost(id) || map.IsUnverified(id)) {
      loss.groups.push_back(id);
    } else if (map.groups[id].write_set.empty()) {
      merging_groups.push_back(id);
    }
  }
  for (const auto& [incarnation, record] : map.incarnations) {
    if (record.state != cluster::IncarnationState::kFenced) continue;
    if (std::erase(logs, incarnation) > 0 || map.IsLost(*record.log_group)) {
      loss.logs.push_back(incarnation);
    } else if (!record.IsReplayed() && !loss.groups.empty()) {
      loss.waiting_logs.push_back(incarnation);
    }
  }
  if (!logs.empty()) {
    return MakeError(ErrorCode::kNotFound, "incarnation {} has no log that awaits recovery",
                     logs.front());
  }
  if (merging_groups.empty()) return loss;
  return MakeError(ErrorCode::kUnavailable, "the replicas of groups [{}] have not merged yet",
                   fmt::join(merging_groups, ", "));
}

// Fails with kUnavailable if the list of paths would be incomplete.
Task<Result<LossReport>> TryAssessLoss(CheckSource& source, std::vector<Incarnation> logs) {
  LossReport loss = CO_TRY(ClassifyGroups(CO_TRY(co_await source.GetMap()), logs));
  const CheckReport report = CO_TRY(co_await CheckFileSystem(
      source, {.writes_logs_home = false, .scans_unverified_copies = true}));
  const LossReport current = CO_TRY(ClassifyGroups(CO_TRY(co_await source.GetMap()), logs));
  if (current.groups != loss.groups || current.trusted_groups != loss.trusted_groups) {
    co_return MakeError(ErrorCode::kUnavailable, "a disk has failed or returned during the scan");
  }
  std::set<BlockNumber> lost_blocks;
  std::set<GroupId> damaged_groups;
  for (const Finding& finding : report.findings) {
    if (finding.kind == FindingKind::kLostBlock) lost_blocks.insert(finding.block);
    if (finding.kind == FindingKind::kLostBlock || finding.lost_number_count > 0)
      damaged_groups.insert(GetGroupId(finding.block));
    if (const GroupId group = GetGroupId(finding.block);
        finding.kind == FindingKind::kUnavailableGroup &&
        !std::ranges::binary_search(loss.groups, group) &&
        !std::ranges::binary_search(loss.trusted_groups, group)) {
      co_return MakeError(ErrorCode::kUnavailable, "group {} was unavailable during the scan",
                          group);
    }
  }
  const std::vector<BlockRange> lost_ranges = ListLostRanges(report.findings);
  for (const BlockRange range : lost_ranges) {
    if (range.Contains(fs::kRootInode)) loss.paths.insert("/");
  }
  for (const Finding& finding : report.findings) {
    // For a missing map page, the finding has the first number of the whole map.
    const bool may_lack_page = finding.kind == FindingKind::kMissingBlock &&
                               damaged_groups.contains(GetGroupId(finding.block));
    const auto has_block = [&finding](BlockRange range) { return range.Contains(finding.block); };
    if (!finding.path.empty() &&
        (may_lack_page || lost_blocks.contains(finding.block) ||
         std::ranges::any_of(lost_ranges, has_block) ||
         std::ranges::binary_search(loss.groups, GetGroupId(finding.block)))) {
      loss.paths.insert(finding.path);
      loss.paths.insert(finding.other_paths.begin(), finding.other_paths.end());
    }
  }
  logs = loss.logs;
  logs.insert(logs.end(), loss.waiting_logs.begin(), loss.waiting_logs.end());
  if (!logs.empty()) loss.locked_blocks = CO_TRY(co_await CollectLockedBlocks(source));
  loss.unverified = CO_TRY(co_await FindUnverifiedInodes(source, logs, loss.locked_blocks));
  // The repair also moves the survivors of earlier losses.
  for (Finding& finding : std::exchange(loss.unverified.findings, {})) {
    if (finding.kind == FindingKind::kLossSurvivor) {
      loss.paths.insert(finding.path);
      loss.paths.insert(finding.other_paths.begin(), finding.other_paths.end());
    } else {
      loss.unverified.findings.push_back(std::move(finding));
    }
  }
  co_return loss;
}

}  // namespace

Task<Result<LossReport>> AssessLoss(CheckSource& source, std::vector<Incarnation> logs) {
  const EventLoop& loop = co_await GetCurrentLoop();
  for (const TimePoint deadline = loop.GetTime() + kAssessmentTimeout;;
       co_await Sleep(kPollInterval)) {
    Result<LossReport> loss = co_await TryAssessLoss(source, logs);
    if (loss || loss.error().code != ErrorCode::kUnavailable) co_return loss;
    if (loop.GetTime() < deadline) continue;
    co_return MakeError(
        ErrorCode::kUnavailable,
        "cannot list every affected path: {}; see 'wutong status', and repeat this command",
        loss.error().message);
  }
}

Task<Result<UnverifiedInodes>> AcceptLoss(CheckSource& source, LossReport loss,
                                          std::function<void(const Finding&)> report_repair) {
  // The controller gives up the logs of the groups that it resets. It keeps a group, with its logs,
  // if a replica has returned since the assessment.
  if (!loss.groups.empty())
    CO_TRY(co_await source.ChangeMap(cluster::DeclareGroupsLost{loss.groups}));
  if (!loss.trusted_groups.empty()) CO_TRY(co_await source.ChangeMap(cluster::TrustLiveDisks{}));
  for (const Incarnation log : loss.named_logs) {
    const Result<> result = co_await source.ChangeMap(cluster::DeclareLogLost{log});
    if (!result && result.error().code != ErrorCode::kNotFound) CO_TRY(result);
  }
  CO_TRY(co_await WaitUntilReadyForRepair(source));

  for (int round = 1;; ++round) {
    std::vector<Finding> findings = CO_TRY(co_await CheckFileSystem(source)).findings;
    std::erase_if(findings, [](const Finding& finding) {
      return finding.kind == FindingKind::kDamagedSnapshot || finding.is_in_unlinked_file;
    });
    if (findings.empty()) findings = CO_TRY(co_await FindUnverifiedInodes(source)).findings;
    if (findings.empty()) break;
    if (const auto ranges = ListLostRanges(findings); !ranges.empty() && round <= kMaxRoundCount) {
      const Epoch min_loss_epoch = CO_TRY(co_await AcceptRangeLoss(source, ranges));
      CO_TRY(co_await WaitUntilReadyForRepair(source, min_loss_epoch));
      continue;
    }
    // The other findings depend on the replica that the scan has read.
    if (round <= kMaxRoundCount) {
      if (const Epoch min_loss_epoch = CO_TRY(co_await RepairDifferingBlocks(source, findings))) {
        CO_TRY(co_await WaitUntilReadyForRepair(source, min_loss_epoch));
        continue;
      }
    }
    // The blocks that an unreadable one refers to look orphaned, and must not be discarded.
    const auto unreadable =
        std::ranges::find(findings, FindingKind::kUnreadableBlock, &Finding::kind);
    const Finding& example = unreadable == findings.end() ? findings.front() : *unreadable;
    if (unreadable != findings.end() || round > kMaxRoundCount ||
        CO_TRY(co_await RepairFindings(source, findings, report_repair)) == 0) {
      co_return MakeError(ErrorCode::kCorrupt, "cannot repair {} findings, such as {}: {}",
                          findings.size(), GetFindingName(example.kind), example.description);
    }
  }
  std::vector<Incarnation> logs = CO_TRY(co_await source.GetMap()).lost_logs;
  logs.erase(
      logs.begin(),
      std::ranges::next(logs.begin(), static_cast<ptrdiff_t>(loss.earlier_log_count), logs.end()));
  co_return co_await FindUnverifiedInodes(source, logs, std::move(loss.locked_blocks));
}

}  // namespace wutong::fsck
