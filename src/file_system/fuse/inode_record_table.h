#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <memory_resource>
#include <optional>

#include "fuse/kernel_attributes.h"
#include "fuse/notifier.h"
#include "fuse/pending_replies.h"

namespace wutong::fuse {

// What the kernel may have cached of one inode.
struct InodeRecord : IntrusiveListHook {
  // The kernel may discard the replies to the requests that it has made so far.
  void RecordPossibleDiscard();
  bool IsDroppingPages() const { return page_drop_count > 0; }
  // Whether the kernel must not be given `new_size` yet.
  bool MustDelaySize(uint64_t new_size) const {
    return IsDroppingPages() || padding.HasStalePaddingBelow(new_size);
  }

  fs::InodeNumber inode = 0;
  TimePoint attribute_expiry;
  int64_t lookup_count = 0;
  // Every cached page was read after the file had this data version.
  std::optional<uint64_t> page_version;
  std::weak_ptr<NotificationBatch> page_invalidation;
  uint32_t open_count = 0;
  bool has_new_pages = false;  // Since the last page invalidation began.
  bool has_pages_since_open = false;
  uint32_t writer_thread = 0;  // May have yet to raise the kernel's size after its write.
  bool has_acl = false;
  bool has_set_id_bits = false;
  bool is_retrying = false;
  bool retry_includes_pages = false;
  uint16_t page_drop_count = 0;  // The drops in progress for which replies wait.
  bool is_regular_file = false;
  bool has_cached_handle = false;  // Since the file was last closed.
  bool has_unflushed_write = false;
  bool has_new_size = false;  // A reply that changed or confirmed `size` may still be pending.
  uint32_t write_count = 0;
  uint32_t answered_write_count = 0;
  uint32_t link_count = 0;  // In the latest reply, like `size` and `modify_time`.
  uint64_t size = 0;
  fs::Timestamp modify_time;
  AppliedAttributes applied;
  uint32_t invalidation_count = 0;
  SizeConfirmation size_confirmation;
  MinimumSize minimum_size;
  PagePadding padding;
};

// The bounded set of records that InodeTracker and PageTracker share. An inode without a record has
// no valid attributes or ACL in the kernel, and pages of any version. The record of a closed file
// can be erased at any suspension; that of an open file keeps its address.
class InodeRecordTable {
 public:
  // The records of open files do not count toward `max_record_count`.
  InodeRecordTable(EventLoop& loop, Notifier& notifier, PendingReplies& replies,
                   size_t max_record_count = 32768)
      : loop_(loop), notifier_(notifier), replies_(replies), max_record_count_(max_record_count) {}

  InodeRecord* FindRecord(fs::InodeNumber inode);
  // `inode` must have a record, as an open file does.
  InodeRecord& GetRecord(fs::InodeNumber inode) const { return *records_.at(inode); }
  // Creates the record if necessary, and makes it the most recently used.
  InodeRecord& TouchRecord(fs::InodeNumber inode);
  void AddHandle(InodeRecord& record);
  void RemoveHandle(InodeRecord& record);
  // Returns false if the table stays full.
  bool EvictRecords();
  void EraseRecord(InodeRecord& record);
  size_t GetRecordCount() const { return records_.size(); }

  bool MayHaveAttributes(const InodeRecord& record) const;
  // Returns false if a reply that the kernel has yet to apply may still cache the attributes.
  bool TryInvalidateAttributes(InodeRecord& record);
  // Makes every later path walk, `stat` and `read` send a request.
  void InvalidateAllAttributes();

 private:
  struct RecordDeleter {
    void operator()(InodeRecord* record) const {
      std::pmr::polymorphic_allocator<>(pool).delete_object(record);
    }
    std::pmr::memory_resource* pool;
  };
  using RecordPointer = std::unique_ptr<InodeRecord, RecordDeleter>;

  EventLoop& loop_;
  Notifier& notifier_;
  PendingReplies& replies_;
  size_t max_record_count_;
  IntrusiveList<InodeRecord> closed_records_;  // The least recently used first.
  // Records outlive the cached data of deleted files. On the heap, each would keep a page resident.
  std::pmr::unsynchronized_pool_resource record_pool_;
  boost::unordered_flat_map<fs::InodeNumber, RecordPointer> records_;
  size_t open_inode_count_ = 0;
  int64_t& invalidation_count_ = loop_.GetMetrics().GetValue("fuse_attribute_invalidations_total");
};

}  // namespace wutong::fuse
