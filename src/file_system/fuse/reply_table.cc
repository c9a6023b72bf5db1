#include "fuse/reply_table.h"

#include <sys/mman.h>

#include <array>

namespace wutong::fuse {

struct ReplyTable::Memory {
  std::atomic<size_t> slot_count;
  // A thread has at most one reply, and this is PID_MAX_LIMIT. Unused pages take no memory.
  std::array<Slot, size_t{1} << 22> slots;
};

Result<std::unique_ptr<ReplyTable>> ReplyTable::Create() {
  real_runtime::OwnedDescriptor descriptor(memfd_create("wutong-replies", MFD_CLOEXEC));
  if (!descriptor || ftruncate(descriptor.Get(), sizeof(Memory)) != 0) {
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot create the reply table");
  }
  return Attach(std::move(descriptor));
}

Result<std::unique_ptr<ReplyTable>> ReplyTable::Attach(real_runtime::OwnedDescriptor descriptor) {
  void* const memory =
      mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.Get(), 0);
  if (memory == MAP_FAILED)
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot map the reply table");
  return std::unique_ptr<ReplyTable>(
      new ReplyTable(std::move(descriptor), static_cast<Memory*>(memory)));
}

ReplyTable::~ReplyTable() { munmap(memory_, sizeof(Memory)); }

ReplyTable::SlotHandle ReplyTable::AddReply(uint32_t thread_id, fs::InodeNumber inode) {
  if (free_slots_.empty()) free_slots_.push_back(&memory_->slots.at(memory_->slot_count++));
  Slot* const slot = free_slots_.back();
  free_slots_.pop_back();
  slot->inode.store(inode, std::memory_order_relaxed);
  slot->thread_id.store(thread_id, std::memory_order_release);
  return SlotHandle(slot, {this});
}

void ReplyTable::SlotReleaser::operator()(Slot* slot) const {
  slot->thread_id.store(0, std::memory_order_relaxed);
  table->free_slots_.push_back(slot);
}

std::span<const ReplyTable::Slot> ReplyTable::GetSlots() const {
  return std::span(memory_->slots).first(memory_->slot_count);
}

}  // namespace wutong::fuse
