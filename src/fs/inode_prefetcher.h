#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <span>

#include "fs/traversal.h"
#include "lock/lock_client.h"

namespace wutong {

struct Session;

// Requests the locks of listed entries ahead of a program that looks them up in the order of the
// listing (ls -l) or of their inode numbers (find, du and rm in large directories). The lock client
// batches the requests per master. A listing alone, or a lookup out of order, prefetches nothing.
class InodePrefetcher {
 public:
  InodePrefetcher(Session& session, size_t memory_budget_bytes);

  // `entries` continue the listing of `directory`, or start a new one if `is_first`.
  void RecordListing(InodeNumber directory, InodeNumber parent,
                     std::span<const DirectoryEntry> entries, bool is_first);
  // `type` has the S_IFMT bits of `inode`.
  void RecordLookup(InodeNumber directory, InodeNumber inode, uint32_t type);
  // Later prefetches in `directory` take the lock that an unlink needs.
  void RecordUnlink(InodeNumber directory, InodeNumber file);
  // Requests the lock that the unlink of `file` needs. The lookup before it waits only for S, so
  // the revokes of other nodes' locks overlap its reply and the kernel's next request.
  void PrefetchForUnlink(InodeNumber file);
  // Requests the lock that a lookup of `inode` needs, unless this node holds it.
  void PrefetchForLookup(InodeNumber inode, uint32_t type);

 private:
  struct Order : Traversal {
    size_t prefetch_end = 0;
  };
  // The files, or the subdirectories, of one listing.
  struct Entries {
    Order listed;
    Order sorted;           // Built at a lookup that matches neither order.
    size_t sorted_end = 0;  // `sorted` has the inodes of `listed` that precede this index.
    InodeNumber last_inode = 0;
  };
  struct Listing {
    size_t GetSize() const {
      return files.listed.inodes.size() + subdirectories.listed.inodes.size();
    }

    InodeNumber directory = 0;
    InodeNumber parent = 0;
    Entries files;
    Entries subdirectories;
    bool is_being_deleted = false;
  };

  // Makes the listing the most recently used. Returns null if there is none.
  Listing* TouchListing(InodeNumber directory);
  // Returns the inodes to prefetch now.
  static std::span<const InodeNumber> AdvanceEntries(Entries& entries, InodeNumber inode,
                                                     size_t max_skipped_count);
  void PrefetchLock(LockRequest request);

  Session& session_;
  const size_t max_entry_count_;
  size_t entry_count_ = 0;
  std::list<Listing> listings_;  // The most recently used first.
  boost::unordered_flat_map<InodeNumber, std::list<Listing>::iterator> listings_by_directory_;
  int64_t& prefetch_count_;
};

}  // namespace wutong
