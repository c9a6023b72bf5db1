#include "daemon/remote_check_source.h"

#include "cluster/member/relay_selector.h"
#include "daemon/admin_client.h"
#include "daemon/daemon.h"
#include "daemon/json_codec.h"
#include "host/network_namespace.h"
#include "security/cluster_client.h"

namespace wutong::daemon {
namespace {

// A repair stalls while a group is unavailable.
constexpr Duration kCallTimeout = 24h;

class RemoteCheckSource final : public fsck::CheckSource {
 public:
  RemoteCheckSource(real_runtime::RealEventLoop& loop, host::Path runtime_directory,
                    security::Credentials credentials)
      : runtime_directory_(std::move(runtime_directory)),
        keys_(std::move(credentials), {}),
        client_(loop, keys_) {}

  Task<Result<fsck::ClusterState>> Synchronize() override {
    auto state = co_await Call<fsck::ClusterState>("check_synchronize", monitor::Json::object());
    if (state) RecordMap(state->map);
    co_return state;
  }
  rpc::RpcEndpoint& GetRpcEndpoint() override { return client_.GetEndpoint(); }
  Task<Result<cluster::ClusterMap>> GetMap() override {
    auto map = co_await Call<cluster::ClusterMap>("check_map", monitor::Json::object());
    if (map) RecordMap(*map);
    co_return map;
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
  void RecordMap(const cluster::ClusterMap& map) {
    keys_.RecordCommittedKeyring(map.keyring);
    cluster::ProvideRelays(client_.GetEndpoint(), map);
  }

  template <typename T>
  Task<Result<T>> Call(std::string command, monitor::Json arguments) {
    return RunBlocking([directory = runtime_directory_, command, arguments]() -> Result<T> {
      return DecodeFromJson<T>(TRY(CallNode(directory, command, arguments, kCallTimeout)));
    });
  }

  host::Path runtime_directory_;
  security::KeyStore keys_;
  security::ClusterClient client_;
};

}  // namespace

Result<std::unique_ptr<fsck::CheckSource>> ConnectCheckSource(real_runtime::RealEventLoop& loop,
                                                              const host::Path& runtime_directory) {
  const monitor::Json network = TRY(CallNode(runtime_directory, "check_network"));
  const security::Credentials credentials =
      TRY(security::ReadCredentials(network.value("credentials_file", "")));
  // The addresses in the cluster map are those of the node's network namespace.
  TRY(host::EnterNetworkNamespace(network.value("namespace", ""), network.value("pid", 0)));
  ConfigureSockets();
  return std::make_unique<RemoteCheckSource>(loop, runtime_directory, credentials);
}

}  // namespace wutong::daemon
