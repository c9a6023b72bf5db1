#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "fuse/directory_nodes.h"
#include "fuse/entry_tracker.h"
#include "fuse/inode_tracker.h"
#include "fuse/pending_replies.h"

namespace wutong::fuse {

// Keeps the kernel from serving the state before a local change once a peer has seen that change.
//
// The kernel updates its caches in the caller's thread, when that thread next runs after the reply.
// Each change is therefore recorded until its thread is known to have run, which needs no system
// call. If a peer is about to see a recorded change, old attributes are invalidated. An old name,
// size or page cannot be, because the caller holds its kernel lock, so the peer waits for the
// caller.
//
// The parent in an EntryKey is a FuseNodeId. See journal/100-unapplied-changes.md.
class LocalChanges {
 public:
  LocalChanges(EventLoop& loop, PendingReplies& replies, EntryTracker& entries,
               InodeTracker& inodes, DirectoryNodes& nodes)
      : loop_(loop), replies_(replies), entries_(entries), inodes_(inodes), nodes_(nodes) {}

  // Call before changing `key`. Invalidates it under the other nodes of its parent.
  Task<> PrepareNameChange(const EntryKey& key);
  // Until the result is destroyed, any inode may have a change that the kernel is not told of.
  std::shared_ptr<void> BeginUnlinkBatch();

  // Call one of these three after the change and before its reply, without suspending.
  void RecordAttributeChange(uint32_t thread_id, fs::InodeNumber inode);
  void RecordContentChange(uint32_t thread_id, fs::InodeNumber inode);
  // `inodes` are the existing inodes that gained or lost a name; 0 is ignored.
  void RecordNameChange(uint32_t thread_id, std::span<const EntryKey> keys,
                        std::span<const fs::InodeNumber> inodes = {});
  // Call if the reply to a name change was dropped, so that the kernel will never apply it.
  Task<> InvalidateNameChange(std::span<const EntryKey> keys,
                              std::span<const fs::InodeNumber> inodes = {});
  // As in PendingReplies.
  void RecordRequest(uint32_t thread_id);

  // As in KernelCache.
  Task<> WaitForInodeChanges(fs::InodeNumber inode);
  Task<> WaitForNameChanges(std::optional<fs::InodeNumber> directory);

  // Returns when the kernel has applied every change to `inode` that a completed call has seen.
  Task<> WaitForCallers(fs::InodeNumber inode);

  // Periodically removes the records of the threads that have run.
  Task<> RunChecks();

 private:
  enum class Kind : uint8_t { kAttributes, kContents, kCachedName, kDroppedReply };
  struct Record {
    fs::InodeNumber inode = 0;
    uint32_t thread_id = 0;
    Kind kind = Kind::kAttributes;
    TimePoint time;
    ThreadProgress progress;
    std::weak_ptr<void> invalidation;  // For kDroppedReply: expires when it has ended.
  };

  void AddRecord(uint32_t thread_id, fs::InodeNumber inode, Kind kind);
  void InvalidateAttributes(fs::InodeNumber inode);
  bool IsApplied(Record& record) const;
  // Returns when every record up to now that `filter` selects has been applied.
  template <typename Filter>
  Task<> WaitForRecords(Filter filter);

  EventLoop& loop_;
  PendingReplies& replies_;
  EntryTracker& entries_;
  InodeTracker& inodes_;
  DirectoryNodes& nodes_;
  std::vector<Record> records_;  // A few per thread that has made a change in the last 0.2 s.
  std::weak_ptr<void> unlink_batch_;
  Condition record_added_;
  int64_t& wait_count_ = loop_.GetMetrics().GetValue("fuse_unapplied_change_waits_total");
};

}  // namespace wutong::fuse
