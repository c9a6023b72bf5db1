#include "daemon/check_commands.h"

#include "daemon/json_codec.h"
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
                          {"uses_tls", config.uses_tls},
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

Task<Result<monitor::Json>> ListInterrupted(node::Node& node, monitor::Json request) {
  monitor::Json failures = monitor::Json::array();
  for (const fs::InterruptedWrites& record :
       CO_TRY(co_await node.GetFileSystem().ListInterruptedWrites(request.contains("clear")))) {
    monitor::Json files = monitor::Json::array();
    for (const auto& [inode, path] : record.paths) {
      files.push_back({{"inode", inode}, {"path", monitor::EscapeName(path)}});
    }
    failures.push_back({{"node", record.node_name},
                        {"recovery_time", record.recovery_time.seconds},
                        {"files", std::move(files)},
                        {"omitted_count", record.omitted_count}});
  }
  co_return failures;
}

}  // namespace

AdminCommands MakeCheckCommands(node::Node& node, const config::NodeConfig& config) {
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

}  // namespace wutong::daemon
