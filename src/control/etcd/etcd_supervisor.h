#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "cluster/controller/voter_admission.h"
#include "etcd/etcd_arguments.h"
#include "etcd/etcd_client.h"
#include "etcd/etcd_directory.h"

namespace wutong::etcd {

// Runs this controller's etcd member as a child process, which dies with this process, and restarts
// it when it exits or makes no progress. The member starts with its data only if that is known to
// be current: it voted under this supervisor, the other members have recorded its orderly stop, or
// TrustData was called. Otherwise it waits for a quorum of the others, discards its data and
// rejoins as a learner, which votes only after it has caught up. A new controller waits for a
// second one if the number of members is odd, because an even number tolerates no more failures.
// Thread-safe.
class EtcdSupervisor final : public cluster::ConsensusMember {
 public:
  // Returns without waiting for the member.
  static Result<std::unique_ptr<EtcdSupervisor>> Start(EtcdOptions options);
  // Kills the member, as a crash does.
  ~EtcdSupervisor() override;

  cluster::VoterState GetState() const override { return state_; }
  size_t GetMemberCount() const override;
  std::vector<std::string> ListMemberNames() const override;
  std::string GetStoreId() const override;
  void SetDiskControllers(const std::vector<Address>& addresses) override;
  Task<std::vector<std::vector<cluster::ConsensusEntry>>> ReadOtherMembers(
      std::string prefix) const override;
  void TrustData() override;
  void SetStopRecordSufficient(bool is_sufficient) override {
    is_stop_record_sufficient_ = is_sufficient;
  }
  // Whether the member does not run, and TrustData would start it.
  bool IsWaitingWithData() const { return is_waiting_with_data_; }

  // Whether the child process is running and has been seen to be a voting member.
  bool IsVoting() const { return state_ == cluster::VoterState::kVoting; }
  // Whether it has also reached a quorum in the last seconds. A takeover may have replaced it
  // since.
  bool HasVotedRecently() const;
  // Whether it has had no connection to a running voter for seconds; see member_links.h.
  bool HasBrokenLink() const { return has_broken_link_; }
  pid_t GetProcessId() const { return process_id_; }
  // These two work whether or not this member is running.
  const std::shared_ptr<EtcdClient>& GetClient() const { return client_; }
  // Runs each call through EventLoop::Offload. This object must outlive the result.
  std::unique_ptr<cluster::ConsensusStore> CreateStore();
  // Further addresses at which to look for the cluster, for a member that has lost its list of
  // members.
  void SetMapControllers(std::vector<host::SocketAddress> controllers);
  // After a change, the member restarts with its data, because etcd reads them only at its start.
  void SetTrustedKeys(std::set<std::string> keys);
  // As last seen with a quorum; empty before that.
  std::vector<EtcdMember> GetMembers() const;
  // If this member is the leader, makes another one the leader, so that stopping it needs no
  // election.
  Task<> HandOverLeadership() const;
  // Stops the member permanently, and stores the digest of its data on the other members. Blocks
  // for up to a few seconds.
  Result<> StopAndRecord();

 private:
  class Store;

  EtcdSupervisor(EtcdOptions options, bool has_certificates);

  void Run(const std::stop_token& stop);
  Result<InitialCluster> PrepareStart();
  Result<InitialCluster> FoundCluster(std::vector<host::SocketAddress> founders, std::string token);
  InitialCluster StartWithData(std::string_view evidence);
  Result<InitialCluster> JoinAsLearner(EtcdClient& peers, const std::vector<EtcdMember>& members);
  // Whether the data is unchanged since a stop that the other members have recorded.
  Result<bool> IsStopRecorded(EtcdClient& peers, EtcdClient::Consistency consistency);
  bool IsStopRecordedWithoutQuorum();
  std::string GetStopKey() const;

  // Returns whether the file of authorities has changed.
  Result<bool> UpdateAuthorities();
  Result<> StartProcess(const InitialCluster& cluster);
  void KillProcess();
  // Returns the wait status if the process has exited.
  std::optional<int> ReapProcess();
  // RunMember then restarts the member. Any thread may call it.
  void KillLeader();
  Result<> RunMember(const InitialCluster& cluster, const std::stop_token& stop);
  // Fails with kConflict if a quorum does not list this member.
  Result<> RefreshMembership(EtcdClient& own_member);
  void CheckLinks(EtcdClient& own_member);
  // Fails unless the member's contents are those of a majority of the voters.
  Result<> CheckContents(EtcdClient& own_member) const;
  // Whether the other voters have a majority that this member contradicts, or has failed to join.
  bool IsExcludedFromMajority(EtcdClient& own_member) const;
  // Of two voters with different contents, removes the one with the lower revision, unless a
  // controller has committed on it since the previous call, which has set `last_term_value`.
  Result<> ResolveConflictOfTwoVoters(EtcdClient& own_member,
                                      std::optional<std::string>& last_term_value);
  Duration GetComparisonInterval() const;
  bool IsNodeAdmitted() const;
  Duration GetRefreshInterval() const;
  void WaitForRejoiningMember();
  void RecordStoppedState();
  Result<> RecordMembers(const std::vector<EtcdMember>& members);
  Result<> RecordExit(int wait_status);
  Result<> RecordVoters(std::vector<host::SocketAddress> voters);
  const EtcdMember* FindSelf(const std::vector<EtcdMember>& members) const;
  std::vector<host::SocketAddress> ListOtherVoters() const;
  std::vector<host::SocketAddress> ListPeers() const;
  void UpdateClient();

  const EtcdOptions options_;
  const EtcdDirectory directory_;
  const TlsFiles tls_files_;
  const std::shared_ptr<EtcdClient> client_;

  mutable std::mutex mutex_;  // For the next six.
  std::set<std::string> trusted_keys_;
  std::vector<host::SocketAddress> map_controllers_;
  std::vector<host::SocketAddress> voters_;  // As in EtcdDirectory::ReadMembers.
  std::vector<EtcdMember> members_;
  std::optional<std::vector<host::SocketAddress>> disk_controllers_;
  std::string store_id_;

  std::atomic<cluster::VoterState> state_ = cluster::VoterState::kJoining;
  std::atomic<TimePoint> last_listed_time_{};
  std::atomic<pid_t> process_id_ = 0;
  std::mutex process_mutex_;         // For the next.
  bool is_process_running_ = false;  // Or a zombie, so that no other process can have its id.
  std::atomic<bool> is_data_trusted_ =
      false;  // Applies to the next start, unless there is a quorum.
  std::atomic<bool> is_stop_record_sufficient_ = false;
  std::atomic<bool> is_waiting_with_data_ = false;
  std::atomic<bool> is_store_obsolete_ = false;
  std::atomic<bool> has_broken_link_ = false;

  // Only `thread_` uses these.
  bool has_certificates_;
  int broken_link_check_count_ = 0;                     // Consecutive ones.
  int rejection_count_ = 0;                             // Consecutive ones.
  bool has_just_voted_ = false;                         // In the member's last run.
  std::optional<std::string> data_digest_;              // Since that run.
  std::map<std::string, TimePoint> learner_deadlines_;  // By member id.
  std::set<std::string> written_keys_;                  // In the file of authorities.
  std::jthread thread_;
};

}  // namespace wutong::etcd
