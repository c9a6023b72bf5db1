#include "daemon/usage_commands.h"

#include "daemon/caller_access.h"
#include "daemon/json_codec.h"
#include "fs/pending_work.h"
#include "usage/usage_scan.h"

namespace wutong::daemon {
namespace {

Result<GroupLists> ListGroupsByPrimary(const cluster::ClusterMap& map) {
  std::map<NodeId, std::vector<GroupId>> groups_by_primary;
  for (size_t group = 0; group < map.groups.size(); ++group) {
    const std::optional<NodeId> primary = map.groups[group].GetPrimary();
    if (!primary) {
      return MakeError(ErrorCode::kUnavailable, "group {} is unavailable; see 'wutong status'",
                       group);
    }
    groups_by_primary[*primary].push_back(group);
  }
  GroupLists lists;
  for (auto& [primary, groups] : groups_by_primary) lists.push_back(std::move(groups));
  return lists;
}

Task<Result<GroupLists>> WriteLogsHome(node::IncarnationComponents& components) {
  cluster::Membership& membership = *components.membership;
  // An unavailable group fails the scan, and can also delay a recovery.
  std::ignore = CO_TRY(ListGroupsByPrimary(membership.GetMap()));
  std::ignore = CO_TRY(co_await fs::CollectPendingWork(membership));
  co_return ListGroupsByPrimary(membership.GetMap());
}

Task<Result<monitor::Json>> StartScan(node::Node& node, const config::NodeConfig& config,
                                      monitor::Json request) {
  CO_TRY(co_await AdmitMountUser(config.runtime_directory, request));
  co_return EncodeAsJson(CO_TRY(co_await node.RunInIncarnation<GroupLists>(WriteLogsHome)));
}

// An inode that has been deleted since the scan keeps the serial number 0.
Task<Result<>> AddSerialNumbers(node::Node& node, std::vector<usage::InodeUsage>& inodes) {
  for (usage::InodeUsage& inode : inodes) {
    if (inode.serial_number != 0) continue;
    const Result<fs::Attributes> attributes =
        co_await node.GetFileSystem().GetAttributes(inode.number);
    if (attributes) {
      inode.serial_number = attributes->serial_number;
    } else if (const int number = attributes.error().posix_errno;
               number != ENOENT && number != ESTALE) {
      co_return std::unexpected(attributes.error());
    }
  }
  co_return {};
}

Task<Result<monitor::Json>> ScanPage(node::Node& node, const config::NodeConfig& config,
                                     monitor::Json request) {
  CO_TRY(co_await AdmitMountUser(config.runtime_directory, request));
  const auto scan = CO_TRY(DecodeFromJson<usage::ScanUsageRequest>(request));
  usage::UsagePage page = CO_TRY(co_await node.RunInIncarnation<usage::UsagePage>(
      [scan](node::IncarnationComponents& components) {
        return usage::ScanUsage(*components.membership, scan);
      }));
  CO_TRY(co_await AddSerialNumbers(node, page.directories));
  CO_TRY(co_await AddSerialNumbers(node, page.linked_files));
  co_return EncodeAsJson(page);
}

}  // namespace

AdminCommands MakeUsageCommands(node::Node& node, const config::NodeConfig& config) {
  const auto bind = [&](auto handler) {
    return AdminCommand{.is_read_only = true,
                        .handler = std::bind_front(handler, std::ref(node), std::cref(config))};
  };
  return {{"usage_start", bind(StartScan)}, {"usage_scan", bind(ScanPage)}};
}

}  // namespace wutong::daemon
