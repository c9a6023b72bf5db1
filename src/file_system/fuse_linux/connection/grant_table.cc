#include "fuse_linux/connection/grant_table.h"

#include <sys/mman.h>

#include <array>
#include <span>

namespace wutong::fuse {

struct GrantTable::Memory {
  std::atomic<uint32_t> slot_count;
  // A grant lasts about 1 s, in which no node answers this many requests. Unused pages take no
  // memory.
  std::array<std::atomic<FuseNodeId>, size_t{1} << 22> slots;
};

Result<std::unique_ptr<GrantTable>> GrantTable::Create() {
  real_runtime::OwnedDescriptor descriptor(memfd_create("wutong-grants", MFD_CLOEXEC));
  if (!descriptor || ftruncate(descriptor.Get(), sizeof(Memory)) != 0) {
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot create the grant table");
  }
  return Attach(std::move(descriptor));
}

Result<std::unique_ptr<GrantTable>> GrantTable::Attach(real_runtime::OwnedDescriptor descriptor) {
  void* const memory =
      mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.Get(), 0);
  if (memory == MAP_FAILED) {
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot map the grant table");
  }
  return std::unique_ptr<GrantTable>(
      new GrantTable(std::move(descriptor), static_cast<Memory*>(memory)));
}

GrantTable::~GrantTable() { munmap(memory_, sizeof(Memory)); }

GrantSlot GrantTable::AddGrant(FuseNodeId node) {
  if (free_slots_.empty()) free_slots_.push_back(GrantSlot{memory_->slot_count++});
  const GrantSlot slot = free_slots_.back();
  free_slots_.pop_back();
  memory_->slots.at(std::to_underlying(slot)).store(node, std::memory_order_release);
  return slot;
}

void GrantTable::RemoveGrant(GrantSlot slot) {
  memory_->slots[std::to_underlying(slot)].store(FuseNodeId::kNone, std::memory_order_relaxed);
  free_slots_.push_back(slot);
}

std::vector<FuseNodeId> GrantTable::ListGrants() const {
  std::vector<FuseNodeId> nodes;
  for (const FuseNodeId node : std::span(memory_->slots).first(memory_->slot_count)) {
    if (node != FuseNodeId::kNone) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace wutong::fuse
