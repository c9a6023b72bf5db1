#include "daemon/remote_check_source.h"

#include "daemon/admin_client.h"
#include "daemon/daemon.h"
#include "daemon/json_codec.h"
#include "host/network_namespace.h"

namespace wutong::daemon {
namespace {

// A repair stalls while a group is unavailable.
constexpr Duration kCallTimeout = 24h;

class RemoteCheckSource final : public fsck::CheckSource {
 public:
  RemoteCheckSource(real_runtime::RealEventLoop& loop, host::Path runtime_directory,
                    const config::Credentials& credentials, bool uses_tls)
      : runtime_directory_(std::move(runtime_directory)),
        network_(CreateClusterNetwork(loop, credentials, uses_tls)),
        rpc_(rpc::CreateRpcClient(loop, *network_, credentials.GetRpcKey())) {}

  Task<Result<fsck::ClusterState>> Synchronize() override {
    return Call<fsck::ClusterState>("check_synchronize", monitor::Json::object());
  }
  rpc::RpcEndpoint& GetRpcEndpoint() override { return *rpc_; }
  Task<Result<cluster::ClusterMap>> GetMap() override {
    return Call<cluster::ClusterMap>("check_map", monitor::Json::object());
  }
  Task<Result<>> ChangeMap(cluster::OperatorChange change) override {
    CO_TRY(co_await Call<rpc::EmptyResponse>("check_change_map", EncodeAsJson(change)));
    co_return {};
  }
  Task<Result<>> ApplyRepairs(std::vector<fs::Repair> repairs) override {
    CO_TRY(co_await Call<rpc::EmptyResponse>("check_repair", EncodeAsJson(repairs)));
    co_return {};
  }

 private:
  template <typename T>
  Task<Result<T>> Call(std::string command, monitor::Json arguments) {
    return RunBlocking([directory = runtime_directory_, command, arguments]() -> Result<T> {
      return DecodeFromJson<T>(TRY(CallNode(directory, command, arguments, kCallTimeout)));
    });
  }

  host::Path runtime_directory_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<rpc::RpcEndpoint> rpc_;
};

}  // namespace

Result<std::unique_ptr<fsck::CheckSource>> ConnectCheckSource(real_runtime::RealEventLoop& loop,
                                                              const host::Path& runtime_directory) {
  const monitor::Json network = TRY(CallNode(runtime_directory, "check_network"));
  const config::Credentials credentials =
      TRY(config::ReadCredentials(network.value("credentials_file", "")));
  // The addresses in the cluster map are those of the node's network namespace.
  TRY(host::EnterNetworkNamespace(network.value("namespace", ""), network.value("pid", 0)));
  ConfigureSockets();
  return std::make_unique<RemoteCheckSource>(loop, runtime_directory, credentials,
                                             network.value("uses_tls", false));
}

}  // namespace wutong::daemon
