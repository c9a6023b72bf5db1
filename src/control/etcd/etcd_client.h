#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <vector>

#include "cluster/controller/consensus_store.h"
#include "etcd/certificates.h"
#include "host/socket_address.h"
#include "runtime/event_loop.h"

namespace httplib {
class SSLClient;
}

namespace wutong::etcd {

// A controller is known by its node's address. Its etcd member listens on the next two ports.
inline constexpr int kEtcdClientPortOffset = 1;
inline constexpr int kEtcdPeerPortOffset = 2;
inline constexpr int kControllerPortCount = 3;

// A member that is paused, or that forwarded the request to a dead leader, stays silent for
// seconds. A read is cheap to repeat elsewhere.
inline constexpr Duration kReadTimeout = 300ms;

std::string GetEtcdClientUrl(const host::SocketAddress& controller);
std::string GetEtcdPeerUrl(const host::SocketAddress& controller);

struct EtcdMember {
  std::string id;
  host::SocketAddress controller;
  bool is_learner = false;
  std::string name;
};

struct EtcdMemberStatus {
  std::string id;
  std::string cluster_id;
  bool is_leader = false;
  int64_t revision = 0;
  int64_t database_bytes = 0;
  bool has_space_alarm = false;  // Raised by any member.
};

// A client of etcd's JSON gateway, over mutual TLS. Calls block, and may run on several threads. A
// call goes to the member that last answered. It moves on to the others after a failure, unless
// repeating it could apply it twice. The process must ignore SIGPIPE.
class EtcdClient {
 public:
  // A local read needs no quorum, and may be stale.
  enum class Consistency : uint8_t { kLinearizable, kLocal };

  // `read_timeout` also limits each step of a handshake.
  EtcdClient(TlsFiles tls_files, std::vector<host::SocketAddress> controllers,
             Duration read_timeout = kReadTimeout);
  ~EtcdClient();

  // In order of preference.
  void SetControllers(std::vector<host::SocketAddress> controllers);

  // As in ConsensusStore.
  Result<std::vector<cluster::ConsensusEntry>> ReadPrefix(
      const std::string& prefix, Consistency consistency = Consistency::kLinearizable);
  Result<int64_t> Commit(const cluster::ConsensusTransaction& transaction);
  // Reads `key` as of `revision`, or linearizably if that is 0. An absent key has revision 0.
  Result<cluster::ConsensusEntry> ReadKey(const std::string& key, int64_t revision = 0);
  // Writes `key` unconditionally, or deletes it.
  Result<> WriteKey(const std::string& key, const std::optional<std::string>& value);

  // Succeeds only if the answering member is in contact with a quorum.
  Result<std::vector<EtcdMember>> ListMembers();
  // Returns the new list of members.
  Result<std::vector<EtcdMember>> AddLearner(const host::SocketAddress& controller);
  // Fails until the learner has caught up with the leader.
  Result<> PromoteLearner(const EtcdMember& member);
  Result<> RemoveMember(const EtcdMember& member);
  Result<> MoveMember(const EtcdMember& member, const host::SocketAddress& controller);

  // These act on the member that answers, so the client should have only one.
  Result<EtcdMemberStatus> GetMemberStatus();
  // Does nothing unless that member is the leader.
  Result<> HandOverLeadership();
  Result<> DefragmentDatabase();
  // Returns the ids of the members to which it has a Raft connection. A silent one lasts for 5 s.
  Result<std::set<std::string>> ListConnectedPeers();

  // Returns when the revisions before `revision` are deleted.
  Result<> CompactHistory(int64_t revision);
  Result<> ClearSpaceAlarms();

 private:
  // All but kWrite may be repeated.
  enum class Access { kRead, kSlow, kWrite };

  // Makes a small linearizable read, and returns the controller whose member answered.
  Result<host::SocketAddress> FindMemberWithQuorum();
  std::vector<host::SocketAddress> GetControllers();
  Result<nlohmann::json> PostTo(const std::vector<host::SocketAddress>& controllers,
                                const std::string& path, const nlohmann::json& request,
                                Access access);
  Result<nlohmann::json> Post(const std::string& path, const nlohmann::json& request,
                              Access access);
  std::unique_ptr<httplib::SSLClient> TakeConnection(const host::SocketAddress& controller);
  void DemoteController(const host::SocketAddress& controller);

  const TlsFiles tls_files_;
  const Duration read_timeout_;
  std::mutex mutex_;
  std::vector<host::SocketAddress> controllers_;
  std::multimap<host::SocketAddress, std::unique_ptr<httplib::SSLClient>> idle_connections_;
};

}  // namespace wutong::etcd
