#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "fuse/policy/call_table.h"

namespace wutong::fuse {

// A name, or its absence, that the kernel may use without a request.
struct CachedEntry {
  // A call that is not applied can restart the timeout at any time.
  bool MayBeValid(TimePoint now);

  EntryKey key;
  FuseNodeId node = FuseNodeId::kNone;  // kNone if the name is absent.
  bool has_ended = false;               // The kernel has expired, removed or moved the entry.
  bool is_pending_move = false;         // See EntryTable::SuspectPendingMove.
  Duration timeout{};
  TimePoint expiry;  // Of the replies that have been applied and removed from `calls`.
  CallList calls;
};
using EntryList = std::vector<std::shared_ptr<CachedEntry>>;

// The entries that have a timeout. Each is *covered* by a cluster lock, or else *suspect*. A
// directory with a suspect entry is *blocked*: its attributes must be invalid in the kernel, and no
// GETATTR on it may be answered, so that no path walk reaches that entry.
class EntryTable {
 public:
  explicit EntryTable(size_t max_entry_count) : max_entry_count_(max_entry_count) {}

  // Returns false if the reply of `call` must carry no entry timeout.
  bool TryGrant(const EntryKey& key, FuseNodeId node, Duration timeout, const CallPointer& call,
                TimePoint now);
  // Until the result is destroyed, no entry of `directory` is granted.
  std::shared_ptr<void> SuspendGrants(FuseNodeId directory);
  void SetAllGrantsSuspended(bool is_suspended) { are_all_grants_suspended_ = is_suspended; }
  // Returns null if the kernel must send a LOOKUP before it uses `key`.
  std::shared_ptr<CachedEntry> FindEntry(const EntryKey& key) const;

  // Each of these returns the entries that have become suspect.
  EntryList SuspectEntry(const EntryKey& key, TimePoint now);
  EntryList SuspectEntryOfNode(FuseNodeId node, TimePoint now);
  EntryList SuspectEntriesIn(FuseNodeId directory, bool includes_present_names, TimePoint now);
  EntryList SuspectAllEntries(TimePoint now);
  // An unanswered rename will move the entry of `source` to `target` with its timeout, and a path
  // walk that waits for the lock of the target's parent will then use it. So a suspect copy blocks
  // that parent from now on. FindEntry omits the copy.
  EntryList SuspectPendingMove(const EntryKey& source, const EntryKey& target, TimePoint now);

  // The reply of `call` makes the kernel remove or replace the entry of `key`. Returns that entry,
  // or null. `child` is the inode that gains or loses the name.
  std::shared_ptr<CachedEntry> RecordChange(const EntryKey& key, fs::InodeNumber parent,
                                            fs::InodeNumber child, const CallPointer& call,
                                            TimePoint now);
  // A rename moves a result of RecordChange to `key`, with its timeout.
  void RecordMove(const CachedEntry& entry, const EntryKey& key);
  // A peer is about to see the changes to `inode`, or without it all changes. Each blocks its
  // directory until it is applied. Returns those directories.
  std::vector<FuseNodeId> PublishChanges(std::optional<fs::InodeNumber> inode);

  bool IsBlocked(FuseNodeId directory, TimePoint now);
  // What blocks `directory`.
  EntryList ListSuspectEntries(FuseNodeId directory) const;
  CallList ListPublishedChanges(FuseNodeId directory) const;

  void RemoveExpiredEntries(TimePoint now);
  bool HasValidEntries(TimePoint now);
  size_t GetEntryCount() const { return entry_count_; }
  bool IsEmpty() const { return directories_.empty() && changes_.empty(); }

 private:
  struct Directory {
    std::map<std::string, std::shared_ptr<CachedEntry>, std::less<>> covered_entries;
    EntryList suspect_entries;
    std::weak_ptr<void> suspension;
  };
  struct Change {
    FuseNodeId directory;
    std::array<fs::InodeNumber, 2> inodes;
    CallPointer call;
    bool is_published = false;
  };

  void InsertCoveredEntry(std::shared_ptr<CachedEntry> entry);
  std::shared_ptr<CachedEntry> ExtractCoveredEntry(const EntryKey& key);
  EntryList SuspectEntries(const EntryList& entries, TimePoint now);

  size_t max_entry_count_;
  bool are_all_grants_suspended_ = false;
  size_t entry_count_ = 0;  // Of the covered entries.
  std::map<FuseNodeId, Directory> directories_;
  // A node has at most one covered entry.
  boost::unordered_flat_map<FuseNodeId, std::shared_ptr<CachedEntry>> entries_by_node_;
  std::vector<Change> changes_;
};

}  // namespace wutong::fuse
