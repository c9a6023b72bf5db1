#pragma once

#include "cluster_testing/simulated_cluster.h"

namespace wutong::block {

// Everything that a node keeps across restarts. The default is an empty disk.
struct DiskSnapshot {
  // The process that used `disk` must have ended.
  void Restore(sim_runtime::SimulatedDisk& disk, cluster::MemoryMapStorage& storage) && {
    disk.RestoreImage(std::move(image));
    storage = std::move(map_storage);
  }

  sim_runtime::SimulatedDisk::Image image;
  cluster::MemoryMapStorage map_storage;
};

}  // namespace wutong::block
