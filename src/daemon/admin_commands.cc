#include "daemon/admin_commands.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/operator_client.h"
#include "daemon/check_commands.h"

namespace wutong {
namespace {

constexpr Duration kSynchronizeTimeout = 10s;

Task<Result<Json>> Ping(AdminContext context, Json /*request*/) {
  co_return Json{
      {"name", context.node.GetOptions().name},
      {"has_joined", context.node.GetIncarnation() != nullptr},
      {"is_ready", context.node.IsReady() && (!context.etcd || context.etcd->IsVoting())},
      {"controllers", context.node.GetControllers()}};
}

Task<Result<Json>> AddMount(AdminContext context, Json request) {
  CO_TRY(context.mount.MountAt(request.value("mount_point", "")));
  co_return Json();
}

Task<Result<Json>> RemoveMount(AdminContext context, Json /*request*/) {
  CO_TRY(context.mount.Unmount());
  co_return Json();
}

Task<Result<Json>> Synchronize(AdminContext context, Json /*request*/) {
  if (co_await RunWithTimeout(context.node.Synchronize(), kSynchronizeTimeout)) co_return Json();
  co_return MakeError(ErrorCode::kTimeout, "data is still not durable after {} s",
                      kSynchronizeTimeout / 1s);
}

Task<Result<Json>> ApplyChange(Node& node, OperatorChange change) {
  CO_TRY(co_await RequestOperatorChange(node.GetRpcEndpoint(), node.GetControllers(),
                                        std::move(change)));
  co_return Json();
}

template <bool kIsDraining>
Task<Result<Json>> SetDraining(AdminContext context, Json request) {
  return ApplyChange(context.node, DrainNode{request.value("name", ""), kIsDraining});
}

Result<> RemoveEtcdMember(EtcdClient& client, const Address& address) {
  for (const EtcdMember& member : TRY(client.ListMembers())) {
    if (member.controller.ToString() == address) return client.RemoveMember(member);
  }
  return {};
}

// The etcd member goes first, so that the command can be repeated after a failure. If the node
// returns after all, it rejoins etcd by itself.
Task<Result<Json>> DeleteNode(AdminContext context, Json request) {
  const std::string name = request.value("name", "");
  const ClusterStatus status = CO_TRY(co_await context.monitor.observer.QueryStatus());
  for (const NodeStatus& node : status.nodes) {
    if (node.record.name != name || !node.record.is_controller || node.record.incarnation != 0) {
      continue;
    }
    if (context.etcd == nullptr) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "node {:?} is a controller; run this command on another controller",
                          name);
    }
    CO_TRY(
        co_await RunBlocking([client = context.etcd->GetClient(), address = node.record.address] {
          return RemoveEtcdMember(*client, address);
        }));
  }
  co_return co_await ApplyChange(context.node, RemoveNode{name});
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
                         {"umount", action(RemoveMount)},
                         {"synchronize", action(Synchronize)},
                         {"drain", action(SetDraining<true>)},
                         {"undrain", action(SetDraining<false>)},
                         {"remove", action(DeleteNode)}};
  commands.merge(MakeCheckCommands(context.node, context.config));
  commands.merge(MakeMonitorCommands(context.monitor));
  return commands;
}

}  // namespace wutong
