#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "base/result.h"
#include "fs/file_system.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

// The replies with an attribute timeout that the kernel may not have applied, in memory that the
// node writes and its watchdog process reads.
class ReplyTable {
 public:
  struct Slot {
    std::atomic<uint32_t> thread_id;  // 0 if the slot is free.
    std::atomic<fs::InodeNumber> inode;
  };
  struct SlotReleaser {
    void operator()(Slot* slot) const;
    ReplyTable* table;
  };
  using SlotHandle = std::unique_ptr<Slot, SlotReleaser>;

  static Result<std::unique_ptr<ReplyTable>> Create();
  // `descriptor` is the GetDescriptor of a table in another process.
  static Result<std::unique_ptr<ReplyTable>> Attach(real_runtime::OwnedDescriptor descriptor);
  ReplyTable(const ReplyTable&) = delete;
  ~ReplyTable();

  // The reply is in the table until the result is destroyed.
  SlotHandle AddReply(uint32_t thread_id, fs::InodeNumber inode);
  // Includes free slots.
  std::span<const Slot> GetSlots() const;
  int GetDescriptor() const { return descriptor_.Get(); }

 private:
  struct Memory;

  ReplyTable(real_runtime::OwnedDescriptor descriptor, Memory* memory)
      : descriptor_(std::move(descriptor)), memory_(memory) {}

  real_runtime::OwnedDescriptor descriptor_;
  Memory* memory_;
  std::vector<Slot*> free_slots_;
};

}  // namespace wutong::fuse
