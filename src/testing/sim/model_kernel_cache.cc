#include "sim/model_kernel_cache.h"

#include <algorithm>

namespace wutong::sim {
namespace {

bool HasName(const Operation& operation, const Name& name) {
  return name.parent != 0 && (operation.name == name || operation.target == name);
}

}  // namespace

void ModelKernelCache::InvalidateAbsences(fs::InodeNumber directory) {
  has_notification_ = true;
  std::erase_if(entries_, [directory](const auto& entry) {
    return entry.first.parent == directory && entry.second.inode == 0;
  });
}

void ModelKernelCache::InvalidateName(fs::InodeNumber inode) {
  std::erase_if(entries_, [inode](const auto& entry) { return entry.second.inode == inode; });
}

// An invalidation can wait for a caller that has no CPU.
Task<> ModelKernelCache::WaitForInodeInvalidation(fs::InodeNumber /*inode*/) {
  if (!std::exchange(has_notification_, false)) co_return;
  const uint64_t choice = loop_.GenerateRandom() % 200;
  if (choice < 100) {
    co_await Sleep(choice == 0 && may_block_notifications_ ? kTimeout : choice * 3us);
  }
}

void ModelKernelCache::InsertEntry(const Operation& operation, const fs::Entry& entry) {
  const Name& name = operation.name;
  const fs::Attributes& attributes = entry.attributes;
  if (attributes.inode != 0) InsertAttributes(attributes);
  const auto changes_name = [&](const Operation* change) { return HasName(*change, name); };
  if (!entry.is_cacheable || overlapped_.contains(&operation) ||
      std::ranges::any_of(changes_, changes_name)) {
    return;
  }
  entries_[name] = {attributes.inode, ComputeDeadline()};
}

void ModelKernelCache::InsertAttributes(const fs::Attributes& attributes) {
  if (!attributes.is_cacheable ||
      std::ranges::count(changes_, attributes.inode, &Operation::inode) > 0) {
    return;
  }
  attributes_[attributes.inode] = {attributes, ComputeDeadline()};
}

std::optional<fs::InodeNumber> ModelKernelCache::FindEntry(const Name& name) const {
  const auto entry = entries_.find(name);
  if (entry == entries_.end() || loop_.GetTime() >= entry->second.deadline) return std::nullopt;
  return entry->second.inode;
}

std::optional<fs::Attributes> ModelKernelCache::FindAttributes(fs::InodeNumber inode) const {
  const auto entry = attributes_.find(inode);
  if (entry == attributes_.end() || loop_.GetTime() >= entry->second.second) return std::nullopt;
  return entry->second.first;
}

void ModelKernelCache::BeginChange(const Operation& operation) {
  entries_.erase(operation.name);
  entries_.erase(operation.target);
  attributes_.erase(operation.inode);
  for (const Operation* other : changes_) {
    if (HasName(operation, other->name)) overlapped_.insert(other);
    if (HasName(*other, operation.name)) overlapped_.insert(&operation);
  }
  changes_.push_back(&operation);
}

void ModelKernelCache::EndChange(const Operation& operation) { std::erase(changes_, &operation); }

void ModelKernelCache::Disable() {
  is_enabled_ = false;
  entries_.clear();
  attributes_.clear();
}

TimePoint ModelKernelCache::ComputeDeadline() const {
  if (!is_enabled_) return {};
  return std::min(loop_.GetTime() + kTimeout, file_system_.GetLeaseDeadline());
}

}  // namespace wutong::sim
