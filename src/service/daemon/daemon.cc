#include "daemon/daemon.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <systemd/sd-daemon.h>

#include <boost/asio/signal_set.hpp>
#include <csignal>

#include "daemon/admin_commands.h"
#include "daemon/crashed_mount.h"
#include "daemon/demoted_members.h"
#include "daemon/dependency_checks.h"
#include "daemon/disk_commands.h"
#include "daemon/file_map_storage.h"
#include "daemon/heap.h"
#include "daemon/node_keys.h"
#include "daemon/restarter.h"
#include "daemon/unstored_losses.h"
#include "daemon/upgrade_barrier.h"
#include "host/pause_detector.h"
#include "real_runtime/bulk_pool.h"
#include "real_runtime/descriptor_limit.h"
#include "real_runtime/tcp_network.h"
#include "security/key_service.h"
#include "security/node_authenticator.h"
#include "store/format1.h"

namespace wutong::daemon {
namespace {

constexpr int kNiceValue = -10;
// Calls wait meanwhile, and the peers replay the log of a node that has not left.
constexpr Duration kRestartLeaveTimeout = 5s;

// Renders saturate the CPUs and memory, and a node that misses its heartbeats stalls its peers.
// Threads and the etcd child inherit the settings. The node also works where they are not
// permitted.
void ConfigureProcess() {
  const uint64_t max_open_file_count = ConfigureSockets();
  const bool has_priority = setpriority(PRIO_PROCESS, 0, kNiceValue) == 0;
  const real_runtime::OwnedDescriptor oom_score(
      open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC));
  constexpr std::string_view kNeverKill = "-1000";
  const bool is_oom_exempt = write(oom_score.Get(), kNeverKill.data(), kNeverKill.size()) > 0;
  // Keeps the pages of code that have been used. MCL_FUTURE would also keep the allocator from
  // returning freed memory, because madvise refuses locked pages.
  const bool is_code_locked = mlockall(MCL_CURRENT | MCL_ONFAULT) == 0;
  Log(LogLevel::kInfo,
      "process {}: raised_priority={} oom_exempt={} code_locked={} max_open_files={}", getpid(),
      has_priority, is_oom_exempt, is_code_locked, max_open_file_count);
}

node::NodeOptions MakeNodeOptions(const config::NodeConfig& config, security::KeyStore& keys,
                                  rpc::Authenticator& authenticator) {
  node::NodeOptions options{
      .name = config.name,
      .failure_domain = config.failure_domain,
      .address = config.address.ToString(),
      .is_ephemeral = config.is_ephemeral,
      .authenticator = &authenticator,
      .cluster_id = keys.GetCredentials().cluster_id,
      .connects_in_advance = config.connects_in_advance,
      .new_disk_bytes = config.disk_size.bytes,
      .memory_budget_bytes = config.memory_budget.bytes,
      .controller = {.replica_count = config.replica_count,
                     .initial_storage_node_count = config.initial_storage_node_count,
                     .backfill_delay = std::chrono::seconds(config.backfill_delay_seconds),
                     .ephemeral_retention =
                         std::chrono::seconds(config.ephemeral_retention_seconds)},
      .block_server = {.is_background_throttled = config.is_background_throttled,
                       .scrub_bytes_per_second = config.scrub_rate.bytes},
      .file_system = {.uses_name_locks = config.uses_name_locks,
                      .uses_cooperative_cache = config.uses_cooperative_cache,
                      .stripe_count = config.stripe_count,
                      .root_uid = geteuid(),
                      .root_gid = getegid()}};
  options.controllers = host::FormatSocketAddresses(config.controllers);
  for (const auto& path : config::ListDiskPaths(config)) options.disk_paths.push_back(path);
  options.format1_index = store::MakeFormat1Index(config.data_directory / "index");
  options.controller.keyring = &keys;
  return options;
}

// The real counterparts of a NodeEnvironment.
struct HostResources {
  std::unique_ptr<Network> network;
  std::unique_ptr<cluster::MapStorage> map_storage;
  std::unique_ptr<cluster::MapStorage> configuration_storage;
  std::unique_ptr<etcd::EtcdSupervisor> etcd;
  std::unique_ptr<cluster::ConsensusStore> consensus_store;
};

Result<HostResources> OpenResources(real_runtime::RealEventLoop& loop,
                                    const config::NodeConfig& config,
                                    const security::KeyStore& keys,
                                    const ExitReporter& exit_reporter) {
  const host::Path map_directory = GetMapDirectory(config.data_directory);
  TRY(host::CreateDirectories(config.data_directory, 0700));
  TRY(host::CreateDirectories(map_directory));
  HostResources resources{
      .network = real_runtime::CreateTcpNetwork(loop),
      .map_storage = CreateFileMapStorage(map_directory),
      .configuration_storage = CreateFileMapStorage(config.credentials_file.parent_path())};

  if (config.is_controller) {
    const security::Credentials& credentials = keys.GetCredentials();
    const etcd::EtcdKeys etcd_keys{credentials.cluster_id, credentials.DeriveEtcdPrivateKey(),
                                   keys.ListEtcdKeys()};
    resources.etcd =
        TRY(etcd::EtcdSupervisor::Start({.directory = GetEtcdDirectory(config),
                                         .keys = etcd_keys,
                                         .address = config.address,
                                         .controllers = config.controllers,
                                         .node_name = config.name,
                                         .launcher_descriptor = exit_reporter.GetDescriptor(),
                                         .waits_for_admission = true}));
    resources.consensus_store = resources.etcd->CreateStore();
  }
  return resources;
}

void ReportControllers(etcd::EtcdSupervisor* etcd, const std::vector<Address>& addresses) {
  if (etcd == nullptr) return;
  std::vector<host::SocketAddress> controllers;
  for (const Address& address : addresses) {
    if (const auto controller = host::ParseSocketAddress(address))
      controllers.push_back(*controller);
  }
  etcd->SetMapControllers(std::move(controllers));
}

cluster::Membership* FindMembership(node::Node* node) {
  const node::IncarnationComponents* incarnation = node->GetIncarnation();
  return incarnation == nullptr ? nullptr : incarnation->membership.get();
}

security::KeyServiceOptions MakeKeyServiceOptions(const config::NodeConfig& config,
                                                  node::Node& node, etcd::EtcdSupervisor* etcd) {
  return {.name = config.name,
          .is_controller = config.is_controller,
          .is_ephemeral = config.is_ephemeral,
          .files = GetKeyFiles(config),
          .list_controllers = [&node] { return node.GetControllers(); },
          .is_member =
              [&node] {
                cluster::Membership* membership = FindMembership(&node);
                return membership != nullptr &&
                       (!node.GetOptions().is_ephemeral || membership->HasLease());
              },
          .on_etcd_keys =
              [etcd](std::set<std::string> keys) {
                if (etcd != nullptr) etcd->SetTrustedKeys(std::move(keys));
              },
          .on_refusal = std::bind_front(&node::Node::RecordFailure, &node)};
}

// A signal that is blocked stays pending for the node's next program.
void SetStopSignalsBlocked(bool is_blocked) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(is_blocked ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
}

Task<> UnblockStopSignals() {
  co_await Sleep(1ms);
  SetStopSignalsBlocked(false);
}

Task<> WaitForStopSignal(real_runtime::RealEventLoop& loop, Event& stop_requested) {
  TaskScope scope(loop);
  scope.Spawn(UnblockStopSignals());
  co_await loop.WaitForSignal({SIGTERM, SIGINT});
  std::signal(SIGTERM, SIG_IGN);  // A second `wutong node stop` must not discard the node's writes.
  stop_requested.Set();
}

Task<> WaitForInterrupt(real_runtime::RealEventLoop& loop) {
  co_await loop.WaitForSignal({SIGINT});
}

Task<> LeaveCluster(node::Node& node, etcd::EtcdSupervisor* etcd, host::Path marker_path,
                    bool has_mapped_stores, bool& are_writes_saved) {
  if (has_mapped_stores || node.GetFileSystem().HasUnflushedFiles()) {
    mknod(marker_path.c_str(), S_IFREG | 0644, 0);
    are_writes_saved = false;  // Remains if this task is cancelled.
    are_writes_saved = co_await node.SynchronizeClosingFiles() && !has_mapped_stores;
    if (are_writes_saved) unlink(marker_path.c_str());
  }
  co_await node.GetFileSystem().SettleDirectoryTimes();
  if (etcd != nullptr) co_await etcd->HandOverLeadership();
  co_await node.Leave(/*waits_for_replicas=*/true);
}

Task<> StopEtcd(etcd::EtcdSupervisor* etcd) {
  if (etcd == nullptr) co_return;
  if (const Result<> result = co_await RunBlocking([etcd] { return etcd->StopAndRecord(); });
      !result) {
    Log(LogLevel::kWarning, "cannot record the stop of the etcd member: {}",
        result.error().message);
  }
}

Task<> LeaveForRestart(node::Node& node, etcd::EtcdSupervisor* etcd) {
  const auto leave_cluster = [&]() -> Task<> {
    co_await node.GetFileSystem().SettleDirectoryTimes();
    if (etcd != nullptr) co_await etcd->HandOverLeadership();
    co_await node.Leave(/*waits_for_replicas=*/false);
  };
  if (!co_await RunWithTimeout(leave_cluster(), kRestartLeaveTimeout)) {
    Log(LogLevel::kWarning, "restarting before leaving the cluster; peers will replay the log");
    co_await RunWithTimeout(node.SealDisks(), node::Node::kSealTimeout);
  }
  co_await StopEtcd(etcd);
}

// Peers would otherwise wait until the reservation of a restart expires.
Task<> WaitForEndOfReservation(node::Node& node) {
  for (;; co_await Sleep(10ms)) {
    const cluster::Membership* const membership = FindMembership(&node);
    if (membership != nullptr &&
        membership->GetMap().nodes.at(membership->GetNodeId()).restart.state !=
            cluster::RestartReservation::State::kActive) {
      co_return;
    }
  }
}

// Also returns, with true, once the node has left the cluster for a restart.
Task<Result<bool>> ServeUntilStopped(real_runtime::RealEventLoop& loop, node::Node& node,
                                     NodeMount& mount, Restarter& restarter,
                                     etcd::EtcdSupervisor* etcd, std::chrono::seconds stop_timeout,
                                     host::Path marker_path, bool is_restarted) {
  unlink(marker_path.c_str());
  Event stop_requested;
  TaskScope signal_scope(loop);
  signal_scope.Spawn(WaitForStopSignal(loop, stop_requested));
  const auto wait_for_end = [&]() -> Task<> {
    co_await RunUntil(restarter.WaitForHandover(), stop_requested.Wait());
  };
  if (std::optional<Error> failure = co_await RunUntil(node.WaitForFailure(), wait_for_end())) {
    co_return std::unexpected(*std::move(failure));
  }
  restarter.RecordStop();
  if (restarter.GetHandover()) {
    co_await LeaveForRestart(node, etcd);
    SetStopSignalsBlocked(true);
    if (stop_requested.IsSet()) std::raise(SIGINT);
    co_return true;
  }
  Log(LogLevel::kInfo, "stopping; SIGINT stops without waiting");
  if (is_restarted && !node.IsReady()) {
    co_await RunUntil(RunWithTimeout(WaitForEndOfReservation(node), stop_timeout / 4),
                      WaitForInterrupt(loop));
  }
  // The default exceeds one failover, and keeps the whole stop within the unit's TimeoutStopSec.
  const bool has_mapped_stores = !co_await mount.WriteBackMappings(stop_timeout / 2 + 1s);
  co_await mount.DisconnectAfterReleases(Duration(stop_timeout) / 30);
  bool are_writes_saved = true;
  const auto outcome = co_await RunUntil(
      RunWithTimeout(LeaveCluster(node, etcd, marker_path, has_mapped_stores, are_writes_saved),
                     stop_timeout),
      WaitForInterrupt(loop));
  if (!outcome || !*outcome) {
    Log(LogLevel::kWarning, "stopped before leaving the cluster; peers will replay the log");
    co_await RunWithTimeout(node.SealDisks(), node::Node::kSealTimeout);
  }
  co_await StopEtcd(etcd);
  co_return are_writes_saved;
}

// Sets `handover` instead of stopping, after `wutong node restart`.
Result<bool> RunNode(config::NodeConfig config, const host::Path& config_path,
                     std::optional<SavedNode> saved, std::optional<Restarter::Handover>& handover) {
  real_runtime::OwnedDescriptor keeper =
      saved ? real_runtime::OwnedDescriptor() : ConnectToKeeper(config.runtime_directory);
  TRY(ReserveMountPoint(config));
  TRY(CheckDependencies(config));
  ConfigureSockets();
  TRY(WaitAtUpgradeBarrier(config));
  config = TRY(SeparateCredentials(config));
  const std::unique_ptr<security::KeyStore> keys = TRY(OpenKeyStore(config));
  if (!config.is_controller && IsVoteRequired(config, *keys)) {
    Log(LogLevel::kWarning,
        "ignoring is_controller = false: etcd has no quorum without this node; start or add a "
        "controller, and then restart this node");
    config.is_controller = true;
  }
  const auto authenticator = security::CreateNodeAuthenticator(*keys, config.uses_tls);
  ConfigureProcess();
  ConfigureHeap(config.memory_budget.bytes);

  real_runtime::RealEventLoopOptions loop_options;
  if (!config.uses_busy_polling) loop_options.max_poll_duration = 0ns;
  real_runtime::RealEventLoop loop(loop_options);
  real_runtime::BulkPool bulk_pool(loop, real_runtime::ChooseBulkThreadCount());
  const Result<> priority =
      config.uses_realtime_priority ? loop.EnableRealTimePriority() : Result<>();
  if (!priority) Log(LogLevel::kWarning, "{}", priority.error().message);
  // Otherwise the end of WaitForStopSignal would restore the default action, and a second SIGTERM
  // at that moment would kill the node.
  const boost::asio::signal_set handled_signals(loop.GetIoContext(), SIGTERM);
  host::PauseDetector pause_detector([&loop] { return loop.GetTime(); },
                                     host::OpenReferenceClock());
  node::NodeOptions options = MakeNodeOptions(config, *keys, *authenticator);
  const cluster::ProcessToken process{loop.GenerateRandom() | 1};
  options.controller.process = process;
  const ExitReporter exit_reporter = TRY(ExitReporter::Start(config, process));
  const HostResources resources = TRY(OpenResources(loop, config, *keys, exit_reporter));
  std::vector<std::string> unverified_nodes;
  const std::unique_ptr<node::Node> node = TRY(node::Node::Start(
      {loop, *resources.network, MakeDiskOpener(loop, config), resources.consensus_store.get(),
       resources.map_storage.get(), resources.configuration_storage.get(),
       std::bind_front(ReportControllers, resources.etcd.get()),
       [&resources] { return resources.etcd && resources.etcd->HasVotedRecently(); },
       [&resources] { return resources.etcd && resources.etcd->HasBrokenLink(); },
       std::bind_front(&host::PauseDetector::GetPausedTime, &pause_detector), &unverified_nodes},
      std::move(options)));
  const security::KeyService key_service(
      loop, *resources.network, node->GetRpcEndpoint(), *keys,
      MakeKeyServiceOptions(config, *node, resources.etcd.get()));
  cluster::VoterAdmission voter_admission(
      loop, node->GetRpcEndpoint(), config.name, resources.etcd.get(),
      {*resources.map_storage, std::bind_front(FindMembership, node.get()),
       std::bind_front(&node::Node::GetControllers, node.get()),
       std::bind_front(&node::Node::WaitForDiskControllers, node.get()),
       std::bind_front(&security::KeyStore::RecordControllerAddress, keys.get()), unverified_nodes,
       process});
  // Mounted before the node has joined, so that early callers stall instead of writing into the
  // directory underneath.
  NodeMount mount(loop, *node, config, exit_reporter, keys->GetCredentials().cluster_id);
  const UnstoredLosses unstored_losses{node->GetFileSystem(), config.runtime_directory,
                                       keys->GetCredentials().cluster_id};
  unstored_losses.LoadFile();
  if (saved && saved->mount) {
    node->GetFileSystem().RestoreFiles(std::move(saved->files));
    TRY(mount.ContinueMount(*saved->mount));
  } else {
    TRY(mount.MountAtStart(std::move(keeper)));
  }
  const bool is_restarted = saved.has_value();
  saved.reset();
  Monitor monitor(loop, *node, mount.GetStatistics(), config);
  monitor.priority = priority;
  Restarter restarter(loop, *node, mount, config);
  AdminCommands commands =
      MakeAdminCommands({loop, config, *node, mount, monitor, resources.etcd.get()});
  commands.merge(restarter.MakeCommands());
  const std::unique_ptr<AdminServer> admin_server =
      TRY(AdminServer::Start(loop, config.runtime_directory, std::move(commands)));
  TaskScope background_scope(loop);
  background_scope.Spawn(TrimHeapWhenIdle());
  background_scope.Spawn(unstored_losses.RemoveFileOnceStored());
  if (resources.etcd) background_scope.Spawn(RemoveDemotedMembers(*node, *resources.etcd));
  sd_notify(/*unset_environment=*/0, "READY=1");
  const Result<bool> are_writes_saved =
      loop.RunTask(ServeUntilStopped(loop, *node, mount, restarter, resources.etcd.get(),
                                     std::chrono::seconds(config.stop_timeout_seconds),
                                     config.runtime_directory / kUnsavedWritesFile, is_restarted));
  if (are_writes_saved) {
    handover = std::move(restarter.GetHandover());
  } else if (are_writes_saved.error().code == ErrorCode::kConflict && mount.IsInherited() &&
             !node->IsReady()) {
    // Only a new process has none of that mount's state.
    Log(LogLevel::kError, "starting again with a new mount, because the first join has failed: {}",
        are_writes_saved.error().message);
    mount.Disconnect();
    SetStopSignalsBlocked(true);
    handover = {std::filesystem::read_symlink("/proc/self/exe"), config_path};
  }
  if (!handover) {
    mount.Disconnect();
    // After a failure, the node may return under a new id, which has had no fence.
    unstored_losses.SaveFile(
        mount.ListUnmarkedFiles(),
        are_writes_saved ? std::nullopt : std::optional(node->GetHistoryPosition().tick));
    return are_writes_saved;
  }
  exit_reporter.StopChild();
  return true;
}

}  // namespace

Result<bool> RunDaemon(config::NodeConfig config, const host::Path& config_path,
                       std::optional<int> saved_state_fd) {
  std::optional<SavedNode> saved;
  if (saved_state_fd) saved = TRY(LoadSavedNode(*saved_state_fd));
  SetLogLevel(GetEnvironmentLogLevel().value_or(ParseLogLevel(config.log_level).value()));
  // Operators send SIGHUP to reload a configuration, and systemd restarts no service that it ends.
  std::signal(SIGHUP, SIG_IGN);
  // Fails before anything is created. OpenKeyStore may write, so it needs the pid file's lock.
  TRY(security::ReadCredentials(config.credentials_file));
  TRY(security::CheckCredentialsOwner(config.credentials_file));
  TRY(host::CreateDirectories(config.runtime_directory));
  const real_runtime::OwnedDescriptor pid_file =
      saved ? real_runtime::OwnedDescriptor(saved->pid_file_fd)
            : TRY(host::LockPidFile(config.runtime_directory / kPidFile));
  std::optional<Restarter::Handover> handover;
  const bool are_writes_saved =
      TRY(RunNode(std::move(config), config_path, std::move(saved), handover));
  if (!handover) return are_writes_saved;
  handover->saved.pid_file_fd = pid_file.Get();
  return std::unexpected(
      ExecuteSuccessor(handover->program, handover->config_path, handover->saved).error());
}

uint64_t ConfigureSockets() {
  std::signal(SIGPIPE, SIG_IGN);
  return real_runtime::RaiseDescriptorLimit();
}

Result<> PrepareNewCluster(const config::NodeConfig& config) {
  TRY(host::CreateDirectories(config.data_directory, 0700));
  return etcd::EtcdDirectory(GetEtcdDirectory(config)).PrepareBootstrap(config.controllers);
}

}  // namespace wutong::daemon
