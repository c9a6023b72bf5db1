#include "daemon/disk_commands.h"

#include <absl/strings/numbers.h>

#include "cluster/edits/disk_edits.h"
#include "cluster/member/operator_client.h"
#include "daemon/mount_lookup.h"
#include "real_runtime/direct_disk.h"
#include "store/reserved_group.h"

namespace wutong::daemon {
namespace {

using monitor::Json;

// Version 0.1.0 kept no list of its disks, but its index shows that the node had one.
bool HasFormat1Index(const config::NodeConfig& config) {
  return host::IsPathPresent(config.data_directory / "index/CURRENT");
}

Result<> CheckFormat1DiskExists(const config::NodeConfig& config, const std::string& path) {
  const host::Path index_directory = config.data_directory / "index";
  std::error_code error;
  if (!config.has_disk || path != config::ListDiskPaths(config).front() ||
      !HasFormat1Index(config) || std::filesystem::exists(path, error)) {
    return {};
  }
  return MakeError(ErrorCode::kConflict,
                   "disk {:?} is missing, but its index {:?} exists; attach the disk or correct "
                   "disk_path. If the disk is gone for good, rename that directory",
                   path, index_directory.string());
}

// udev holds a shared lock on a block device while it probes it, as after a node has closed it.
Task<Result<std::unique_ptr<Disk>>> OpenWhenUnlocked(real_runtime::RealEventLoop& loop,
                                                     std::string path) {
  constexpr Duration kLockTimeout = 5s;
  constexpr Duration kRetryInterval = 100ms;
  const TimePoint deadline = loop.ComputeDeadline(kLockTimeout);
  while (true) {
    Result<std::unique_ptr<Disk>> disk = real_runtime::OpenDirectDisk(loop, path);
    if (disk || disk.error().posix_errno != EWOULDBLOCK || loop.GetTime() >= deadline) {
      co_return disk;
    }
    co_await Sleep(kRetryInterval);
  }
}

Task<Result<std::shared_ptr<Disk>>> OpenDevice(real_runtime::RealEventLoop& loop,
                                               const config::NodeConfig& config, std::string path,
                                               uint64_t size_if_new) {
  if (Result<> result = config::CheckDiskDevice(path); !result) {
    if (size_if_new == 0) result.error().code = ErrorCode::kUnavailable;
    co_return std::unexpected(result.error());
  }
  if (size_if_new > 0) {
    CO_TRY(CheckFormat1DiskExists(config, path));
    CO_TRY(co_await RunBlocking([path, size_if_new, prewrite_size = config.disk_prewrite_size] {
      return real_runtime::CreateDiskFile(path, size_if_new, prewrite_size.bytes);
    }));
  }
  Result<std::unique_ptr<Disk>> opened = co_await OpenWhenUnlocked(loop, path);
  // The requests that the node's previous program has left on a slow disk hold its lock.
  if (!opened && opened.error().code == ErrorCode::kConflict && size_if_new == 0) {
    opened.error().code = ErrorCode::kUnavailable;
  }
  std::shared_ptr<Disk> disk = CO_TRY(std::move(opened));
  // The journal of a smaller disk cannot hold a large log record. A disk with data still opens.
  if (size_if_new > 0 && disk->GetSize() < 64 * kMiB && !HasFormat1Index(config)) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "disk {:?} has {} bytes, but needs at least 64M", path, disk->GetSize());
  }
  co_return disk;
}

Result<const cluster::Membership*> FindLeasedMembership(node::Node& node) {
  if (node.GetIncarnation() == nullptr || !node.GetIncarnation()->membership->HasLease()) {
    return MakeError(ErrorCode::kUnavailable, "the node has no lease; run 'wutong status'");
  }
  return node.GetIncarnation()->membership.get();
}

Task<Result<Json>> ApplyChange(node::Node& node, cluster::OperatorChange change) {
  CO_TRY(co_await cluster::RequestOperatorChange(node.GetRpcEndpoint(), node.GetControllers(),
                                                 std::move(change)));
  co_return Json();
}

// Waits until the disk at `path` is online in the map, or until it is not.
Task<Result<>> WaitForDiskState(node::Node& node, std::string path, bool is_online) {
  constexpr Duration kTimeout = 30s;
  const auto wait = [=](node::IncarnationComponents& components) -> Task<Result<>> {
    cluster::Membership& membership = *components.membership;
    const cluster::ClusterMap& map = membership.GetMap();
    const TimePoint deadline = membership.GetLoop().ComputeDeadline(kTimeout);
    while (membership.GetLoop().GetTime() < deadline) {
      const auto disk = cluster::FindDiskByPath(map, membership.GetNodeId(), path);
      if ((disk && map.IsOnline(*disk)) == is_online) co_return {};
      co_await membership.GetChangeCondition().WaitUntil(deadline);
    }
    const auto disk = cluster::FindDiskByPath(map, membership.GetNodeId(), path);
    const std::string failure = disk ? map.disks.at(*disk).failure : "";
    co_return MakeError(ErrorCode::kTimeout, "disk {:?} is {} online after {} s; {}", path,
                        is_online ? "not" : "still", kTimeout / 1s,
                        failure.empty() ? "see the node's log" : failure);
  };
  return node.RunInIncarnation<void>(wait);
}

Result<> CheckDiskIsNotServedElsewhere(node::Node& node, const std::string& path, uint64_t uuid) {
  const cluster::Membership& membership = *TRY(FindLeasedMembership(node));
  const cluster::ClusterMap& map = membership.GetMap();
  const std::optional<cluster::DiskId> id = map.FindDisk(uuid);
  if (!id || !map.IsOnline(*id) || map.disks.at(*id).node == membership.GetNodeId()) return {};
  const cluster::DiskRecord& original = map.disks.at(*id);
  return MakeError(ErrorCode::kConflict,
                   "disk {:?} is a copy of disk {:?}, which is online on node {:?}", path,
                   original.path, map.nodes.at(original.node).name);
}

Task<Result<std::set<cluster::DiskId>>> ListDamagedDisks(node::Node& node) {
  const cluster::ClusterStatus status =
      CO_TRY(co_await cluster::QueryClusterStatus(node.GetRpcEndpoint(), node.GetControllers()));
  std::set<cluster::DiskId> ids;
  for (const cluster::NodeStatus& peer : status.nodes) {
    for (const cluster::DiskSummary& disk : peer.disks) {
      if (!peer.has_reported || disk.damaged_replica_count > 0) ids.insert(disk.id);
    }
  }
  co_return ids;
}

// A disk that the map does not know may be of a history that a restore has ended. A resync or a
// merge would trust its floors and tombstones, so it drops its surplus copies before it is
// attached. A copy is not surplus while a replica of its group may be damaged.
Task<Result<>> PrepareStore(node::Node& node, std::string path, store::BlockStore& store) {
  std::set<cluster::DiskId> damaged_disks;
  if (!store.ListGroups().empty()) damaged_disks = CO_TRY(co_await ListDamagedDisks(node));
  const auto may_be_damaged = [&damaged_disks](const cluster::Replica& replica) {
    return damaged_disks.contains(replica.disk);
  };
  const uint64_t uuid = store.GetDiskId();
  CO_TRY(CheckDiskIsNotServedElsewhere(node, path, uuid));
  const cluster::ClusterMap& map = CO_TRY(FindLeasedMembership(node))->GetMap();
  if (map.FindDisk(uuid) || node.GetDiskManager().GetDisks().FindDisk(path)) co_return {};
  std::vector<GroupId> surplus_groups;
  for (const GroupId group : store.ListGroups()) {
    if (group >= map.groups.size()) {
      co_return MakeError(ErrorCode::kConflict,
                          "disk {:?} has data of group {}, but the cluster has only {} groups, as "
                          "after a restore; erase the disk to use it",
                          path, group, map.groups.size());
    }
    if (map.IsHealthy(group) && map.groups[group].past_write_sets.empty() &&
        std::ranges::none_of(map.groups[group].write_set, may_be_damaged)) {
      surplus_groups.push_back(group);
    }
  }
  for (const GroupId group : surplus_groups) CO_TRY(co_await store.DropGroup(group));
  if (store.ListGroups().empty()) CO_TRY(co_await store.DropGroup(store::kReservedGroup));
  co_return {};
}

// With "is_preparation", the disk is formatted and checked, but not used.
Task<Result<Json>> OpenDisk(node::Node& node, Json request) {
  const config::ByteSize size = CO_TRY(config::ParseByteSize(request.value("size", "")));
  const std::string path = request.value("path", "");
  if (node.GetOptions().is_ephemeral) {
    co_return MakeError(ErrorCode::kInvalidArgument, "node {:?} is ephemeral, and can have no disk",
                        node.GetOptions().name);
  }
  // The event loop would wait for its own reply.
  if (FindMount(path)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "disk {:?} is on a Wutong mount", path);
  }
  if (request.value("is_preparation", "") == "true") {
    CO_TRY(co_await node.GetDiskManager().PrepareDisk(
        path, size.bytes, std::bind_front(PrepareStore, std::ref(node), path)));
  } else {
    CO_TRY(co_await node.GetDiskManager().AddDisk(path, size.bytes));
  }
  co_return Json();
}

Task<Result<Json>> WaitUntilDiskIsOnline(node::Node& node, Json request) {
  CO_TRY(co_await WaitForDiskState(node, request.value("path", ""), /*is_online=*/true));
  co_return Json();
}

// Succeeds if neither the node nor the map has the disk, so that it can be repeated. With
// "is_preparation", the disk is closed, but the map keeps its record.
Task<Result<Json>> RemoveDisk(node::Node& node, Json request) {
  const std::string path = request.value("path", "");
  const cluster::Membership& membership = *CO_TRY(FindLeasedMembership(node));
  const auto disk = cluster::FindDiskByPath(membership.GetMap(), membership.GetNodeId(), path);
  if (disk) CO_TRY(cluster::CheckDiskIsExpendable(membership.GetMap(), *disk));
  co_await node.GetDiskManager().RemoveDisk(path);
  CO_TRY(co_await WaitForDiskState(node, path, /*is_online=*/false));
  if (request.value("is_preparation", "") != "true") {
    Result<Json> result =
        co_await ApplyChange(node, cluster::RemoveDisk{node.GetOptions().name, path});
    if (!result && result.error().code != ErrorCode::kNotFound) co_return result;
  }
  co_return Json{{"was_present", disk.has_value()}};
}

Task<Result<Json>> SetDraining(node::Node& node, bool is_draining, Json request) {
  return ApplyChange(
      node, cluster::DrainDisk{request.value("node", ""), request.value("path", ""), is_draining});
}

Task<Result<Json>> SetReplicaCount(node::Node& node, Json request) {
  cluster::SetReplicaCount change;
  std::ignore =
      absl::SimpleAtoi(request.value("count", ""), &change.count);  // The controller checks it.
  return ApplyChange(node, change);
}

}  // namespace

node::DiskOpener MakeDiskOpener(real_runtime::RealEventLoop& loop,
                                const config::NodeConfig& config) {
  return std::bind_front(OpenDevice, std::ref(loop), std::cref(config));
}

AdminCommands MakeDiskCommands(node::Node& node) {
  const auto make_action = [&node](auto handler, auto... arguments) {
    return AdminCommand{.handler = std::bind_front(handler, std::ref(node), arguments...)};
  };
  return {{"open-disk", make_action(OpenDisk)},
          {"wait-for-disk", make_action(WaitUntilDiskIsOnline)},
          {"remove-disk", make_action(RemoveDisk)},
          {"drain-disk", make_action(SetDraining, true)},
          {"undrain-disk", make_action(SetDraining, false)},
          {"set-replica-count", make_action(SetReplicaCount)}};
}

}  // namespace wutong::daemon
