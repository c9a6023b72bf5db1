#include "daemon/check_commands.h"

#include <sys/stat.h>

#include <charconv>

#include "daemon/json_codec.h"
#include "daemon/path_resolution.h"
#include "fs/space/serial_numbers.h"
#include "host/network_namespace.h"
#include "node/node_check_source.h"

namespace wutong::daemon {
namespace {

Task<Result<monitor::Json>> ServeSynchronize(node::Node& node, monitor::Json /*request*/) {
  co_return EncodeAsJson(CO_TRY(co_await node::NodeCheckSource(node).Synchronize()));
}

// The caller reads the file itself, so that no secret passes through the socket.
Task<Result<monitor::Json>> DescribeNetwork(const config::NodeConfig& config,
                                            monitor::Json /*request*/) {
  co_return monitor::Json{{"credentials_file", config.credentials_file.string()},
                          {"data_directory", config.data_directory.string()},
                          {"namespace", host::GetNetworkNamespace("self")},
                          {"pid", getpid()}};
}

Task<Result<monitor::Json>> ServeMap(node::Node& node, monitor::Json /*request*/) {
  co_return EncodeAsJson(CO_TRY(co_await node::NodeCheckSource(node).GetMap()));
}

Task<Result<monitor::Json>> ServeMapChange(node::Node& node, monitor::Json request) {
  auto change = CO_TRY(DecodeFromJson<cluster::OperatorChange>(request));
  CO_TRY(co_await node::NodeCheckSource(node).ChangeMap(std::move(change)));
  co_return EncodeAsJson(rpc::EmptyResponse{});
}

Task<Result<monitor::Json>> ServeRepairs(node::Node& node, monitor::Json request) {
  auto repairs = CO_TRY(DecodeFromJson<std::vector<fs::Repair>>(request));
  CO_TRY(co_await node::NodeCheckSource(node).ApplyRepairs(std::move(repairs)));
  co_return EncodeAsJson(rpc::EmptyResponse{});
}

Task<Result<monitor::Json>> ServeSnapshotRequest(node::Node& node, monitor::Json request) {
  Buffer encoded = CO_TRY(DecodeFromJson<Buffer>(request));
  const Buffer response =
      CO_TRY(co_await node.GetFileSystem().CallSnapshotService(std::move(encoded)));
  const auto* bytes = reinterpret_cast<const uint8_t*>(response.data());
  co_return monitor::Json::binary({bytes, bytes + response.size()});
}

Task<Result<monitor::Json>> ListInterrupted(bool removes_records, node::Node& node,
                                            monitor::Json request) {
  fs::InterruptedWritesQuery query{.removes_records = removes_records};
  const std::string position = request.value("position", "0");
  if (std::from_chars(position.data(), position.data() + position.size(), query.position).ec !=
      std::errc()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "position {:?} is not a number", position);
  }
  if (const uid_t uid = request.at("caller").at("uid"); uid != 0 && uid != geteuid()) {
    query.owner = uid;
    request.at("caller").at("gids").get_to(query.owner_gids);
  }
  const fs::InterruptedWritesPage page =
      CO_TRY(co_await node.GetFileSystem().ListInterruptedWrites(query));
  monitor::Json failures = monitor::Json::array();
  for (const fs::InterruptedWrites& record : page.records) {
    monitor::Json files = monitor::Json::array();
    for (const auto& [inode, path] : record.paths) {
      files.push_back({{"inode", fs::GetDisplayNumber(inode)},
                       {"path", monitor::EscapeName(path)},
                       {"is_synced", std::ranges::count(page.synced_inodes, inode) > 0},
                       {"has_lost_writes", std::ranges::count(page.lost_inodes, inode) > 0}});
    }
    failures.push_back({{"node", record.node_name},
                        {"recovery_time", record.recovery_time.seconds},
                        {"files", std::move(files)},
                        {"omitted_count", record.omitted_count}});
  }
  monitor::Json result{{"failures", std::move(failures)}};
  if (page.next_position) result["next_position"] = std::to_string(*page.next_position);
  co_return result;
}

Task<Result<monitor::Json>> ReleaseLostWrites(node::Node& node, monitor::Json request) {
  const host::Path path = CO_TRY(DecodeFromJson<std::string>(request));
  fs::NodeFileSystem& file_system = node.GetFileSystem();
  const fs::InodeNumber parent = CO_TRY(co_await ResolveDirectory(file_system, path.parent_path()));
  const fs::Attributes file =
      CO_TRY(co_await file_system.Lookup(parent, path.filename())).attributes;
  if (file.inode == 0) co_return MakePosixError(ENOENT);
  if (!S_ISREG(file.status.mode)) co_return MakePosixError(EINVAL);
  co_return monitor::Json{
      {"had_lost_writes", CO_TRY(co_await file_system.ReleaseLostWrites(file.inode))}};
}

}  // namespace

AdminCommands MakeCheckCommands(node::Node& node, const config::NodeConfig& config) {
  // These are not open to other users: each reveals file names or contents.
  const auto bind = [&node](auto handler) {
    return AdminCommand{.handler = std::bind_front(handler, std::ref(node))};
  };
  return {
      {"check_synchronize", bind(ServeSynchronize)},
      {"check_network", {.handler = std::bind_front(DescribeNetwork, std::cref(config))}},
      {"check_map", bind(ServeMap)},
      {"check_change_map", bind(ServeMapChange)},
      {"check_repair", bind(ServeRepairs)},
      {"snapshot",
       {.handler = std::bind_front(ServeSnapshotRequest, std::ref(node)), .may_stall = true}},
      {"clear_interrupted", bind(std::bind_front(ListInterrupted, true))},
      {"release_lost_writes", bind(ReleaseLostWrites)},
      {"interrupted",
       {.is_read_only = true, .handler = std::bind_front(ListInterrupted, false, std::ref(node))}}};
}

}  // namespace wutong::daemon
