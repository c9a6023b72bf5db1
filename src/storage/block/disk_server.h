#pragma once

#include <map>
#include <memory>

#include "block/block_disk.h"
#include "block/block_server.h"
#include "block/resync_service.h"
#include "block/scrubber.h"
#include "runtime/combinators.h"

namespace wutong::block {

// The replicas of one disk and their background services, for as long as the disk is served.
class DiskServer {
 public:
  DiskServer(cluster::Membership& membership, cluster::DiskId disk,
             const cluster::LocalDisk& local_disk, bool is_background_throttled);

  const std::shared_ptr<store::BlockStore>& GetStore() const { return store_; }
  ServerContext& GetContext() { return context_; }
  void Start(BlockServerOptions options, ResyncMeter& meter);
  void HandleMapChange(const std::vector<GroupId>& groups);
  void Stop();
  Event& GetStoppedEvent() { return stopped_; }

 private:
  std::shared_ptr<store::BlockStore> store_;
  ServerContext context_;
  GroupChanges changes_;
  std::set<GroupId> repaired_groups_;
  SurplusGroups surplus_groups_;
  Event stopped_;
  TaskScope scope_;
};

// The servers of this node's disks, for one incarnation.
class DiskServers {
 public:
  DiskServers(cluster::Membership& membership, cluster::LocalDisks& disks,
              BlockServerOptions options);

  // Call it once the node handles sync requests, which a merge also sends to its own node.
  void Start();
  const std::map<cluster::DiskId, std::shared_ptr<DiskServer>>& GetServers() const {
    return servers_;
  }

  // Runs the task that `start(ServerContext&)` returns. Fails with kUnavailable if `disk` is not
  // served, or as soon as its service ends: the task may be waiting for a disk that hangs.
  template <typename Start>
  std::invoke_result_t<Start, ServerContext&> RunOnDisk(cluster::DiskId disk, Start start) {
    if (const auto entry = servers_.find(disk); entry != servers_.end()) {
      const std::shared_ptr<DiskServer> server = entry->second;
      auto result =
          co_await RunUntil(start(server->GetContext()), server->GetStoppedEvent().Wait());
      if (result && !server->GetStoppedEvent().IsSet()) {
        if (!*result && result->error().code == ErrorCode::kIo) disks_.RequestCheck();
        co_return *std::move(result);
      }
    }
    co_return MakeError(ErrorCode::kUnavailable, "node {} does not serve disk {}",
                        membership_.GetNodeId(), disk);
  }

 private:
  void HandleDiskChange(cluster::DiskId id, const std::shared_ptr<cluster::LocalDisk>& disk);

  cluster::Membership& membership_;
  cluster::LocalDisks& disks_;
  BlockServerOptions options_;
  ResyncMeter meter_;
  std::map<cluster::DiskId, std::shared_ptr<DiskServer>> servers_;
};

}  // namespace wutong::block
