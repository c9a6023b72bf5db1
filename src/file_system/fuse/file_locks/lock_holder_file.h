#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "fs/file_system.h"
#include "fuse_linux/procfs/process_files.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

// The next release reads these after an upgrade without a reboot, so the layout must not change.
struct LockHolderRecord {
  static constexpr uint64_t kInheritableBit = 1;
  static constexpr uint64_t kOnlyFlockBit = 2;  // The holder has taken no byte-range lock.

  fs::InodeNumber inode = 0;  // 0 in a free slot.
  FileIdentity file;
  ThreadId locker_id = ThreadId::kInvisible;
  ThreadId opener_id = ThreadId::kInvisible;  // `flock 9` in a shell exits once it has the lock.
  // Not 0 if the lock is known to belong to its open file description. Has the bits above.
  uint64_t is_inheritable = 0;
};

// The holders of exclusive file locks, in a mapped file that the node's next mount reads. It has to
// survive this process but not the machine, so it is never synchronized.
class LockHolderFile {
 public:
  static Result<std::unique_ptr<LockHolderFile>> Open(const std::filesystem::path& path);
  LockHolderFile(const LockHolderFile&) = delete;
  ~LockHolderFile();

  // By slot.
  std::map<size_t, LockHolderRecord> ListRecords() const;
  // Extends the file until it has `count` free slots.
  Result<> ReserveSlots(size_t count);
  // Requires a free slot.
  size_t AllocateSlot();
  void StoreRecord(size_t slot, const LockHolderRecord& record) { records_[slot] = record; }
  const LockHolderRecord& GetRecord(size_t slot) const { return records_[slot]; }
  void FreeSlot(size_t slot);

 private:
  LockHolderFile() = default;

  std::filesystem::path path_;
  real_runtime::OwnedDescriptor descriptor_;
  LockHolderRecord* records_ = nullptr;
  size_t slot_count_ = 0;
  std::vector<size_t> free_slots_;
};

}  // namespace wutong::fuse
