#include "etcd/etcd_supervisor.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>

#include "base/codec.h"
#include "host/child_process.h"
#include "host/secrets.h"
#include "runtime/combinators.h"

namespace wutong::etcd {
namespace {

constexpr const char* kDataDirectory = "data";
constexpr const char* kBootstrapFile = "bootstrap";
constexpr const char* kTakeoverFile = "takeover";
constexpr const char* kReplacedDataDirectory = "data-before-takeover";
constexpr const char* kMembersFile = "members";
constexpr const char* kLogFile = "etcd.log";
constexpr const char* kCandidatePrefix = "etcd-candidate/";
constexpr auto kStartPollInterval = 50ms;
constexpr auto kRetryInterval = 200ms;
constexpr auto kRefreshInterval = 1s;
constexpr auto kLearnerTimeout = 10s;

struct ControllerList {
  static constexpr uint8_t kFormatTag = 0xe0;
  std::vector<host::SocketAddress> controllers;
};

Result<> WriteControllerList(const host::Path& path, std::vector<host::SocketAddress> controllers) {
  return host::ReplaceFile(path, EncodeTagged(ControllerList{std::move(controllers)}).GetView());
}

Result<std::vector<host::SocketAddress>> ReadControllerList(const host::Path& path) {
  return TRY(DecodeTagged<ControllerList>(Buffer::CopyFrom(TRY(host::ReadWholeFile(path)))))
      .controllers;
}

std::vector<host::SocketAddress> ListControllers(const std::vector<EtcdMember>& members) {
  std::vector<host::SocketAddress> controllers;
  controllers.reserve(members.size());
  for (const EtcdMember& member : members) controllers.push_back(member.controller);
  return controllers;
}

std::vector<std::string> MakeClusterArguments(const std::vector<host::SocketAddress>& controllers,
                                              std::string_view state) {
  std::vector<std::string> entries;
  entries.reserve(controllers.size());
  for (const host::SocketAddress& controller : controllers) {
    entries.push_back(controller.ToString() + "=" + GetEtcdPeerUrl(controller));
  }
  return {"--initial-cluster=" + absl::StrJoin(entries, ","),
          fmt::format("--initial-cluster-state={}", state)};
}

std::vector<std::string> MakeCommonArguments(const EtcdOptions& options, const TlsFiles& tls) {
  const std::string client_url =
      "https://" + options.address.AddToPort(kEtcdClientPortOffset).ToString();
  const std::string peer_url = GetEtcdPeerUrl(options.address);
  std::vector<std::string> arguments = {
      "etcd", "--name=" + options.address.ToString(),
      "--data-dir=" + (options.directory / kDataDirectory).string(),
      "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
      "--initial-cluster-token=" +
          absl::BytesToHexString(host::DeriveSecret(options.cluster_key, "etcd cluster token")),
      // An election starts 250 to 500 ms after the leader dies. With pre-vote, a member that was
      // merely slow does not depose a working leader.
      "--heartbeat-interval=50", "--election-timeout=250", "--pre-vote=true",
      // The strict check refuses a new learner for 5 s after any member has reconnected.
      "--strict-reconfig-check=false", "--auto-compaction-mode=revision",
      "--auto-compaction-retention=100", "--snapshot-count=2000", "--max-snapshots=2",
      "--max-wals=1", "--max-txn-ops=2048", "--max-request-bytes=8388608", "--logger=zap",
      "--log-level=error",
      // A peer's source address need not be the one it listens on. Its certificate is still
      // verified against the cluster's authority.
      "--experimental-peer-skip-client-san-verification=true"};
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(arguments.end(), {prefix + "client-cert-auth=true",
                                       prefix + "trusted-ca-file=" + tls.authority.string(),
                                       prefix + "cert-file=" + tls.certificate.string(),
                                       prefix + "key-file=" + tls.private_key.string()});
  }
  return arguments;
}

Result<> RenameDataDirectory(const host::Path& directory) {
  TRY(host::RemoveRecursively(directory / kReplacedDataDirectory));
  if (rename((directory / kDataDirectory).c_str(), (directory / kReplacedDataDirectory).c_str())) {
    return host::MakeSystemError("rename", directory / kDataDirectory);
  }
  return {};
}

// Returns false if a stop was requested.
bool SleepUnlessStopped(Duration duration, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace

Result<> PrepareEtcdBootstrap(const host::Path& directory,
                              const std::vector<host::SocketAddress>& controllers) {
  TRY(host::CreateDirectories(directory, 0700));
  return WriteControllerList(directory / kBootstrapFile, controllers);
}

Result<> PrepareEtcdTakeover(const host::Path& directory) {
  TRY(host::CreateDirectories(directory, 0700));
  return host::ReplaceFile(directory / kTakeoverFile, "");
}

Result<std::unique_ptr<EtcdSupervisor>> EtcdSupervisor::Start(EtcdOptions options) {
  TRY(host::CreateDirectories(options.directory, 0700));
  TlsFiles tls_files =
      TRY(WriteCertificates(options.cluster_key, options.address.host, options.directory / "tls"));
  return std::unique_ptr<EtcdSupervisor>(
      new EtcdSupervisor(std::move(options), std::move(tls_files)));
}

EtcdSupervisor::EtcdSupervisor(EtcdOptions options, TlsFiles tls_files)
    : options_(std::move(options)),
      tls_files_(std::move(tls_files)),
      client_(std::make_shared<EtcdClient>(tls_files_, ListPeers())),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

EtcdSupervisor::~EtcdSupervisor() = default;

void EtcdSupervisor::SetMapControllers(std::vector<host::SocketAddress> controllers) {
  const std::lock_guard lock(mutex_);
  map_controllers_ = std::move(controllers);
}

std::vector<EtcdMember> EtcdSupervisor::GetMembers() const {
  const std::lock_guard lock(mutex_);
  return members_;
}

Task<> EtcdSupervisor::HandOverLeadership() const {
  co_await RunBlocking(
      [tls_files = tls_files_, address = options_.address, members = GetMembers()] {
        EtcdClient own_member(tls_files, {address});
        return std::ranges::any_of(members, [&](const EtcdMember& member) {
          return member.controller != address && !member.is_learner &&
                 own_member.TransferLeadership(member);
        });
      });
}

void EtcdSupervisor::Run(const std::stop_token& stop) {
  std::string previous_message;
  do {
    Result<std::vector<std::string>> arguments = PrepareStart();
    const Result<> result =
        arguments ? RunMember(*std::move(arguments), stop) : std::unexpected(arguments.error());
    if (!result && std::exchange(previous_message, result.error().message) != previous_message) {
      Log(LogLevel::kWarning, "etcd member is not running: {}", previous_message);
    }
  } while (SleepUnlessStopped(kRetryInterval, stop));
}

Result<std::vector<std::string>> EtcdSupervisor::PrepareStart() {
  const bool has_data = host::IsPathPresent(options_.directory / kDataDirectory / "member/wal");
  if (!has_data && host::IsPathPresent(options_.directory / kBootstrapFile)) {
    return MakeClusterArguments(TRY(ReadControllerList(options_.directory / kBootstrapFile)),
                                "new");
  }
  EtcdClient peers(tls_files_, ListPeers());
  const Result<std::vector<EtcdMember>> members = peers.ListMembers();
  if (members) {
    TRY(RecordMembers(*members));
    return JoinAsLearner(peers, *members);
  }
  if (host::IsPathPresent(options_.directory / kTakeoverFile)) {
    if (has_data) TRY(RenameDataDirectory(options_.directory));
    return MakeClusterArguments({options_.address}, "new");
  }
  if (!has_data) {
    return MakeError(ErrorCode::kUnavailable, "it has no data, and waits for a quorum to join");
  }
  return MakeClusterArguments({options_.address}, "existing");
}

Result<std::vector<std::string>> EtcdSupervisor::JoinAsLearner(
    EtcdClient& peers, const std::vector<EtcdMember>& members) {
  const auto self = std::ranges::find(members, options_.address, &EtcdMember::controller);
  const std::string candidate_key = kCandidatePrefix + options_.address.ToString();
  if (self != members.end()) {
    TRY(peers.RemoveMember(*self));
  } else if (members.size() % 2 == 1) {
    const std::vector<cluster::ConsensusEntry> candidates = TRY(peers.ReadPrefix(kCandidatePrefix));
    const auto own_count =
        std::ranges::count(candidates, candidate_key, &cluster::ConsensusEntry::key);
    if (own_count == 0) TRY(peers.WriteKey(candidate_key, ""));
    if (std::ssize(candidates) == own_count) {
      return MakeError(ErrorCode::kUnavailable,
                       "etcd has {} members, and grows when a second new controller has joined",
                       members.size());
    }
  }
  // The data belongs to a member whose removal is committed, so no quorum depends on it.
  TRY(host::RemoveRecursively(options_.directory / kDataDirectory));
  TRY(host::RemoveRecursively(options_.directory / kTakeoverFile));
  // etcd admits one learner at a time, and one whose machine has died would block all others.
  for (const EtcdMember& member : members) {
    if (member.is_learner && member.controller != options_.address) {
      const auto [entry, is_new] =
          learner_deadlines_.emplace(member.id, std::chrono::steady_clock::now() + kLearnerTimeout);
      if (entry->second < std::chrono::steady_clock::now()) TRY(peers.RemoveMember(member));
    }
  }
  const std::vector<EtcdMember> new_members = TRY(peers.AddLearner(options_.address));
  TRY(peers.WriteKey(candidate_key, std::nullopt));
  Log(LogLevel::kInfo, "etcd member joins {} others as a learner", new_members.size() - 1);
  return MakeClusterArguments(ListControllers(new_members), "existing");
}

Result<> EtcdSupervisor::RunMember(std::vector<std::string> arguments,
                                   const std::stop_token& stop) {
  // etcd takes options from ETCD_* variables too, so it must not inherit the environment.
  host::ChildOptions child{.arguments = MakeCommonArguments(options_, tls_files_),
                           .environment = {"GOMAXPROCS=4"},
                           .log_path = options_.directory / kLogFile,
                           .dies_with_parent = true};
  child.arguments.insert(child.arguments.end(), arguments.begin(), arguments.end());
  const pid_t pid = TRY(host::StartChildProcess(child));
  process_id_ = pid;
  UpdateClient(/*includes_self=*/true);

  int status = 0;
  while (waitpid(pid, &status, WNOHANG) == 0) {
    if (const Result<> result = RefreshMembers(); !result) {
      Log(LogLevel::kDebug, "cannot refresh the etcd members: {}", result.error().message);
    }
    if (!SleepUnlessStopped(is_voting_ ? kRefreshInterval : kStartPollInterval, stop)) {
      // etcd is crash-safe, and its own shutdown waits seconds for peers that are stopping too.
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
      return {};
    }
  }
  is_voting_ = false;
  process_id_ = 0;
  return MakeError(ErrorCode::kUnavailable, "it exited with wait status {}; see {:?}", status,
                   child.log_path.string());
}

Result<> EtcdSupervisor::RefreshMembers() {
  if (!is_voting_ && host::IsPathPresent(options_.directory / kDataDirectory / "member/wal")) {
    TRY(host::RemoveRecursively(options_.directory / kBootstrapFile));
  }
  const std::vector<EtcdMember> members = TRY(client_->ListMembers());
  TRY(RecordMembers(members));
  const auto self = std::ranges::find(members, options_.address, &EtcdMember::controller);
  if (self == members.end() || is_voting_) return {};
  if (self->is_learner) return client_->PromoteLearner(*self);
  TRY(host::RemoveRecursively(options_.directory / kTakeoverFile));
  UpdateClient(/*includes_self=*/true);
  is_voting_ = true;
  Log(LogLevel::kInfo, "etcd member is voting, as one of {}", members.size());
  return {};
}

Result<> EtcdSupervisor::RecordMembers(const std::vector<EtcdMember>& members) {
  if (ListControllers(members) != ListControllers(GetMembers())) {
    TRY(WriteControllerList(options_.directory / kMembersFile, ListControllers(members)));
    UpdateClient(/*includes_self=*/process_id_ != 0);
  }
  const std::lock_guard lock(mutex_);
  members_ = members;
  return {};
}

std::vector<host::SocketAddress> EtcdSupervisor::ListPeers() const {
  std::vector<host::SocketAddress> peers = ReadControllerList(options_.directory / kMembersFile)
                                               .value_or(std::vector<host::SocketAddress>());
  const std::lock_guard lock(mutex_);
  for (const auto* controllers : {&options_.controllers, &map_controllers_}) {
    for (const host::SocketAddress& controller : *controllers) {
      if (std::ranges::count(peers, controller) == 0) peers.push_back(controller);
    }
  }
  std::erase(peers, options_.address);
  return peers;
}

void EtcdSupervisor::UpdateClient(bool includes_self) {
  std::vector<host::SocketAddress> controllers = ListPeers();
  if (includes_self) controllers.insert(controllers.begin(), options_.address);
  client_->SetControllers(std::move(controllers));
}

}  // namespace wutong::etcd
