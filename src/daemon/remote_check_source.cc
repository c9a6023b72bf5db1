#include "daemon/remote_check_source.h"

#include "daemon/admin_client.h"
#include "daemon/daemon.h"
#include "daemon/json_codec.h"
#include "host/network_namespace.h"

namespace wutong {
namespace {

// A repair stalls while a group is unavailable.
constexpr Duration kCallTimeout = 24h;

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
    CO_TRY(co_await Call<EmptyResponse>("check_change_map", EncodeAsJson(change)));
    co_return {};
  }
  Task<Result<>> ApplyRepairs(std::vector<Repair> repairs) override {
    CO_TRY(co_await Call<EmptyResponse>("check_repair", EncodeAsJson(repairs)));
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

Result<std::unique_ptr<CheckSource>> ConnectCheckSource(RealEventLoop& loop,
                                                        const Path& runtime_directory) {
  const Json network = TRY(CallNode(runtime_directory, "check_network"));
  const Credentials credentials = TRY(ReadCredentials(network.value("credentials_file", "")));
  // The addresses in the cluster map are those of the node's network namespace.
  TRY(EnterNetworkNamespace(network.value("namespace", ""), network.value("pid", 0)));
  ConfigureSockets();
  return std::make_unique<RemoteCheckSource>(loop, runtime_directory, credentials,
                                             network.value("uses_tls", false));
}

}  // namespace wutong
