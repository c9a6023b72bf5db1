#include "fuse/file_locks/shared_memory_files.h"

#include <algorithm>

#include "fuse/handover/crash_state.h"

namespace wutong::fuse {
namespace {

struct Convention {
  std::string_view name_suffix;
  uint64_t lock_offset = 0;
  bool is_ambiguous = false;
};

constexpr Convention kConventions[] = {
    {"-shm", 128},       // The index of SQLite's write-ahead log.
    {"lock.mdb", 0},     // LMDB's reader table and writer mutex.
    {"-lock", 0, true},  // The same, with MDB_NOSUBDIR.
};

}  // namespace

void SharedMemoryFiles::RecordLookup(uint64_t node, std::string_view name) {
  for (const Convention& convention : kConventions) {
    if (!name.ends_with(convention.name_suffix)) continue;
    files_[node].lock_offset = convention.lock_offset;
    files_[node].has_ambiguous_name = convention.is_ambiguous;
  }
  if (IsRegionName(name)) {
    files_[node].lock_offset = file_lock::LockedRange::kLastOffset;
    files_[node].needs_handle_lock = true;
  }
  if (const auto file = files_.find(node); file != files_.end()) {
    ++file->second.lookup_count;
    MirrorFile(node, file->second);
  }
}

void SharedMemoryFiles::RecordForget(uint64_t node, uint64_t lookup_count) {
  const auto file = files_.find(node);
  if (file == files_.end()) return;
  file->second.lookup_count -= std::min(file->second.lookup_count, lookup_count);
  if (file->second.lookup_count > 0) return MirrorFile(node, file->second);
  if (mirror_ != nullptr) mirror_->EraseRecord(node);
  files_.erase(file);
}

void SharedMemoryFiles::MirrorFile(uint64_t node, const File& file) {
  if (mirror_ == nullptr) return;
  mirror_->StoreRecord(
      {node, file.lock_offset, file.lookup_count, file.has_ambiguous_name, file.needs_handle_lock});
}

bool SharedMemoryFiles::HasAmbiguousName(uint64_t node) const {
  const auto file = files_.find(node);
  return file != files_.end() && file->second.has_ambiguous_name;
}

bool SharedMemoryFiles::NeedsHandleLock(uint64_t node) const {
  const auto file = files_.find(node);
  return file != files_.end() && file->second.needs_handle_lock;
}

void SharedMemoryFiles::RecordLocalRemoval(uint64_t node) {
  if (const auto file = files_.find(node); file != files_.end()) {
    file->second.is_removed_locally = true;
  }
}

bool SharedMemoryFiles::IsRemovedLocally(uint64_t node) const {
  const auto file = files_.find(node);
  return file != files_.end() && file->second.is_removed_locally;
}

bool SharedMemoryFiles::IsAnyRegionName(std::string_view name) {
  constexpr std::string_view kPrefix = "__db.";
  return name.size() == kFirstRegionName.size() && name.starts_with(kPrefix) &&
         name.find_first_not_of("0123456789", kPrefix.size()) == std::string_view::npos;
}

file_lock::FileLock SharedMemoryFiles::MakeHandleLock(uint64_t handle) {
  return {.range = {.type = file_lock::FileLockType::kShared,
                    .first = file_lock::LockedRange::kLastOffset,
                    .excludes_other_nodes = true},
          .owner = handle,
          .handle = handle};
}

bool SharedMemoryFiles::IsMappingLock(uint64_t node, const file_lock::LockedRange& range) const {
  const auto file = files_.find(node);
  return file != files_.end() && !range.is_flock && range.first == file->second.lock_offset &&
         range.last == range.first;
}

}  // namespace wutong::fuse
