#pragma once

#include "fuse/file_locks/guarded_writes.h"

namespace wutong::fuse {

struct SavedLockNames;

// A name whose creation fails if it exists can be a lock, which its removal releases. Most such
// names are temporary files, so no fence drops a write because of one.
class LockNames {
 public:
  struct Removal {
    fs::InodeNumber directory = 0;
    std::vector<std::string> names;
    ThreadId thread_id = ThreadId::kInvisible;
    fs::InodeNumber omitted_inode = 0;  // The request itself flushes or removes this file.
    std::vector<fs::InodeNumber> kernel_locked_inodes;  // Its caller has their locks.
  };

  LockNames(HandlerContext& context, const FileWriters& writers, GuardedWrites& guarded_writes)
      : context_(context), writers_(writers), guarded_writes_(guarded_writes) {}

  void RecordExclusiveName(const Request& request, fs::InodeNumber directory,
                           const std::string& name, fs::InodeNumber inode);
  // The same for the target of a rename. A holder can refresh its lock so, which keeps its record.
  void RecordRenamedName(const Request& request, fs::InodeNumber directory, const std::string& name,
                         fs::InodeNumber inode);
  void RecordRemovedName(fs::InodeNumber directory, const std::string& name);

  // If this node has created one of the names so, commits every process's writes since then.
  Task<> CommitBeforeRemoval(Removal removal);
  // Implements KernelCache::PrepareRemovalByPeer.
  Task<> CommitBeforeRemovalByPeer(fs::InodeNumber inode);

  SavedLockNames SaveState() const;
  void RestoreState(const SavedLockNames& saved);

 private:
  using Key = std::pair<fs::InodeNumber, std::string>;  // The directory and the name.
  struct Creation {
    fs::InodeNumber inode = 0;  // 0 if unknown.
    TimePoint time = TimePoint::min();
    ThreadId process_id = ThreadId::kInvisible;
    bool is_exclusive = false;  // Otherwise the name may have existed before `time`.
    friend auto operator<=>(const Creation&, const Creation&) = default;
  };

  void InsertCreation(Key key, const Creation& creation);
  std::optional<Creation> ExtractCreation(const Key& key);
  // For an evicted name, the result has the earliest time, and can include false positives.
  std::vector<Creation> FindCreations(const Key& key) const;
  bool MayBeEvicted(const Key& key, ThreadId process_id) const;

  HandlerContext& context_;
  const FileWriters& writers_;
  GuardedWrites& guarded_writes_;
  // When the first is full, it replaces the second.
  std::map<Key, Creation> recent_names_;
  std::map<Key, Creation> older_names_;
  std::multiset<Creation> creations_by_inode_;  // Those that have an inode.
  // A Bloom filter. It has each evicted name with its creator, and with ThreadId::kInvisible.
  std::vector<bool> evicted_bits_;
};

}  // namespace wutong::fuse
