// A simulated cluster whose nodes also run the production store, block server and block client:
//
//   BlockCluster cluster({.seed = seed, .node_count = 4});
//   cluster.start_upper_layers = [](BlockNode& node) {
//     return std::make_shared<MyComponents>(node.membership, *node.client);
//   };
//   ASSERT_TRUE(cluster.StartAll());
//   cluster.RunTask(0, cluster.GetUpperLayers<MyComponents>(0).DoWork());
#pragma once

#include "block/block_client.h"
#include "block/block_server.h"
#include "block_testing/disk_snapshot.h"
#include "store/open_store.h"

namespace wutong::block {

// The components of one incarnation.
struct BlockNode {
  size_t index = 0;
  cluster::Membership& membership;
  std::unique_ptr<BlockServer> server;  // Null on a node without a disk.
  std::unique_ptr<BlockClient> client;
  std::shared_ptr<void> upper_layers;
};

class BlockCluster : public cluster::SimulatedCluster {
 public:
  explicit BlockCluster(cluster::SimulatedClusterOptions options = {});

  // These apply to the processes that start later.
  uint64_t disk_bytes = kGiB;
  sim_runtime::SimulatedDiskOptions disk_options;
  store::StoreOptions store_options{.journal_bytes = 4 * kMiB};
  BlockServerOptions server_options;
  // May wrap the store of node `index`, before its block server uses it.
  std::function<std::unique_ptr<store::BlockStore>(size_t index,
                                                   std::unique_ptr<store::BlockStore>)>
      wrap_store;
  // Runs after each join. The result is destroyed before the block client and server.
  std::function<std::shared_ptr<void>(BlockNode&)> start_upper_layers;

  // These require IsReady(index).
  BlockClient& GetClient(size_t index) { return *GetComponents<BlockNode>(index).client; }
  BlockServer& GetServer(size_t index) { return *GetComponents<BlockNode>(index).server; }
  store::BlockStore& GetStore(size_t index);
  template <typename T>
  T& GetUpperLayers(size_t index) {
    return *static_cast<T*>(GetComponents<BlockNode>(index).upper_layers.get());
  }

  // These require that the node has been started before. RestoreDisk requires that it is down.
  DiskSnapshot CopyDisk(size_t index);
  void RestoreDisk(size_t index, DiskSnapshot snapshot);

 private:
  Task<std::shared_ptr<void>> OpenStore(cluster::SimulatedNode& node);
};

}  // namespace wutong::block
