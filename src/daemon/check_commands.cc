#include "daemon/check_commands.h"

#include "daemon/json_codec.h"
#include "host/network_namespace.h"
#include "node/node_check_source.h"

namespace wutong {
namespace {

Task<Result<Json>> ServeSynchronize(Node& node, Json /*request*/) {
  co_return EncodeAsJson(CO_TRY(co_await NodeCheckSource(node).Synchronize()));
}

// The caller reads the file itself, so that no secret passes through the socket.
Task<Result<Json>> DescribeNetwork(const NodeConfig& config, Json /*request*/) {
  co_return Json{{"credentials_file", config.credentials_file.string()},
                 {"uses_tls", config.uses_tls},
                 {"namespace", GetNetworkNamespace("self")},
                 {"pid", getpid()}};
}

Task<Result<Json>> ServeMap(Node& node, Json /*request*/) {
  co_return EncodeAsJson(CO_TRY(co_await NodeCheckSource(node).GetMap()));
}

Task<Result<Json>> ServeMapChange(Node& node, Json request) {
  auto change = CO_TRY(DecodeFromJson<OperatorChange>(request));
  CO_TRY(co_await NodeCheckSource(node).ChangeMap(std::move(change)));
  co_return EncodeAsJson(EmptyResponse{});
}

Task<Result<Json>> ServeRepairs(Node& node, Json request) {
  auto repairs = CO_TRY(DecodeFromJson<std::vector<Repair>>(request));
  CO_TRY(co_await NodeCheckSource(node).ApplyRepairs(std::move(repairs)));
  co_return EncodeAsJson(EmptyResponse{});
}

Task<Result<Json>> ListInterrupted(Node& node, Json request) {
  Json failures = Json::array();
  for (const InterruptedWrites& record :
       CO_TRY(co_await node.GetFileSystem().ListInterruptedWrites(request.contains("clear")))) {
    Json files = Json::array();
    for (const auto& [inode, path] : record.paths) {
      files.push_back({{"inode", inode}, {"path", EscapeName(path)}});
    }
    failures.push_back({{"node", record.node_name},
                        {"recovery_time", record.recovery_time.seconds},
                        {"files", std::move(files)},
                        {"omitted_count", record.omitted_count}});
  }
  co_return failures;
}

}  // namespace

AdminCommands MakeCheckCommands(Node& node, const NodeConfig& config) {
  // None is open to other users: each reveals file names or contents.
  const auto bind = [&node](auto handler) {
    return AdminCommand{.handler = std::bind_front(handler, std::ref(node))};
  };
  return {{"check_synchronize", bind(ServeSynchronize)},
          {"check_network", {.handler = std::bind_front(DescribeNetwork, std::cref(config))}},
          {"check_map", bind(ServeMap)},
          {"check_change_map", bind(ServeMapChange)},
          {"check_repair", bind(ServeRepairs)},
          {"interrupted", bind(ListInterrupted)}};
}

}  // namespace wutong
