#pragma once

#include "block/background_throttle.h"
#include "block/coalesced_operation.h"
#include "block/local_replicas.h"
#include "cluster/member/map_save_progress.h"

namespace wutong::block {

// What the requests and the background services of one disk share.
struct ServerContext {
  ServerContext(cluster::Membership& membership, cluster::DiskId disk, store::BlockStore& store,
                std::shared_ptr<cluster::MapSaveProgress> map_save_progress,
                bool is_background_throttled)
      : membership(membership),
        disk(disk),
        store(store),
        map_save_progress(std::move(map_save_progress)),
        throttle(
            std::make_shared<BackgroundThrottle>(membership.GetLoop(), is_background_throttled)),
        replicas(membership, disk, store, *throttle),
        refresh_digests([&store] { return store.RefreshDigests(); }) {}

  int64_t& GetMetric(const std::string& name) {
    return membership.GetLoop().GetMetrics().GetValue(name);
  }

  cluster::Membership& membership;
  cluster::DiskId disk;
  store::BlockStore& store;
  std::shared_ptr<cluster::MapSaveProgress> map_save_progress;
  std::shared_ptr<BackgroundThrottle> throttle;  // A paced store write can outlive the server.
  LocalReplicas replicas;
  CoalescedOperation refresh_digests;
  // Its floor must not rise, because a tombstone may have to hide a block that is in transit.
  std::optional<GroupId> group_in_range_repair;
  // Set when a group with placeholders changes: a disk that has a valid copy may have joined it.
  bool is_placeholder_repair_requested = false;
  Condition placeholder_repair_requested;
};

}  // namespace wutong::block
