#pragma once

#include "fuse/file_locks/guarded_writes.h"
#include "fuse/file_locks/lock_name_memory.h"

namespace wutong::fuse {

struct SavedLockNames;

// A name whose creation fails if it exists can be a lock, which its removal releases. Most such
// names are temporary files, so no fence drops a write because of one.
class LockNames {
 public:
  struct Removal {
    fs::InodeNumber directory = 0;
    std::vector<std::string> names;
    fs::InodeNumber omitted_inode = 0;  // The request itself flushes or removes this file.
    std::vector<fs::InodeNumber> kernel_locked_inodes;  // Its caller has their locks.
  };

  LockNames(HandlerContext& context, GuardedWrites& guarded_writes)
      : context_(context), guarded_writes_(guarded_writes) {}

  void RecordExclusiveName(const Request& request, fs::InodeNumber directory,
                           const std::string& name, fs::InodeNumber inode);
  // The same for the target of a rename. A holder can refresh its lock so, which keeps its record.
  void RecordRenamedName(const Request& request, fs::InodeNumber directory, const std::string& name,
                         fs::InodeNumber inode);
  void RecordRemovedName(fs::InodeNumber directory, const std::string& name);

  // If this node has created one of the names so, appends every process's writes since then to the
  // log. Returns whether there were any. See RemovalAdmission.
  Task<bool> AppendBeforeRemoval(const Removal& removal);
  // Implements KernelCache::PrepareRemovalByPeer.
  Task<> CommitBeforeRemovalByPeer(fs::InodeNumber inode);

  // Call it first. Loads the names of the node's earlier processes and mounts, whose creators may
  // still hold them, and stores each change in `memory` until DetachMemory.
  void AttachMemory(std::shared_ptr<LockNameMemory> memory, bool is_new_mount);
  void DetachMemory();
  SavedLockNames SaveState() const;
  // Both add what the previous process has not stored in the memory.
  void RestoreState(const SavedLockNames& saved);
  void RecordCrash(bool has_stored_names);

 private:
  using Key = uint64_t;  // LockNameRecord::key.
  struct Creation {
    fs::InodeNumber inode = 0;  // 0 if unknown.
    TimePoint time = TimePoint::min();
    ThreadId process_id = ThreadId::kInvisible;
    bool is_exclusive = false;  // Otherwise the name may have existed before `time`.
    friend auto operator<=>(const Creation&, const Creation&) = default;
  };

  void InsertCreation(Key key, const Creation& creation);
  std::optional<Creation> ExtractCreation(Key key);
  // TimePoint::max() if this node has not created the name. An evicted name, or a false positive of
  // the filter, has TimePoint::min().
  TimePoint FindCreationTime(Key key) const;
  bool MayBeEvicted(Key key) const;
  void AddEvictedBits(std::string_view bits);

  HandlerContext& context_;
  GuardedWrites& guarded_writes_;
  // When the first is full, it replaces the second.
  std::map<Key, Creation> recent_names_;
  std::map<Key, Creation> older_names_;
  std::multiset<Creation> creations_by_inode_;  // Those that have an inode.
  // A Bloom filter. It has each evicted name with ThreadId::kInvisible and, for release 0.3.0, with
  // its creator.
  std::string evicted_bits_;  // As in LockNameMemory, or empty.
  // A process of this mount has crashed without storing its names, so any name may be a lock.
  bool has_unknown_names_ = false;
  bool has_loaded_names_ = false;  // An earlier process has used `memory_`.
  std::shared_ptr<LockNameMemory> memory_;
  SharedTable<LockNameRecord> records_;
};

}  // namespace wutong::fuse
