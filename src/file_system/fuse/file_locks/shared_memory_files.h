#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include "file_lock/file_lock.h"

namespace wutong::fuse {

struct SavedSharedMemoryFile;
struct SharedMemoryRecord;
template <typename Record>
class SharedTable;

// Recognizes the files that databases map as shared memory, which is coherent only within one node.
// The kernel reports no mmap, but each process holds a lock on one known byte of such a file for as
// long as it has the mapping. That lock must exclude other nodes.
class SharedMemoryFiles {
 public:
  // Call for each reply that raises the kernel's lookup count of `node`.
  void RecordLookup(uint64_t node, std::string_view name);
  void RecordForget(uint64_t node, uint64_t lookup_count);

  // Whether the name is also one of ordinary lock files, so that only the size can tell.
  bool HasAmbiguousName(uint64_t node) const;
  bool IsSharedMemory(uint64_t node) const {
    return files_.contains(node) && !HasAmbiguousName(node);
  }
  // Whether its users hold no lock, so that each handle that can map it must hold one.
  bool NeedsHandleLock(uint64_t node) const;
  // Every user of a Berkeley DB environment maps this region first.
  static constexpr std::string_view kFirstRegionName = "__db.001";
  static bool IsRegionName(std::string_view name) { return name == kFirstRegionName; }
  static bool IsAnyRegionName(std::string_view name);
  // The lock of a handle for which NeedsHandleLock holds.
  static file_lock::FileLock MakeHandleLock(uint64_t handle);
  bool IsMappingLock(uint64_t node, const file_lock::LockedRange& range) const;
  // This node is removing the file's name.
  void RecordLocalRemoval(uint64_t node);
  bool IsRemovedLocally(uint64_t node) const;

  // Each later change is also stored in `mirror`.
  void SetMirror(SharedTable<SharedMemoryRecord>& mirror) { mirror_ = &mirror; }
  std::vector<SavedSharedMemoryFile> SaveState() const;
  void RestoreState(const std::vector<SavedSharedMemoryFile>& saved);

 private:
  struct File {
    uint64_t lock_offset = 0;
    uint64_t lookup_count = 0;
    bool has_ambiguous_name = false;
    bool is_removed_locally = false;
    bool needs_handle_lock = false;
  };

  void MirrorFile(uint64_t node, const File& file);

  std::map<uint64_t, File> files_;  // By node.
  SharedTable<SharedMemoryRecord>* mirror_ = nullptr;
};

}  // namespace wutong::fuse
