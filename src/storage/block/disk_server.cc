#include "block/disk_server.h"

#include <numeric>

#include "block/floor_updater.h"
#include "block/range_repair.h"
#include "block/tombstone_compactor.h"

namespace wutong::block {

DiskServer::DiskServer(cluster::Membership& membership, cluster::DiskId disk,
                       const cluster::LocalDisk& local_disk, bool is_background_throttled)
    : store_(BlockDisk::GetStore(local_disk)),
      context_(membership, disk, *store_, local_disk.map_save_progress, is_background_throttled),
      surplus_groups_{.verified = BlockDisk::GetVerifiedGroups(local_disk)},
      scope_(membership.GetLoop()) {}

void DiskServer::Start(BlockServerOptions options, ResyncMeter& meter) {
  std::vector<GroupId> groups(context_.membership.GetMap().groups.size());
  std::iota(groups.begin(), groups.end(), 0);
  HandleMapChange(groups);
  scope_.Spawn(RunResyncService(context_, changes_, meter));
  if (options.scrub_bytes_per_second > 0) scope_.Spawn(RunScrubber(context_, options));
  scope_.Spawn(VerifySurplusGroups(context_, surplus_groups_));
  scope_.Spawn(RunRangeRepair(context_));
  scope_.Spawn(RunPlaceholderRepair(context_));
  scope_.Spawn(RunFloorUpdater(context_));
  scope_.Spawn(RunTombstoneCompactor(context_));
}

void DiskServer::HandleMapChange(const std::vector<GroupId>& groups) {
  context_.replicas.HandleMapChange();
  surplus_groups_.HandleMapChange(context_, groups);
  for (const GroupId id : groups) {
    const cluster::GroupRecord& group = context_.membership.GetMap().groups[id];
    if (group.is_under_repair && group.FindReplica(context_.disk) != nullptr &&
        std::ranges::any_of(group.write_set, &cluster::Replica::NeedsResync)) {
      repaired_groups_.insert(id);
    } else {
      repaired_groups_.erase(id);
    }
    if (!store_->ListPlaceholders(id).empty()) {
      context_.is_placeholder_repair_requested = true;
      context_.placeholder_repair_requested.NotifyAll();
    }
  }
  context_.throttle->SetRepairCount(repaired_groups_.size());
  changes_.groups.insert(groups.begin(), groups.end());
  if (!groups.empty()) changes_.added.NotifyAll();
}

void DiskServer::Stop() {
  scope_.Close();
  stopped_.Set();
}

DiskServers::DiskServers(cluster::Membership& membership, cluster::LocalDisks& disks,
                         BlockServerOptions options)
    : membership_(membership), disks_(disks), options_(options) {
  membership.SetOldestWriteEpochSource([this] {
    Epoch epoch = membership_.GetMap().epoch;
    for (const auto& [id, server] : servers_) {
      epoch = std::min(epoch, server->GetContext().replicas.GetOldestWriteEpoch());
    }
    return epoch;
  });
  membership.AddMapObserver([this](const std::vector<GroupId>& groups) {
    for (const auto& [id, server] : servers_) server->HandleMapChange(groups);
  });
  membership.GetScope().Spawn(meter_.ReportProgress(membership));
}

void DiskServers::Start() {
  disks_.SetObserver(std::bind_front(&DiskServers::HandleDiskChange, this));
}

void DiskServers::HandleDiskChange(cluster::DiskId id,
                                   const std::shared_ptr<cluster::LocalDisk>& disk) {
  CHECK(servers_.contains(id) == (disk == nullptr));
  if (disk == nullptr) return servers_.extract(id).mapped()->Stop();
  servers_[id] =
      std::make_shared<DiskServer>(membership_, id, *disk, options_.is_background_throttled);
  servers_[id]->Start(options_, meter_);
}

}  // namespace wutong::block
