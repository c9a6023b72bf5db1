#pragma once

#include <memory>

#include "fuse/inode_record_table.h"
#include "fuse/reader_threads.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

// Records which pages of a file the kernel may have cached, drops them, and delays the replies
// whose size would expose their padding. See journal/137-growing-files.md.
class PageTracker {
 public:
  PageTracker(EventLoop& loop, Notifier& notifier, PendingReplies& replies, ReaderThreads& readers,
              InodeRecordTable& records)
      : notifier_(notifier),
        replies_(replies),
        readers_(readers),
        records_(records),
        drops_(loop) {}

  // Whether the kernel may drop pages while it applies `attributes`, which can block for long.
  bool MayDropPages(const fs::Attributes& attributes);
  // Whether `attributes` could expose stale padding. If so, await PrepareReply and get them again.
  bool MustDelayReply(const fs::Attributes& attributes);
  // Returns when no reader has a page with stale padding.
  Task<> PrepareReply(fs::InodeNumber inode);
  // A request on a handle proves that its open, which saw `data_version`, has dropped the pages.
  void RecordPagesDropped(fs::InodeNumber inode, uint64_t data_version);
  void RecordPageAccess(fs::InodeNumber inode);
  // The kernel may cache the page at offset `file_size`, padded with zeros.
  void RecordPaddedPage(fs::InodeNumber inode, uint64_t file_size);
  // Returns when the pages of an open file that InvalidateInode covered have been dropped.
  Task<> WaitForPageInvalidation(fs::InodeNumber inode);

  // Call before replying to a change of this range, whose old pages a mapping may have read after
  // the kernel dropped them. First raises the kernel's size to `min_size`, because a write-back
  // zeroes its page beyond that size.
  Task<> DropChangedRange(fs::InodeNumber inode, uint64_t offset, uint64_t length,
                          uint64_t min_size);

  // Starts to drop the pages of an open file.
  void InvalidateAllPages(fs::InodeNumber inode) {
    InvalidatePages(records_.GetRecord(inode), /*is_awaited=*/false);
  }
  // Drops the pages that were cached under a lock that a fence has ended.
  void RecordLostLock(fs::InodeNumber inode);

  // For InodeTracker.
  void RecordWrite(InodeRecord& record, uint64_t end);
  void InvalidateNewPages(InodeRecord& record);

 private:
  std::shared_ptr<NotificationBatch> InvalidatePages(InodeRecord& record, bool is_awaited);
  Task<> DropPages(fs::InodeNumber inode);
  Task<> DropUncoveredPages(fs::InodeNumber inode);
  Task<> RetireStalePadding(fs::InodeNumber inode);
  bool IsInvalidatingPages(fs::InodeNumber inode);
  bool IsDroppingPages(fs::InodeNumber inode);
  void EndDroppingPages(fs::InodeNumber inode);
  static void MarkPaddingStale(InodeRecord& record);

  Notifier& notifier_;
  PendingReplies& replies_;
  ReaderThreads& readers_;
  InodeRecordTable& records_;
  Condition drop_completed_;
  TaskScope drops_;
};

}  // namespace wutong::fuse
