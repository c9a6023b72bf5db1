#include "daemon/check_commands.h"

#include <fcntl.h>
#include <sched.h>

#include <boost/beast/core/detail/base64.hpp>

#include "daemon/daemon.h"
#include "node/node_check_source.h"

namespace wutong {
namespace {

namespace base64 = boost::beast::detail::base64;

// A repair stalls while a group is unavailable.
constexpr Duration kCallTimeout = 24h;

template <typename T>
Json EncodeAsJson(const T& value) {
  const Buffer bytes = Encode(value);
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  return Json{{"value", std::move(text)}};
}

template <typename T>
Result<T> DecodeFromJson(const Json& message) {
  const auto value = message.find("value");
  if (value == message.end() || !value->is_string()) {
    return MakeError(ErrorCode::kInvalidArgument, "the message has no string \"value\"");
  }
  const auto& text = value->get_ref<const std::string&>();
  Buffer bytes = Buffer::Allocate(text.size());
  return Decode<T>(
      bytes.Slice(0, base64::decode(bytes.GetMutableData(), text.data(), text.size()).first));
}

Task<Result<Json>> ServeSynchronize(Node& node, Json /*request*/) {
  co_return EncodeAsJson(CO_TRY(co_await NodeCheckSource(node).Synchronize()));
}

// Returns a name such as "net:[4026531840]", or "" if `process` is not accessible.
std::string GetNetworkNamespace(const std::string& process) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/ns/net", process), error);
}

// The addresses in the cluster map are those of the node's network namespace.
Result<> EnterNetworkNamespace(const std::string& name, pid_t pid) {
  if (GetNetworkNamespace("self") == name) return {};
  if (GetNetworkNamespace(std::to_string(pid)) == name) {
    const OwnedDescriptor descriptor(
        open(fmt::format("/proc/{}/ns/net", pid).c_str(), O_RDONLY | O_CLOEXEC));
    if (setns(descriptor.Get(), CLONE_NEWNET) == 0) return {};
  }
  return MakeError(ErrorCode::kUnavailable,
                   "cannot enter the node's network namespace {}; run this command there", name);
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

// The error is a part of the value, so that its code reaches the caller.
Task<Result<Json>> ServeMapChange(Node& node, Json request) {
  auto change = CO_TRY(DecodeFromJson<OperatorChange>(request));
  const Result<> result = co_await NodeCheckSource(node).ChangeMap(std::move(change));
  co_return EncodeAsJson(result ? std::nullopt : std::optional(result.error()));
}

Task<Result<Json>> ServeRepairs(Node& node, Json request) {
  auto repairs = CO_TRY(DecodeFromJson<std::vector<Repair>>(request));
  CO_TRY(co_await NodeCheckSource(node).ApplyRepairs(std::move(repairs)));
  co_return EncodeAsJson(true);
}

Task<Result<Json>> ListInterrupted(Node& node, Json request) {
  Json failures = Json::array();
  for (const InterruptedWrites& record :
       CO_TRY(co_await node.GetFileSystem().ListInterruptedWrites(request.contains("clear")))) {
    Json files = Json::array();
    for (const auto& [inode, path] : record.paths)
      files.push_back({{"inode", inode}, {"path", path}});
    failures.push_back({{"node", record.node_name},
                        {"recovery_time", record.recovery_time.seconds},
                        {"files", std::move(files)},
                        {"omitted_count", record.omitted_count}});
  }
  co_return failures;
}

class RemoteCheckSource final : public CheckSource {
 public:
  RemoteCheckSource(RealEventLoop& loop, Path runtime_directory, const Credentials& credentials,
                    bool uses_tls)
      : runtime_directory_(std::move(runtime_directory)),
        network_(CreateClusterNetwork(loop, credentials, uses_tls)),
        rpc_(CreateRpcClient(loop, *network_, credentials.GetRpcKey())) {}

  Task<Result<ClusterState>> Synchronize() override {
    return Call<ClusterState>("check_synchronize", Json::object());
  }
  RpcEndpoint& GetRpcEndpoint() override { return *rpc_; }
  Task<Result<ClusterMap>> GetMap() override {
    return Call<ClusterMap>("check_map", Json::object());
  }
  Task<Result<>> ChangeMap(OperatorChange change) override {
    const auto error =
        CO_TRY(co_await Call<std::optional<Error>>("check_change_map", EncodeAsJson(change)));
    if (error) co_return std::unexpected(*error);
    co_return {};
  }
  Task<Result<>> ApplyRepairs(std::vector<Repair> repairs) override {
    std::ignore = CO_TRY(co_await Call<bool>("check_repair", EncodeAsJson(repairs)));
    co_return {};
  }

 private:
  template <typename T>
  Task<Result<T>> Call(std::string command, Json arguments) {
    return RunBlocking([directory = runtime_directory_, command, arguments]() -> Result<T> {
      return DecodeFromJson<T>(TRY(CallNode(directory, command, arguments, kCallTimeout)));
    });
  }

  Path runtime_directory_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<RpcEndpoint> rpc_;
};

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

Result<std::unique_ptr<CheckSource>> ConnectCheckSource(RealEventLoop& loop,
                                                        const Path& runtime_directory) {
  const Json network = TRY(CallNode(runtime_directory, "check_network"));
  const Credentials credentials = TRY(ReadCredentials(network.value("credentials_file", "")));
  TRY(EnterNetworkNamespace(network.value("namespace", ""), network.value("pid", 0)));
  ConfigureSockets();
  return std::make_unique<RemoteCheckSource>(loop, runtime_directory, credentials,
                                             network.value("uses_tls", false));
}

}  // namespace wutong
