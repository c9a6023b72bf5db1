#pragma once

#include "fuse/file_locks/lock_holder_store.h"

namespace wutong::fuse {

// Keeps the records in a map that outlives it, as the real store's file does.
class ModelLockHolderStore final : public LockHolderStore {
 public:
  using Records = std::map<size_t, LockHolderRecord>;

  explicit ModelLockHolderStore(Records& records) : records_(records) {}

  Records ListRecords() const override { return records_; }
  Result<> ReserveSlots(size_t /*count*/) override { return {}; }
  size_t AllocateSlot() override {
    size_t slot = 0;
    while (!records_.try_emplace(slot).second) ++slot;
    return slot;
  }
  void StoreRecord(size_t slot, const LockHolderRecord& record) override {
    records_.at(slot) = record;
  }
  const LockHolderRecord& GetRecord(size_t slot) const override { return records_.at(slot); }
  void FreeSlot(size_t slot) override { records_.erase(slot); }

 private:
  Records& records_;
};

}  // namespace wutong::fuse
