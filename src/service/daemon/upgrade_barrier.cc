#include "daemon/upgrade_barrier.h"

#include <fmt/format.h>
#include <systemd/sd-daemon.h>

#include "cluster/map/map_persister.h"
#include "daemon/disk_commands.h"
#include "daemon/file_map_storage.h"
#include "daemon/node_keys.h"
#include "real_runtime/tcp_network.h"
#include "rpc/refusal.h"
#include "runtime/combinators.h"
#include "security/messages.h"
#include "security/node_authenticator.h"
#include "security/secret_authenticator.h"
#include "store/format1.h"
#include "store/migration.h"

namespace wutong::daemon {
namespace {

using security::UpgradeReport;
using security::UpgradeState;

constexpr Duration kPollInterval = 200ms;
constexpr rpc::CallOptions kPollOptions{rpc::Channel::kControl, /*timeout=*/2s};
// An operator may start the next node only when this node's start has returned.
constexpr Duration kStartNotificationDelay = 3s;
// For a storage node without which the cluster can run.
constexpr Duration kAbsentNodeTimeout = 20s;
// How long a node repeats a refusal before it exits.
constexpr Duration kRefusalDuration = 2s;

class UpgradeBarrier {
 public:
  UpgradeBarrier(real_runtime::RealEventLoop& loop, const config::NodeConfig& config,
                 rpc::RpcEndpoint& server, rpc::RpcEndpoint& client)
      : loop_(loop), config_(config), client_(client), report_{config.name}, scope_(loop) {
    registration_ = server.Serve<UpgradeReport>(
        scope_, [this](rpc::CallHeader, UpgradeReport report) -> rpc::ResponseTask<UpgradeReport> {
          RecordReport(report);
          co_return report_;
        });
  }

  Task<Result<>> Run() {
    const auto storage = CreateFileMapStorage(GetMapDirectory(config_.data_directory));
    map_ = (co_await cluster::LoadPersistedMap(*storage)).value_or(cluster::ClusterMap());
    if (const Result<> result = co_await CheckDisk(); !result) {
      RecordRefusal(fmt::format("node {:?}: {}", config_.name, result.error().message));
    } else if (!IsRefused()) {
      report_.state = UpgradeState::kReady;
    }
    const TimePoint start_time = loop_.GetTime();
    for (; !IsRefused() || loop_.GetTime() < exit_time_; co_await Sleep(kPollInterval)) {
      co_await PollPeers();
      const Duration elapsed = loop_.GetTime() - start_time;
      if (has_upgraded_peer_) co_return {};
      if (IsRefused()) continue;
      awaited_names_ = ListAwaitedNodes(elapsed > kAbsentNodeTimeout);
      if (awaited_names_.empty()) co_return {};
      if (!admin_server_ && elapsed > kStartNotificationDelay) CO_TRY(NotifyStart());
    }
    co_return MakeError(ErrorCode::kConflict,
                        "the upgrade has not begun, and release 0.1 still starts: {}", refusal_);
  }

 private:
  bool IsRefused() const { return !refusal_.empty(); }

  // A node does not pass a peer's refusal on. Restarted nodes would keep it after its cause is
  // gone.
  void ScheduleExit(const std::string& refusal) {
    if (IsRefused()) return;
    refusal_ = refusal;
    report_.state = UpgradeState::kChecking;
    exit_time_ = loop_.GetTime() + kRefusalDuration;
  }

  void RecordRefusal(std::string refusal) {
    ScheduleExit(refusal);
    report_ = {config_.name, UpgradeState::kRefused, std::move(refusal)};
  }

  void RecordReport(const UpgradeReport& report) {
    peer_states_[report.name] = report.state;
    has_upgraded_peer_ |= report.state == UpgradeState::kUpgraded;
    if (report.state == UpgradeState::kRefused) ScheduleExit(report.refusal);
  }

  // Release 0.1 had one disk per node. If it does not open, that release would not start either.
  Task<Result<>> CheckDisk() {
    const auto paths = config::ListDiskPaths(config_);
    if (paths.empty()) co_return {};
    const node::DiskOpener open_disk = MakeDiskOpener(loop_, config_);
    const auto disk = co_await open_disk(paths.front(), /*size_if_new=*/0);
    if (!disk) co_return {};
    store::StoreOptions options{
        .cluster_id = CO_TRY(security::ReadCredentials(config_.credentials_file)).cluster_id,
        .format1_index = store::MakeFormat1Index(config_.data_directory / "index")};
    co_return co_await store::CheckMigration(loop_, **disk, std::move(options));
  }

  Task<> PollPeers() {
    const std::vector<Address> controllers = host::FormatSocketAddresses(config_.controllers);
    std::set<Address> addresses(controllers.begin(), controllers.end());
    for (const auto& [id, node] : map_.nodes) {
      if (node.is_controller || (map_.HasDisk(id) && (IsRefused() || !IsPeerReady(node.name)))) {
        addresses.insert(node.address);
      }
    }
    addresses.erase(config_.address.ToString());
    std::vector<Task<>> polls;
    polls.reserve(addresses.size());
    for (const Address& address : addresses) polls.push_back(PollPeer(address));
    co_await WhenAll(std::move(polls));
  }

  Task<> PollPeer(Address address) {
    const Result<UpgradeReport> report = co_await client_.Call(address, {}, report_, kPollOptions);
    if (report) co_return RecordReport(*report);
    const std::optional<rpc::Refusal> refusal = rpc::GetRefusal(report.error());
    if (refusal == rpc::Refusal::kNoCommonVersion) {
      co_return RecordRefusal(
          fmt::format("stop the node at {} first: {}", address, report.error().message));
    }
    // A controller of 0.2.0 answers this, and records nothing for a request without a key.
    const security::ExchangeKeysRequest probe{.record = {.is_controller = true}};
    if (refusal == rpc::Refusal::kUnknownKey ||
        co_await client_.Call(address, {}, probe, kPollOptions)) {
      has_upgraded_peer_ = true;
    }
  }

  bool IsPeerReady(const std::string& name) const {
    const auto state = peer_states_.find(name);
    return state != peer_states_.end() && state->second == UpgradeState::kReady;
  }

  std::set<std::string> ListAwaitedNodes(bool omits_absent_nodes) const {
    std::set<std::string> names;
    std::set<NodeId> omitted_nodes;
    for (const auto& [id, node] : map_.nodes) {
      if (node.name == config_.name || !map_.HasDisk(id) || IsPeerReady(node.name)) continue;
      if (omits_absent_nodes && !node.is_controller && !peer_states_.contains(node.name)) {
        omitted_nodes.insert(id);
      } else {
        names.insert(node.name);
      }
    }
    const auto is_omitted = [&](cluster::DiskId disk) {
      return omitted_nodes.contains(map_.disks.at(disk).node);
    };
    for (const cluster::GroupRecord& group : map_.groups) {
      if (!std::ranges::all_of(group.assigned_disks, is_omitted)) continue;
      for (const cluster::DiskId disk : group.assigned_disks) {
        names.insert(map_.nodes.at(map_.disks.at(disk).node).name);
      }
    }
    return names;
  }

  std::string DescribeWait() const {
    return fmt::format("the upgrade from 0.1 waits until these nodes have checked their disks: {}",
                       fmt::join(awaited_names_, ", "));
  }

  Result<> NotifyStart() {
    Log(LogLevel::kWarning, "{}", DescribeWait());
    const auto answer_ping = [this](monitor::Json) -> Task<Result<monitor::Json>> {
      co_return monitor::Json{{"name", config_.name},
                              {"has_joined", false},
                              {"is_ready", false},
                              {"controllers", host::FormatSocketAddresses(config_.controllers)}};
    };
    const auto refuse_command = [this](monitor::Json) -> Task<Result<monitor::Json>> {
      co_return MakeError(ErrorCode::kConflict, "{}", DescribeWait());
    };
    AdminCommands commands{{"ping", {true, answer_ping}}};
    for (const char* name : {"status", "mount", "trust-disk"}) {
      commands[name] = {true, refuse_command};
    }
    admin_server_ = TRY(AdminServer::Start(loop_, config_.runtime_directory, std::move(commands)));
    sd_notify(/*unset_environment=*/0, "READY=1");
    return {};
  }

  real_runtime::RealEventLoop& loop_;
  const config::NodeConfig& config_;
  rpc::RpcEndpoint& client_;
  cluster::ClusterMap map_;
  UpgradeReport report_;
  std::string refusal_;  // This node's or a peer's.
  TimePoint exit_time_;  // After a refusal.
  std::map<std::string, UpgradeState> peer_states_;
  std::set<std::string> awaited_names_;
  bool has_upgraded_peer_ = false;
  std::unique_ptr<AdminServer> admin_server_;
  std::shared_ptr<void> registration_;
  TaskScope scope_;
};

}  // namespace

Result<> WaitAtUpgradeBarrier(const config::NodeConfig& config) {
  if (!TRY(security::HasOnlySharedKey(config.credentials_file))) return {};
  const std::unique_ptr<security::KeyStore> keys = TRY(GetKeyFiles(config).LoadKeyStore());
  const auto server_authenticator = security::CreateNodeAuthenticator(*keys, config.uses_tls);
  const auto client_authenticator =
      security::CreateSharedKeyAuthenticator(*keys->GetCredentials().shared_key);
  real_runtime::RealEventLoop loop;
  const std::unique_ptr<Network> network = real_runtime::CreateTcpNetwork(loop);
  const Address address = config.address.ToString();
  const auto server =
      TRY(rpc::CreateRpcEndpoint(loop, *network, address, address, server_authenticator.get()));
  const auto client = rpc::CreateRpcClient(loop, *network, client_authenticator.get());
  UpgradeBarrier barrier(loop, config, *server, *client);
  return loop.RunTask(barrier.Run());
}

}  // namespace wutong::daemon
