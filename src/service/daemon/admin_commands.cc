#include "daemon/admin_commands.h"

#include <absl/strings/escaping.h>

#include <fmt/format.h>

#include <algorithm>

#include "cluster/edits/map_edits.h"
#include "cluster/member/operator_client.h"
#include "daemon/check_commands.h"
#include "daemon/demoted_members.h"
#include "daemon/disk_commands.h"
#include "daemon/node_set_commands.h"
#include "daemon/quota_commands.h"
#include "daemon/stop_request.h"
#include "daemon/usage_commands.h"
#include "fuse/policy/timeouts.h"
#include "fuse_linux/connection/timeout_guard.h"

namespace wutong::daemon {
namespace {

constexpr Duration kSynchronizeTimeout = 10s;
constexpr Duration kReleaseTimeout = 1s;
constexpr Duration kEtcdRestartTimeout = 8s;
constexpr Duration kEtcdRetryInterval = 200ms;

Task<Result<monitor::Json>> Ping(AdminContext context, monitor::Json request) {
  monitor::Json state{{"name", context.node.GetOptions().name},
                      {"has_joined", context.node.GetIncarnation() != nullptr},
                      {"is_ready", context.node.IsReady() && !context.mount.IsRestoringViews() &&
                                       !context.mount.IsUpdatingCaches() &&
                                       (!context.etcd || context.etcd->IsVoting())},
                      {"is_restoring_mounts", context.mount.IsRestoringViews()},
                      {"controllers", context.node.GetControllers()}};
  if (request.contains("checks_voter_records")) {
    const bool has_stale_voter_record = co_await HasStaleVoterRecord(context.node);
    state["has_stale_voter_record"] = has_stale_voter_record;
  }
  co_return state;
}

Task<Result<monitor::Json>> AddMount(AdminContext context, monitor::Json request) {
  std::string mount_point = request.value("mount_point", "");
  if (request.contains("escaped_mount_point")) {
    absl::CUnescape(request.value("escaped_mount_point", ""), &mount_point);
  }
  CO_TRY(context.mount.MountAt(mount_point));
  co_return monitor::Json();
}

// Returns when the earlier grants have ended.
Task<Result<monitor::Json>> RunSleepHook(AdminContext /*context*/, monitor::Json request) {
  const bool is_suspended = request.value("phase", "") == "pre";
  fuse::TimeoutGuard::SetGrantsSuspended(is_suspended);
  if (is_suspended) co_await Sleep(fuse::kMaxCacheTimeout + fuse::kLeaseMargin);
  co_return monitor::Json();
}

Task<Result<monitor::Json>> WaitForFlush(Task<Result<>> flush) {
  if (std::optional<Result<>> result =
          co_await RunWithTimeout(std::move(flush), kSynchronizeTimeout)) {
    CO_TRY(*std::move(result));
    co_return monitor::Json();
  }
  co_return MakeError(ErrorCode::kTimeout, "data is still not durable after {} s",
                      kSynchronizeTimeout / 1s);
}

// The caller kills the node next, so no further write may succeed.
Task<Result<monitor::Json>> Synchronize(AdminContext context, monitor::Json /*request*/) {
  const TimePoint deadline = context.loop.GetTime() + kFinalFlushTimeout;
  bool are_writes_saved =
      (co_await context.mount.WriteBackMappings(kFinalFlushTimeout)).has_value();
  co_await context.mount.DisconnectAfterReleases(kReleaseTimeout);
  const bool had_unflushed_files = context.node.GetFileSystem().HasUnflushedFiles();
  const std::optional<Result<>> flush = co_await RunWithTimeout(
      context.node.SynchronizeClosingFiles(), deadline - context.loop.GetTime());
  if (had_unflushed_files && (flush ? !*flush : context.node.GetFileSystem().HasUnflushedFiles()))
    are_writes_saved = false;
  co_return monitor::Json{{"has_unsaved_writes", !are_writes_saved}};
}

// The synchronization starts at once, while the files that the unmount closes are still open.
Task<Result<monitor::Json>> RemoveMount(AdminContext context, monitor::Json /*request*/) {
  const Result<> write_back = co_await context.mount.WriteBackMappings(kSynchronizeTimeout);
  co_await context.mount.DisconnectAfterReleases(kReleaseTimeout);
  CO_TRY(context.mount.Unmount());
  Result<monitor::Json> result = co_await WaitForFlush(context.node.SynchronizeClosingFiles());
  if (!write_back) result = std::unexpected(write_back.error());
  co_return result ? monitor::Json()
                   : monitor::Json{{"flush_error", DescribeError(result.error())}};
}

Task<Result<monitor::Json>> RequestStop(AdminContext context, monitor::Json /*request*/) {
  return HandleStopRequest(context.node);
}

Task<Result<monitor::Json>> ApplyChange(node::Node& node, cluster::OperatorChange change) {
  CO_TRY(co_await cluster::RequestOperatorChange(node.GetRpcEndpoint(), node.GetControllers(),
                                                 std::move(change)));
  co_return monitor::Json();
}

template <bool kIsDraining>
Task<Result<monitor::Json>> SetDraining(AdminContext context, monitor::Json request) {
  return ApplyChange(context.node, cluster::DrainNode{request.value("name", ""), kIsDraining});
}

Task<Result<monitor::Json>> TrustEtcdData(AdminContext context, monitor::Json /*request*/) {
  if (context.etcd == nullptr || !context.etcd->IsWaitingWithData()) {
    co_return MakeError(ErrorCode::kConflict,
                        "node {:?} has no etcd member that waits for a confirmation of its data",
                        context.config.name);
  }
  context.etcd->TrustData();
  co_return monitor::Json();
}

// Another node may have taken the address. A member has no name until its first start.
Result<> RemoveEtcdMember(etcd::EtcdClient& client, const cluster::NodeRecord& node) {
  for (const etcd::EtcdMember& member : TRY(client.ListMembers())) {
    if (member.name.empty() ? member.controller.ToString() == node.address
                            : member.name == etcd::MakeMemberName(node.name)) {
      return client.RemoveMember(member);
    }
  }
  return {};
}

// Applies the controller's check to the map of `local_node`. Succeeds if that node does not install
// `min_epoch`, because it may be unable to join until the removal.
Task<Result<>> CheckRemovalLocally(node::Node& local_node, std::string name, Epoch min_epoch) {
  const cluster::ClusterMap* map = co_await WaitForMap(local_node, min_epoch);
  if (map == nullptr) co_return {};
  const std::optional<NodeId> node = cluster::FindNodeByName(*map, name);
  co_return node ? cluster::CheckNodeIsExpendable(*map, *node) : Result<>();
}

Task<Result<>> RemoveMemberOfNode(AdminContext context, std::string name) {
  const cluster::ClusterStatus status = CO_TRY(co_await context.monitor.observer.QueryStatus());
  for (const cluster::NodeStatus& node : status.nodes) {
    // A former controller may still have a member.
    if (node.record.name != name || node.record.incarnation != 0) continue;
    if (context.etcd == nullptr) {
      if (!node.record.is_controller) continue;
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "node {:?} is a controller; run this command on another controller",
                          name);
    }
    CO_TRY(co_await CheckRemovalLocally(context.node, name, status.epoch));
    CO_TRY(co_await RunBlocking([client = context.etcd->GetClient(), record = node.record] {
      return RemoveEtcdMember(*client, record);
    }));
  }
  co_return {};
}

// The etcd member goes first, so that the command can be repeated after a failure. If the node
// returns after all, it rejoins etcd by itself.
Task<Result<monitor::Json>> DeleteNode(AdminContext context, monitor::Json request) {
  const std::string name = request.value("name", "");
  const TimePoint deadline = context.loop.GetTime() + kEtcdRestartTimeout;
  // Every member restarts after a change of the controllers' keys, such as the previous removal.
  while (true) {
    const Result<> result = co_await RemoveMemberOfNode(context, name);
    if (result) break;
    const ErrorCode code = result.error().code;
    if ((code != ErrorCode::kUnavailable && code != ErrorCode::kTimeout) ||
        context.loop.GetTime() >= deadline) {
      co_return std::unexpected(result.error());
    }
    co_await Sleep(kEtcdRetryInterval);
  }
  co_return co_await ApplyChange(context.node, cluster::RemoveNode{name});
}

}  // namespace

AdminCommands MakeAdminCommands(AdminContext context) {
  const auto query = [context](auto handler) {
    return AdminCommand{.is_read_only = true, .handler = std::bind_front(handler, context)};
  };
  const auto action = [context](auto handler) {
    return AdminCommand{.is_read_only = false, .handler = std::bind_front(handler, context)};
  };
  AdminCommands commands{{"ping", query(Ping)},
                         {"mount", action(AddMount)},
                         {"sleep-hook", action(RunSleepHook)},
                         {"umount", action(RemoveMount)},
                         {"synchronize", action(Synchronize)},
                         {"stop", action(RequestStop)},
                         {"drain", action(SetDraining<true>)},
                         {"undrain", action(SetDraining<false>)},
                         {"trust-disk", action(TrustEtcdData)},
                         {"remove", action(DeleteNode)}};
  commands.merge(MakeCheckCommands(context.node, context.config));
  commands.merge(MakeUsageCommands(context.node, context.config));
  commands.merge(MakeQuotaCommands(context.node, context.config));
  commands.merge(MakeDiskCommands(context.node));
  commands.merge(MakeNodeSetCommands(context.node));
  commands.merge(MakeMonitorCommands(context.monitor));
  return commands;
}

}  // namespace wutong::daemon
