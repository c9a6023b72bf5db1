#include "block_testing/block_cluster.h"

#include "block/block_disk.h"

namespace wutong::block {

BlockCluster::BlockCluster(cluster::SimulatedClusterOptions options)
    : cluster::SimulatedCluster(options) {
  start_process = [this](cluster::SimulatedNode& node) { return OpenStore(node); };
  start_incarnation = [this](cluster::SimulatedNode& node) {
    auto components = std::make_shared<BlockNode>(BlockNode{node.index, *node.membership});
    if (node.process_objects) {
      components->server = CreateBlockServer(*node.membership, *node.disks, server_options);
    }
    components->client = CreateBlockClient(*node.membership);
    if (start_upper_layers) components->upper_layers = start_upper_layers(*components);
    return components;
  };
}

Task<std::shared_ptr<void>> BlockCluster::OpenStore(cluster::SimulatedNode& node) {
  if (!node.disk) co_return nullptr;
  if (node.machine.GetDiskCount() == 0) node.machine.AddDisk(disk_bytes, disk_options);
  auto opened = co_await store::OpenBlockStore(node.machine, node.machine.GetDisk(), store_options);
  if (!opened) AbortWithMessage(node.machine.GetName() + ": " + opened.error().message);
  const std::shared_ptr<store::BlockStore> store =
      wrap_store ? wrap_store(node.index, *std::move(opened)) : *std::move(opened);
  CHECK(node.disks->SetDisk("disk", std::make_shared<block::BlockDisk>(store)));
  co_return store;
}

store::BlockStore& BlockCluster::GetStore(size_t index) {
  CHECK(GetNode(index).process_objects);
  return *static_cast<store::BlockStore*>(GetNode(index).process_objects.get());
}

DiskSnapshot BlockCluster::CopyDisk(size_t index) {
  return {GetMachine(index).GetDisk().CopyImage(), GetNode(index).map_storage};
}

void BlockCluster::RestoreDisk(size_t index, DiskSnapshot snapshot) {
  CHECK(!GetNode(index).rpc);
  std::move(snapshot).Restore(GetMachine(index).GetDisk(), GetNode(index).map_storage);
}

}  // namespace wutong::block
