#include "daemon/quota_commands.h"

#include "daemon/caller_access.h"
#include "daemon/json_codec.h"
#include "daemon/path_resolution.h"
#include "usage/quota_service.h"

namespace wutong::daemon {
namespace {

Task<Result<>> ApplyCommand(cluster::Membership& membership, fs::InodeNumber directory,
                            QuotaCommand command) {
  if (command.byte_count || command.inode_count) {
    co_return co_await usage::ChangeQuota(
        membership,
        cluster::SetQuota{directory, command.path, command.byte_count, command.inode_count});
  }
  const cluster::QuotaId id = membership.GetMap().quotas.FindByDirectory(directory);
  if (id == 0) co_return MakeError(ErrorCode::kNotFound, "the directory has no quota of its own");
  co_return co_await usage::ChangeQuota(membership, cluster::RemoveQuota{id});
}

Task<Result<monitor::Json>> ChangeQuota(node::Node& node, monitor::Json request) {
  const auto command = CO_TRY(DecodeFromJson<QuotaCommand>(request));
  const fs::InodeNumber directory =
      CO_TRY(co_await ResolveDirectory(node.GetFileSystem(), command.path));
  CO_TRY(co_await node.RunInIncarnation<void>([=](node::IncarnationComponents& components) {
    return ApplyCommand(*components.membership, directory, command);
  }));
  co_return monitor::Json();
}

Task<Result<monitor::Json>> ListQuotas(node::Node& node, const config::NodeConfig& config,
                                       monitor::Json request) {
  CO_TRY(co_await AdmitMountUser(config.runtime_directory, request));
  co_return EncodeAsJson(CO_TRY(co_await node.RunInIncarnation<std::vector<usage::ListedQuota>>(
      [](node::IncarnationComponents& components) {
        return usage::ListQuotas(*components.membership);
      })));
}

}  // namespace

AdminCommands MakeQuotaCommands(node::Node& node, const config::NodeConfig& config) {
  return {{"quota_change", {.handler = std::bind_front(ChangeQuota, std::ref(node))}},
          {"quota_list",
           {.is_read_only = true,
            .handler = std::bind_front(ListQuotas, std::ref(node), std::cref(config))}}};
}

}  // namespace wutong::daemon
