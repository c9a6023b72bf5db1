// A member of the consensus store cannot recognize its own rolled-back disk. While the store has no
// quorum from which it could catch up, it asks other machines whether its data is current. See
// docs/controllers.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/controller/consensus_store.h"
#include "cluster/member/join.h"

namespace wutong::cluster {

enum class VoterState : uint8_t {
  kNotController,
  kJoining,   // It has no data, or that of a learner.
  kUnproven,  // It has data that may be old, and does not run.
  kStarting,  // It runs and votes, but has not been part of a quorum yet.
  kVoting,
};

struct VoterReport {
  static constexpr size_t kBaseFieldCount = 5;

  std::string name;
  Address address;
  VoterState state = VoterState::kNotController;
  // Of the node's latest map; while it is kUnproven, of the map that was saved with its data. Both
  // are 0 without a map.
  uint64_t cluster_id = 0;
  Epoch epoch = 0;
  // When each controller last joined, by name, according to that map.
  std::map<std::string, Epoch> join_epochs;
  std::string store_id;  // This and the next two are as in ConsensusMember.
  uint32_t member_count = 0;
  std::vector<std::string> member_names;
  bool has_incarnation = false;
  bool has_lease = false;

  bool IsRunning() const { return state == VoterState::kStarting || state == VoterState::kVoting; }
  bool HasData() const { return IsRunning() || state == VoterState::kUnproven; }
};

// Every node answers it, whether or not it has joined.
struct VoterReportRequest {
  static constexpr rpc::MethodId kMethod = 12;
  using Response = VoterReport;

  // Informs a receiver that does not know the sender's new address.
  std::optional<VoterReport> sender;
};

// Returns the reports of the nodes that answer within a second. `refusing_addresses` is optional,
// and receives those of the nodes that do not know this node's key.
Task<std::vector<VoterReport>> CollectVoterReports(
    rpc::RpcEndpoint& rpc, std::vector<Address> addresses, VoterReportRequest request = {},
    std::vector<Address>* refusing_addresses = nullptr);

// Whether the unproven member `name` may start. `saved_map` and `member_count` describe the cluster
// as of its data. `reports` has at most one entry for each other node. `stored_map` is
// optional, and is the earliest map that the running members have in their stores.
bool MayVoteWithSavedData(const std::string& name, const ClusterMap& saved_map, size_t member_count,
                          const std::vector<VoterReport>& reports,
                          const ClusterMap* stored_map = nullptr);

// Returns `name` and the nodes without a report if they could have had a quorum and written a group
// by themselves, before the disk of `name` was rolled back. Otherwise returns none. The parameters
// are as above.
std::vector<std::string> ListUnverifiedNodes(const std::string& name, const ClusterMap& saved_map,
                                             size_t member_count,
                                             const std::vector<VoterReport>& reports,
                                             const ClusterMap* stored_map = nullptr);

// Whether the member `name` may start without a quorum if other members have recorded its stop.
// They may have been cut off while it ran again, before its disk was rolled back. So the nodes must
// show that no write can have been acknowledged in such a run.
bool IsStopRecordSufficient(const std::string& name, const ClusterMap& saved_map,
                            const std::vector<VoterReport>& reports);

// Whether `stored_map`, as in MayVoteWithSavedData, has a join of node `name` by `process`, which
// is this one. Every running member has then applied all that was committed before this process
// started, so a stop record that it still has proves as much as one that a quorum returns.
bool HasStoredJoinOfProcess(const std::string& name, ProcessToken process,
                            const ClusterMap& saved_map, const ClusterMap* stored_map);

// This machine's member of the consensus store.
class ConsensusMember {
 public:
  virtual ~ConsensusMember() = default;

  virtual VoterState GetState() const = 0;
  // The number of voting members when this one last saw a quorum; 0 if it never did.
  virtual size_t GetMemberCount() const = 0;
  // The names of all members at that time; empty if that was before the start of this process.
  virtual std::vector<std::string> ListMemberNames() const = 0;
  // Identifies the store in which this member last voted. Empty if that is unknown.
  virtual std::string GetStoreId() const = 0;
  // Passes the controllers of the map on the node's data disks, or none if they have no map.
  virtual void SetDiskControllers(const std::vector<Address>& addresses) = 0;
  // Returns the entries under `prefix` of each other member that runs, with or without a quorum.
  virtual Task<std::vector<std::vector<ConsensusEntry>>> ReadOtherMembers(
      std::string prefix) const = 0;
  // Starts an unproven member with its data.
  virtual void TrustData() = 0;
  // Tells an unproven member whether IsStopRecordSufficient or HasStoredJoinOfProcess holds.
  virtual void SetStopRecordSufficient(bool is_sufficient) = 0;
};

// Answers VoterReportRequest, and starts `member` once the reports of other nodes allow it.
class VoterAdmission {
 public:
  struct Sources {
    MapStorage& map_storage;
    std::function<Membership*()> find_membership;
    std::function<std::vector<Address>()> list_controllers;
    std::function<Task<std::vector<Address>>()> wait_for_disk_controllers;
    // Receives the address that each unproven member states in its request.
    std::function<void(const Address&)> on_member_address;
    // Receives the value for JoinOptions::unverified_nodes.
    std::vector<std::string>& unverified_nodes;
    ProcessToken process = ProcessToken::kNone;  // Of this process.
  };

  // `member` is null unless the node is a controller. The arguments must outlive this object.
  VoterAdmission(EventLoop& loop, rpc::RpcEndpoint& rpc, std::string name, ConsensusMember* member,
                 Sources sources);

 private:
  Task<> Run();
  Task<> LoadDiskControllers();
  bool MayStoreHaveGrown(const ClusterMap& saved_map,
                         const std::vector<VoterReport>& reports) const;
  const ClusterMap* FindInstalledMap() const;
  Task<> CheckSavedData(const ClusterMap& saved_map);
  Task<Result<VoterReport>> HandleRequest(rpc::CallHeader header, VoterReportRequest request);
  void RecordMap(const ClusterMap& map);

  rpc::RpcEndpoint& rpc_;
  ConsensusMember* member_;
  Sources sources_;
  VoterReport own_report_;
  std::map<std::string, VoterReport> received_reports_;  // By name, since the last check.
  std::optional<std::vector<Address>> disk_controllers_;
  bool is_key_refused_ = false;   // In the last check.
  bool has_stored_join_ = false;  // HasStoredJoinOfProcess, in the last check.
  TaskScope scope_;
  std::shared_ptr<void> registration_;
};

}  // namespace wutong::cluster
