#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "etcd/etcd_client.h"

namespace wutong::etcd {

struct EtcdOptions {
  host::Path directory;  // Holds the member's data, certificates and log.
  std::string cluster_key;
  host::SocketAddress address;  // This node's.
  // Where to look for the cluster, in addition to the members that an earlier run has seen.
  std::vector<host::SocketAddress> controllers;
};

// Permits the next start in `directory` to bootstrap a cluster of `controllers`. Without this, a
// member that has no data only ever joins, so that a lost disk cannot create a second cluster.
Result<> PrepareEtcdBootstrap(const host::Path& directory,
                              const std::vector<host::SocketAddress>& controllers);
// Makes the next start in `directory` bootstrap an empty cluster of one member, unless the others
// have a quorum. A survivor's own data can lack the last acknowledged entries, and the controller
// could not tell; from an empty store, it always restores the latest of the nodes' maps.
Result<> PrepareEtcdTakeover(const host::Path& directory);

// Runs this controller's etcd member as a child process, which dies with this process, and restarts
// it when it exits. The member's data may be old or missing: if the other members have a quorum, it
// is discarded, and the member rejoins as a learner, which votes only after it has caught up. A new
// controller waits for a second one if the number of members is odd, because an even number
// tolerates no more failures. Thread-safe.
class EtcdSupervisor {
 public:
  // Returns without waiting for the member.
  static Result<std::unique_ptr<EtcdSupervisor>> Start(EtcdOptions options);
  // Kills the member.
  ~EtcdSupervisor();

  // Works whether or not this member is running.
  const std::shared_ptr<EtcdClient>& GetClient() const { return client_; }
  // Further addresses at which to look for the cluster, for a member that has lost its list of
  // members.
  void SetMapControllers(std::vector<host::SocketAddress> controllers);
  // As last seen with a quorum; empty before that.
  std::vector<EtcdMember> GetMembers() const;
  // Whether the child process is running and has been seen to be a voting member.
  bool IsVoting() const { return is_voting_; }
  pid_t GetProcessId() const { return process_id_; }
  // If this member is the leader, makes another one the leader, so that stopping it needs no
  // election.
  Task<> HandOverLeadership() const;

 private:
  EtcdSupervisor(EtcdOptions options, TlsFiles tls_files);

  void Run(const std::stop_token& stop);
  // Returns the arguments that select how the member starts.
  Result<std::vector<std::string>> PrepareStart();
  Result<std::vector<std::string>> JoinAsLearner(EtcdClient& peers,
                                                 const std::vector<EtcdMember>& members);
  Result<> RunMember(std::vector<std::string> arguments, const std::stop_token& stop);
  Result<> RefreshMembers();
  Result<> RecordMembers(const std::vector<EtcdMember>& members);
  std::vector<host::SocketAddress> ListPeers() const;
  void UpdateClient(bool includes_self);

  const EtcdOptions options_;
  const TlsFiles tls_files_;
  mutable std::mutex mutex_;  // For `map_controllers_` and `members_`.
  std::vector<host::SocketAddress> map_controllers_;
  const std::shared_ptr<EtcdClient> client_;
  std::atomic<bool> is_voting_ = false;
  std::atomic<pid_t> process_id_ = 0;
  std::map<std::string, TimePoint> learner_deadlines_;  // By member id.
  std::vector<EtcdMember> members_;
  std::jthread thread_;
};

}  // namespace wutong::etcd
