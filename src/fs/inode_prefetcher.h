#pragma once

#include <list>
#include <span>
#include <vector>

#include "fs/file_system.h"
#include "lock/lock_client.h"

namespace wutong {

// Requests the locks of listed files ahead of a program that looks them up in the order of the
// listing (ls -l) or of their inode numbers (find, du and rm in large directories). The lock client
// batches the requests per master. A listing alone, or a lookup out of order, prefetches nothing.
class InodePrefetcher {
 public:
  InodePrefetcher(TaskScope& scope, LockClient& locks, size_t memory_budget_bytes);

  // `entries` continue the listing of `directory`, or start a new one if `is_first`.
  void RecordListing(InodeNumber directory, std::span<const DirectoryEntry> entries, bool is_first);
  void RecordLookup(InodeNumber directory, InodeNumber file);
  // Later prefetches in `directory` take the lock that an unlink needs.
  void RecordUnlink(InodeNumber directory, InodeNumber file);
  // Requests the lock that the unlink of `file` needs. The lookup before it waits only for S, so
  // the revokes of other nodes' locks overlap its reply and the kernel's next request.
  void PrefetchForUnlink(InodeNumber file);

 private:
  // A program's progress through one order of the files.
  struct Traversal {
    std::vector<InodeNumber> files;
    size_t next_index = 0;
    size_t prefetch_end = 0;
    size_t match_count = 0;
  };
  struct Listing {
    InodeNumber directory = 0;
    Traversal listed;
    Traversal sorted;  // Built at the first lookup that does not match `listed`.
    InodeNumber last_file = 0;
    bool is_being_deleted = false;
  };

  std::list<Listing>::iterator FindListing(InodeNumber directory);
  // Returns false if `file` is not among the next few files.
  bool AdvanceTraversal(Traversal& traversal, InodeNumber file, bool is_being_deleted);
  Task<> AcquireLock(InodeNumber file, LockRights rights);

  TaskScope& scope_;
  LockClient& locks_;
  const size_t max_file_count_;
  size_t file_count_ = 0;
  std::list<Listing> listings_;  // The most recently used first.
  int64_t& prefetch_count_;
};

}  // namespace wutong
