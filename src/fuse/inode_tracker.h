#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>

#include "fs/file_system.h"
#include "fuse/kernel_attributes.h"
#include "fuse/notifier.h"
#include "fuse/pending_replies.h"
#include "fuse/reader_threads.h"
#include "runtime/task_scope.h"

namespace wutong {

// Records which attributes, ACLs and pages the kernel may have cached, and invalidates them. An
// inode without a record has no valid attributes or ACL in the kernel, and pages of any version.
class InodeTracker {
 public:
  // The records of open files do not count toward `max_record_count`.
  InodeTracker(EventLoop& loop, Notifier& notifier, PendingReplies& replies, ReaderThreads& readers,
               size_t max_record_count = 32768)
      : loop_(loop),
        notifier_(notifier),
        replies_(replies),
        readers_(readers),
        max_record_count_(max_record_count),
        retries_(loop) {}

  // Returns the timeout for a reply that is sent at once, followed by RecordAttributes. An
  // unconfirmed size gets none, so that no further invalidation can discard the next reply.
  Duration ChooseTimeout(const Attributes& attributes, uint32_t thread_id);
  // Whether the kernel may drop pages while it applies `attributes`, which can block for long.
  bool MayDropPages(const Attributes& attributes);
  // Whether `attributes` could expose stale padding. If so, await PrepareReply and get them again.
  bool MustDelayReply(const Attributes& attributes);
  // Returns when no reader has a page with stale padding.
  Task<> PrepareReply(InodeNumber inode);
  // Whether the kernel may keep other permissions than `attributes`, or a larger size, if it
  // discards their reply. If so, await RefreshAttributes and get them again.
  bool MustRefresh(const Attributes& attributes, uint32_t thread_id);
  // Returns when the kernel has applied attributes that were current after the call.
  Task<> RefreshAttributes(Attributes attributes, uint32_t thread_id);
  // `is_lookup`: the reply adds a kernel reference, which RecordForget ends.
  void RecordAttributes(const Attributes& attributes, Duration timeout, bool is_lookup);
  // Whether the last reply belongs in PendingReplies even without a timeout, because the kernel may
  // truncate or drop pages when it applies that reply.
  bool MustAwaitReply(InodeNumber inode);
  // The kernel may start the `timeout` of an earlier reply for `inode` as late as now.
  void ExtendTimeout(InodeNumber inode, Duration timeout);
  void RecordForget(InodeNumber inode, uint64_t lookup_count);
  // The kernel caches an ACL, or its absence, without a timeout.
  void RecordAclRead(InodeNumber inode);

  // Call before replying to an open. Returns whether every page that the kernel may hold belongs to
  // `attributes.data_version`. If not, the kernel must drop them during that open.
  bool RecordOpen(const Attributes& attributes, bool is_direct = false);
  // A request on a handle proves that its open, which saw `data_version`, has dropped the pages.
  void RecordPagesDropped(InodeNumber inode, uint64_t data_version);
  void RecordPageAccess(InodeNumber inode);
  // The kernel may cache the page at offset `file_size`, padded with zeros.
  void RecordPaddedPage(InodeNumber inode, uint64_t file_size);
  // Call between a write that bypassed the page cache and its reply, without suspending.
  Task<> PrepareWriteReply(InodeNumber inode, uint64_t offset, uint64_t length);
  void RecordFlush(InodeNumber inode) { records_.at(inode)->has_unflushed_write = false; }
  uint32_t GetWriteCount(InodeNumber inode) const { return records_.at(inode)->write_count; }
  // Whether a new handle should bypass the page cache, because the file is changing.
  bool IsChanging(InodeNumber inode);
  bool IsSizeConfirmed(InodeNumber inode) const {
    return records_.at(inode)->size_confirmation.IsConfirmed();
  }
  // Returns when the kernel's size is at least `size`, which MustDelayReply must permit.
  Task<> RaiseSize(InodeNumber inode, uint64_t size);
  void RecordClose(InodeNumber inode);
  uint32_t GetOpenCount(InodeNumber inode) const { return records_.at(inode)->open_count; }

  // As in KernelCache.
  void InvalidateInode(InodeNumber inode);
  void RecordLostLock(InodeNumber inode);
  Task<> WaitForInvalidation(InodeNumber inode);
  // Returns when the pages of an open file that InvalidateInode covered have been dropped.
  Task<> WaitForPageInvalidation(InodeNumber inode);
  // Invalidates only the attributes, at once. PendingReplies may call it while it iterates.
  void InvalidateAttributesNow(InodeNumber inode);
  // Like InvalidateInode, but keeps the pages.
  void InvalidateChangedAttributes(InodeNumber inode);
  // Makes every later path walk, `stat` and `read` send a request.
  void InvalidateAllAttributes();
  // Call after a change that may have cleared the set-user-id or set-group-id bit.
  void InvalidateSetIdBits(InodeNumber inode);

  size_t GetRecordCount() const { return records_.size(); }

 private:
  struct Record : IntrusiveListHook {
    InodeNumber inode = 0;
    TimePoint attribute_expiry;
    int64_t lookup_count = 0;
    // Every cached page was read after the file had this data version.
    std::optional<uint64_t> page_version;
    std::weak_ptr<NotificationBatch> page_invalidation;
    uint32_t open_count = 0;
    bool has_new_pages = false;  // Since the last page invalidation began.
    bool has_pages_since_write = false;
    bool has_acl = false;
    bool has_set_id_bits = false;
    bool is_retrying = false;
    bool retry_includes_pages = false;
    bool is_dropping_pages = false;
    bool has_uncovered_pages = false;  // Cached under a lock that a fence has ended.
    bool is_regular_file = false;
    bool has_cached_handle = false;  // Since the file was last closed.
    bool has_unflushed_write = false;
    bool has_new_size = false;  // A reply that changed or confirmed `size` may still be pending.
    uint32_t write_count = 0;
    uint64_t size = 0;  // In the latest reply, like `modify_time`.
    Timestamp modify_time;
    AppliedAttributes applied;
    uint32_t invalidation_count = 0;
    SizeConfirmation size_confirmation;
    PagePadding padding;
  };

  Record* FindRecord(InodeNumber inode);
  bool MayHaveAttributes(const Record& record) const;
  // Creates the record if necessary, and makes it the most recently used.
  Record& TouchRecord(InodeNumber inode);
  std::shared_ptr<NotificationBatch> InvalidatePages(Record& record, bool is_awaited);
  // Returns false if the table stays full.
  bool EvictRecords();
  void EraseRecord(Record& record);
  // Returns false if a reply that the kernel has yet to apply may still cache the attributes.
  bool TryInvalidateAttributes(Record& record);
  void InvalidateAttributes(Record& record);
  Task<> SendBatch(std::shared_ptr<NotificationBatch> batch);
  Task<> DropPages(InodeNumber inode);
  Task<> DropUncoveredPages(InodeNumber inode);
  Task<> RetireStalePadding(InodeNumber inode);
  bool IsInvalidatingPages(InodeNumber inode);
  bool IsDroppingPages(InodeNumber inode);
  void EndDroppingPages(InodeNumber inode);
  static void MarkPaddingStale(Record& record);
  // The kernel may discard the replies to the requests that it has made so far.
  static void RecordPossibleDiscard(Record& record);
  bool TryConfirmSize(Record& record, uint32_t thread_id);
  bool HasPendingReply(InodeNumber inode);
  bool HasUnappliedSize(Record& record);
  void InvalidateNewPages(Record& record);
  void StartRetries(Record& record, bool includes_pages);
  Task<> RetryInvalidation(InodeNumber inode);

  EventLoop& loop_;
  Notifier& notifier_;
  PendingReplies& replies_;
  ReaderThreads& readers_;
  size_t max_record_count_;
  IntrusiveList<Record> closed_records_;  // The least recently used first.
  boost::unordered_flat_map<InodeNumber, std::unique_ptr<Record>> records_;
  size_t open_inode_count_ = 0;
  int64_t& invalidation_count_ = loop_.GetMetrics().GetValue("fuse_attribute_invalidations_total");
  int64_t& refresh_count_ = loop_.GetMetrics().GetValue("fuse_attribute_refreshes_total");
  Semaphore refresh_mutex_;
  InodeNumber refreshed_inode_ = 0;  // Its writes get no reply until the refresh has ended.
  Condition retry_completed_;
  TaskScope retries_;
};

}  // namespace wutong
