#pragma once

#include <cstddef>

namespace wutong::node {

// The division of a node's one memory budget among its layers.
struct MemoryBudget {
  size_t index_bytes = 0;
  size_t store_bytes = 0;
  size_t metadata_cache_bytes = 0;
  size_t lock_master_bytes = 0;
  size_t log_bytes = 0;
  size_t file_system_bytes = 0;
};

// With a disk, the parts add up to `total_bytes`. Without one, the file system also gets the
// servers' shares.
constexpr MemoryBudget DivideMemoryBudget(size_t total_bytes, bool has_disk) {
  const size_t sixteenth = total_bytes / 16;
  MemoryBudget budget{.log_bytes = 2 * sixteenth};

  budget.index_bytes = 2 * sixteenth;
  budget.store_bytes = 3 * sixteenth;
  budget.metadata_cache_bytes = sixteenth / 2;
  budget.lock_master_bytes = 2 * sixteenth;
  budget.file_system_bytes = total_bytes - budget.log_bytes;
  if (has_disk) {
    budget.file_system_bytes -= budget.index_bytes + budget.store_bytes + budget.lock_master_bytes +
                                budget.metadata_cache_bytes;
  }
  return budget;
}

}  // namespace wutong::node
