#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory_resource>

#include "fuse/policy/entry_table.h"
#include "fuse/policy/kernel_inode.h"

namespace wutong::fuse {

// An index into the watchdog's table.
enum class GrantSlot : uint32_t {};

struct InodeRecord : KernelInode, IntrusiveListHook {
  using KernelInode::KernelInode;

  // The kernel's copy may be `previous` until `time`.
  void RecordPermissionChange(const fs::Permissions& previous, uint64_t time) {
    if (previous == fs::GetPermissions(GetAttributes())) return;
    permission_time = time;
    if (previous.acl_checksum != 0 && GetAttributes().acl_checksum == 0) acl_removal_time = time;
  }

  // Call for each reply that gives a directory's entry a name, before RecordCall.
  void RecordEntryName(size_t key_hash, const CallPointer& call, TimePoint now);
  // Whether a lookup of `key_hash` that was read at `start_time` may be a revalidation from before
  // the entry left that name. Its reply would set the timeout of the entry under its present name.
  bool MayRevalidateFormerName(size_t key_hash, TimePoint start_time, TimePoint now) const;
  // A directory has one entry, which each reply moves to its own name. If that overlaps another
  // caller's reply, the earlier name can get the timeout of the present one.
  bool MayReturnToEarlierName() {
    std::erase_if(earlier_name_calls, [](const auto& call) { return call->IsApplied(); });
    return !earlier_name_calls.empty();
  }

  // For a non-directory. The caller of a lookup can drop any number of pages before it starts the
  // entry's timeout, and a late revalidation sets that timeout wherever a rename has put the entry.
  bool MayCacheFileName() const { return GetHandleCount() == 0 && !HasPages() && !was_renamed; }

  uint64_t lookup_count = 0;         // Omits the replies that preceded the record.
  bool counts_all_lookups = false;   // There were none.
  uint32_t unsent_lookup_count = 0;  // That NodeIdTable has counted, and whose reply is waiting.
  // Set from a reply until the next invalidation, because its caller can apply it at any time.
  std::optional<TimePoint> grant_time;
  std::optional<GrantSlot> grant_slot;  // Set if such a reply has a timeout.
  bool has_file_timeout = false;  // Such a reply has one for the attributes of a non-directory.
  uint32_t unchanged_request_count = 0;  // While it was open, since its lock was last released.
  // From this time of LookupPolicy's clock on, no peer has changed a name of the inode.
  std::optional<uint64_t> name_lock_time;
  std::optional<size_t> granted_key_hash;  // Of the latest entry that got a timeout.
  std::weak_ptr<CachedEntry> suspect_entry;
  size_t entry_key_hash = 0;  // Of the latest RecordEntryName, or lookup of a non-directory.
  CallList earlier_name_calls;
  // The key hashes that the entry has recently left, and the calls that moved it.
  std::vector<std::pair<size_t, CallPointer>> former_names;
  // Set from a CREATE with O_EXCL until that thread's next GETATTR of the file.
  std::optional<ThreadId> exclusive_creator_id;
  std::optional<uint32_t> naming_count;
  uint64_t naming_time = 0;       // When a lookup found the inode new to the kernel, or renamed.
  uint64_t permission_time = 0;   // Since when the kernel has had the present permissions.
  uint64_t acl_removal_time = 0;  // Since when its mode has had no mask of an ACL.
  uint32_t writeback_count = 0;   // Of the WRITE requests of mapped pages in progress.
  uint32_t pending_invalidation_count = 0;  // Of KernelConnection::InvalidateLargeFile.
  bool was_written_back = false;            // It has had a WRITE of mapped pages.
  bool was_renamed = false;                 // By this kernel.
  bool was_locked_exclusively = false;      // With a file lock.
  Semaphore mutex;                          // Orders synchronizations, replies and direct writes.
};
using InodePointer = std::shared_ptr<InodeRecord>;

// The records of the recently used kernel inodes. An inode without a record has no valid attributes
// in the kernel, and no handle. A record that something else references is never removed.
class InodeTable {
 public:
  explicit InodeTable(size_t max_record_count) : max_record_count_(max_record_count) {}

  // Returns null if there is none.
  InodePointer FindRecord(FuseNodeId node) const;
  InodePointer CreateRecord(FuseNodeId node, bool exists_in_kernel);
  // Ordered by node id.
  std::vector<InodePointer> ListRecords() const;
  size_t GetRecordCount() const { return records_.size(); }

  void RecordGrant(InodeRecord& record, bool has_timeout, TimePoint now);
  void RecordInvalidation(InodeRecord& record);
  // Returns null if no record has a `grant_time`.
  InodePointer FindOldestGrant() const;
  std::vector<InodePointer> ListGrants() const;

  // Returns the record to invalidate and remove before the next one is created, or null.
  InodePointer FindEvictionCandidate();
  // Does nothing if `record` is not the only outside reference.
  void RemoveRecord(InodePointer record);
  // Removes each record that has neither a grant nor an outside reference. If none remains, frees
  // the table's memory.
  void RemoveUnreferencedRecords();

 private:
  size_t max_record_count_;
  // Records outlive the cached data of deleted files. On the heap, each would keep a page resident.
  std::pmr::unsynchronized_pool_resource record_pool_;
  // Each record is in one list, the oldest first.
  IntrusiveList<InodeRecord> granted_records_;
  IntrusiveList<InodeRecord> invalid_records_;
  boost::unordered_flat_map<FuseNodeId, InodePointer> records_;
};

}  // namespace wutong::fuse
