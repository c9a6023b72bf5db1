#include "sim/unreadable_logs.h"

#include "block/local_replicas.h"
#include "fsck/accept_loss.h"
#include "node/node_check_source.h"
#include "wal/log_format.h"

namespace wutong::sim {
namespace {

constexpr Duration kAcceptLossTimeout = 30min;

bool IsPresentOrCorrupt(SimulatedFarm& farm, const cluster::Replica& replica, BlockNumber number) {
  const size_t index = farm.GetIndex(replica.node);
  const uint64_t uuid = farm.GetLatestMap().disks.at(replica.disk).uuid;
  for (const auto& store : farm.GetNode(index)->GetDiskManager().ListStores()) {
    if (store->GetDiskId() != uuid) continue;
    const Result<Block> block = farm.RunTask(index, store->Read({number}));
    return block::IsCorrupt(block) || (block && block->IsPresent());
  }
  return false;
}

bool HaveBothReplicasRestarted(SimulatedFarm& farm, const RecordWrite& write) {
  size_t restarted_count = 0;
  for (size_t index = 0; index < farm.GetNodeCount(); ++index) {
    restarted_count +=
        std::ranges::count(write.replica_names, farm.GetMachine(index).GetName()) > 0 &&
        farm.GetProcessStartTime(index) > write.start_time;
  }
  return write.replica_names.size() == 2 && restarted_count == 2;
}

bool IsOnEveryReplica(SimulatedFarm& farm, BlockNumber number) {
  const std::vector<cluster::Replica> write_set =
      farm.GetLatestMap().groups.at(GetGroupId(number)).write_set;
  return !write_set.empty() && std::ranges::all_of(write_set, [&](const cluster::Replica& replica) {
    return replica.is_complete && IsPresentOrCorrupt(farm, replica, number);
  });
}

}  // namespace

std::vector<Incarnation> ListUnreadableLogs(SimulatedFarm& farm) {
  for (size_t index = 0; index < farm.GetNodeCount(); ++index) {
    if (!farm.IsReady(index)) return {};
  }
  const auto incarnations = farm.GetLatestMap().incarnations;
  const std::map<BlockNumber, RecordWrite> records = farm.ListInvalidUnacknowledgedRecords();
  std::vector<Incarnation> logs;
  for (const auto& [incarnation, state] : incarnations) {
    if (state.state != cluster::IncarnationState::kFenced || state.IsReplayed()) continue;
    for (const auto& [number, write] : records) {
      if (wal::LogLocation{incarnation, GetGroupId(number)}.GetRange().Contains(number) &&
          HaveBothReplicasRestarted(farm, write) && IsOnEveryReplica(farm, number)) {
        logs.push_back(incarnation);
        break;
      }
    }
  }
  return logs;
}

Result<> AcceptLossOfLogs(SimulatedFarm& farm, const std::vector<Incarnation>& logs) {
  node::NodeCheckSource source(*farm.GetNode(0));
  const fsck::LossReport loss = TRY(farm.RunTask(0, fsck::AssessLoss(source, logs)));
  Result<> result;
  // A recovery would have freed the log's unclaimed blocks and unlinked inodes.
  const auto check_repair = [&result](const fsck::Finding& finding) {
    if (finding.kind == fsck::FindingKind::kOrphanedBlock) return;
    result = MakeError(ErrorCode::kCorrupt, "it repaired {}: {}",
                       fsck::GetFindingName(finding.kind), finding.description);
  };
  TRY(farm.RunTask(0, fsck::AcceptLoss(source, loss, check_repair), kAcceptLossTimeout));
  return result;
}

}  // namespace wutong::sim
