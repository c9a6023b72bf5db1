#include "fs/snapshots/snapshot_service.h"

#include "cluster/edits/snapshot_edits.h"
#include "fs/snapshots/cleaner.h"
#include "fs/snapshots/driver.h"
#include "fs/snapshots/snapshot_reader.h"
#include "fs/snapshots/space_usage.h"

namespace wutong::fs {
namespace {

using cluster::SnapshotPhase;

Task<> StartDriver(Session& session) {
  co_await Sleep(0ns);  // The caller is installing a map.
  co_await RunSnapshotDriver(session);
}

Task<Result<SnapshotList>> HandleRequest(Session& session, ListSnapshotsRequest /*request*/) {
  const cluster::ClusterMap& map = session.membership.GetMap();
  // Its creator may know already that it is ready. This change has no effect, but fetches the map.
  if (const auto* record = map.snapshots.FindInPhase(SnapshotPhase::kSettling)) {
    CO_TRY(co_await RequestSnapshotChange(
        session, cluster::EndSnapshotPhase{record->id, SnapshotPhase::kReady}));
  }
  const DeletionRecord* deletions = nullptr;
  if (!map.snapshots.records.empty()) deletions = CO_TRY(co_await LoadDeletionRecord(session));
  co_await session.membership.WaitForLease();
  SnapshotList list{.table = map.snapshots,
                    .group_count = static_cast<uint32_t>(map.groups.size())};
  for (cluster::SnapshotRecord& record : list.table.records) {
    if (deletions != nullptr && deletions->IsDeleted(record))
      record.phase = SnapshotPhase::kDeleting;
    if (cluster::IsSnapshotDamaged(map, record)) list.damaged_ids.push_back(record.id);
  }
  list.incarnation = session.membership.GetIncarnation();
  co_return list;
}

Task<Result<bool>> HandleRequest(Session& session, ChangeSnapshotsRequest request) {
  cluster::Membership& membership = session.membership;
  const cluster::SnapshotTable& table = membership.GetMap().snapshots;
  if (std::holds_alternative<cluster::EndSnapshotPhase>(request.change)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "only the cluster ends a snapshot's phase");
  }
  const auto* creation = std::get_if<cluster::CreateSnapshot>(&request.change);
  // The first attempt may have created a snapshot that has been deleted since. A second one with
  // its id would have other contents.
  if (creation == nullptr || request.first_incarnation == membership.GetIncarnation()) {
    CO_TRY(co_await RequestSnapshotChange(session, request.change));
  } else if (table.FindById(creation->id) == nullptr) {
    co_return MakeError(
        ErrorCode::kConflict,
        "this node was fenced, and snapshot {:?} does not exist; repeat the command",
        creation->name);
  }
  for (;; co_await membership.GetChangeCondition().Wait()) {
    if (creation != nullptr) {
      const cluster::SnapshotRecord* record = table.FindById(creation->id);
      if (record == nullptr || record->phase > SnapshotPhase::kReady) {
        co_return MakeError(ErrorCode::kConflict, "snapshot {:?} was deleted during its creation",
                            creation->name);
      }
      if (record->phase < SnapshotPhase::kReady) continue;
    } else if (const auto* deletion = std::get_if<cluster::DeleteSnapshot>(&request.change)) {
      const cluster::SnapshotRecord* record = table.FindById(deletion->id);
      if (record != nullptr && record->phase == SnapshotPhase::kDeleting) continue;
    }
    co_return true;
  }
}

auto HandleRequest(Session& session, SnapshotUsageRequest request) {
  return MeasureSnapshots(session, std::move(request));
}

auto HandleRequest(Session& session, auto request) {
  return ReadSnapshot(session, std::move(request));
}

template <typename T>
Task<Result<Buffer>> EncodeResponse(Task<Result<T>> response) {
  co_return Encode(CO_TRY(co_await response));
}

}  // namespace

void ServeSnapshots(Session& session) {
  cluster::Membership& membership = session.membership;
  membership.Serve<SnapshotBarrierRequest>(
      [&session](rpc::CallHeader, auto request) { return PassBarrier(session, request); });
  membership.Serve<CleanHistoryRequest>(
      [&session](rpc::CallHeader, auto request) { return CleanHistory(session, request); });
  membership.Serve<CompareSnapshotsRequest>(
      [&session](rpc::CallHeader, auto request) { return ReadSnapshot(session, request); });
  membership.Serve<MeasureHistoryRequest>(
      [&session](rpc::CallHeader, auto request) { return MeasureHistory(session, request); });
  auto follow_map = [&session, has_driver = false](const std::vector<GroupId>&) mutable {
    const cluster::SnapshotTable& table = session.membership.GetMap().snapshots;
    session.inodes.SetKeepsImages(!table.records.empty());
    if (table.FindInPhase(SnapshotPhase::kStarting) == nullptr) session.log.ReleaseHeldRecords();
    if (!has_driver && table != cluster::SnapshotTable()) {
      has_driver = true;
      session.membership.GetScope().Spawn(StartDriver(session));
    }
  };
  follow_map({});
  membership.AddMapObserver(std::move(follow_map));
}

Task<Result<Buffer>> HandleSnapshotRequest(Session& session, Buffer request) {
  co_return co_await std::visit(
      [&session](auto alternative) {
        return EncodeResponse(HandleRequest(session, std::move(alternative)));
      },
      CO_TRY(Decode<SnapshotRequest>(std::move(request))));
}

}  // namespace wutong::fs
