#pragma once

#include <atomic>
#include <optional>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

// The generation of a connection's inodes, which each file handle contains. A restored cluster
// issues inode numbers again, and its mounts have another generation, so the kernel refuses the
// earlier handles. A reply with a second generation would invalidate the kernel's inode, so the
// connection keeps the one of its first entry. Any thread may read it, and zeroed memory has none.
class HandleGeneration {
 public:
  std::optional<uint32_t> GetValue() const {
    const uint64_t encoded_value = encoded_value_;
    return encoded_value == 0 ? std::nullopt : std::optional<uint32_t>(encoded_value - 1);
  }
  void SetValue(uint32_t value) { encoded_value_ = uint64_t{value} + 1; }

  // The kernel creates the root itself, with generation 0.
  uint32_t GetForNode(FuseNodeId node) const {
    return node == FuseNodeId{fs::kRootInode} ? 0 : GetValue().value_or(0);
  }

 private:
  std::atomic<uint64_t> encoded_value_;
};

}  // namespace wutong::fuse
