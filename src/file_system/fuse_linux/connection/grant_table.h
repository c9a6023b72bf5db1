#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "fuse/policy/inode_table.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

// The kernel inodes whose attributes may have a timeout, in memory that the node writes and its
// watchdog process reads.
class GrantTable {
 public:
  static Result<std::unique_ptr<GrantTable>> Create();
  // `descriptor` is the GetDescriptor of a table in another process.
  static Result<std::unique_ptr<GrantTable>> Attach(real_runtime::OwnedDescriptor descriptor);
  GrantTable(const GrantTable&) = delete;
  ~GrantTable();

  GrantSlot AddGrant(FuseNodeId node);
  void RemoveGrant(GrantSlot slot);
  std::vector<FuseNodeId> ListGrants() const;
  int GetDescriptor() const { return descriptor_.Get(); }
  // The table stays usable, but no further process can attach it.
  void CloseDescriptor() { descriptor_ = real_runtime::OwnedDescriptor(); }

 private:
  struct Memory;

  GrantTable(real_runtime::OwnedDescriptor descriptor, Memory* memory)
      : descriptor_(std::move(descriptor)), memory_(memory) {}

  real_runtime::OwnedDescriptor descriptor_;
  Memory* memory_;
  std::vector<GrantSlot> free_slots_;
};

}  // namespace wutong::fuse
