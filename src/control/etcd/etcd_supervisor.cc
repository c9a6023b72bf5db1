#include "etcd/etcd_supervisor.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>

#include "etcd/etcd_launcher.h"
#include "etcd/member_comparison.h"
#include "etcd/member_links.h"
#include "host/child_process.h"
#include "host/secrets.h"
#include "runtime/combinators.h"

namespace wutong::etcd {
namespace {

using cluster::ConsensusEntry;
using cluster::VoterState;
using host::SocketAddress;

constexpr const char* kCandidatePrefix = "etcd-candidate/";
constexpr auto kStartPollInterval = 50ms;
constexpr auto kRetryInterval = 100ms;
constexpr auto kRefreshInterval = 1s;
constexpr auto kMaxListingAge = 5s;
// The members notice a silent one up to 1.7 s apart, which is the interval of etcd's keepalives.
constexpr int kBrokenLinkCheckCount = 3;
constexpr auto kLearnerTimeout = 10s;
constexpr auto kRejoinTimeout = 8s;
constexpr const char* kProbeKey = "etcd-probe";
// Counting checks as well keeps a pause of this process from restarting the member.
constexpr auto kProgressTimeout = 6s;
constexpr int kMinFailedCheckCount = 3;
// The other members elect a leader in this time.
constexpr auto kRestartDelay = 1500ms;
// Exceeds the time in which a member is removed and added as a learner.
constexpr auto kComparisonOffset = 2s;

// Returns false if a stop was requested.
bool SleepUnlessStopped(Duration duration, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

Result<> WriteMemberCertificates(const EtcdOptions& options) {
  TRY(host::CreateDirectories(options.directory, 0700));
  TRY(WriteCertificates(options.keys.private_key, options.address.host,
                        options.directory / kTlsDirectory));
  return {};
}

// etcd compacts its history only every 5 minutes, never shrinks its file, and refuses writes from
// the NOSPACE alarm until a client clears it.
Result<> ReclaimSpace(EtcdClient& own_member, int64_t quota_bytes) {
  const EtcdMemberStatus status = TRY(own_member.GetMemberStatus());
  if (!status.has_space_alarm && status.database_bytes < quota_bytes / 2) return {};
  Log(LogLevel::kWarning, "compacting etcd: database_bytes={} has_space_alarm={}",
      status.database_bytes, status.has_space_alarm);
  // Fails if another member has requested it already.
  std::ignore = own_member.CompactHistory(status.revision);
  TRY(own_member.DefragmentDatabase());
  return own_member.ClearSpaceAlarms();
}

// Fails unless the member answers and, if it is the leader, commits a write. etcd sends heartbeats
// and log entries on separate connections, so a leader that replicates nothing keeps its role.
Result<> CheckProgress(EtcdClient& own_member) {
  const EtcdMemberStatus status = TRY(own_member.GetMemberStatus());
  if (!status.is_leader || status.has_space_alarm) return {};
  return own_member.WriteKey(kProbeKey, std::nullopt);
}

}  // namespace

class EtcdSupervisor::Store final : public cluster::ConsensusStore {
 public:
  explicit Store(EtcdSupervisor& supervisor) : supervisor_(supervisor) {}

  Task<Result<std::vector<ConsensusEntry>>> ReadPrefix(std::string prefix) override {
    return RunBlocking([client = supervisor_.client_, prefix = std::move(prefix)] {
      return client->ReadPrefix(prefix);
    });
  }
  Task<Result<int64_t>> Commit(cluster::ConsensusTransaction transaction) override {
    return RunBlocking([client = supervisor_.client_, transaction = std::move(transaction)] {
      return client->Commit(transaction);
    });
  }
  Task<bool> IsStoredByMajority(ConsensusEntry entry) override {
    return RunBlocking([client = supervisor_.client_, tls_files = supervisor_.tls_files_,
                        entry = std::move(entry)] {
      std::vector<SocketAddress> voters;
      for (const EtcdMember& member : client->ListMembers().value_or(std::vector<EtcdMember>())) {
        if (!member.is_learner) voters.push_back(member.controller);
      }
      const size_t majority = (voters.size() / 2) + 1;
      return CompareMembers(tls_files, voters, entry, majority).equal_count >= majority;
    });
  }
  Task<> HandOverLeadership(bool is_forced) override {
    co_await supervisor_.HandOverLeadership();
    if (!is_forced) co_return;
    const Result<EtcdMemberStatus> status = co_await RunBlocking(
        [tls_files = supervisor_.tls_files_, address = supervisor_.options_.address] {
          return EtcdClient(tls_files, {address}).GetMemberStatus();
        });
    // A leader hands over only to a member that has all its entries.
    if (status && status->is_leader) supervisor_.KillLeader();
  }
  void Abandon() override { supervisor_.is_store_obsolete_ = true; }
  size_t GetVoterCount() const override { return supervisor_.GetMemberCount(); }

 private:
  EtcdSupervisor& supervisor_;
};

Result<std::unique_ptr<EtcdSupervisor>> EtcdSupervisor::Start(EtcdOptions options) {
  // The node serves its disks and its mount without its member, and PrepareStart tries again.
  const Result<> result = WriteMemberCertificates(options);
  return std::unique_ptr<EtcdSupervisor>(
      new EtcdSupervisor(std::move(options), result.has_value()));
}

EtcdSupervisor::EtcdSupervisor(EtcdOptions options, bool has_certificates)
    : options_(std::move(options)),
      directory_(options_.directory),
      tls_files_(GetTlsFiles(options_.directory / kTlsDirectory)),
      client_(std::make_shared<EtcdClient>(tls_files_, std::vector<SocketAddress>())),
      trusted_keys_(options_.keys.trusted_keys),
      voters_(directory_.ReadMembers()),
      store_id_(directory_.ReadClusterId()),
      has_certificates_(has_certificates) {
  RecordStoppedState();
  UpdateClient();
  thread_ = std::jthread([this](const std::stop_token& stop) { Run(stop); });
}

EtcdSupervisor::~EtcdSupervisor() = default;

bool EtcdSupervisor::HasVotedRecently() const {
  return IsVoting() && std::chrono::steady_clock::now() < last_listed_time_.load() + kMaxListingAge;
}

size_t EtcdSupervisor::GetMemberCount() const {
  const std::lock_guard lock(mutex_);
  return voters_.size();
}

std::vector<std::string> EtcdSupervisor::ListMemberNames() const {
  std::vector<std::string> names;
  std::ranges::transform(GetMembers(), std::back_inserter(names), &EtcdMember::name);
  return names;
}

std::string EtcdSupervisor::GetStoreId() const {
  const std::lock_guard lock(mutex_);
  return store_id_;
}

void EtcdSupervisor::SetDiskControllers(const std::vector<Address>& addresses) {
  const std::lock_guard lock(mutex_);
  std::vector<SocketAddress>& controllers = disk_controllers_.emplace();
  for (const Address& address : addresses) {
    if (const auto controller = host::ParseSocketAddress(address))
      controllers.push_back(*controller);
  }
}

bool EtcdSupervisor::IsNodeAdmitted() const {
  const std::lock_guard lock(mutex_);
  return !options_.waits_for_admission || !map_controllers_.empty();
}

Duration EtcdSupervisor::GetRefreshInterval() const {
  if (!IsVoting()) return kStartPollInterval;
  const std::lock_guard lock(mutex_);
  // The only member has to record the second before a third votes; see MayVoteWithSavedData.
  return voters_.size() == 1 && map_controllers_.size() > 2 ? kRetryInterval : kRefreshInterval;
}

Task<std::vector<std::vector<ConsensusEntry>>> EtcdSupervisor::ReadOtherMembers(
    std::string prefix) const {
  return RunBlocking(
      [tls_files = tls_files_, voters = ListOtherVoters(), prefix = std::move(prefix)] {
        std::vector<std::vector<ConsensusEntry>> contents;
        for (const SocketAddress& voter : voters) {
          EtcdClient peer(tls_files, {voter});
          if (auto entries = peer.ReadPrefix(prefix, EtcdClient::Consistency::kLocal)) {
            contents.push_back(*std::move(entries));
          }
        }
        return contents;
      });
}

void EtcdSupervisor::TrustData() { is_data_trusted_ = IsWaitingWithData(); }

void EtcdSupervisor::RecordStoppedState() {
  is_waiting_with_data_ = directory_.HasData();
  state_ = is_waiting_with_data_ && !directory_.IsRejoining() ? VoterState::kUnproven
                                                              : VoterState::kJoining;
}

std::unique_ptr<cluster::ConsensusStore> EtcdSupervisor::CreateStore() {
  return std::make_unique<Store>(*this);
}

void EtcdSupervisor::SetMapControllers(std::vector<SocketAddress> controllers) {
  const std::lock_guard lock(mutex_);
  map_controllers_ = std::move(controllers);
}

void EtcdSupervisor::SetTrustedKeys(std::set<std::string> keys) {
  const std::lock_guard lock(mutex_);
  trusted_keys_ = std::move(keys);
}

std::vector<EtcdMember> EtcdSupervisor::GetMembers() const {
  const std::lock_guard lock(mutex_);
  return members_;
}

Task<> EtcdSupervisor::HandOverLeadership() const {
  co_await RunBlocking([tls_files = tls_files_, address = options_.address] {
    return EtcdClient(tls_files, {address}).HandOverLeadership();
  });
}

// A member that has discarded its data needs the votes of both others until it is promoted.
void EtcdSupervisor::WaitForRejoiningMember() {
  const TimePoint deadline = std::chrono::steady_clock::now() + kRejoinTimeout;
  while (HasVotedRecently() && std::chrono::steady_clock::now() < deadline &&
         (std::lock_guard(mutex_), map_controllers_.size() > 2)) {
    const Result<std::vector<EtcdMember>> members = client_->ListMembers();
    if (!members || std::ranges::count(*members, false, &EtcdMember::is_learner) != 2) return;
    std::this_thread::sleep_for(kRetryInterval);
  }
}

Result<> EtcdSupervisor::StopAndRecord() {
  WaitForRejoiningMember();
  thread_ = {};
  if (!has_just_voted_ || ListOtherVoters().empty()) return {};
  const std::string digest = TRY(directory_.ComputeDataDigest());
  EtcdClient peers(tls_files_, ListOtherVoters());
  TRY(peers.ListMembers());  // Outlasts an election, and selects a member that works.
  return peers.WriteKey(GetStopKey(), digest);
}

std::string EtcdSupervisor::GetStopKey() const {
  return fmt::format("etcd-stop/{}/", MakeMemberName(options_.node_name));
}

void EtcdSupervisor::Run(const std::stop_token& stop) {
  while (options_.waits_for_admission && !directory_.ReadFounders().empty() &&
         (std::lock_guard(mutex_), !disk_controllers_)) {
    if (!SleepUnlessStopped(kStartPollInterval, stop)) return;
  }
  std::string previous_message;
  do {
    const Result<InitialCluster> cluster = PrepareStart();
    const Result<> result = cluster ? RunMember(*cluster, stop) : std::unexpected(cluster.error());
    process_id_ = 0;
    RecordStoppedState();
    UpdateClient();
    if (!result && std::exchange(previous_message, result.error().message) != previous_message) {
      Log(LogLevel::kWarning, "etcd member is not running: {}", previous_message);
    }
  } while (SleepUnlessStopped(kRetryInterval, stop));
}

Result<InitialCluster> EtcdSupervisor::PrepareStart() {
  if (!has_certificates_) TRY(WriteMemberCertificates(options_));
  has_certificates_ = true;
  std::ignore = TRY(UpdateAuthorities());
  const bool has_data = directory_.HasData();
  // A backup of the system disk can have the permission to bootstrap a cluster that exists.
  const bool has_disk_map =
      (std::lock_guard(mutex_), disk_controllers_ && !disk_controllers_->empty());
  if (has_data || has_disk_map) TRY(directory_.EndBootstrap());
  if (std::exchange(has_just_voted_, false) && has_data) {
    return StartWithData("it has voted since this process started");
  }
  if (auto founders = directory_.ReadFounders(); !has_data && !founders.empty()) {
    return FoundCluster(std::move(founders), std::to_string(options_.keys.cluster_id));
  }
  EtcdClient peers(tls_files_, ListPeers());
  if (const Result<std::vector<EtcdMember>> members = peers.ListMembers()) {
    TRY(RecordMembers(*members));
    TRY(directory_.EndTakeover());
    is_data_trusted_ = false;
    if (has_data && FindSelf(*members) != nullptr &&
        TRY(IsStopRecorded(peers, EtcdClient::Consistency::kLinearizable))) {
      return StartWithData("a quorum has recorded its stop");
    }
    return JoinAsLearner(peers, *members);
  }
  if (directory_.IsTakeoverPrepared()) {
    TRY(directory_.ArchiveData());
    // With another cluster id, etcd rejects the messages of the former members.
    return FoundCluster({options_.address}, host::GenerateSecret());
  }
  if (!has_data) {
    return MakeError(ErrorCode::kUnavailable, "it has no data, and waits for a quorum to join");
  }
  if (is_stop_record_sufficient_ && !directory_.IsRejoining() && IsStopRecordedWithoutQuorum()) {
    return StartWithData("other members have recorded its stop");
  }
  if (is_data_trusted_) return StartWithData("other nodes or an operator have confirmed the data");
  if (directory_.IsRejoining()) {
    return MakeError(ErrorCode::kUnavailable, "it was a learner, and waits for a quorum to join");
  }
  return MakeError(ErrorCode::kUnavailable,
                   "its data may be old, and it waits for a quorum or for more nodes to answer");
}

Result<InitialCluster> EtcdSupervisor::FoundCluster(std::vector<SocketAddress> founders,
                                                    std::string token) {
  TRY(RecordVoters(founders));
  TRY(directory_.EndRejoin());
  state_ = VoterState::kStarting;
  return InitialCluster{std::move(founders), std::move(token)};
}

InitialCluster EtcdSupervisor::StartWithData(std::string_view evidence) {
  Log(LogLevel::kInfo, "etcd member starts with its data, because {}", evidence);
  state_ = VoterState::kStarting;
  is_data_trusted_ = false;
  return {{options_.address}};
}

Result<bool> EtcdSupervisor::IsStopRecorded(EtcdClient& peers,
                                            EtcdClient::Consistency consistency) {
  const std::vector<ConsensusEntry> records = TRY(peers.ReadPrefix(GetStopKey(), consistency));
  if (records.empty()) return false;
  if (!data_digest_) data_digest_ = directory_.ComputeDataDigest().value_or("unreadable");
  return records.front().value == data_digest_;
}

// The members that have the record must make a majority with this one. One that lacks it may know
// that this member has run since.
bool EtcdSupervisor::IsStopRecordedWithoutQuorum() {
  size_t witness_count = 0;
  for (const SocketAddress& voter : ListOtherVoters()) {
    EtcdClient peer(tls_files_, {voter});
    const Result<bool> is_recorded = IsStopRecorded(peer, EtcdClient::Consistency::kLocal);
    if (is_recorded && !*is_recorded) return false;
    witness_count += is_recorded.has_value();
  }
  return witness_count > 0 && witness_count >= GetMemberCount() / 2;
}

Result<InitialCluster> EtcdSupervisor::JoinAsLearner(EtcdClient& peers,
                                                     const std::vector<EtcdMember>& members) {
  const EtcdMember* self = FindSelf(members);
  const std::string candidate_key = kCandidatePrefix + MakeMemberName(options_.node_name);
  if (self != nullptr) {
    // The record would otherwise vouch for a copy of the data that is deleted below.
    TRY(peers.WriteKey(GetStopKey(), std::nullopt));
    TRY(directory_.BeginRejoin());
    TRY(peers.RemoveMember(*self));
  } else if (members.size() % 2 == 1) {
    if (!IsNodeAdmitted()) {
      return MakeError(ErrorCode::kUnavailable, "it is no member, and its node has not joined yet");
    }
    const std::vector<ConsensusEntry> candidates = TRY(peers.ReadPrefix(kCandidatePrefix));
    const auto own_count = std::ranges::count(candidates, candidate_key, &ConsensusEntry::key);
    if (own_count == 0) TRY(peers.WriteKey(candidate_key, ""));
    if (std::ssize(candidates) == own_count) {
      TRY(directory_.DeleteData());
      return MakeError(ErrorCode::kUnavailable,
                       "etcd has {} members, and grows when a second new controller has joined",
                       members.size());
    }
  }
  // The data belongs to a member whose removal is committed, so no quorum depends on it.
  state_ = VoterState::kJoining;
  TRY(directory_.DeleteData());
  TRY(directory_.BeginRejoin());
  // etcd admits one learner at a time, and one whose machine has died would block all others.
  for (const EtcdMember& member : members) {
    if (member.is_learner && &member != self) {
      const auto [entry, is_new] =
          learner_deadlines_.emplace(member.id, std::chrono::steady_clock::now() + kLearnerTimeout);
      if (entry->second < std::chrono::steady_clock::now()) TRY(peers.RemoveMember(member));
    }
  }
  InitialCluster cluster;
  for (const EtcdMember& member : TRY(peers.AddLearner(options_.address))) {
    cluster.members.push_back(member.controller);
  }
  TRY(peers.WriteKey(candidate_key, std::nullopt));
  Log(LogLevel::kInfo, "etcd member joins {} others as a learner", cluster.members.size() - 1);
  return cluster;
}

Result<bool> EtcdSupervisor::UpdateAuthorities() {
  std::set<std::string> keys = (std::lock_guard(mutex_), trusted_keys_);
  if (keys == written_keys_) return false;
  TRY(WriteAuthorities(options_.keys.private_key, keys, tls_files_));
  written_keys_ = std::move(keys);
  return true;
}

Result<> EtcdSupervisor::StartProcess(const InitialCluster& cluster) {
  host::ChildOptions child{.arguments = TRY(MakeEtcdArguments(options_, tls_files_, cluster)),
                           .log_path = directory_.GetLogPath(),
                           .dies_with_parent = true};
  if (options_.launcher_descriptor) {
    child.arguments.insert(child.arguments.begin(), {"/proc/self/exe", kEtcdLauncherCommand, "--"});
    child.descriptors = {*options_.launcher_descriptor};
  } else {
    child.environment = {kEtcdEnvironment};
  }
  process_id_ = TRY(host::StartChildProcess(child));
  (std::lock_guard(process_mutex_), is_process_running_ = true);
  return {};
}

// etcd is crash-safe, and its own shutdown waits seconds for peers that are stopping too.
void EtcdSupervisor::KillProcess() {
  CHECK(process_id_ > 0);
  (std::lock_guard(process_mutex_), is_process_running_ = false);
  kill(process_id_, options_.launcher_descriptor ? SIGTERM : SIGKILL);
  kill(process_id_, SIGCONT);  // A stopped launcher would not handle SIGTERM.
  waitpid(process_id_, nullptr, 0);
}

std::optional<int> EtcdSupervisor::ReapProcess() {
  const std::lock_guard lock(process_mutex_);
  int status = 0;
  if (waitpid(process_id_, &status, WNOHANG) == 0) return std::nullopt;
  is_process_running_ = false;
  return status;
}

void EtcdSupervisor::KillLeader() {
  const std::lock_guard lock(process_mutex_);
  if (!is_process_running_) return;
  Log(LogLevel::kWarning, "restarting etcd, whose leadership did not move to another member");
  kill(process_id_, SIGKILL);  // The launcher's child dies with it.
}

Result<> EtcdSupervisor::RunMember(const InitialCluster& cluster, const std::stop_token& stop) {
  data_digest_.reset();
  is_store_obsolete_ = false;
  is_waiting_with_data_ = false;
  is_stop_record_sufficient_ = false;
  TRY(StartProcess(cluster));
  UpdateClient();

  EtcdClient own_member(tls_files_, {options_.address});
  Result<> result;
  bool is_listed = true;
  TimePoint progress_time = std::chrono::steady_clock::now();
  int failed_check_count = 0;
  TimePoint comparison_time = progress_time;
  int exclusion_count = 0;
  std::optional<std::string> last_term_value;
  do {
    if (const std::optional<int> status = ReapProcess()) {
      TRY(RecordExit(*status));
      return MakeError(ErrorCode::kUnavailable, "it exited with wait status {}; see {:?}", *status,
                       directory_.GetLogPath().string());
    }
    if (const Result<bool> has_changed = UpdateAuthorities(); !has_changed) {
      Log(LogLevel::kError, "cannot update the keys that etcd trusts: {}",
          has_changed.error().message);
    } else if (*has_changed) {
      Log(LogLevel::kInfo, "restarting etcd to trust {} controllers", written_keys_.size());
      KillProcess();
      has_just_voted_ = IsVoting();  // In case the start fails.
      TRY(StartProcess(cluster));
      has_just_voted_ = false;
    }
    result = RefreshMembership(own_member);
    is_listed = result || result.error().code != ErrorCode::kConflict;
    if (result && IsVoting()) result = ReclaimSpace(own_member, options_.quota_bytes);
    if (!result) Log(LogLevel::kDebug, "cannot check the etcd member: {}", result.error().message);
    CheckLinks(own_member);

    if (const Result<> progress = IsVoting() && is_listed && !is_store_obsolete_
                                      ? CheckProgress(own_member)
                                      : Result<>()) {
      progress_time = std::chrono::steady_clock::now();
      failed_check_count = 0;
    } else if (++failed_check_count >= kMinFailedCheckCount &&
               std::chrono::steady_clock::now() > progress_time + kProgressTimeout) {
      KillProcess();
      has_just_voted_ = true;
      SleepUnlessStopped(kRestartDelay, stop);
      return MakeError(ErrorCode::kTimeout, "it made no progress for {} s: {}",
                       kProgressTimeout / 1s, progress.error().message);
    }

    if (std::chrono::steady_clock::now() < comparison_time + GetComparisonInterval()) continue;
    if (!is_listed || is_store_obsolete_ || !IsExcludedFromMajority(own_member)) {
      // The next comparison repeats it after a failure.
      std::ignore = ResolveConflictOfTwoVoters(own_member, last_term_value);
      comparison_time = std::chrono::steady_clock::now();
      exclusion_count = 0;
    } else if (++exclusion_count >= kMinFailedCheckCount) {
      KillProcess();
      SleepUnlessStopped(kRestartDelay, stop);
      return MakeError(ErrorCode::kConflict,
                       "it lacks the contents of the majority, as after a restore from backups");
    }
  } while (is_listed && !is_store_obsolete_ && SleepUnlessStopped(GetRefreshInterval(), stop));

  KillProcess();
  if (is_listed && !is_store_obsolete_) {
    has_just_voted_ = IsVoting();
    return {};
  }
  if (is_listed) TRY(directory_.ArchiveData());
  return MakeError(ErrorCode::kUnavailable, "a removal or a takeover has ended its membership");
}

// etcd exits with 0 when a peer reports that its member id has been removed, as after the restore
// of a backup from before a rejoin. That peer has later data, so this member must not count as one
// of the latest. A single such exit may be due to a signal.
Result<> EtcdSupervisor::RecordExit(int wait_status) {
  has_just_voted_ = IsVoting();
  rejection_count_ = wait_status == 0 && state_ == VoterState::kStarting ? rejection_count_ + 1 : 0;
  if (rejection_count_ < kMinFailedCheckCount) return {};
  Log(LogLevel::kWarning, "etcd member gives up its vote, because another one rejects its id");
  return directory_.BeginRejoin();
}

Result<> EtcdSupervisor::RefreshMembership(EtcdClient& own_member) {
  if (!IsVoting() && directory_.HasData()) TRY(directory_.EndBootstrap());
  const TimePoint start_time = std::chrono::steady_clock::now();
  const std::vector<EtcdMember> members = TRY(client_->ListMembers());
  const EtcdMember* self = FindSelf(members);
  if (self == nullptr) return MakeError(ErrorCode::kConflict, "etcd does not list this member");
  // Another member may have answered.
  if (IsVoting() && own_member.ListMembers()) last_listed_time_ = start_time;
  TRY(RecordMembers(members));
  if (self->controller != options_.address) return client_->MoveMember(*self, options_.address);
  // Until the node has saved a map of the new generation, a restart has to repeat the takeover.
  if (IsNodeAdmitted() || members.size() > 1) TRY(directory_.EndTakeover());
  if (IsVoting()) return {};
  const std::string store_id = TRY(own_member.GetMemberStatus()).cluster_id;
  TRY(directory_.WriteClusterId(store_id));
  (std::lock_guard(mutex_), store_id_ = store_id);
  // From the promotion on, the only other voter has no quorum without this one, and the reverse.
  if (members.size() == 2) TRY(directory_.EndRejoin());
  if (self->is_learner) TRY(client_->PromoteLearner(*self));
  TRY(directory_.EndRejoin());
  // The member answers once it has applied this write, and so every earlier one.
  TRY(own_member.WriteKey(GetStopKey(), std::nullopt));
  if (state_ == VoterState::kStarting) TRY(CheckContents(own_member));
  TRY(directory_.EndBootstrap());
  UpdateClient();
  last_listed_time_ = start_time;
  rejection_count_ = 0;
  state_ = VoterState::kVoting;
  Log(LogLevel::kInfo, "etcd member is voting, as one of {}", members.size());
  return {};
}

void EtcdSupervisor::CheckLinks(EtcdClient& own_member) {
  const std::optional<SocketAddress> voter =
      IsVoting() ? FindVoterBehindBrokenLink(tls_files_, own_member, options_.address, GetMembers())
                 : std::nullopt;
  broken_link_check_count_ = voter ? broken_link_check_count_ + 1 : 0;
  has_broken_link_ = broken_link_check_count_ >= kBrokenLinkCheckCount;
  if (voter && broken_link_check_count_ == kBrokenLinkCheckCount) {
    Log(LogLevel::kWarning, "etcd member counts as not voting: it cannot reach the member at {}",
        GetEtcdPeerUrl(*voter));
  }
}

Result<> EtcdSupervisor::CheckContents(EtcdClient& own_member) const {
  const ConsensusEntry entry = TRY(own_member.ReadKey(cluster::kTermKey));
  const size_t required_count = GetMemberCount() / 2;
  const size_t equal_count =
      CompareMembers(tls_files_, ListOtherVoters(), entry, required_count).equal_count;
  if (equal_count >= required_count) return {};
  return MakeError(ErrorCode::kUnavailable, "{} other members have its contents, {} are required",
                   equal_count, required_count);
}

bool EtcdSupervisor::IsExcludedFromMajority(EtcdClient& own_member) const {
  const size_t majority = (GetMemberCount() / 2) + 1;
  const std::vector<SocketAddress> others = ListOtherVoters();
  if (state_ == VoterState::kJoining || others.size() < majority) return false;
  const Result<ConsensusEntry> entry = own_member.ReadKey(cluster::kTermKey);
  if (IsVoting() && !entry) return false;  // It may only be slow.
  // This check is periodic, so a paused member must not delay the others.
  const MemberComparison comparison =
      CompareMembers(tls_files_, others, entry.value_or(ConsensusEntry{cluster::kTermKey}),
                     majority, /*max_timeout=*/kReadTimeout);
  // A member whose log contradicts the leader's applies no write, and so never starts to vote.
  return comparison.different_count + (IsVoting() ? 0 : comparison.equal_count) >= majority;
}

// Neither has a majority, so no controller can take a term. The comparison interval exceeds a
// lease, so no lease depends on the contents that are discarded.
Result<> EtcdSupervisor::ResolveConflictOfTwoVoters(EtcdClient& own_member,
                                                    std::optional<std::string>& last_term_value) {
  const std::vector<SocketAddress> others = ListOtherVoters();
  if (state_ == VoterState::kJoining || others.size() != 1) return {};
  const ConsensusEntry own = TRY(own_member.ReadKey(cluster::kTermKey));
  if (std::exchange(last_term_value, own.value) != own.value) return {};
  EtcdClient peer(tls_files_, others);
  const ConsensusEntry other = TRY(peer.ReadKey(cluster::kTermKey));
  if (other.value == own.value ||
      std::tie(other.revision, other.value) < std::tie(own.revision, own.value)) {
    return {};
  }
  const std::vector<EtcdMember> members = TRY(peer.ListMembers());
  const EtcdMember* self = FindSelf(members);
  // The reads are linearizable, so a member with the same contents has the later value by now.
  if (self == nullptr || std::ranges::count(members, false, &EtcdMember::is_learner) != 2 ||
      TRY(own_member.ReadKey(cluster::kTermKey)).value != own.value) {
    return {};
  }
  Log(LogLevel::kWarning,
      "etcd member leaves, because the only other voter has other contents: revision={} "
      "other_revision={}",
      own.revision, other.revision);
  // It keeps running until a quorum no longer lists it, because the removal needs its vote.
  return peer.RemoveMember(*self);
}

// If all members differ, they must not leave together.
Duration EtcdSupervisor::GetComparisonInterval() const {
  const std::lock_guard lock(mutex_);
  const auto index = std::ranges::find(voters_, options_.address) - voters_.begin();
  return kProgressTimeout + (index * kComparisonOffset);
}

Result<> EtcdSupervisor::RecordMembers(const std::vector<EtcdMember>& members) {
  std::vector<SocketAddress> voters;
  for (const EtcdMember& member : members) {
    if (!member.is_learner || &member == FindSelf(members)) voters.push_back(member.controller);
  }
  TRY(RecordVoters(std::move(voters)));
  const std::lock_guard lock(mutex_);
  members_ = members;
  return {};
}

Result<> EtcdSupervisor::RecordVoters(std::vector<SocketAddress> voters) {
  if (voters == voters_) return {};
  TRY(directory_.WriteMembers(voters));
  (std::lock_guard(mutex_), voters_ = std::move(voters));
  UpdateClient();
  return {};
}

// A member has no name until its first start.
const EtcdMember* EtcdSupervisor::FindSelf(const std::vector<EtcdMember>& members) const {
  auto self = std::ranges::find(members, MakeMemberName(options_.node_name), &EtcdMember::name);
  if (self == members.end()) {
    self = std::ranges::find(members, options_.address, &EtcdMember::controller);
  }
  return self == members.end() ? nullptr : &*self;
}

std::vector<SocketAddress> EtcdSupervisor::ListOtherVoters() const {
  std::vector<SocketAddress> voters = (std::lock_guard(mutex_), voters_);
  std::erase(voters, options_.address);
  return voters;
}

std::vector<SocketAddress> EtcdSupervisor::ListPeers() const {
  std::vector<SocketAddress> peers = ListOtherVoters();
  const std::lock_guard lock(mutex_);
  // The map on the data disks is older than the one of an admission.
  const auto& known =
      map_controllers_.empty() && disk_controllers_ ? *disk_controllers_ : map_controllers_;
  for (const auto* controllers : {&options_.controllers, &known}) {
    for (const SocketAddress& controller : *controllers) {
      if (std::ranges::count(peers, controller) == 0) peers.push_back(controller);
    }
  }
  std::erase(peers, options_.address);
  return peers;
}

// A controller that is not a member of the running cluster may have a store from before a takeover.
void EtcdSupervisor::UpdateClient() {
  if (process_id_ == 0) return client_->SetControllers(ListPeers());
  std::vector<SocketAddress> controllers = ListOtherVoters();
  controllers.insert(controllers.begin(), options_.address);
  client_->SetControllers(std::move(controllers));
}

}  // namespace wutong::etcd
