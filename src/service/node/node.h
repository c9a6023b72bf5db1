#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/controller/controller.h"
#include "cluster/member/join.h"
#include "fs/node_file_system.h"
#include "fs/restart/history_position.h"
#include "fsck/check_service.h"
#include "lock/lock_master.h"
#include "node/disk_manager.h"
#include "node/memory_budget.h"
#include "runtime/network.h"

namespace wutong::node {

// What a node runs on, real or simulated. All of it must outlive the node.
struct NodeEnvironment {
  EventLoop& loop;
  Network& network;
  DiskOpener open_disk;
  cluster::ConsensusStore* consensus_store = nullptr;  // Null unless the node is a controller.
  cluster::MapStorage* map_storage = nullptr;          // Optional.
  // Optional. Survives the loss of `map_storage`, as the configuration does.
  cluster::MapStorage* configuration_storage = nullptr;
  std::function<void(const std::vector<Address>&)> on_controllers_changed;  // Optional.
  std::function<bool()> is_voting;                                          // As in JoinOptions.
  std::function<bool()> has_broken_voter_link;                              // As in JoinOptions.
  std::function<Duration()> get_paused_time;                                // As in JoinOptions.
  const std::vector<std::string>* unverified_nodes = nullptr;               // As in JoinOptions.
  // The simulation observes the calls of each store and block client through these.
  StoreWrapper wrap_store;  // Optional.
  std::function<std::unique_ptr<block::BlockClient>(cluster::Membership&)> create_block_client =
      block::CreateBlockClient;
};

struct NodeOptions {
  std::string name;
  std::string failure_domain;  // Empty means `name`.
  Address address;
  bool is_ephemeral = false;  // As in NodeRecord.
  // Where to look for a controller, in addition to those that the node has seen in the map.
  std::vector<Address> controllers;
  rpc::Authenticator* authenticator = nullptr;  // As in CreateRpcEndpoint.
  uint64_t cluster_id = 0;
  bool connects_in_advance = false;     // As in JoinOptions.
  std::vector<std::string> disk_paths;  // The disks with which it starts.
  uint64_t new_disk_bytes = 0;          // The size of each that has to be created.

  // Divided by DivideMemoryBudget, which replaces the budget in `file_system`.
  size_t memory_budget_bytes = 64 * kMiB;
  std::optional<MemoryBudget> memory_division;         // If set, replaces that division; for tests.
  uint64_t journal_bytes = 0;                          // As in StoreOptions.
  std::shared_ptr<store::Format1Index> format1_index;  // Likewise.
  cluster::ControllerOptions controller;
  block::BlockServerOptions block_server;
  fs::FileSystemOptions file_system;
};

// The components of one incarnation.
struct IncarnationComponents {
  std::unique_ptr<cluster::Membership> membership;
  std::unique_ptr<block::BlockServer> block_server;
  std::unique_ptr<block::BlockClient> block_client;
  std::unique_ptr<lock::LockMaster> lock_master;
  std::unique_ptr<wal::WriteAheadLog> log;
  std::unique_ptr<fsck::CheckService> check_service;
};

// Every role of one process. It opens its disks and joins the cluster; whenever it is fenced, it
// rebuilds its components and joins again, under the same file system object. Destroying it is
// equivalent to a process crash; cancel all calls to it and to its file system first.
class Node {
 public:
  // A hung system disk delays a rejoin or a stop by this much.
  static constexpr Duration kSealTimeout = 5s;

  // Fails if it cannot listen. Everything else happens in the background.
  static Result<std::unique_ptr<Node>> Start(NodeEnvironment environment, NodeOptions options);
  ~Node();

  // Returns the reason if the node cannot continue: a new disk or its join was refused.
  Task<Error> WaitForFailure();
  void RecordFailure(Error error);
  // Whether the node has joined and its file system has read the root directory. Stays true.
  bool IsReady() const { return is_ready_; }
  // Call before the loop runs, if the kernel has inodes from the node's previous process. The first
  // join then fails as a rejoin does if the cluster was restored to a state before that process.
  void ContinueHistory(fs::HistoryPosition position);
  // Until the first join, this returns the argument of ContinueHistory.
  fs::HistoryPosition GetHistoryPosition() const;
  // That of the latest map; see cluster::GroupRecord. Call it after the root directory was read.
  uint32_t GetHandleGeneration() const;
  // Makes all buffered data durable. Stalls through faults. See NodeFileSystem::Synchronize.
  Task<Result<>> Synchronize(bool is_final = false);
  // For a disconnected mount: also waits for its closes, and fails if one of them drops writes.
  Task<Result<>> SynchronizeClosingFiles();
  // Returns whether the node may leave: the controller has granted that, or none has answered for
  // 10 s, so that this node serves nothing. It then counts as leaving until CancelDeparture.
  Task<bool> RequestDeparture(cluster::DepartureKind kind);
  void CancelDeparture() { --departure_count_; }
  // Makes all data durable and leaves the cluster permanently, so that no peer waits for a lease to
  // expire. Stalls through faults. No kernel may cache anything from this node.
  Task<> Leave(bool waits_for_replicas);
  // Ends the incarnation permanently, without any peer, and saves the disks' seals. Peers then
  // replay the log, but a merge can rely on these disks alone. For when Leave does not finish.
  Task<> SealDisks();

  // Its calls stall while the node has no incarnation.
  fs::NodeFileSystem& GetFileSystem() { return *file_system_; }
  rpc::RpcEndpoint& GetRpcEndpoint() { return *rpc_; }
  const NodeOptions& GetOptions() const { return options_; }
  // Those of the latest map that this node has seen, then the configured ones.
  std::vector<Address> GetControllers() const;
  // Returns those of the map on the data disks, once these have been opened.
  Task<std::vector<Address>> WaitForDiskControllers();
  bool IsActiveController() const { return controller_ && controller_->IsActive(); }
  DiskManager& GetDiskManager() { return disk_manager_; }
  // Null between incarnations. A task that keeps the result across a suspension must run in the
  // membership's scope.
  IncarnationComponents* GetIncarnation() { return incarnation_.get(); }

  // Runs the Task<Result<T>> that `start(components)` returns in the current incarnation's scope.
  // Fails with kUnavailable if there is no incarnation, or if it ends first.
  template <typename T, typename Start>
  Task<Result<T>> RunInIncarnation(Start start) {
    struct State {
      std::optional<Result<T>> result;
      Event ended;
    };
    if (!incarnation_) co_return MakeError(ErrorCode::kUnavailable, "the node is not a member");
    const auto state = std::make_shared<State>();
    // The deleter runs when the task completes, and also when it is cancelled.
    std::shared_ptr<State> guard(state.get(), [state](State*) { state->ended.Set(); });
    incarnation_->membership->GetScope().Spawn(
        [](Start start, IncarnationComponents& components, std::shared_ptr<State> guard) -> Task<> {
          guard->result = co_await start(components);
        }(std::move(start), *incarnation_, std::move(guard)));
    co_await state->ended.Wait();
    if (!state->result) co_return MakeError(ErrorCode::kUnavailable, "the node was fenced");
    co_return std::move(*state->result);
  }

 private:
  Node(NodeEnvironment environment, NodeOptions options, std::unique_ptr<rpc::RpcEndpoint> rpc);

  Task<> RunAndRecordFailure();
  Task<> DetectReadiness();
  Task<Result<>> Run();

  cluster::JoinOptions MakeJoinOptions();
  void BeginIncarnation(std::unique_ptr<cluster::Membership> membership);
  void EndIncarnation();
  Task<> LoadControllers();
  Task<> LoadPeersFromDisks();
  Task<> LoadPreviousPosition();
  Task<> SaveControllers(cluster::MapStorage* storage, std::string name);
  Task<> TrackControllers(cluster::Membership& membership);

  NodeEnvironment environment_;
  const NodeOptions options_;
  const MemoryBudget budget_;
  std::unique_ptr<rpc::RpcEndpoint> rpc_;
  std::unique_ptr<cluster::Controller> controller_;
  DiskManager disk_manager_;
  std::unique_ptr<fs::NodeFileSystem> file_system_;
  std::unique_ptr<IncarnationComponents> incarnation_;

  std::vector<Address> map_controllers_;
  std::optional<std::vector<Address>> disk_controllers_;
  std::shared_ptr<const cluster::ClusterMap>
      previous_map_;  // From a fence until the next join starts.
  fs::HistoryPosition previous_position_;
  uint32_t previous_handle_generation_ = 0;
  bool continues_history_ = false;
  bool is_ready_ = false;
  int departure_count_ = 0;  // Those that are requested or granted.
  bool is_leaving_ = false;
  bool is_sealing_ = false;
  std::optional<Error> failure_;
  Condition state_changed_;
  TaskScope scope_;
};

}  // namespace wutong::node
