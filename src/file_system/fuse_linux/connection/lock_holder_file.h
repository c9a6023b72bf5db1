#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "fuse/file_locks/lock_holder_store.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

// The holders of exclusive file locks, in a mapped file that the node's next mount reads. It has to
// survive this process but not the machine, so it is never synchronized.
class LockHolderFile final : public LockHolderStore {
 public:
  static Result<std::unique_ptr<LockHolderFile>> Open(const std::filesystem::path& path);
  LockHolderFile(const LockHolderFile&) = delete;
  ~LockHolderFile() override;

  std::map<size_t, LockHolderRecord> ListRecords() const override;
  Result<> ReserveSlots(size_t count) override;
  size_t AllocateSlot() override;
  void StoreRecord(size_t slot, const LockHolderRecord& record) override {
    records_[slot] = record;
  }
  const LockHolderRecord& GetRecord(size_t slot) const override { return records_[slot]; }
  void FreeSlot(size_t slot) override;

 private:
  LockHolderFile() = default;

  std::filesystem::path path_;
  real_runtime::OwnedDescriptor descriptor_;
  LockHolderRecord* records_ = nullptr;
  size_t slot_count_ = 0;
  std::vector<size_t> free_slots_;
};

}  // namespace wutong::fuse
