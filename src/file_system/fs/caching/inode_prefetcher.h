#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>
#include <span>

#include "fs/caching/rename_predictor.h"
#include "fs/caching/sequence_removal_predictor.h"
#include "fs/caching/traversal.h"
#include "lock/lock_client.h"

namespace wutong::fs {

struct Session;

// Requests the locks of listed entries ahead of a program that looks them up in the order of the
// listing (ls -l), of their inode numbers (find, du and rm in large directories) or of their names
// (diff -r, rsync, a frame sequence). The lock client batches the requests per master. A listing
// alone, or a lookup out of order, prefetches nothing.
class InodePrefetcher {
 public:
  InodePrefetcher(Session& session, size_t memory_budget_bytes);

  // `entries` continue the listing of `directory`, or start a new one if `is_first`.
  void RecordListing(InodeNumber directory, InodeNumber parent,
                     std::span<const DirectoryEntry> entries, bool is_first);
  // `type` has the S_IFMT bits of `inode`.
  void RecordLookup(InodeNumber directory, InodeNumber inode, uint32_t type);
  // Call when `file` is opened for reading. If the program opens the files that it looks up, also
  // prefetches the data of the next few.
  void RecordOpen(InodeNumber directory, InodeNumber file);
  // Call before a change of the attributes or links of `inode`. If the program changes the files
  // that it looks up, like chmod -R and cp -al, also requests X for the next few.
  void RecordUpdate(InodeNumber inode);
  // Later prefetches in `directory` take the lock that an unlink needs. Without a listing, they
  // follow the number in `name`.
  void RecordUnlink(InodeNumber directory, InodeNumber file, std::string_view name);
  // Requests the lock that the unlink of `file` needs. The lookup before it waits only for S, so
  // the revokes of other nodes' locks overlap its reply and the kernel's next request.
  void PrefetchForUnlink(InodeNumber file);
  // Requests the lock that a lookup of `inode` needs, unless this node holds it.
  void PrefetchForLookup(InodeNumber inode, uint32_t type);
  // Call after the rename of a file within its directory.
  void RecordRename(std::string_view source, std::string_view target) {
    renames_.RecordRename(source, target);
  }
  void RecordRenameAcrossDirectories() { renames_.RecordUnpredictableRename(); }
  // Call when the first flush of a new file starts. If its rename is likely, requests the locks of
  // `name` and of any predicted target, so that their round trip overlaps the flush, and returns
  // true.
  bool PrefetchForRename(InodeNumber directory, const std::string& name, InodeNumber file);
  // Call when a lookup of `name` has found `file`. A rename looks up its source, then its target.
  void RecordPossibleRenameSource(InodeNumber file, const std::string& name);
  // Returns the new file that is likely to get the next name that is looked up in `directory`, or
  // 0.
  InodeNumber TakeRenameSource(InodeNumber directory);

 private:
  struct Order : Traversal {
    size_t prefetch_end = 0;
  };
  // The files, or the subdirectories, of one listing.
  struct Entries {
    void DropOlderHalf();

    Order listed;
    // These two are built at a lookup that no other order predicts.
    Order by_inode;
    Order by_name;
    size_t sorted_end = 0;  // `by_inode` has the inodes of `listed` that precede this index.
    bool has_name_order = false;
    Order Entries::* current_order = nullptr;  // The one that predicted the last lookup.
    InodeNumber last_inode = 0;
  };
  // Consecutive files of a listing that the program has looked up, and then used in the same way.
  struct FileRun {
    // Returns the next few files, once the run predicts them.
    std::span<const InodeNumber> AddFile(const Entries& files, InodeNumber file);

    InodeNumber last_file = 0;
    size_t file_count = 0;
  };
  struct Listing {
    size_t GetSize() const {
      return files.listed.inodes.size() + subdirectories.listed.inodes.size();
    }

    InodeNumber directory = 0;
    InodeNumber parent = 0;
    Entries files;
    Entries subdirectories;
    FileRun opened;
    FileRun updated;
    bool is_being_deleted = false;
  };

  // A new file whose rename is likely, to an unknown target.
  struct RenameSource {
    InodeNumber directory = 0;
    InodeNumber file = 0;
    std::string name;
    bool is_looked_up = false;
  };

  // Makes the listing the most recently used. Returns null if there is none.
  Listing* TouchListing(InodeNumber directory);
  void AdvanceOrders(InodeNumber directory, Entries& entries, InodeNumber inode, bool is_directory);
  // Returns the files or subdirectories by name, from `first` on, if all of them are cached.
  std::vector<InodeNumber> SortByName(InodeNumber directory, InodeNumber first,
                                      bool selects_directories) const;
  // Returns the inodes to prefetch now.
  static std::span<const InodeNumber> ExtendWindow(Order& order);
  void PrefetchLock(lock::LockRequest request);
  Task<> PrefetchForUnlinks(InodeNumber directory, std::vector<std::string> names);

  Session& session_;
  const size_t max_entry_count_;
  size_t entry_count_ = 0;
  std::list<Listing> listings_;  // The most recently used first.
  boost::unordered_flat_map<InodeNumber, std::list<Listing>::iterator> listings_by_directory_;
  RenamePredictor renames_;
  std::deque<RenameSource> rename_sources_;  // The oldest first.
  SequenceRemovalPredictor sequence_removals_;
  int64_t& prefetch_count_;
};

}  // namespace wutong::fs
