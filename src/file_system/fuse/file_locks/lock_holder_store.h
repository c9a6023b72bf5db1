#pragma once

#include <map>

#include "fuse/process_inspector.h"

namespace wutong::fuse {

// The next release reads these after an upgrade without a reboot, so the layout must not change.
struct LockHolderRecord {
  static constexpr uint64_t kInheritableBit = 1;
  static constexpr uint64_t kOnlyFlockBit = 2;  // The holder has taken no byte-range lock.
  // The access mode of the description. Earlier releases set neither.
  static constexpr uint64_t kReadableBit = 4;
  static constexpr uint64_t kWritableBit = 8;
  static constexpr uint64_t kGatewayBit = 16;  // Independent of the others.

  // The processes that are known to have had the open file description `handle`.
  FileUsers GetUsers(std::optional<fs::HandleId> handle) const {
    return {.file = file,
            .process_ids = {locker_id, opener_id},
            // While the mount lasts, the holder's FLUSH ends a lock that is not inheritable.
            .may_be_inherited = handle || flags != 0,
            .handle = handle,
            .is_readable = (flags & kReadableBit) != 0,
            .is_writable = (flags & kWritableBit) != 0,
            .is_gateway = IsOfGateway()};
  }
  bool IsOfGateway() const { return (flags & kGatewayBit) != 0; }

  fs::InodeNumber inode = 0;  // 0 in a free slot.
  FileIdentity file;
  ThreadId locker_id = ThreadId::kInvisible;
  ThreadId opener_id = ThreadId::kInvisible;  // `flock 9` in a shell exits once it has the lock.
  // The bits above if the lock is known to belong to its open file description, and otherwise 0.
  uint64_t flags = 0;
};

// The holders of exclusive file locks, in memory that the node's next mount reads.
class LockHolderStore {
 public:
  virtual ~LockHolderStore() = default;

  // By slot.
  virtual std::map<size_t, LockHolderRecord> ListRecords() const = 0;
  // Grows until it has `count` free slots.
  virtual Result<> ReserveSlots(size_t count) = 0;
  // Requires a free slot.
  virtual size_t AllocateSlot() = 0;
  virtual void StoreRecord(size_t slot, const LockHolderRecord& record) = 0;
  virtual const LockHolderRecord& GetRecord(size_t slot) const = 0;
  virtual void FreeSlot(size_t slot) = 0;
};

}  // namespace wutong::fuse
