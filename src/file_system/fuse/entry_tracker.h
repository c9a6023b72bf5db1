#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "fs/file_system.h"
#include "fuse/notifier.h"
#include "fuse/pending_replies.h"

namespace wutong::fuse {

// Records which names the kernel may have cached and until when, and invalidates them. Here and in
// InodeTracker, each node of a directory (see DirectoryNodes) counts as an inode.
class EntryTracker {
 public:
  struct Options {
    size_t max_entry_count = 32768;
    // This many lookups of file names after a directory's change get no timeout. They usually
    // precede a create, unlink or rename, which would block the invalidation of their own entries.
    int uncached_lookup_count = 3;
    Duration kernel_tick = 10ms;
    // Whether a request in progress holds the directory's kernel lock, which a notification needs.
    std::function<bool(fs::InodeNumber)> is_directory_busy;
  };

  EntryTracker(EventLoop& loop, Notifier& notifier, PendingReplies& replies, Options options)
      : loop_(loop), notifier_(notifier), replies_(replies), options_(std::move(options)) {}

  // Returns the timeout for a reply that is sent at once, followed by RecordReply.
  Duration ChooseTimeout(fs::InodeNumber parent, const fs::Entry& entry);
  void RecordReply(const EntryKey& key, const fs::Entry& entry, Duration timeout);
  // The kernel may start the `timeout` of an earlier reply for `key` as late as now.
  void ExtendTimeout(const EntryKey& key, Duration timeout);
  void RecordRemoval(const EntryKey& key) { ExtractRecord(key); }
  // Follows the kernel, which moves an entry with its timeout.
  void RecordRename(const fs::RenameRequest& request);

  bool MayBeCached(const EntryKey& key);
  // While the result is alive, no entry that the inode's lock covers gets a timeout.
  std::shared_ptr<void> BeginRevoke(fs::InodeNumber inode);

  // As in KernelCache. These end when the kernel confirms or the last timeout expires.
  Task<> InvalidateEntries(fs::InodeNumber directory);
  Task<> InvalidateName(fs::InodeNumber directory);
  // Invalidates `key` whatever it names.
  Task<> InvalidateKey(EntryKey key);

  // If false, the kernel sends a LOOKUP before it uses the file name `key`.
  bool MayHaveFileEntry(const EntryKey& key) const {
    const auto parent = parents_.find(key.parent);
    return parent != parents_.end() && parent->second.files.contains(key.name);
  }
  size_t GetEntryCount() const { return entry_count_; }

 private:
  struct Record {
    TimePoint expiry;
    fs::InodeNumber directory = 0;  // The subdirectory that the entry names, if any.
    bool is_negative = false;
  };
  using RecordMap = boost::unordered_flat_map<std::string, Record>;
  struct Parent {
    RecordMap files;  // With the negative entries.
    RecordMap directories;
    fs::Timestamp change_time;
    int lookup_count = 0;  // Of file names and absent names, since `change_time`.
  };

  TimePoint ComputeExpiry(Duration timeout) const;
  void InsertRecord(const EntryKey& key, const Record& record);
  std::optional<Record> ExtractRecord(const EntryKey& key);
  Record* FindRecord(const EntryKey& key);
  const Record* FindDirectoryRecord(const EntryKey& key) const;
  void RemoveExpiredRecords();
  // Returns when `batch` has taken effect, or at `expiry`.
  Task<> DeliverBatch(std::shared_ptr<NotificationBatch> batch, TimePoint expiry);

  EventLoop& loop_;
  Notifier& notifier_;
  PendingReplies& replies_;
  Options options_;
  boost::unordered_flat_map<fs::InodeNumber, Parent> parents_;
  boost::unordered_flat_map<fs::InodeNumber, EntryKey> directory_keys_;
  size_t entry_count_ = 0;
  TimePoint next_sweep_time_;
  // The results of BeginRevoke, which are shared so that a cancelled task may outlive this object.
  boost::unordered_flat_map<fs::InodeNumber, std::weak_ptr<void>> revokes_;
};

}  // namespace wutong::fuse
