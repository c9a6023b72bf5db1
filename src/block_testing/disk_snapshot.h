#pragma once

#include "cluster_testing/simulated_cluster.h"
#include "store/index.h"

namespace wutong {

// Everything that a node keeps across restarts. The default is an empty disk.
struct DiskSnapshot {
  // The process that used `disk` must have ended.
  void Restore(SimulatedDisk& disk, std::shared_ptr<MemoryIndexState>& index_state,
               MemoryMapStorage& storage) && {
    disk.RestoreImage(std::move(image));
    index_state = std::make_shared<MemoryIndexState>(std::move(index));
    storage = std::move(map_storage);
  }

  SimulatedDisk::Image image;
  MemoryIndexState index;
  MemoryMapStorage map_storage;
};

}  // namespace wutong
