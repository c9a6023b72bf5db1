#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

namespace wutong::cluster {

// Makes the nodes on this thread select the modes and delays of a cluster of `min_node_count`
// nodes, so that a small simulation reaches them. Only tests construct it.
class ScopedClusterScale {
 public:
  explicit ScopedClusterScale(size_t min_node_count)
      : outer_node_count_(std::exchange(min_node_count_, min_node_count)) {}
  ScopedClusterScale(const ScopedClusterScale&) = delete;
  ~ScopedClusterScale() { min_node_count_ = outer_node_count_; }

  static size_t GetMinNodeCount() { return min_node_count_; }

 private:
  static inline thread_local size_t min_node_count_ = 0;
  size_t outer_node_count_;
};

// Returns `node_count`, except in a ScopedClusterScale. Every threshold that enables a mode for
// large clusters is compared with this value.
inline size_t ScaleNodeCount(size_t node_count) {
  return std::max(node_count, ScopedClusterScale::GetMinNodeCount());
}

}  // namespace wutong::cluster
