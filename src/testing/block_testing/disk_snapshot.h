#pragma once

#include "cluster_testing/simulated_cluster.h"
#include "store/index.h"

namespace wutong::block {

// Everything that a node keeps across restarts. The default is an empty disk.
struct DiskSnapshot {
  // The process that used `disk` must have ended.
  void Restore(sim_runtime::SimulatedDisk& disk,
               std::shared_ptr<store::MemoryIndexState>& index_state,
               cluster::MemoryMapStorage& storage) && {
    disk.RestoreImage(std::move(image));
    index_state = std::make_shared<store::MemoryIndexState>(std::move(index));
    storage = std::move(map_storage);
  }

  sim_runtime::SimulatedDisk::Image image;
  store::MemoryIndexState index;
  cluster::MemoryMapStorage map_storage;
};

}  // namespace wutong::block
