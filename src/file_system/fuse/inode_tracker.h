#pragma once

#include "fuse/page_tracker.h"

namespace wutong::fuse {

// Records which attributes and ACLs the kernel may have cached, chooses their timeouts, and
// invalidates or refreshes them.
class InodeTracker {
 public:
  InodeTracker(EventLoop& loop, Notifier& notifier, PendingReplies& replies, ReaderThreads& readers,
               InodeRecordTable& records, PageTracker& pages)
      : loop_(loop),
        notifier_(notifier),
        replies_(replies),
        readers_(readers),
        records_(records),
        pages_(pages),
        retries_(loop) {}

  // Returns the timeout for a reply that is sent at once, followed by RecordAttributes. An
  // unconfirmed size gets none, so that no further invalidation can discard the next reply.
  Duration ChooseTimeout(const fs::Attributes& attributes, uint32_t thread_id);
  // Whether the kernel may keep other permissions than `attributes`, or a larger size, if it
  // discards their reply. If so, await RefreshAttributes and get them again.
  bool MustRefresh(const fs::Attributes& attributes, uint32_t thread_id);
  // Returns when the kernel has applied attributes that were current after the call.
  Task<> RefreshAttributes(fs::Attributes attributes, uint32_t thread_id);
  // Whether a file that still has a name has lost one since the latest reply. If so, await
  // LocalChanges::WaitForCallers: the kernel would subtract a local removal from this count again.
  bool HasLostLink(const fs::Attributes& attributes);
  // `is_lookup`: the reply adds a kernel reference, which RecordForget ends.
  void RecordAttributes(const fs::Attributes& attributes, Duration timeout, bool is_lookup);
  // Whether the last reply belongs in PendingReplies even without a timeout, because the kernel may
  // truncate or drop pages when it applies that reply.
  bool MustAwaitReply(fs::InodeNumber inode);
  // The kernel may start the `timeout` of an earlier reply for `inode` as late as now.
  void ExtendTimeout(fs::InodeNumber inode, Duration timeout);
  void RecordForget(fs::InodeNumber inode, uint64_t lookup_count);
  // The kernel caches an ACL, or its absence, without a timeout.
  void RecordAclRead(fs::InodeNumber inode);

  // Call before replying to an open. Returns whether every page that the kernel may hold belongs to
  // `attributes.data_version`. If not, the kernel must drop them during that open.
  bool RecordOpen(const fs::Attributes& attributes, bool is_direct = false);
  // Call between a write that bypassed the page cache and its reply, without suspending.
  Task<> PrepareWriteReply(fs::InodeNumber inode, uint64_t offset, uint64_t length,
                           uint32_t thread_id);
  // If true, await WaitForWriteReplies before showing the size: until its reply, a write overrides
  // the stores to its bytes.
  bool HasUnansweredWrite(fs::InodeNumber inode, uint32_t thread_id);
  Task<> WaitForWriteReplies(fs::InodeNumber inode);
  // If true, await WaitForWriter before filling pages: a mapping could write them back, which
  // zeroes them beyond the kernel's size.
  bool HasPendingWriter(fs::InodeNumber inode) {
    return records_.GetRecord(inode).writer_thread != 0;
  }
  Task<> WaitForWriter(fs::InodeNumber inode);
  void RecordFlush(fs::InodeNumber inode) { records_.GetRecord(inode).has_unflushed_write = false; }
  uint32_t GetWriteCount(fs::InodeNumber inode) const {
    return records_.GetRecord(inode).write_count;
  }
  // Whether a new handle should bypass the page cache, because the file is changing.
  bool IsChanging(fs::InodeNumber inode);
  bool IsSizeConfirmed(fs::InodeNumber inode) const {
    return records_.GetRecord(inode).size_confirmation.IsConfirmed();
  }
  // Whether the file is open, and the kernel's size may be less than that of `attributes`.
  bool MustRaiseSize(const fs::Attributes& attributes, uint32_t thread_id);
  // Of the kernel's copy of an open file.
  uint64_t GetMinimumSize(fs::InodeNumber inode) const {
    return records_.GetRecord(inode).minimum_size.GetSize();
  }
  // The kernel raises its size to `size` when `thread_id` gets its reply.
  void RecordGrowth(fs::InodeNumber inode, uint64_t size, uint32_t thread_id);
  // The kernel's size may be as low as `size`, as after a short read or a truncating open.
  void RecordSizeLimit(fs::InodeNumber inode, uint64_t size);
  // Returns when the kernel's size is at least `size`, which PageTracker::MustDelayReply must
  // permit.
  Task<> RaiseSize(fs::InodeNumber inode, uint64_t size);
  void RecordClose(fs::InodeNumber inode);
  uint32_t GetOpenCount(fs::InodeNumber inode) const {
    return records_.GetRecord(inode).open_count;
  }

  // As in KernelCache.
  void InvalidateInode(fs::InodeNumber inode);
  Task<> WaitForInvalidation(fs::InodeNumber inode);
  // Invalidates only the attributes, at once. PendingReplies may call it while it iterates.
  void InvalidateAttributesNow(fs::InodeNumber inode);
  // Like InvalidateInode, but keeps the pages.
  void InvalidateChangedAttributes(fs::InodeNumber inode);
  // Call after a change that may have cleared the set-user-id or set-group-id bit.
  void InvalidateSetIdBits(fs::InodeNumber inode);

 private:
  bool TryConfirmSize(InodeRecord& record, uint32_t thread_id);
  bool HasUnappliedSize(InodeRecord& record);
  void InvalidateAttributes(InodeRecord& record);
  void StartRetries(InodeRecord& record, bool includes_pages);
  Task<> RetryInvalidation(fs::InodeNumber inode);

  EventLoop& loop_;
  Notifier& notifier_;
  PendingReplies& replies_;
  ReaderThreads& readers_;
  InodeRecordTable& records_;
  PageTracker& pages_;
  int64_t& refresh_count_ = loop_.GetMetrics().GetValue("fuse_attribute_refreshes_total");
  Semaphore refresh_mutex_;
  fs::InodeNumber refreshed_inode_ = 0;  // Its writes get no reply until the refresh has ended.
  Condition refresh_completed_;
  Condition write_answered_;
  Condition retry_completed_;
  TaskScope retries_;
};

}  // namespace wutong::fuse
