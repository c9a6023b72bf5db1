#pragma once

#include <fmt/format.h>

#include "block/local_replicas.h"
#include "block/replica_comparison.h"
#include "block_testing/block_cluster.h"
#include "block_testing/intercepted_store.h"
#include "cluster/member/operator_client.h"

namespace wutong::block {

// A cluster of storage nodes, followed by one diskless client node and separate controllers, with
// synchronous block operations. The helpers run on the client node unless they take an index.
class BlockScenario : public BlockCluster {
 public:
  explicit BlockScenario(size_t storage_node_count = 4,
                         cluster::SimulatedClusterOptions options = {})
      : BlockCluster(AddClientNode(options, storage_node_count)), client_(storage_node_count) {
    wrap_store = [this](size_t index, std::unique_ptr<store::BlockStore> store) {
      return std::make_unique<InterceptedStore>(std::move(store), GetHooks(index));
    };
  }
  // The stores refer to `hooks_`.
  ~BlockScenario() override {
    for (size_t index = 0; index < GetNodeCount(); ++index) Kill(index);
  }

  InterceptedStore::Hooks& GetHooks(size_t index) { return hooks_[index]; }

  // Starts the cluster, and selects a home group of node 0 as the default group.
  void StartHealthy() {
    CHECK(StartAll() && WaitUntilHealthy());
    group_ = FindHomeGroup(0);
    second_ = ListReplicaIndexes(group_).at(1);
  }

  size_t GetClientIndex() const { return client_; }
  GroupId GetGroup() const { return group_; }
  // The node of the default group's second replica, when the cluster started.
  size_t GetSecondIndex() const { return second_; }
  BlockNumber GetNumber(uint64_t index) const { return MakeBlockNumber(group_, index); }
  Version IssueVersion() { return GetMembership(client_).GetVersionClock().IssueVersion(); }
  Block MakeTextBlock(uint64_t index, std::string_view text) {
    return MakeBlock(GetNumber(index), IssueVersion(), Buffer::CopyFrom(text));
  }

  void WriteBlocks(std::vector<Block> blocks) {
    const Result<Epoch> result = RunTask(client_, GetClient(client_).Write(std::move(blocks)));
    if (!result) AbortWithMessage(result.error().message);
  }
  void WriteText(uint64_t index, std::string_view text) {
    WriteBlocks({MakeTextBlock(index, text)});
  }
  void DiscardBlocks(uint64_t index, uint64_t count = 1) {
    WriteBlocks({MakeTombstone({GetNumber(index), count}, IssueVersion())});
  }
  Result<Block> ReadBlock(uint64_t index) {
    return RunTask(client_, GetClient(client_).Read({GetNumber(index)}));
  }
  // These return "" for an absent block.
  std::string ReadText(uint64_t index) { return ExtractText(ReadBlock(index)); }
  std::string ReadStoredText(size_t node_index, uint64_t index) {
    return ExtractText(RunTask(node_index, GetStore(node_index).Read({GetNumber(index)})));
  }

  // Sends `request` from the client to one node, bypassing the block client.
  template <typename Request>
  auto CallNode(size_t node_index, Request request) {
    const NodeId node = GetMembership(node_index).GetNodeId();
    return RunTask(client_, GetMembership(client_).Call(node, std::move(request)));
  }

  // Kills a ready node, and waits until it is fenced.
  void KillAndFence(size_t index) {
    const Incarnation incarnation = GetMembership(index).GetIncarnation();
    Kill(index);
    CHECK(WaitUntil([&] { return !GetMembership(client_).GetMap().IsLive(incarnation); }));
  }
  void LosePowerOfStorageNodes() {
    for (size_t index = 0; index < client_; ++index) LosePower(index);
  }
  // Afterwards, no substitute lists or copies anything of the group.
  void WaitForCopyOfRecentWrites() {
    CHECK(WaitUntil([this] {
      return std::ranges::none_of(GetLatestMap().groups[GetGroup()].write_set,
                                  &cluster::Replica::NeedsRecentWrites);
    }));
  }

  void StartStorageNodesExcept(size_t absent_index) {
    for (size_t index = 0; index < client_; ++index) {
      if (index != absent_index) Start(index);
    }
  }

  void PartitionFromControllers(size_t index) {
    for (size_t other = 0; other < GetNodeCount(); ++other) {
      if (GetNode(other).controller) GetSimulator().Partition(GetMachine(index), GetMachine(other));
    }
  }
  Result<> RequestDrain(size_t index, bool is_draining = true) {
    return RequestChange(cluster::DrainNode{GetMachine(index).GetName(), is_draining});
  }
  // The request comes from a controller's machine, which no test partitions from the others.
  Result<> RequestChange(const cluster::OperatorChange& change) {
    return RunTask(client_ + 1, cluster::RequestOperatorChange(*GetNode(client_ + 1).rpc,
                                                               GetControllerAddresses(), change));
  }
  // Starts every node that is down, and waits until each group is on its assigned nodes.
  void RestartAndSettle() {
    CHECK(StartAll());
    if (!WaitUntilHealthy(10min) ||
        !WaitUntil([this] { return DescribeUnsettledGroup().empty(); }, 10min)) {
      AbortWithMessage(fmt::format("seed {}: the cluster did not settle: {}",
                                   GetSimulator().GetSeed(), DescribeUnsettledGroup()));
    }
    CHECK(WaitUntilHealthy());
  }

  // The descriptions of the differences between the complete replicas of all groups.
  std::vector<std::string> ListDifferences() {
    std::vector<std::string> descriptions;
    for (size_t group = 0; group < GetLatestMap().groups.size(); ++group) {
      const auto comparison = RunTask(
          client_,
          CompareReplicas(GetMembership(client_), GetClient(client_), GetGroupRange(group), true));
      if (!comparison) AbortWithMessage(comparison.error().message);
      for (const ReplicaDifference& difference : comparison->differences) {
        descriptions.push_back(difference.description);
      }
    }
    return descriptions;
  }

 private:
  static cluster::SimulatedClusterOptions AddClientNode(cluster::SimulatedClusterOptions options,
                                                        size_t storage_node_count) {
    options.node_count = storage_node_count + 1;
    options.diskless_node_count = 1;
    options.has_separate_controllers = true;
    return options;
  }
  // Returns "" if every group is complete on its assigned nodes.
  std::string DescribeUnsettledGroup() {
    for (const cluster::GroupRecord& group : GetLatestMap().groups) {
      if (std::ranges::is_permutation(group.write_set, group.assigned_disks, {},
                                      &cluster::Replica::disk) &&
          group.GetPrimary() == group.home_node &&
          group.CountCompleteReplicas() == group.write_set.size()) {
        continue;
      }
      std::string description =
          fmt::format("group {} is assigned to disks {}; its write set has",
                      &group - GetLatestMap().groups.data(), fmt::join(group.assigned_disks, ","));
      for (const cluster::Replica& replica : group.write_set) {
        description += fmt::format(" (disk={} is_complete={} role={})", replica.disk,
                                   replica.is_complete, std::to_underlying(replica.role));
      }
      return description;
    }
    return "";
  }
  static std::string ExtractText(const Result<Block>& block) {
    if (!block) AbortWithMessage(block.error().message);
    return std::string(block->data.GetView());
  }

  std::map<size_t, InterceptedStore::Hooks> hooks_;
  size_t client_;
  GroupId group_ = 0;
  size_t second_ = 0;
};

}  // namespace wutong::block
